package io.holdfast.platform.link;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.holdfast.platform.FormatIds;
import io.holdfast.platform.Generations;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.PeerFilter.Verdict;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes and checks the handshake messages.
 *
 * <pre>
 * hello: magic (4) | wire version (2) | matcher count (2) | lowest cluster version (2) | highest cluster version (2)
 *        | node kind (4) | node index (4) | cluster ID (64, zero-padded) | extension marker (4) | nonce (12)
 * extension: public key (32, zeros if there is none) | start time of the process (8)
 * proof: HMAC-SHA256(key, sender's role | dialer's hello and extension | acceptor's | TLS channel binding), or zeros to
 *        refuse the peer's proof
 * format IDs: count (1) | 7 IDs (8 each, zero-padded)
 * generations: 7 of the matchers, recovery, survived recovery (8 each) | CRC-32C (4); between nodes of cluster version 5
 * verdict: accept, retry, refuse, duplicate or outdated, eight times (1 each), so that damage cannot turn one into another
 * </pre>
 *
 * Only the hello and its proof are sent unless both hellos have the marker. An earlier release takes that for a part of
 * the nonce.
 */
final class Authenticator {
    static final int WIRE_VERSION = 2;

    /** Covers the magic number and the wire version, whose positions every future version keeps. */
    static final int PREAMBLE_LENGTH = 8;

    static final int HELLO_LENGTH = 100;
    static final int EXTENSION_LENGTH = X25519Keys.KEY_LENGTH + Long.BYTES;
    static final int PROOF_LENGTH = 32;
    static final int MAX_ID_COUNT = 7;
    private static final int FORMAT_IDS_CHECKSUM_OFFSET = 1 + MAX_ID_COUNT * Long.BYTES;
    static final int FORMAT_IDS_LENGTH = FORMAT_IDS_CHECKSUM_OFFSET + Integer.BYTES;
    static final int GENERATIONS_LENGTH = Generations.ENCODED_LENGTH + Integer.BYTES;
    static final int VERDICT_LENGTH = 8;

    private static final int MAGIC = 0x4B4C4648;
    private static final int EXTENSION_MARKER = 0x31444946;
    private static final int VERSION_OFFSET = 4;
    private static final int MATCHER_COUNT_OFFSET = 6;
    private static final int MIN_VERSION_OFFSET = 8;
    private static final int MAX_VERSION_OFFSET = 10;
    private static final int KIND_OFFSET = 12;
    private static final int INDEX_OFFSET = 16;
    private static final int CLUSTER_ID_OFFSET = 20;
    private static final int MARKER_OFFSET = CLUSTER_ID_OFFSET + ClusterCredentials.MAX_CLUSTER_ID_BYTES;

    /** The index in this list is the wire code. */
    private static final List<NodeId.Kind> KINDS =
            List.of(NodeId.Kind.MATCHER, NodeId.Kind.GATEWAY, NodeId.Kind.OPERATOR, NodeId.Kind.LEARNER);

    /** The index in this list is the wire code. */
    private static final List<Verdict> VERDICTS =
            List.of(Verdict.REFUSE, Verdict.RETRY, Verdict.ACCEPT, Verdict.DUPLICATE, Verdict.OUTDATED);

    /** The peer must not get a link. The message names the cause and holds no secret. */
    static final class RefusedException extends Exception {
        private static final long serialVersionUID = 1L;

        RefusedException(String reason) {
            super(reason, null, false, false);
        }
    }

    private final NodeId localId;
    private final String clusterId;
    private final byte[] paddedClusterId;
    private final ClusterCredentials credentials;
    private final RandomGenerator random;
    private final long startTimeNs;
    private final Mac mac;

    Authenticator(NodeId localId, ClusterCredentials credentials, RandomGenerator random, long startTimeNs) {
        this.startTimeNs = startTimeNs;
        this.localId = localId;
        this.clusterId = credentials.clusterId();
        this.paddedClusterId = Arrays.copyOf(clusterId.getBytes(UTF_8), ClusterCredentials.MAX_CLUSTER_ID_BYTES);
        this.credentials = credentials;
        this.random = random;
        try {
            mac = Mac.getInstance(Keyring.ALGORITHM);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(Keyring.ALGORITHM + " is not available", e);
        }
        // Loads the digest classes before the event loop runs.
        createProof(new SecretKeySpec(paddedClusterId, Keyring.ALGORITHM), true, paddedClusterId);
    }

    Keyring getKeyring() {
        return credentials.keyring().get();
    }

    byte[] createExtension(Keyring keyring) {
        return ByteBuffer.allocate(EXTENSION_LENGTH)
                .order(LITTLE_ENDIAN)
                .put(keyring.getPublicKey())
                .putLong(startTimeNs)
                .array();
    }

    byte[] createHello() {
        return ByteBuffer.allocate(HELLO_LENGTH)
                .order(LITTLE_ENDIAN)
                .putInt(MAGIC)
                .putShort((short) WIRE_VERSION)
                .putShort((short) credentials.matcherCount())
                .putShort((short) credentials.minVersion())
                .putShort((short) credentials.maxVersion())
                .putInt(KINDS.indexOf(localId.kind()))
                .putInt(localId.index())
                .put(paddedClusterId)
                .putInt(EXTENSION_MARKER)
                .putInt(random.nextInt())
                .putLong(random.nextLong())
                .array();
    }

    static void checkMagic(byte[] hello) throws RefusedException {
        if (readInt(hello, 0) != MAGIC) {
            throw new RefusedException("the peer does not speak the link protocol, or only one end uses TLS");
        }
    }

    static void checkWireVersion(byte[] hello) throws RefusedException {
        int version = readUnsignedShort(hello, VERSION_OFFSET);
        if (version != WIRE_VERSION) {
            throw new RefusedException("the peer has wire format version " + version + ", expected " + WIRE_VERSION);
        }
    }

    /** Returns the identity that {@code hello} claims. */
    NodeId checkHello(byte[] hello) throws RefusedException {
        byte[] peerClusterId = Arrays.copyOfRange(hello, CLUSTER_ID_OFFSET, MARKER_OFFSET);
        if (!Arrays.equals(peerClusterId, paddedClusterId)) {
            String printableId = new String(peerClusterId, UTF_8).trim().replaceAll("\\P{Print}", "?");
            throw new RefusedException("the peer belongs to cluster " + printableId + ", expected " + clusterId);
        }
        int kind = readInt(hello, KIND_OFFSET);
        int index = readInt(hello, INDEX_OFFSET);
        if (kind < 0 || kind >= KINDS.size() || index < 0) {
            throw new RefusedException("the peer has an invalid node ID: kind=" + kind + ", index=" + index);
        }
        NodeId peer = new NodeId(KINDS.get(kind), index);
        if (peer.equals(localId)) {
            throw new RefusedException("the peer has this node's ID " + localId);
        }
        int matcherCount = readUnsignedShort(hello, MATCHER_COUNT_OFFSET);
        if (matcherCount != credentials.matcherCount()) {
            throw new RefusedException("the cluster.toml of " + peer + " has a matcher count of " + matcherCount
                    + ", expected " + credentials.matcherCount());
        }
        int minVersion = readUnsignedShort(hello, MIN_VERSION_OFFSET);
        int maxVersion = readUnsignedShort(hello, MAX_VERSION_OFFSET);
        if (minVersion > credentials.maxVersion() || maxVersion < credentials.minVersion()) {
            throw new RefusedException("the peer supports cluster versions " + minVersion + " to " + maxVersion
                    + ", expected one of " + credentials.minVersion() + " to " + credentials.maxVersion());
        }
        return peer;
    }

    /** {@code extension} is all zeros for a peer that sends none. */
    static PeerHello decodePeer(NodeId peer, byte[] hello, byte[] extension, Keyring keyring) throws RefusedException {
        return new PeerHello(
                peer,
                readUnsignedShort(hello, MAX_VERSION_OFFSET),
                ByteBuffer.wrap(extension).order(LITTLE_ENDIAN).getLong(X25519Keys.KEY_LENGTH),
                keyring.selectKey(peer, Arrays.copyOf(extension, X25519Keys.KEY_LENGTH)));
    }

    /** The role is signed too, so that a proof cannot be reflected to its sender. */
    byte[] createProof(SecretKeySpec key, boolean isFromDialer, byte[] transcript) {
        try {
            mac.init(key);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("key is unusable for " + Keyring.ALGORITHM, e);
        }
        mac.update((byte) (isFromDialer ? 'D' : 'A'));
        return mac.doFinal(transcript);
    }

    static boolean announcesExtension(byte[] hello) {
        return readInt(hello, MARKER_OFFSET) == EXTENSION_MARKER;
    }

    /** Returns the IDs of a peer that announces none. Its release opens only the data directories of a legacy cluster. */
    FormatIds getImpliedFormatIds(NodeId peer) {
        return peer.kind() == NodeId.Kind.OPERATOR
                ? FormatIds.NONE
                : FormatIds.ofLegacyCluster(credentials.matcherCount());
    }

    static byte[] encodeFormatIds(FormatIds ids) {
        ByteBuffer message = ByteBuffer.allocate(FORMAT_IDS_LENGTH).order(LITTLE_ENDIAN);
        message.put((byte) ids.values().size());
        ids.values().forEach(message::putLong);
        return message.putInt(FORMAT_IDS_CHECKSUM_OFFSET, computeChecksum(message.array(), FORMAT_IDS_CHECKSUM_OFFSET))
                .array();
    }

    FormatIds decodeFormatIds(byte[] input) throws RefusedException {
        ByteBuffer message = ByteBuffer.wrap(input).order(LITTLE_ENDIAN);
        if (message.getInt(FORMAT_IDS_CHECKSUM_OFFSET) != computeChecksum(input, FORMAT_IDS_CHECKSUM_OFFSET)) {
            throw new RefusedException("the format IDs have an invalid checksum; the network damages data");
        }
        int count = message.get();
        if (count != 0 && count != credentials.matcherCount()) {
            throw new RefusedException("the peer has " + count + " format IDs, expected " + credentials.matcherCount());
        }
        return new FormatIds(Stream.generate(message::getLong).limit(count).toList());
    }

    boolean exchangesGenerations(PeerHello peer) {
        return Math.min(credentials.maxVersion(), peer.maxVersion()) >= GenerationFence.FIRST_VERSION
                && localId.kind() != NodeId.Kind.OPERATOR
                && peer.nodeId().kind() != NodeId.Kind.OPERATOR;
    }

    static byte[] encodeGenerations(Generations generations) {
        byte[] values = generations.encodeBytes();
        return ByteBuffer.allocate(GENERATIONS_LENGTH)
                .order(LITTLE_ENDIAN)
                .put(values)
                .putInt(computeChecksum(values, values.length))
                .array();
    }

    static Generations decodeGenerations(byte[] message) throws RefusedException {
        if (readInt(message, Generations.ENCODED_LENGTH) != computeChecksum(message, Generations.ENCODED_LENGTH)) {
            throw new RefusedException("the generations have an invalid checksum; the network damages data");
        }
        return Generations.decodeBytes(new UnsafeBuffer(message), 0);
    }

    static byte[] encodeVerdict(Verdict verdict) {
        byte[] message = new byte[VERDICT_LENGTH];
        Arrays.fill(message, (byte) VERDICTS.indexOf(verdict));
        return message;
    }

    static Verdict decodeVerdict(byte[] message) {
        return VERDICTS.stream()
                .filter(verdict -> Arrays.equals(message, encodeVerdict(verdict)))
                .findFirst()
                .orElse(Verdict.REFUSE);
    }

    private static int computeChecksum(byte[] message, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(message, 0, length);
        return (int) checksum.getValue();
    }

    private static int readUnsignedShort(byte[] message, int offset) {
        return ByteBuffer.wrap(message).order(LITTLE_ENDIAN).getChar(offset);
    }

    private static int readInt(byte[] message, int offset) {
        return ByteBuffer.wrap(message).order(LITTLE_ENDIAN).getInt(offset);
    }
}
