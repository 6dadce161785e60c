package io.holdfast.cli.bench;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.Polling;
import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.TlsSettings;
import io.holdfast.loadgen.flood.Flood;
import io.holdfast.loadgen.flood.FloodBroker;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.Network;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.tls.TlsNetwork;
import java.util.concurrent.CompletableFuture;

/** A {@link FloodBroker} on a thread of its own, with a new session at the first gateway. */
final class ActiveFlood implements AutoCloseable {
    final ExtraBroker identity;
    final FloodBroker broker;

    private final EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING);
    private final CompletableFuture<Void> loopExit;

    ActiveFlood(TemporaryCluster cluster, Flood flood, int bookDepth) {
        ClusterConfig config = cluster.getNodes().getConfig();
        identity = ExtraBroker.defineBroker(cluster, flood::createSession);
        TlsSettings tls = config.fixTls();
        Network network = tls == null ? loop.getNetwork() : new TlsNetwork(loop, tls.createContext(), false);
        BrokerEntry entry = createEntry(identity, config.gateways().getFirst());
        broker = new FloodBroker(
                new FloodBroker.Plan(flood, entry, identity.getName(), bookDepth), network, loop.getClock());
        loopExit = CompletableFuture.runAsync(
                () -> {
                    try (loop) {
                        loop.run(broker);
                    }
                },
                Thread.ofPlatform().name("flood").daemon()::start);
    }

    void waitUntilPrepared() {
        Polling.waitUntil(() -> broker.isPrepared() || loopExit.isDone(), TemporaryCluster.RECOVERY_TIMEOUT);
        if (!broker.isPrepared()) {
            throw new CommandException(identity.getName() + " could not place its resting orders");
        }
    }

    /** Rethrows a failure of the broker's thread. */
    @Override
    public void close() {
        loop.stop();
        loopExit.join();
    }

    private static BrokerEntry createEntry(ExtraBroker identity, GatewayConfig gateway) {
        return new BrokerEntry(
                identity.getName(),
                identity.session().targetCompId(),
                identity.session().firm(),
                NodeId.ofGateway(0).toString(),
                gateway.host(),
                gateway.fixPort(),
                gateway.host(),
                gateway.fixPort(),
                identity.session().username(),
                identity.password());
    }
}
