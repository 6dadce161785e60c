package io.holdfast.platform.link;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Environment;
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
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The {@link Transport} over an {@link Environment}'s network. It keeps at most one link per matcher or gateway. */
public final class LinkTransport implements Transport {
    static final int MAX_UNAUTHENTICATED_CONNECTIONS = 256;

    /** Timers need no wake-up request, because an idle loop iterates every 10 ms. */
    private static final long TIMER_INTERVAL_NS = 5_000_000;

    private static final long REDIAL_DELAY_NS = 15_000_000;
    private static final long REDIAL_DELAY_AFTER_REFUSAL_NS = 500_000_000;

    /**
     * Sizes and timeouts of each link.
     *
     * @param initialBufferBytes first size of the send and receive buffers, which grow on demand
     * @param maxSendBufferBytes queued bytes beyond which {@link Link#offer} returns false
     * @param livenessTimeoutNs silence after which a link is closed; both ends must use the same value
     */
    public record Options(int initialBufferBytes, int maxSendBufferBytes, long livenessTimeoutNs) {
        /** Suits the simulator too: a link that carries little stays small. */
        public static final Options DEFAULT = new Options(1024, 4 * 1024 * 1024, 2_000_000_000L);

        public Options {
            if (initialBufferBytes < Frames.PREFIX_LENGTH || maxSendBufferBytes < initialBufferBytes) {
                throw new IllegalArgumentException("initialBufferBytes is " + initialBufferBytes + ", expected "
                        + Frames.PREFIX_LENGTH + " to maxSendBufferBytes=" + maxSendBufferBytes);
            }
        }
    }

    private final Environment environment;
    private final Network network;
    private final Options options;
    private final Authenticator authenticator;
    private final PeerFilter filter;
    private final RefusalLog refusalLog;
    private final List<FramedLink> links = new ArrayList<>();
    private final List<Dialer> dialers = new ArrayList<>();
    private final Deque<Handshake> inboundHandshakes = new ArrayDeque<>();
    private long nextTimerNs = Long.MIN_VALUE;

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
        this.environment = environment;
        SSLContext sslContext = credentials.sslContext();
        this.network = sslContext == null ? environment.getNetwork() : new TlsNetwork(environment, sslContext, true);
        this.options = options;
        this.authenticator = new Authenticator(localId, credentials, environment.getRandom());
        this.refusalLog = new RefusalLog(environment.getClock());
        filter.setInvalidationListener(this::closeMatcherLinks);
    }

    @Override
    public void listen(InetSocketAddress address, LinkHandler handler) {
        network.listen(address, connection -> acceptConnection(connection, handler));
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

    /** Returns why the last attempt to dial {@code peer} failed, or nothing if it succeeded or none has ended. */
    public Optional<String> getDialFailure(NodeId peer) {
        return Optional.ofNullable(findDialer(peer)).map(dialer -> dialer.lastFailure);
    }

    @Override
    public int doWork(long nowNs) {
        if (nowNs >= nextTimerNs) {
            nextTimerNs = nowNs + TIMER_INTERVAL_NS;
            checkTimers(nowNs);
        }
        int workCount = 0;
        for (int i = 0; i < links.size(); i++) {
            FramedLink link = links.get(i);
            workCount += link.retryStalledInput();
            if (link.reportIfClosed()) {
                links.remove(i--);
                workCount++;
            }
        }
        return workCount;
    }

    @Override
    public void flushLinks() {
        for (int i = 0; i < links.size(); i++) {
            links.get(i).flush();
        }
    }

    private void closeMatcherLinks() {
        links.stream()
                .filter(link -> link.getPeer().kind() == NodeId.Kind.MATCHER)
                .forEach(link -> link.close("the format IDs of this node have changed"));
    }

    private void checkTimers(long nowNs) {
        for (int i = 0; i < links.size(); i++) {
            links.get(i).checkTimers(nowNs);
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

    private ConnectionHandler acceptConnection(Connection connection, LinkHandler handler) {
        inboundHandshakes.removeIf(Handshake::isFinished);
        if (inboundHandshakes.size() == MAX_UNAUTHENTICATED_CONNECTIONS) {
            // The oldest goes, so that idle connections cannot lock out a real peer.
            inboundHandshakes.removeFirst().abort("too many unauthenticated connections");
        }
        Acceptor acceptor = new Acceptor(connection.getRemoteHost(), handler);
        Handshake handshake = new Handshake(authenticator, filter, null, acceptor, getNanoTime());
        handshake.setConnection(connection);
        inboundHandshakes.addLast(handshake);
        return handshake;
    }

    private FramedLink openLink(Connection connection, PeerHello hello, LinkHandler handler) {
        NodeId peer = hello.nodeId();
        FramedLink olderLink = peer.kind() == NodeId.Kind.OPERATOR ? null : findLink(peer);
        if (olderLink != null) {
            links.remove(olderLink);
            olderLink.close("replaced by a new link");
            olderLink.reportIfClosed();
        }
        FramedLink link = new FramedLink(environment, connection, hello, handler, options);
        links.add(link);
        handler.onLinkOpened(link);
        return link;
    }

    private @Nullable FramedLink findLink(NodeId peer) {
        for (int i = 0; i < links.size(); i++) {
            if (links.get(i).getPeer().equals(peer)) {
                return links.get(i);
            }
        }
        return null;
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
        public ConnectionHandler onAuthenticated(Connection connection, PeerHello peer) {
            return openLink(connection, peer, handler);
        }

        @Override
        public void onFailed(String reason, boolean isRefusal) {
            if (isRefusal) {
                refusalLog.logRefusal(remoteHost, reason);
            }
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

        Dialer(NodeId peer, InetSocketAddress address, LinkHandler handler) {
            this.peer = peer;
            this.address = address;
            this.handler = handler;
        }

        void changeTarget(InetSocketAddress newAddress, LinkHandler newHandler) {
            handler = newHandler;
            if (address.equals(newAddress)) {
                return;
            }
            address = newAddress;
            if (handshake != null) {
                handshake.abort("address changed");
            }
            FramedLink link = findLink(peer);
            if (link != null) {
                link.close("address changed");
            }
        }

        void checkTimers(long nowNs) {
            if (handshake != null) {
                handshake.checkTimeout(nowNs);
            } else if (nowNs >= nextDialNs && findLink(peer) == null) {
                handshake = new Handshake(authenticator, filter, peer, this, nowNs);
                handshake.setConnection(network.connect(address, handshake));
            }
        }

        @Override
        public ConnectionHandler onAuthenticated(Connection connection, PeerHello authenticatedPeer) {
            finishAttempt(null, REDIAL_DELAY_NS);
            return openLink(connection, authenticatedPeer, handler);
        }

        @Override
        public void onFailed(String reason, boolean isRefusal) {
            finishAttempt(reason, isRefusal ? REDIAL_DELAY_AFTER_REFUSAL_NS : REDIAL_DELAY_NS);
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
