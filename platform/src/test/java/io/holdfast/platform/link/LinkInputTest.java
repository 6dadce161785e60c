package io.holdfast.platform.link;

import static io.holdfast.platform.link.Authenticator.HELLO_LENGTH;
import static io.holdfast.platform.link.Authenticator.PROOF_LENGTH;
import static io.holdfast.platform.link.LinkFixture.ADDRESS;
import static io.holdfast.platform.link.LinkFixture.CREDENTIALS;
import static io.holdfast.platform.link.LinkFixture.GATEWAY;
import static io.holdfast.platform.link.LinkFixture.MATCHER;
import static io.holdfast.platform.link.LinkFixture.MILLISECOND_NS;
import static io.holdfast.platform.link.LinkFixture.SECOND_NS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.DescriptorBudget;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.simulation.ScriptedPeer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

/** Malformed and missing input from a scripted peer. */
final class LinkInputTest {
    private static final int PROOF_OFFSET = HELLO_LENGTH + Authenticator.EXTENSION_LENGTH;

    @Test
    void refusesEverySingleByteChangeOfTheHandshake() {
        for (int index = 0; index < PROOF_OFFSET + PROOF_LENGTH; index++) {
            LinkFixture fixture = new LinkFixture(index);
            ScriptedPeer peer = runHandshake(fixture, index);
            assertThat(peer.hasReachedEnd()).as("index %d", index).isTrue();
            assertThat(fixture.matcher.events).as("index %d", index).isEmpty();
        }
    }

    @Test
    void sendsNoFormatIdsToPeerThatAnnouncesNone() {
        LinkFixture fixture = new LinkFixture(1);
        fixture.matcherNode.start();
        Authenticator authenticator = new Authenticator(GATEWAY, CREDENTIALS, fixture.simulator.getRandom(), 1);
        ScriptedPeer peer = ScriptedPeer.connect(fixture.simulator, ADDRESS);
        byte[] hello = flipBit(authenticator.createHello(), HELLO_LENGTH - 16);
        byte[] message = fixture.createBytes(10);

        peer.sendBytes(hello);
        fixture.simulator.runFor(10 * MILLISECOND_NS);
        peer.sendBytes(createDialerProof(authenticator, hello, peer.getReceivedBytes()));
        peer.sendBytes(encodeFrame(message, 0));
        fixture.simulator.runFor(10 * MILLISECOND_NS);

        assertThat(fixture.matcher.receivedMessages).containsExactly(message);
        assertThat(peer.getReceivedBytes())
                .hasSizeLessThanOrEqualTo(HELLO_LENGTH + PROOF_LENGTH + Frames.PREFIX_LENGTH);
    }

    @Test
    void deliversExactlyTheFramesBeforeTheFirstDamagedByte() {
        for (long seed = 0; seed < 500; seed++) {
            LinkFixture fixture = new LinkFixture(seed);
            RandomGenerator random = fixture.simulator.getRandom();
            ByteBuffer stream = ByteBuffer.allocate(64 * 1024).order(LITTLE_ENDIAN);
            List<byte[]> messages = new ArrayList<>();
            int damagedIndex = random.nextInt(60);
            for (int i = 0; i < 50; i++) {
                int start = stream.position();
                if (random.nextBoolean()) {
                    stream.putInt(Frames.encodePrefix(Frames.KEEP_ALIVE));
                }
                messages.add(fixture.createBytes(random.nextInt(1 << random.nextInt(11))));
                stream.put(encodeFrame(messages.getLast(), i));
                if (i == damagedIndex) {
                    stream.array()[random.nextInt(start, stream.position())] ^= (byte) random.nextInt(1, 256);
                }
            }
            verifyDelivery(
                    fixture,
                    Arrays.copyOf(stream.array(), stream.position()),
                    messages.subList(0, Math.min(damagedIndex, messages.size())),
                    damagedIndex >= messages.size());
        }
    }

    @Test
    void closesAtEveryFlippedBitOfAFrame() {
        byte[] frame = encodeFrame(new byte[] {10, 0, 0, 0}, 0);
        for (int bitIndex = 0; bitIndex < frame.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = frame.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            verifyDelivery(new LinkFixture(bitIndex), damaged, List.of(), false);
        }
    }

