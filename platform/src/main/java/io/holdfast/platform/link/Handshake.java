package io.holdfast.platform.link;

import static io.holdfast.platform.link.Authenticator.HELLO_LENGTH;
import static io.holdfast.platform.link.Authenticator.PREAMBLE_LENGTH;
import static io.holdfast.platform.link.Authenticator.PROOF_LENGTH;
import static java.util.Objects.requireNonNull;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.Generations;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Authenticator.RefusedException;
import io.holdfast.platform.link.PeerFilter.Verdict;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response on one connection: hellos and their extensions, dialer's proof, acceptor's proof. The
 * acceptor answers even a hello that it refuses, so that the dialer finds the same mismatch. Then each end sends its
 * format IDs and generations, and its verdict on the other's. It reads no byte beyond the handshake, and afterwards forwards the
 * connection's events to the link.
 */
final class Handshake implements ConnectionHandler {
    private static final int TOTAL_LENGTH = HELLO_LENGTH
            + Authenticator.EXTENSION_LENGTH
            + PROOF_LENGTH
            + Authenticator.FORMAT_IDS_LENGTH
            + Authenticator.GENERATIONS_LENGTH
            + Authenticator.VERDICT_LENGTH;
    private static final long CONNECT_TIMEOUT_NS = 500_000_000;
    private static final long HANDSHAKE_TIMEOUT_NS = 3_000_000_000L;

    /** The peer's message that is being read. */
    private enum Step {
        PREAMBLE,
        HELLO,
        EXTENSION,
        PROOF,
        FORMAT_IDS,
        GENERATIONS,
        VERDICT
    }

    /** Gets exactly one call. */
    interface Listener {
        /** Returns the handler of the connection's further events, or null if it has detached or closed the connection. */
        @Nullable
        ConnectionHandler onAuthenticated(Connection connection, PeerHello peer, GenerationExchange generations);

        /** {@code isRefusal} tells a mismatch of configuration from a network failure. */
        void onFailed(String reason, boolean isRefusal);
    }

    private final Authenticator authenticator;
    private final PeerFilter filter;
    private final GenerationFence fence;
    private final DuplicateDetector duplicates;
    private final Keyring keyring;
    private final @Nullable NodeId dialedPeer;
    private final Listener listener;
    private final long startNs;
    private final byte[] localHello;
    private final byte[] input = new byte[TOTAL_LENGTH];
    private final UnsafeBuffer inputBuffer = new UnsafeBuffer(input);
    private final UnsafeBuffer outputBuffer = new UnsafeBuffer(new byte[TOTAL_LENGTH]);
    private @Nullable Connection connection;
    private @Nullable NodeId peerId;
    private @Nullable PeerHello peer;
    private byte[] transcript = new byte[0];
    private FormatIds peerIds = FormatIds.NONE;
    private Generations sentGenerations = Generations.INITIAL;
    private @Nullable Generations peerGenerations;
    private Step step = Step.PREAMBLE;
    private int messageOffset;
    private @Nullable ConnectionHandler successor;
    private int receivedBytes;
    private int expectedBytes = PREAMBLE_LENGTH;
    private int queuedBytes;
    private int sentBytes;
    private boolean isConnected;
    private int sampledByteCount = -1;
    private long lastTransferNs;
    private Verdict localVerdict = Verdict.REFUSE;
    private boolean isPeerAccepted;
    private boolean isFinished;

    /** {@code dialedPeer} is null on the accepting side. */
    Handshake(
            Authenticator authenticator,
            PeerFilter filter,
            GenerationFence fence,
            DuplicateDetector duplicates,
            @Nullable NodeId dialedPeer,
            Listener listener,
            long nowNs) {
        this.authenticator = authenticator;
        this.filter = filter;
        this.fence = fence;
        this.duplicates = duplicates;
        this.keyring = authenticator.getKeyring();
        this.dialedPeer = dialedPeer;
        this.listener = listener;
        this.startNs = nowNs;
        this.localHello = authenticator.createHello();
        this.isConnected = dialedPeer == null;
    }

