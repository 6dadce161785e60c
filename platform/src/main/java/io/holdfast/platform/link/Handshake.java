package io.holdfast.platform.link;

import static io.holdfast.platform.link.Authenticator.HELLO_LENGTH;
import static io.holdfast.platform.link.Authenticator.PREAMBLE_LENGTH;
import static io.holdfast.platform.link.Authenticator.PROOF_LENGTH;
import static java.util.Objects.requireNonNull;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Authenticator.RefusedException;
import io.holdfast.platform.link.PeerFilter.Verdict;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response on one connection: dialer's hello, acceptor's hello, dialer's proof, acceptor's proof. The
 * acceptor answers even a hello that it refuses, so that the dialer finds the same mismatch. Then each end sends its
 * format IDs, and its verdict on the other's. It reads no byte beyond the handshake, and afterwards forwards the
 * connection's events to the link.
 */
final class Handshake implements ConnectionHandler {
    private static final int PROOF_END = HELLO_LENGTH + PROOF_LENGTH;
    private static final int FORMAT_IDS_END = PROOF_END + Authenticator.FORMAT_IDS_LENGTH;
    private static final int TOTAL_LENGTH = FORMAT_IDS_END + Authenticator.VERDICT_LENGTH;
    private static final long CONNECT_TIMEOUT_NS = 500_000_000;
    private static final long HANDSHAKE_TIMEOUT_NS = 3_000_000_000L;

    /** Gets exactly one call. */
    interface Listener {
        /** Returns the handler of the connection's further events, or null if it has detached the connection. */
        @Nullable
        ConnectionHandler onAuthenticated(Connection connection, PeerHello peer);

        /** {@code isRefusal} tells a mismatch of configuration from a network failure. */
        void onFailed(String reason, boolean isRefusal);
    }

    private final Authenticator authenticator;
    private final PeerFilter filter;
    private final @Nullable NodeId dialedPeer;
    private final Listener listener;
    private final long startNs;
    private final byte[] localHello;
    private final byte[] input = new byte[TOTAL_LENGTH];
    private final UnsafeBuffer inputBuffer = new UnsafeBuffer(input);
    private final UnsafeBuffer outputBuffer = new UnsafeBuffer(new byte[TOTAL_LENGTH]);
    private @Nullable Connection connection;
    private @Nullable PeerHello peer;
    private @Nullable ConnectionHandler successor;
    private int receivedBytes;
    private int expectedBytes = PREAMBLE_LENGTH;
    private int queuedBytes;
    private int sentBytes;
    private boolean isConnected;
    private Verdict localVerdict = Verdict.REFUSE;
    private boolean isPeerAccepted;
    private boolean isFinished;

    /** {@code dialedPeer} is null on the accepting side. */
    Handshake(
            Authenticator authenticator,
            PeerFilter filter,
            @Nullable NodeId dialedPeer,
            Listener listener,
            long nowNs) {
        this.authenticator = authenticator;
        this.filter = filter;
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
        if (nowNs - startNs >= (isConnected ? HANDSHAKE_TIMEOUT_NS : CONNECT_TIMEOUT_NS)) {
            abort(isConnected ? "handshake timed out" : "connect timed out");
        }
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
            switch (receivedBytes) {
                case PREAMBLE_LENGTH -> handlePreamble();
                case HELLO_LENGTH -> handleHello();
                case PROOF_END -> handleProof();
                case FORMAT_IDS_END -> handleFormatIds();
                case TOTAL_LENGTH -> handleVerdict(Authenticator.decodeVerdict(input[FORMAT_IDS_END]));
                default -> {}
            }
        }
    }

    private void handlePreamble() throws RefusedException {
        Authenticator.checkMagic(input);
        if (!isDialer()) {
            sendMessage(localHello);
        }
        Authenticator.checkWireVersion(input);
        expectedBytes = HELLO_LENGTH;
    }

    private void handleHello() throws RefusedException {
        peer = authenticator.decodePeer(input);
        expectedBytes = PROOF_END;
        if (isDialer()) {
            if (!peer.nodeId().equals(dialedPeer)) {
                throw new RefusedException("the peer is " + peer.nodeId() + ", expected " + dialedPeer);
            }
            sendMessage(authenticator.createProof(true, localHello, Arrays.copyOf(input, HELLO_LENGTH)));
        }
    }

    private void handleProof() throws RefusedException {
        byte[] peerHello = Arrays.copyOf(input, HELLO_LENGTH);
        byte[] proof = Arrays.copyOfRange(input, HELLO_LENGTH, PROOF_END);
        boolean isValid;
        if (isDialer()) {
            isValid = authenticator.isProofValid(proof, false, localHello, peerHello);
        } else {
            isValid = authenticator.isProofValid(proof, true, peerHello, localHello);
            sendMessage(isValid ? authenticator.createProof(false, peerHello, localHello) : new byte[PROOF_LENGTH]);
        }
        if (!isValid) {
            throw new RefusedException("authentication failed: " + getPeerId() + " has a different cluster secret");
        }
        if (Authenticator.announcesFormatIds(peerHello)) {
            expectedBytes = FORMAT_IDS_END;
            sendMessage(Authenticator.encodeFormatIds(filter.getFormatIds()));
        } else {
            checkFormatIds(authenticator.getImpliedFormatIds(getPeerId()));
            handleVerdict(Verdict.ACCEPT);
        }
    }

    private void handleFormatIds() throws RefusedException {
        checkFormatIds(authenticator.decodeFormatIds(input, PROOF_END));
        expectedBytes = TOTAL_LENGTH;
        sendMessage(Authenticator.encodeVerdict(localVerdict));
    }

    private void checkFormatIds(FormatIds peerIds) {
        localVerdict = peerIds.equals(FormatIds.NONE) ? Verdict.ACCEPT : filter.checkPeer(getPeerId(), peerIds);
    }

    private void handleVerdict(Verdict peerVerdict) throws RefusedException {
        if (localVerdict == Verdict.REFUSE || peerVerdict == Verdict.REFUSE) {
            throw new RefusedException(
                    "the data directory of " + getPeerId() + " is from another `holdfast format` than this node's");
        }
        if (localVerdict == Verdict.RETRY || peerVerdict == Verdict.RETRY) {
            abort("a new data directory is not yet bound to a majority of the matchers");
            return;
        }
        isPeerAccepted = true;
        flushOutput();
    }

    private NodeId getPeerId() {
        return requireNonNull(peer).nodeId();
    }

    private void sendMessage(byte[] message) {
        outputBuffer.putBytes(queuedBytes, message);
        queuedBytes += message.length;
        flushOutput();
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
            successor = listener.onAuthenticated(target, requireNonNull(peer));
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
