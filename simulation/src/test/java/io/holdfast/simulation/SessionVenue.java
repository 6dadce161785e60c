package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsEncoder;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.SetSequenceNumbersEncoder;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;

/** Three matchers, two gateways, and a logged-on broker whose order X for 1,000 rests. A second broker sells into it. */
final class SessionVenue {
    static final boolean PRIMARY = false;
    static final boolean BACKUP = true;

    final SessionDefinition definition;
    final Simulator simulator;
    final SimulatedCluster cluster;
    final SimulatedNode primary;
    final SimulatedNode backup;
    final ScriptedBroker broker;

    private final ClusterPlan plan;
    private final ScriptedBroker seller;
    private int requestCount;

    enum Policy {
        NONE,
        /** X is a day order. With the other policies it is good till cancel. */
        CANCEL_ON_DISCONNECT,
        SCHEDULED_RESET
    }

    SessionVenue(Policy policy) {
        this(policy, 1);
    }

    SessionVenue(Policy policy, long seed) {
        this(policy, seed, ClusterVersion.LATEST);
    }

    SessionVenue(Policy policy, long seed, int clusterVersion) {
        this(policy, seed, clusterVersion, GatewaySettings.DEFAULT);
    }

    SessionVenue(Policy policy, long seed, GatewaySettings settings) {
        this(policy, seed, ClusterVersion.LATEST, settings);
    }