    void setConnection(Connection connection) {
        this.connection = connection;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** The short connect timeout replaces the kernel's SYN back-off, which would delay healing after a partition. */
    void checkTimeout(long nowNs) {
        sampleWaitStartNs(nowNs);
        if (nowNs - startNs >= getTimeoutNs()) {
            abort(isConnected ? "handshake timed out" : "connect timed out");
        }
    }

    /** Returns since when this end has only waited for the peer. Bytes since the previous call count as of {@code nowNs}. */
    long sampleWaitStartNs(long nowNs) {
        if (sampledByteCount != sentBytes + receivedBytes) {
            sampledByteCount = sentBytes + receivedBytes;
            lastTransferNs = nowNs;
        }
        return Math.max(lastTransferNs, requireNonNull(connection).getLastHandshakeStepNs());
    }

    /** Tells whether the timeout, which both ends apply, has passed although the peer was not silent. */
    boolean hasTimedOutInProgress(long nowNs) {
        return nowNs - startNs >= getTimeoutNs() && nowNs - sampleWaitStartNs(nowNs) < getTimeoutNs() / 2;
    }

    private long getTimeoutNs() {
        return isConnected ? HANDSHAKE_TIMEOUT_NS : CONNECT_TIMEOUT_NS;
    }

    void abort(String reason) {
        fail(reason, false);
    }

    @Override
    public void onConnected() {
        isConnected = true;
        sendMessage(localHello);
    }

    @Override
    public void onReadable() {
        if (successor != null) {
            successor.onReadable();
            return;
        }
        try {
            readMessages();
        } catch (RefusedException e) {
            fail(requireNonNull(e.getMessage()), true);
        }
    }

    @Override
    public void onWritable() {
        if (successor != null) {
            successor.onWritable();
        } else if (!isFinished) {
            flushOutput();
        }
    }

    private boolean isDialer() {
        return dialedPeer != null;
    }

    private void readMessages() throws RefusedException {
        while (!isFinished && receivedBytes < expectedBytes) {
            int byteCount = requireNonNull(connection).read(inputBuffer, receivedBytes, expectedBytes - receivedBytes);
            if (byteCount < 0) {
                abort(isConnected ? "connection closed during the handshake" : "cannot connect");
            }
            if (byteCount <= 0) {
                return;
            }
            receivedBytes += byteCount;
            if (receivedBytes == expectedBytes) {
                handleMessage(Arrays.copyOfRange(input, messageOffset, expectedBytes));
            }
        }
    }

    private void handleMessage(byte[] message) throws RefusedException {
        switch (step) {
            case PREAMBLE -> handlePreamble();
            case HELLO -> handleHello();
            case EXTENSION -> handleExtension(message);
            case PROOF -> handleProof(message);
            case FORMAT_IDS -> handleFormatIds(message);
            case GENERATIONS -> handleGenerations(message);
            case VERDICT -> handleVerdict(Authenticator.decodeVerdict(message));
        }
    }

    private void expectMessage(Step nextStep, int length) {
        step = nextStep;
        messageOffset = expectedBytes;
        expectedBytes += length;
    }

    private void handlePreamble() throws RefusedException {
        Authenticator.checkMagic(input);
        if (!isDialer()) {
            sendMessage(localHello);
        }
        Authenticator.checkWireVersion(input);
        expectMessage(Step.HELLO, HELLO_LENGTH - PREAMBLE_LENGTH);
    }

    private void handleHello() throws RefusedException {
        peerId = authenticator.checkHello(input);
        if (isDialer() && !peerId.equals(dialedPeer)) {
            throw new RefusedException("the peer is " + peerId + ", expected " + dialedPeer);
        }
        if (Authenticator.announcesExtension(input)) {
            expectMessage(Step.EXTENSION, Authenticator.EXTENSION_LENGTH);
            sendMessage(authenticator.createExtension(keyring));
        } else {
            handleExtension(new byte[Authenticator.EXTENSION_LENGTH]);
        }
    }

    private void handleExtension(byte[] extension) throws RefusedException {
        try {
            peer = Authenticator.decodePeer(getPeerId(), input, extension, keyring);
        } catch (RefusedException e) {
            sendMessage(new byte[PROOF_LENGTH]);
            throw e;
        }
        // The binding keeps a holder of the links' TLS key from relaying another's handshake and then using the link.
        byte[] binding = Authenticator.announcesExtension(input)
                ? requireNonNull(connection).getChannelBinding()
                : new byte[0];
        transcript = ByteBuffer.allocate(2 * receivedBytes + binding.length)
                .put(isDialer() ? outputBuffer.byteArray() : input, 0, receivedBytes)
                .put(isDialer() ? input : outputBuffer.byteArray(), 0, receivedBytes)
                .put(binding)
                .array();
        expectMessage(Step.PROOF, PROOF_LENGTH);
        if (isDialer()) {
            sendMessage(createProof(true));
        }
    }

    private void handleProof(byte[] proof) throws RefusedException {
        boolean isValid = MessageDigest.isEqual(proof, createProof(!isDialer()));
        if (!isDialer()) {
            sendMessage(isValid ? createProof(false) : new byte[PROOF_LENGTH]);
        }
        if (!isValid) {
            boolean usesSecret = requireNonNull(peer).key().credential().equals(Credential.SHARED_SECRET);
            throw new RefusedException("authentication failed: " + getPeerId()
                    + (usesSecret
                            ? " has a different cluster secret, or accepts none"
                            : " does not accept this process's credential, or lacks the private key of its own"));
        }
        sentGenerations = fence.getGenerations();
        if (Authenticator.announcesExtension(input)) {
            expectMessage(Step.FORMAT_IDS, Authenticator.FORMAT_IDS_LENGTH);
            queueMessage(Authenticator.encodeFormatIds(filter.getFormatIds()));
            if (authenticator.exchangesGenerations(requireNonNull(peer))) {
                queueMessage(Authenticator.encodeGenerations(sentGenerations));
            }
            flushOutput();
        } else {
            peerIds = authenticator.getImpliedFormatIds(getPeerId());
            checkPeer();
            handleVerdict(Verdict.ACCEPT);
        }
    }

    private byte[] createProof(boolean isFromDialer) {
        return authenticator.createProof(requireNonNull(peer).key().key(), isFromDialer, transcript);
    }

    private void handleFormatIds(byte[] message) throws RefusedException {
        peerIds = authenticator.decodeFormatIds(message);
        if (authenticator.exchangesGenerations(requireNonNull(peer))) {
            expectMessage(Step.GENERATIONS, Authenticator.GENERATIONS_LENGTH);
        } else {
            sendVerdict();
        }
    }

    private void handleGenerations(byte[] message) throws RefusedException {
        peerGenerations = Authenticator.decodeGenerations(message);
        sendVerdict();
    }

    private void sendVerdict() {
        checkPeer();
        expectMessage(Step.VERDICT, Authenticator.VERDICT_LENGTH);
        sendMessage(Authenticator.encodeVerdict(localVerdict));
    }

    private void checkPeer() {
        if (peerIds.equals(FormatIds.NONE)) {
            localVerdict = Verdict.ACCEPT;
        } else if (peerGenerations == null && !sentGenerations.equals(Generations.INITIAL)) {
            // An earlier release would count this node together with a fenced matcher. Only DUPLICATE stops one.
            localVerdict =
                    sentGenerations.isReplaced(getPeerId(), Generations.INITIAL) ? Verdict.DUPLICATE : Verdict.OUTDATED;
        } else {
            localVerdict = filter.checkPeer(
                    getPeerId(), peerIds, Objects.requireNonNullElse(peerGenerations, Generations.INITIAL));
        }
        if (localVerdict == Verdict.ACCEPT && duplicates.checkProcess(requireNonNull(peer), startNs)) {
            localVerdict = Verdict.DUPLICATE;
        }
    }

    private void handleVerdict(Verdict peerVerdict) throws RefusedException {
        if (peerVerdict == Verdict.DUPLICATE) {
            duplicates.onReportedAsDuplicate(getPeerId());
            throw new RefusedException(getPeerId() + " has met an earlier process with this node's ID");
        }
        if (localVerdict == Verdict.DUPLICATE) {
            throw new RefusedException(
                    "two processes run as " + getPeerId() + ", and the peer is the later or the replaced one");
        }
        if (localVerdict == Verdict.REFUSE || peerVerdict == Verdict.REFUSE) {
            throw new RefusedException(
                    "the data directory of " + getPeerId() + " is from another `holdfast format` than this node's");
        }
        if (localVerdict == Verdict.OUTDATED) {
            throw new RefusedException(getPeerId()
                    + (peerGenerations == null
                            ? " runs a release that cannot fence the matchers that this cluster has given up; upgrade it"
                            : " has missed a `holdfast replace-matcher` or `holdfast force-recovery`"));
        }
        if (peerVerdict == Verdict.OUTDATED) {
            abort("this node has missed a `holdfast replace-matcher` or `holdfast force-recovery`");
            return;
        }
        if (localVerdict == Verdict.RETRY || peerVerdict == Verdict.RETRY) {
            abort("a new data directory is not yet bound to a majority of the matchers");
            return;
        }
        isPeerAccepted = true;
        flushOutput();
    }

    private NodeId getPeerId() {
        return requireNonNull(peerId);
    }

    private void sendMessage(byte[] message) {
        queueMessage(message);
        flushOutput();
    }

    private void queueMessage(byte[] message) {
        outputBuffer.putBytes(queuedBytes, message);
        queuedBytes += message.length;
    }

    private void flushOutput() {
        Connection target = requireNonNull(connection);
        int byteCount = sentBytes < queuedBytes ? target.write(outputBuffer, sentBytes, queuedBytes - sentBytes) : 0;
        if (byteCount < 0) {
            abort("connection closed during the handshake");
            return;
        }
        sentBytes += byteCount;
        if (isPeerAccepted && sentBytes == queuedBytes && !isFinished) {
            isFinished = true;
            successor = listener.onAuthenticated(
                    target, requireNonNull(peer), new GenerationExchange(fence, sentGenerations, peerGenerations));
        }
    }

    private void fail(String reason, boolean isRefusal) {
        if (!isFinished) {
            isFinished = true;
            requireNonNull(connection).close();
            listener.onFailed(reason, isRefusal);
        }
    }
}
