package io.holdfast.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.Secret;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.systemtests.clients.TradingBroker;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import io.holdfast.testbed.ActiveLoad;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import quickfix.ConfigError;

/** The checked load of {@code holdfast load}, and one QuickFIX/J broker with cancel-on-disconnect, during an operator's job. */
final class VenueTraffic implements AutoCloseable {
    final String sessionName;
    final ActiveLoad load;
    final TradingBroker broker;

    /** The QuickFIX/J broker has gateway 0 and gateway 1 as its addresses. */
    VenueTraffic(TestCluster cluster) throws ConfigError {
        this(cluster, cluster.getFixAddress(0), cluster.getFixAddress(1));
    }

    VenueTraffic(TestCluster cluster, InetSocketAddress primary, InetSocketAddress backup) throws ConfigError {
        ClusterFile file = cluster.getNodes().getClusterFile();
        TestSession session = cluster.addSession("cancel_on_disconnect=true");
        sessionName = session.senderCompId();
        BrokersFile.putBroker(
                file.getBrokersPath(),
                ClusterGenerator.createBroker(
                        cluster.findSession(session).definition(),
                        new Secret(session.password()),
                        file.config().gateways(),
                        0));
        load = new ActiveLoad(LoadOptions.builder(describeLoadVenue(file))
                .setRate(500)
                .setWarmUp(Duration.ZERO)
                .setDuration(Duration.ofMinutes(5))
                .setSessions(SessionSettings.DEFAULT.withoutGapFills())
                .build());
        broker = new TradingBroker(session, primary, backup, cluster.allocateSymbol());
        load.waitUntilTimed();
    }

    /** Asserts that no request was refused. With one expected Logon of the QuickFIX/J broker, nobody may have been logged out. */
    void assertUndisturbed(int expectedLogonCount) throws InterruptedException {
        broker.assertUndisturbed(expectedLogonCount);
        CheckResult check = load.finish().check();
        assertThat(check.examples()).isEmpty();
        assertThat(check.getCount(Counter.ACCEPTED_ORDERS)).isPositive();
        assertThat(check.getCount(Counter.LOGOUTS) == 0 || expectedLogonCount > 1)
                .as("no logout")
                .isTrue();
        assertThat(List.of(
                        Counter.DISCONNECTS,
                        Counter.BUSINESS_REJECTS,
                        Counter.ORDER_REJECTS,
                        Counter.PENDING_NOTICES,
                        Counter.REPEATED_REPORTS))
                .allSatisfy(counter ->
                        assertThat(check.getCount(counter)).as(counter.name()).isZero());
    }

    @Override
    public void close() {
        broker.close();
        load.close();
    }

    /** The load has the generated sessions, and the last symbols, which no test allocates. */
    private static VenueDescription describeLoadVenue(ClusterFile file) {
        ClusterConfig config = file.readDefinitions();
        return VenueDescription.of(
                BrokersFile.readBrokers(file.getBrokersPath())
                        .subList(0, config.sessions().size()),
                config.instruments().reversed().subList(0, 10),
                config.sessions());
    }
}
