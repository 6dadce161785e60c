package io.holdfast.platform.link;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Generations;
import io.holdfast.platform.Network;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.RefusalLog;
import io.holdfast.platform.tls.TlsNetwork;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The {@link Transport} over an {@link Environment}'s network. It keeps at most one link per node. */
public final class LinkTransport implements Transport {

    private static final long REDIAL_DELAY_NS = 15_000_000;
    private static final long REDIAL_DELAY_AFTER_REFUSAL_NS = 500_000_000;
    private static final long FALLBACK_DIAL_DELAY_NS = 500_000_000;
    private static final long ANNOUNCEMENT_INTERVAL_NS = 1_000_000_000;

    /**
     * Sizes and timeouts of each link.
     *
     * @param initialBufferBytes first size of the send and receive buffers, which grow on demand
     * @param maxSendBufferBytes queued bytes beyond which {@link Link#offer} returns false
     * @param livenessTimeoutNs silence after which a link is closed; both ends must use the same value
     * @param isCompressed whether this end compresses what it sends; either end reads both forms
     */
    public record Options(
            int initialBufferBytes, int maxSendBufferBytes, long livenessTimeoutNs, boolean isCompressed) {
        /** Suits the simulator too: a link that carries little stays small. */
        public static final Options DEFAULT =
                new Options(1024, 4 * 1024 * 1024, 2_000_000_000L, /* isCompressed= */ false);

        public Options {
            if (initialBufferBytes < Frames.PREFIX_LENGTH || maxSendBufferBytes < initialBufferBytes) {
                throw new IllegalArgumentException("initialBufferBytes is " + initialBufferBytes + ", expected "
                        + Frames.PREFIX_LENGTH + " to maxSendBufferBytes=" + maxSendBufferBytes);
            }
        }

        public Options withCompression(boolean isEnabled) {
            return new Options(initialBufferBytes, maxSendBufferBytes, livenessTimeoutNs, isEnabled);
        }
    }

    private final Environment environment;
    private final Network network;
    private final Options options;
    private final Authenticator authenticator;
    private final PeerFilter filter;
    private final GenerationFence fence;
    private final DuplicateDetector duplicates;
    private final RefusalLog refusalLog;
    private final ClusterCredentials credentials;
    private final LinkGroup links;
    private final List<Dialer> dialers = new ArrayList<>();
    private final List<Announcer> announcers = new ArrayList<>();
    private final Deque<Handshake> inboundHandshakes = new ArrayDeque<>();
    private @Nullable LinkMover matcherLinkMover;
    private long nextTimerNs = Long.MIN_VALUE;
    private Keyring keyring;

    public LinkTransport(Environment environment, NodeId localId, ClusterCredentials credentials) {
        this(environment, localId, credentials, Options.DEFAULT);
    }

    public LinkTransport(Environment environment, NodeId localId, ClusterCredentials credentials, Options options) {
        this(environment, localId, credentials, options, PeerFilter.ACCEPT_ALL);
    }

    public LinkTransport(
            Environment environment,
            NodeId localId,
            ClusterCredentials credentials,
            Options options,
            PeerFilter filter) {
        this.filter = filter;
        this.fence = filter.findFence()
                .orElseGet(() ->
                        new GenerationFence(environment, localId, Generations.INITIAL, /* isBound= */ true, () -> {}));
        this.environment = environment;
        this.credentials = credentials;
        this.network = createNetwork(environment, credentials);
        this.links = new LinkGroup(environment, options, _ -> {});
        this.options = options;
        this.authenticator = new Authenticator(
                localId,
                credentials,
                environment.getRandom(),
                environment.getClock().getEpochNanos());
        this.duplicates = new DuplicateDetector(environment, localId);
        this.keyring = authenticator.getKeyring();
        this.refusalLog = new RefusalLog(environment.getClock());
        filter.setInvalidationListener(this::closeMatcherLinks);
    }

    @Override
    public void listen(InetSocketAddress address, LinkHandler handler) {
        network.listen(
                address,
                connection -> acceptConnection(
                        connection, handler, environment.getDescriptorBudget().getMaxHandshakeCount()));
    }

    @Override
    public void dial(NodeId peer, InetSocketAddress address, LinkHandler handler) {
        Dialer dialer = findDialer(peer);
        if (dialer == null) {
            dialers.add(new Dialer(peer, address, handler));
        } else {
            dialer.changeTarget(address, handler);
        }
        nextTimerNs = Long.MIN_VALUE;
        environment.requestWakeUp(getNanoTime());
    }

    /**
     * Keeps a link open to a {@code peer} that normally dials this node, but may have an outdated address for it. This end
     * dials, after a delay, until it has accepted a connection from {@code peer}.
     */
    public void dialUntilAccepted(NodeId peer, InetSocketAddress address, LinkHandler handler) {
        Dialer dialer = new Dialer(peer, address, handler);
        dialer.isFallback = true;
        dialer.nextDialNs = getNanoTime() + FALLBACK_DIAL_DELAY_NS;
        dialers.add(dialer);
    }