    private SessionVenue(Policy policy, long seed, int clusterVersion, GatewaySettings settings) {
        boolean cancelsOnDisconnect = policy == Policy.CANCEL_ON_DISCONNECT;
        definition = ClusterPlan.createSession(
                0,
                FixVersion.FIX_4_4,
                /* dropCopy= */ false,
                cancelsOnDisconnect,
                policy == Policy.SCHEDULED_RESET,
                SelfTradePolicy.ALLOW,
                SessionLimits.NONE);
        plan = Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, settings)
                .withDefinitions(List.of(definition, ClusterPlan.createSession(1)), ClusterPlan.createInstruments(1)));
        simulator = new Simulator(seed, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        cluster.members.forEach(member -> member.setMaxClusterVersion(clusterVersion));
        primary = cluster.gateways.getFirst().node;
        backup = cluster.gateways.getLast().node;
        broker = createStandby();
        seller = new ScriptedBroker(simulator, plan.createBroker(1));
        endFaults();
        logOnWithReset(PRIMARY);
        broker.sendMessage("D", "11=X|55=SYM0|54=1|38=1000|40=2|44=5|59=" + (cancelsOnDisconnect ? 0 : 1));
        waitForMessage("150=0");
    }

    /** Returns an empty string if {@code message} lacks {@code tag}. */
    static String getField(String message, int tag) {
        Matcher field = Pattern.compile("\\|" + tag + "=([^|]*)").matcher(message);
        return field.find() ? field.group(1) : "";
    }

    static int getSeqNum(String message) {
        return Integer.parseInt(getField(message, 34));
    }

    ScriptedBroker getSeller() {
        return seller;
    }

    /** Returns another engine for the broker's session. */
    ScriptedBroker createStandby() {
        return new ScriptedBroker(simulator, plan.createBroker(0));
    }

    /** Continues the broker's numbers, and returns the reply. */
    String logOn(boolean isAtBackup) {
        broker.tryLogOn(isAtBackup, broker.getNextSeqNum(), "141=N");
        return waitForMessage("35=A");
    }

    void logOnWithReset(boolean isAtBackup) {
        broker.tryLogOn(isAtBackup, 1, "141=Y");
        waitForMessage("35=A");
        runForMs(100);
    }

    String waitForMessage(String field) {
        cluster.waitUntil(
                "a message with " + field, () -> !broker.listMessages(field).isEmpty());
        return broker.listMessages(field).getFirst();
    }

    /** Returns the messages of the broker's current connection. */
    List<String> listAllMessages() {
        return broker.listMessages("56=S0");
    }

    /** Returns the OrdStatus(39) of X. */
    String requestOrdStatus() {
        String requestId = "790=" + ++requestCount;
        broker.sendMessage("H", "11=X|55=SYM0|54=1|" + requestId);
        return getField(waitForMessage(requestId), 39);
    }

    void fillOrder(int fillCount) {
        seller.tryLogOn(PRIMARY, seller.getNextSeqNum(), "141=N");
        for (int index = 0; index < fillCount; index++) {
            seller.sendMessage("D", "11=SELL" + ++requestCount + "|55=SYM0|54=2|38=1|40=2|44=5");
        }
        cluster.waitUntil("the fills", () -> seller.listMessages("150=F").size() == fillCount);
    }

    /** Returns the venue's Logout. */
    String drainPrimary(int reconnectTimeoutS) {
        SimulatedOperator.setDraining(simulator, cluster.gateways.getFirst(), true, reconnectTimeoutS);
        return waitForMessage("35=5");
    }

    void closeDay() {
        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        runForMs(200);
    }

    void defineSession(SessionDefinition session) {
        UnsafeBuffer command = new UnsafeBuffer(new byte[SessionDefinition.MAX_ENCODED_LENGTH]);
        assertThat(tryCommitCommand(command, session.encodeCommand(command, 0))).isTrue();
    }

    /** Disables the broker's session for the purge, and enables it again. */
    void purgeFirm() {
        defineSession(definition.withAccess(false, definition.passwordHash()));
        UnsafeBuffer command = new UnsafeBuffer(new byte[SessionDefinition.MAX_ENCODED_LENGTH]);
        int length = new PurgeFirmReportsEncoder()
                .wrapAndApplyHeader(command, 0, new MessageHeaderEncoder())
                .firm(definition.firm())
                .limit();
        assertThat(tryCommitCommand(command, length)).isTrue();
        runForMs(1000);
        defineSession(definition);
    }

    void haltInstrument() {
        UnsafeBuffer command = new UnsafeBuffer(new byte[SessionDefinition.MAX_ENCODED_LENGTH]);
        int length = plan.config().instruments().getFirst().withHalted(true).encodeCommand(command, 0);
        assertThat(tryCommitCommand(command, length)).isTrue();
    }

    boolean trySetSequenceNumbers(long nextInboundSeqNum, long nextOutboundSeqNum) {
        UnsafeBuffer command = new UnsafeBuffer(new byte[SessionDefinition.MAX_ENCODED_LENGTH]);
        int length = new SetSequenceNumbersEncoder()
                .wrapAndApplyHeader(command, 0, new MessageHeaderEncoder())
                .nextInboundSeqNum(nextInboundSeqNum)
                .nextOutboundSeqNum(nextOutboundSeqNum)
                .limit();
        return tryCommitCommand(command, length);
    }

    /** Restarts one node after another, once for each cluster version up to the latest. */
    void upgradeCluster() {
        int version = (int) cluster.findLeader().orElseThrow().getGauge("cluster_version");
        do {
            version = Math.min(version + 1, ClusterVersion.LATEST);
            for (ClusterMember member : cluster.members) {
                member.setMaxClusterVersion(version);
                member.node.kill();
                endFaults();
                runForMs(1000);
            }
        } while (version < ClusterVersion.LATEST);
        assertThat(cluster.findLeader().orElseThrow().getGauge("cluster_version"))
                .isEqualTo(ClusterVersion.LATEST);
    }

    void pauseMatchers() {
        cluster.matchers.forEach(matcher -> matcher.node.pause());
    }

    /** Lets the matchers declare a gateway lost that has just stopped. */
    void waitForGatewayLoss() {
        runForMs(MatcherSettings.DEFAULT.gatewayLostTimeout().toMillis() + 500);
    }

    /** Answers the last TestRequest of the connection. */
    void answerTestRequest() {
        waitForMessage("35=1");
        broker.sendMessage("0", "112=" + getField(broker.listMessages("35=1").getLast(), 112));
    }

    /** Answers the next TestRequest, which confirms the reports, and logs out. There must be an unconfirmed report. */
    void logOutWithConfirmation() {
        broker.sendMessage("0", "112=none");
        runForMs(31_000);
        answerTestRequest();
        broker.sendMessage("5", "58=Bye");
        waitForMessage("35=5");
    }

    void endFaults() {
        cluster.repairAll();
        cluster.waitUntilLive();
    }

    void runForMs(long durationMs) {
        simulator.runFor(durationMs * MILLISECOND_NS);
    }

    private boolean tryCommitCommand(UnsafeBuffer command, int length) {
        AtomicBoolean hasSucceeded = new AtomicBoolean();
        SimulatedOperator.commitCommand(
                simulator,
                cluster.findLeader().orElseThrow(),
                new UnsafeBuffer(command, 0, length),
                () -> hasSucceeded.set(true));
        runForMs(200);
        return hasSucceeded.get();
    }
}
