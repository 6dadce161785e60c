package io.holdfast.simulation;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.config.TradingDay;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The nodes of one simulated cluster and their sizes.
 *
 * @param maxInFlightCount the limit on each gateway's uncommitted requests
 */
record ClusterPlan(
        ClusterConfig config, Simulator.Options machines, MatcherOptions matcherOptions, int maxInFlightCount) {
    static final Secret SECRET = new Secret("secret");

    /** For a scenario whose broker must stay at a gateway that is cut off for longer than the default isolation timeout. */
    static final GatewaySettings WITHOUT_ISOLATION = GatewaySettings.DEFAULT.withIsolationTimeout(Duration.ZERO);

    private static final String HOST = ClusterConfig.LOOPBACK_HOST;
    private static final String VENUE_COMP_ID = "VENUE";
    private static final Secret PASSWORD = new Secret("password");
    private static final PasswordHash PASSWORD_HASH =
            PasswordHash.hashPassword(PASSWORD.text(), new SplittableRandom(1));

    /** Creates a configuration without sessions or instruments. */
    static ClusterConfig createConfig(
            int matcherCount, int gatewayCount, MatcherSettings matcherSettings, GatewaySettings gatewaySettings) {
        return new ClusterConfig(
                "simulation",
                SECRET,
                IntStream.range(0, matcherCount)
                        .mapToObj(index -> new MatcherConfig(HOST, 100 + index, 0))
                        .toList(),
                IntStream.range(0, gatewayCount)
                        .mapToObj(index -> new GatewayConfig(HOST, 200 + index, 300 + index, 0))
                        .toList(),
                matcherSettings,
                gatewaySettings,
                List.of(),
                List.of());
    }

    /** Creates a FIX 4.4 session without policies or limits. */
    static SessionDefinition createSession(int index) {
        return createSession(index, /* resetAtEndOfDay= */ false);
    }

    static SessionDefinition createSession(int index, boolean resetAtEndOfDay) {
        return createSession(
                index,
                FixVersion.FIX_4_4,
                /* dropCopy= */ false,
                /* cancelOnDisconnect= */ false,
                resetAtEndOfDay,
                SelfTradePolicy.ALLOW,
                SessionLimits.NONE);
    }

    /** Sessions alternate between two firms. A drop copy at index 2 or 5 is venue-wide. */
    static SessionDefinition createSession(
            int index,
            FixVersion fixVersion,
            boolean dropCopy,
            boolean cancelOnDisconnect,
            boolean resetAtEndOfDay,
            SelfTradePolicy selfTradePolicy,
            SessionLimits limits) {
        String name = "S" + index;
        return new SessionDefinition(
                name,
                VENUE_COMP_ID,
                "F" + index % 2,
                name,
                PASSWORD_HASH,
                fixVersion,
                /* enabled= */ true,
                dropCopy,
                cancelOnDisconnect,
                resetAtEndOfDay,
                selfTradePolicy,
                limits,
                /* statusMessages= */ false,
                /* venueWide= */ dropCopy && index % 3 == 2,
                /* mifidFields= */ false,
                /* tradesOnly= */ false);
    }

    static List<InstrumentDefinition> createInstruments(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new InstrumentDefinition("SYM" + index, Messages.PRICE_SCALE / 100, 1))
                .toList();
    }

    /** Spreads the sessions over the gateways round-robin. The next gateway is a session's backup. */
    VenueDescription createVenue() {
        List<BrokerEntry> brokers = IntStream.range(0, config.sessions().size())
                .mapToObj(this::createBroker)
                .toList();
        return VenueDescription.of(brokers, config.instruments(), config.sessions());
    }

    int getPrimaryGatewayIndex(String senderCompId) {
        return config.sessions().stream()
                        .map(SessionDefinition::senderCompId)
                        .toList()
                        .indexOf(senderCompId)
                % config.gateways().size();
    }

    long getFailureTimeoutNs() {
        return config.matcherSettings().minFailureTimeout().toNanos();
    }

    /** Returns whether each close of the day reclaims the reports of the day before. */
    boolean reclaimsReports() {
        return config.matcherSettings().storage().reportRetention().isZero();
    }

    /** Returns the first close of the day in the simulator's time. */
    long getScheduledCloseNs() {
        TradingDay schedule = config.matcherSettings().tradingDay();
        long startNs = SimulatedNode.START_EPOCH_NS;
        return schedule == null ? Long.MAX_VALUE : schedule.getNextCloseNs(startNs) - startNs;
    }

    long getSequenceLease() {
        return config.matcherSettings().sequenceLease();
    }

    BrokerEntry createBroker(int index) {
        return createBroker(index, index % config.gateways().size());
    }

    BrokerEntry createBroker(int index, int gatewayIndex) {
        return createBroker(
                index, gatewayIndex, (gatewayIndex + 1) % config.gateways().size());
    }

    BrokerEntry createBroker(int index, int gatewayIndex, int backupIndex) {
        SessionDefinition session = config.sessions().get(index);
        return new BrokerEntry(
                session.senderCompId(),
                VENUE_COMP_ID,
                session.firm(),
                NodeId.ofGateway(gatewayIndex).toString(),
                HOST,
                config.gateways().get(gatewayIndex).fixPort(),
                HOST,
                config.gateways().get(backupIndex).fixPort(),
                session.username(),
                PASSWORD);
    }
}