    @Test
    void refusesFormatIdsAtEveryFlippedBit() throws Authenticator.RefusedException {
        Authenticator authenticator =
                new Authenticator(MATCHER, CREDENTIALS, new LinkFixture(1).simulator.getRandom(), 1);
        FormatIds ids = FormatIds.ofFormattedNode(CREDENTIALS.matcherCount(), MATCHER, 7);
        assertThat(authenticator.decodeFormatIds(Authenticator.encodeFormatIds(ids)))
                .isEqualTo(ids);
        for (int bitIndex = 0; bitIndex < Authenticator.FORMAT_IDS_LENGTH * Byte.SIZE; bitIndex++) {
            byte[] damaged = Authenticator.encodeFormatIds(ids);
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> authenticator.decodeFormatIds(damaged))
                    .isInstanceOf(Authenticator.RefusedException.class);
        }
    }

    @Test
    void closesAtARepeatedFrame() {
        byte[] message = {1, 2, 3};
        byte[] frame = encodeFrame(message, 0);
        verifyDelivery(
                new LinkFixture(1),
                ByteBuffer.allocate(2 * frame.length).put(frame).put(frame).array(),
                List.of(message),
                false);
    }

    @Test
    void tellsTheDialerOfAnUnknownVersion() {
        LinkFixture fixture = new LinkFixture(1);
        byte[] hello = new Authenticator(MATCHER, CREDENTIALS, fixture.simulator.getRandom(), 1).createHello();
        hello[4] = 9;
        startScriptedAcceptor(fixture).sendBytes(Arrays.copyOf(hello, Authenticator.PREAMBLE_LENGTH));
        fixture.simulator.runFor(10 * MILLISECOND_NS);
        assertThat(fixture.gateway.transport.getDialFailure(MATCHER))
                .contains("the peer has wire format version 9, expected 2");
    }

    @Test
    void sendsTheWireVersionWhereTheFirstReleaseReadsIt() {
        byte[] hello =
                new Authenticator(MATCHER, CREDENTIALS, new LinkFixture(1).simulator.getRandom(), 1).createHello();
        assertThat(hello).startsWith('H', 'F', 'L', 'K', 2, 0);
    }

    @Test
    void refusesAnAcceptorThatReturnsTheDialersProof() {
        LinkFixture fixture = new LinkFixture(1);
        ScriptedPeer acceptor = startScriptedAcceptor(fixture);
        acceptor.sendBytes(new Authenticator(MATCHER, CREDENTIALS, fixture.simulator.getRandom(), 1).createHello());
        acceptor.sendBytes(new byte[Authenticator.EXTENSION_LENGTH]);
        fixture.simulator.runFor(10 * MILLISECOND_NS);
        assertThat(acceptor.getReceivedBytes()).hasSize(PROOF_OFFSET + PROOF_LENGTH);
        acceptor.sendBytes(Arrays.copyOfRange(acceptor.getReceivedBytes(), PROOF_OFFSET, PROOF_OFFSET + PROOF_LENGTH));
        fixture.simulator.runFor(10 * MILLISECOND_NS);
        assertThat(acceptor.hasReachedEnd()).isTrue();
        assertThat(fixture.gateway.events).isEmpty();
    }

    @Test
    void boundsUnauthenticatedConnectionsInCountAndTime() {
        LinkFixture fixture = new LinkFixture(1);
        fixture.matcherNode.start();
        List<ScriptedPeer> peers = Stream.generate(() -> ScriptedPeer.connect(fixture.simulator, ADDRESS))
                .limit(DescriptorBudget.MAX_HANDSHAKE_COUNT + 10)
                .toList();
        fixture.simulator.runFor(10 * MILLISECOND_NS);
        assertThat(peers).filteredOn(ScriptedPeer::hasReachedEnd).hasSize(10);

        fixture.gatewayNode.start();
        fixture.waitForLink(10 * MILLISECOND_NS);
        fixture.simulator.runFor(4 * SECOND_NS);
        assertThat(peers).allMatch(ScriptedPeer::hasReachedEnd);
    }

    private static ScriptedPeer startScriptedAcceptor(LinkFixture fixture) {
        ScriptedPeer acceptor = new ScriptedPeer();
        fixture.simulator
                .addNode("acceptor", environment -> {
                    environment.getNetwork().listen(ADDRESS, acceptor::attachConnection);
                    return _ -> 0;
                })
                .start();
        fixture.gatewayNode.start();
        return acceptor;
    }

    /** Dials the matcher, and changes the byte at {@code corruptedIndex} of the dialer's hello and proof, if any. */
    private static ScriptedPeer runHandshake(LinkFixture fixture, int corruptedIndex) {
        fixture.matcherNode.start();
        Authenticator authenticator = new Authenticator(GATEWAY, CREDENTIALS, fixture.simulator.getRandom(), 1);
        ScriptedPeer peer = ScriptedPeer.connect(fixture.simulator, ADDRESS);
        byte[] hello = concatenateBytes(
                authenticator.createHello(), authenticator.createExtension(authenticator.getKeyring()));
        peer.sendBytes(flipBit(hello, corruptedIndex));
        fixture.simulator.runFor(10 * MILLISECOND_NS);
        byte[] proof = createDialerProof(authenticator, hello, peer.getReceivedBytes());
        peer.sendBytes(flipBit(proof, corruptedIndex - PROOF_OFFSET));
        peer.sendBytes(Authenticator.encodeFormatIds(FormatIds.NONE));
        peer.sendBytes(Authenticator.encodeVerdict(PeerFilter.Verdict.ACCEPT));
        fixture.simulator.runFor(10 * MILLISECOND_NS);
        return peer;
    }

    private static byte[] createDialerProof(Authenticator authenticator, byte[] sent, byte[] received) {
        return authenticator.createProof(
                new SecretKeySpec("secret".getBytes(UTF_8), Keyring.ALGORITHM), true, concatenateBytes(sent, received));
    }

    private static byte[] concatenateBytes(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    private static byte[] flipBit(byte[] message, int index) {
        byte[] copy = message.clone();
        if (index >= 0 && index < copy.length) {
            copy[index] ^= 1;
        }
        return copy;
    }

    private static byte[] encodeFrame(byte[] message, int frameIndex) {
        CRC32C crc = new CRC32C();
        crc.update(message);
        return ByteBuffer.allocate(Frames.OVERHEAD_LENGTH + message.length)
                .order(LITTLE_ENDIAN)
                .putInt(Frames.encodePrefix(message.length))
                .put(message)
                .putInt((int) crc.getValue() ^ frameIndex)
                .array();
    }

    private static void verifyDelivery(
            LinkFixture fixture, byte[] stream, List<byte[]> expectedMessages, boolean isIntact) {
        runHandshake(fixture, -1).sendBytes(stream);
        fixture.simulator.runFor(100 * MILLISECOND_NS);
        assertThat(fixture.matcher.receivedMessages).containsExactlyElementsOf(expectedMessages);
        assertThat(fixture.matcher.hasOpenLink()).isEqualTo(isIntact);
    }
}