    /**
     * Lets {@code peer} see this process even if it is the end that dials, and dials another process with this ID. While
     * they have no link, this end completes a handshake every second and closes the connection. So it learns if it was replaced.
     */
    public void announceTo(NodeId peer, InetSocketAddress address) {
        if (findDialer(peer) == null) {
            announcers.add(new Announcer(peer, address));
        }
    }

    /** Changes the address of {@code peer}, if this end is the one that dials. */
    public void changeAddress(NodeId peer, InetSocketAddress address) {
        Dialer dialer = findDialer(peer);
        if (dialer != null) {
            dial(peer, address, dialer.handler);
        }
    }

    /**
     * Opens every link to a matcher or learner on the loop of {@code target}, with {@code handler} in place of the one that was given
     * to {@link #listen} or {@link #dial}. The handshakes stay on this loop. The target loop must run the returned agent.
     */
    public LinkGroup moveMatcherLinks(Environment target, LinkHandler handler) {
        matcherLinkMover = new LinkMover(environment, target, createNetwork(target, credentials), options, handler);
        return matcherLinkMover.getTargetLinks();
    }

    /** Returns why the last attempt to dial {@code peer} failed, or nothing if it succeeded, was only slow, or none has ended. */
    public Optional<String> getDialFailure(NodeId peer) {
        return Optional.ofNullable(findDialer(peer)).map(dialer -> dialer.lastFailure);
    }

    /** Returns since when the handshake with the dialed {@code peer} has waited for it, or {@code nowNs} without a handshake. */
    public long sampleDialWaitStartNs(NodeId peer, long nowNs) {
        Dialer dialer = findDialer(peer);
        return dialer == null || dialer.handshake == null ? nowNs : dialer.handshake.sampleWaitStartNs(nowNs);
    }

    @Override
    public int doWork(long nowNs) {
        if (nowNs >= nextTimerNs) {
            nextTimerNs = nowNs + LinkGroup.TIMER_INTERVAL_NS;
            checkTimers(nowNs);
        }
        return links.doWork(nowNs);
    }

    @Override
    public void flushLinks() {
        links.flushLinks();
    }

    private static Network createNetwork(Environment environment, ClusterCredentials credentials) {
        SSLContext sslContext = credentials.sslContext();
        return sslContext == null ? environment.getNetwork() : new TlsNetwork(environment, sslContext, true);
    }

    private void closeMatcherLinks() {
        closeLinks(link -> link.getPeer().kind() == NodeId.Kind.MATCHER, "the format IDs of this node have changed");
    }

    private void closeLinks(Predicate<Link> isSelected, String reason) {
        links.closeLinks(isSelected, reason);
        if (matcherLinkMover != null) {
            matcherLinkMover.closeLinks(isSelected, reason);
        }
    }

    private void closeRevokedLinks() {
        Keyring current = authenticator.getKeyring();
        if (!current.equals(keyring)) {
            keyring = current;
            closeLinks(
                    link -> !current.acceptsCredential(link.getPeerCredential()), "the peer's credential was revoked");
        }
    }

    private void checkTimers(long nowNs) {
        closeRevokedLinks();
        for (int i = 0; i < announcers.size(); i++) {
            announcers.get(i).checkTimers(nowNs);
        }
        for (int i = 0; i < dialers.size(); i++) {
            dialers.get(i).checkTimers(nowNs);
        }
        for (int remaining = inboundHandshakes.size(); remaining > 0; remaining--) {
            Handshake handshake = inboundHandshakes.removeFirst();
            handshake.checkTimeout(nowNs);
            if (!handshake.isFinished()) {
                inboundHandshakes.addLast(handshake);
            }
        }
    }

    private ConnectionHandler acceptConnection(Connection connection, LinkHandler handler, int maxHandshakeCount) {
        inboundHandshakes.removeIf(Handshake::isFinished);
        if (inboundHandshakes.size() == maxHandshakeCount) {
            // The oldest goes, so that idle connections cannot lock out a real peer.
            inboundHandshakes.removeFirst().abort("too many unauthenticated connections");
        }
        Acceptor acceptor = new Acceptor(connection.getRemoteHost(), handler);
        Handshake handshake = new Handshake(authenticator, filter, fence, duplicates, null, acceptor, getNanoTime());
        handshake.setConnection(connection);
        inboundHandshakes.addLast(handshake);
        return handshake;
    }

    private @Nullable ConnectionHandler openLink(
            Connection connection, PeerHello hello, GenerationExchange generations, LinkHandler handler) {
        if (!authenticator.getKeyring().acceptsCredential(hello.key().credential())) {
            // It was revoked during the handshake.
            connection.close();
            return null;
        }
        if (matcherLinkMover == null || !hello.nodeId().isReplica()) {
            return links.openLink(connection, hello, generations, handler);
        }
        return matcherLinkMover.moveConnection(connection, hello, generations);
    }

    private boolean hasLink(NodeId peer) {
        return links.hasLink(peer) || (matcherLinkMover != null && matcherLinkMover.hasLink(peer));
    }

