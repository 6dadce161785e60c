package io.holdfast.testbed.bench;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.TlsSettings;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.loadgen.flood.Flood;
import io.holdfast.loadgen.flood.FloodBroker;
import io.holdfast.loadgen.flood.FloodFirm;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.Network;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.tls.TlsNetwork;
import io.holdfast.testbed.TemporaryCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A {@link FloodFirm} with new sessions, on a thread of its own. */
final class ActiveFlood implements AutoCloseable {
    final List<ExtraBroker> identities;
    final FloodFirm firm;

    private final EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING);
    private final CompletableFuture<Void> loopExit;

    ActiveFlood(TemporaryCluster cluster, Flood flood, BenchOptions options, int sessionCount) {
        ClusterConfig config = cluster.getNodes().getConfig();
        String firmName = "FLOOD" + UUID.randomUUID().toString().substring(0, 8);
        List<UnaryOperator<SessionDefinition>> policies = IntStream.range(0, sessionCount + flood.getDropCopyCount())
                .<UnaryOperator<SessionDefinition>>mapToObj(
                        index -> base -> flood.createSession(base, firmName, index >= sessionCount))
                .toList();
        identities = ExtraBroker.defineBrokers(cluster, policies, flood == Flood.HALTED_ORDERS);
        TlsSettings tls = config.fixTls();
        Network network = tls == null ? loop.getNetwork() : new TlsNetwork(loop, tls.createContext(), false);
        List<FloodBroker> brokers = new ArrayList<>();
        for (ExtraBroker identity : identities) {
            BrokerEntry entry = createEntry(
                    identity,
                    config,
                    flood.selectGateway(brokers.size(), config.gateways().size()));
            FloodBroker.Plan plan = new FloodBroker.Plan(
                    flood,
                    entry,
                    identity.session().dropCopy(),
                    identity.getName(),
                    options.bookDepth,
                    sessionCount,
                    options.testbed.getSeed());
            brokers.add(new FloodBroker(plan, network, loop.getClock()));
        }
        firm = new FloodFirm(brokers);
        loopExit = CompletableFuture.runAsync(
                () -> {
                    try (loop) {
                        loop.run(firm);
                    }
                },
                Thread.ofPlatform().name("flood").daemon()::start);
    }

    void waitUntilPrepared() {
        Polling.waitUntil(() -> firm.isPrepared() || loopExit.isDone(), TemporaryCluster.RECOVERY_TIMEOUT);
        if (!firm.isPrepared()) {
            throw new CommandException("the flooding firm could not place its resting orders");
        }
    }

    /** Rethrows a failure of the broker's thread. */
    @Override
    public void close() {
        loop.stop();
        loopExit.join();
    }

    private static BrokerEntry createEntry(ExtraBroker identity, ClusterConfig config, int gatewayIndex) {
        GatewayConfig gateway = config.gateways().get(gatewayIndex);
        return new BrokerEntry(
                identity.getName(),
                identity.session().targetCompId(),
                identity.session().firm(),
                NodeId.ofGateway(gatewayIndex).toString(),
                gateway.host(),
                gateway.fixPort(),
                gateway.host(),
                gateway.fixPort(),
                identity.session().username(),
                identity.password());
    }
}
