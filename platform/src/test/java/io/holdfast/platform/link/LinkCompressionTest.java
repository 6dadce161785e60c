package io.holdfast.platform.link;

import static io.holdfast.platform.link.LinkFixture.CREDENTIALS;
import static io.holdfast.platform.link.LinkFixture.MILLISECOND_NS;
import static io.holdfast.platform.link.LinkFixture.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LinkCompressionTest {
    private static final int CURRENT_VERSION = Frames.FIRST_VERSION_WITH_BLOCKS;

    @Test
    void deliversBlocksAndPlainFramesInOrderToAHandlerThatStalls() {
        for (long seed = 0; seed < 20; seed++) {
            LinkFixture fixture = openLink(seed, CURRENT_VERSION);
            List<byte[]> messages = fixture.createMessages(300).stream()
                    .map(message -> fixture.simulator.getRandom().nextInt(4) == 0 ? message : reduceEntropy(message))
                    .toList();

            for (byte[] message : messages) {
                fixture.gateway.unsentMessages.add(message);
                if (fixture.simulator.getRandom().nextInt(8) == 0) {
                    fixture.matcher.isConsuming = fixture.simulator.getRandom().nextBoolean();
                    fixture.simulator.runFor(10 * MILLISECOND_NS);
                }
            }
            fixture.matcher.isConsuming = true;

            fixture.verifyDelivery(fixture.matcher, messages);
        }
    }

    @Test
    void compressesOnlyForAPeerThatReadsBlocks() {
        assertThat(countMessagesThroughSlowLink(CURRENT_VERSION)).isEqualTo(1000);
        assertThat(countMessagesThroughSlowLink(CURRENT_VERSION - 1)).isBetween(50, 100);
    }

    @Test
    void deliversNothingDamagedAndNeverWaitsAfterAFlippedBitOfABlock() {
        int closedCount = 0;
        for (int bitOffset = 0; bitOffset < 1600; bitOffset++) {
            LinkFixture fixture = openLink(1, CURRENT_VERSION);
            Link link = fixture.matcher.link;
            List<byte[]> messages = Stream.generate(() -> reduceEntropy(fixture.createBytes(150)))
                    .limit(4)
                    .toList();

            fixture.simulator.getNetwork().flipBit(fixture.gatewayNode, fixture.matcherNode, bitOffset);
            fixture.gateway.unsentMessages.addAll(messages);
            fixture.simulator.runFor(20 * MILLISECOND_NS);

            int expectedCount = link.isOpen() ? messages.size() : fixture.matcher.receivedMessages.size();
            assertThat(fixture.matcher.receivedMessages)
                    .as("bitOffset %d", bitOffset)
                    .containsExactlyElementsOf(messages.subList(0, expectedCount));
            closedCount += link.isOpen() ? 0 : 1;
        }
        // A few bits of Zstandard's format are unused.
        assertThat(closedCount).isGreaterThan(1550);
    }

    /** Offers 1 MB to a link that carries 100 kB in the time allowed. */
    private static int countMessagesThroughSlowLink(int matcherVersion) {
        LinkFixture fixture = openLink(1, matcherVersion);
        fixture.simulator
                .getNetwork()
                .setEgressConditions(fixture.gatewayNode, LinkConditions.IDEAL.withBitsPerSecond(8_000_000));
        fixture.gateway.unsentMessages.addAll(Collections.nCopies(1000, new byte[1000]));
        fixture.simulator.runFor(100 * MILLISECOND_NS);
        return fixture.matcher.receivedMessages.size();
    }

    private static LinkFixture openLink(long seed, int matcherVersion) {
        LinkFixture fixture = new LinkFixture(seed);
        fixture.matcherCredentials = new ClusterCredentials("venue", CREDENTIALS.keyring(), 0, 1, matcherVersion, null);
        fixture.gatewayOptions = LinkTransport.Options.DEFAULT.withCompression(true);
        fixture.startNodes();
        fixture.waitForLink(SECOND_NS);
        fixture.simulator.runFor(30 * MILLISECOND_NS);
        return fixture;
    }

    private static byte[] reduceEntropy(byte[] message) {
        for (int index = 0; index < message.length; index++) {
            message[index] &= 3;
        }
        return message;
    }
}