    private @Nullable Dialer findDialer(NodeId peer) {
        return dialers.stream()
                .filter(dialer -> dialer.peer.equals(peer))
                .findFirst()
                .orElse(null);
    }

    private long getNanoTime() {
        return environment.getClock().getNanoTime();
    }

    /** Takes the outcome of one inbound handshake. */
    private final class Acceptor implements Handshake.Listener {
        private final String remoteHost;
        private final LinkHandler handler;

        Acceptor(String remoteHost, LinkHandler handler) {
            this.remoteHost = remoteHost;
            this.handler = handler;
        }

        @Override
        public @Nullable ConnectionHandler onAuthenticated(
                Connection connection, PeerHello peer, GenerationExchange generations) {
            Dialer dialer = findDialer(peer.nodeId());
            if (dialer != null && dialer.isFallback) {
                dialers.remove(dialer);
                dialer.abortHandshake("the peer has dialed");
            }
            return openLink(connection, peer, generations, handler);
        }

        @Override
        public void onFailed(String reason, boolean isRefusal) {
            if (isRefusal) {
                refusalLog.logRefusal(remoteHost, reason);
            }
        }
    }

    /** See {@link #announceTo}. */
    private final class Announcer implements Handshake.Listener {
        private final NodeId peer;
        private final InetSocketAddress address;
        private @Nullable Handshake handshake;
        private long nextAttemptNs = getNanoTime() + ANNOUNCEMENT_INTERVAL_NS;

        Announcer(NodeId peer, InetSocketAddress address) {
            this.peer = peer;
            this.address = address;
        }

        void checkTimers(long nowNs) {
            if (hasLink(peer)) {
                nextAttemptNs = nowNs + ANNOUNCEMENT_INTERVAL_NS;
                if (handshake != null) {
                    handshake.abort("the peer has a link");
                }
            } else if (handshake != null) {
                handshake.checkTimeout(nowNs);
            } else if (nowNs >= nextAttemptNs) {
                nextAttemptNs = nowNs + ANNOUNCEMENT_INTERVAL_NS;
                handshake = new Handshake(authenticator, filter, fence, duplicates, peer, this, nowNs);
                handshake.setConnection(network.connect(address, handshake));
            }
        }

        @Override
        public @Nullable ConnectionHandler onAuthenticated(
                Connection connection, PeerHello authenticatedPeer, GenerationExchange generations) {
            handshake = null;
            connection.close();
            return null;
        }

        @Override
        public void onFailed(String reason, boolean isRefusal) {
            handshake = null;
        }
    }

    /** Starts a handshake whenever its peer has no link. */
    private final class Dialer implements Handshake.Listener {
        private final NodeId peer;
        private InetSocketAddress address;
        private LinkHandler handler;
        private @Nullable Handshake handshake;
        private @Nullable String lastFailure;
        private long nextDialNs = Long.MIN_VALUE;
        private boolean isFallback;

        Dialer(NodeId peer, InetSocketAddress address, LinkHandler handler) {
            this.peer = peer;
            this.address = address;
            this.handler = handler;
        }

        void abortHandshake(String reason) {
            if (handshake != null) {
                handshake.abort(reason);
            }
        }

        void changeTarget(InetSocketAddress newAddress, LinkHandler newHandler) {
            handler = newHandler;
            if (address.equals(newAddress)) {
                return;
            }
            address = newAddress;
            abortHandshake("address changed");
            closeLinks(link -> link.getPeer().equals(peer), "address changed");
        }

        void checkTimers(long nowNs) {
            if (handshake != null) {
                handshake.checkTimeout(nowNs);
            } else if (nowNs >= nextDialNs && !hasLink(peer)) {
                handshake = new Handshake(authenticator, filter, fence, duplicates, peer, this, nowNs);
                handshake.setConnection(network.connect(address, handshake));
            }
        }

        @Override
        public @Nullable ConnectionHandler onAuthenticated(
                Connection connection, PeerHello authenticatedPeer, GenerationExchange generations) {
            finishAttempt(null, REDIAL_DELAY_NS);
            return openLink(connection, authenticatedPeer, generations, handler);
        }

        @Override
        public void onFailed(String reason, boolean isRefusal) {
            boolean wasSlow = !isRefusal && handshake != null && handshake.hasTimedOutInProgress(getNanoTime());
            finishAttempt(wasSlow ? null : reason, isRefusal ? REDIAL_DELAY_AFTER_REFUSAL_NS : REDIAL_DELAY_NS);
            if (isRefusal) {
                refusalLog.logRefusal(peer + " at " + address.getHostString() + ":" + address.getPort(), reason);
            }
        }

        /** The jitter separates two nodes that dial each other and would replace each other's link forever. */
        private void finishAttempt(@Nullable String failure, long delayNs) {
            handshake = null;
            lastFailure = failure;
            nextDialNs = getNanoTime() + delayNs + environment.getRandom().nextLong(delayNs);
        }
    }
}
