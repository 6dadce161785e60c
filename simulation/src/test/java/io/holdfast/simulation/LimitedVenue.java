package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.config.StorageSettings;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Three matchers and two gateways with given limits. Sessions with even indexes form one firm, and those with odd ones another. */
final class LimitedVenue {
    static final int BATCH_SIZE = 500;
    private static final int SESSION_COUNT = 6;

    final Simulator simulator;
    final SimulatedCluster cluster;
    private final ClusterPlan plan;
    private final SplittableRandom random = new SplittableRandom(1);

    /** A budget of 0 is the machine's. */
    LimitedVenue(long memoryBudgetBytes, long diskBudgetBytes, SessionLimits limits) {
        this(memoryBudgetBytes, diskBudgetBytes, limits, ClusterVersion.LATEST);
    }

    LimitedVenue(long memoryBudgetBytes, long diskBudgetBytes, SessionLimits limits, int clusterVersion) {
        MatcherSettings defaults = MatcherSettings.DEFAULT;
        StorageSettings storage =
                new StorageSettings(defaults.storage().reportRetention(), true, memoryBudgetBytes, diskBudgetBytes);
        MatcherSettings settings = new MatcherSettings(
                defaults.sequenceLease(),
                defaults.gatewayLostTimeout(),
                defaults.minFailureTimeout(),
                defaults.snapshotThresholdBytes(),
                null,
                storage);
        List<SessionDefinition> sessions = IntStream.range(0, SESSION_COUNT)
                .mapToObj(index -> ClusterPlan.createSession(
                        index,
                        FixVersion.FIX_4_4,
                        /* dropCopy= */ false,
                        /* cancelOnDisconnect= */ false,
                        /* resetAtEndOfDay= */ false,
                        SelfTradePolicy.ALLOW,
                        limits))
                .toList();
        plan = Scenarios.createPlan(ClusterPlan.createConfig(3, 2, settings, ClusterPlan.WITHOUT_ISOLATION)
                .withDefinitions(sessions, ClusterPlan.createInstruments(2)));
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        cluster.members.forEach(member -> member.setMaxClusterVersion(clusterVersion));
        cluster.expectVersion(clusterVersion);
        cluster.repairAll();
        cluster.waitUntilLive();
        cluster.compareReplicas();
        simulator.runFor(2 * SECOND_NS);
    }

    // A request is its MsgType and its fields.
    static String formatOrder(String clOrdId) {
        return "D|11=" + clOrdId + "|55=SYM0|54=1|38=10|40=2|44=5";
    }

    static String formatCancel(String clOrdId, String origClOrdId) {
        return "F|11=" + clOrdId + "|41=" + origClOrdId + "|55=SYM0|54=1";
    }

    static String formatReplace(String clOrdId, String origClOrdId) {
        return "G|11=" + clOrdId + "|41=" + origClOrdId + "|55=SYM0|54=1|38=20|40=2|44=5";
    }

    static String formatStatus(String clOrdId) {
        return "H|11=" + clOrdId + "|55=SYM0|54=1";
    }

    /** Makes the answer to {@code request} take 200 more bytes, which differ each time and so hardly compress. */
    String addRoutingField(String request) {
        return request.replaceFirst("\\|", "|50=D" + drawText(199) + "|");
    }

    /** Returns an order for an unknown symbol, whose reject takes about 1,000 bytes that hardly compress. */
    String formatLongRefusedOrder() {
        return addRoutingField("D|11=FLOOD|55=UNKNOWN|54=1|38=10|40=2|44=5|453=30")
                + IntStream.range(0, 30)
                        .mapToObj(_ -> "|448=" + drawText(20) + "|447=D|452=1")
                        .collect(Collectors.joining());
    }

    private String drawText(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes).substring(0, length);
    }

    static void sendRequests(ScriptedBroker broker, int requestCount, IntFunction<String> formatRequest) {
        for (int index = 0; index < requestCount; index++) {
            String[] parts = formatRequest.apply(index).split("\\|", 2);
            broker.queueMessage(parts[0], parts[1]);
        }
        broker.flushOutput();
    }

    /** Logs a session on at gateway 0, with a reset. */
    ScriptedBroker logOn(int sessionIndex) {
        return logOn(sessionIndex, 0);
    }

    ScriptedBroker logOn(int sessionIndex, int gatewayIndex) {
        ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(sessionIndex, gatewayIndex));
        broker.logOn(true);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
        broker.takeMessages();
        return broker;
    }

    void logOut(ScriptedBroker broker) {
        simulator.runFor(10 * MILLISECOND_NS);
        broker.disconnect();
        simulator.runFor(10 * MILLISECOND_NS);
    }

    /** Answers the TestRequest that precedes the venue's Logout, so that the next reset repeats nothing. */
    void logOutWithConfirmation(ScriptedBroker broker) {
        broker.allowClose();
        broker.takeMessages();
        broker.sendMessage("5", "58=Bye");
        cluster.waitUntil("a TestRequest", () -> !broker.listMessages("35=1").isEmpty());
        broker.sendMessage(
                "0", "112=" + SessionVenue.getField(broker.listMessages("35=1").getLast(), 112));
        cluster.waitUntil("the connection is closed", broker::isClosed);
        logOut(broker);
    }

    /** Takes at least {@code messageCount} messages other than Heartbeats and TestRequests. */
    List<String> receiveMessages(ScriptedBroker broker, int messageCount) {
        List<String> messages = new ArrayList<>();
        cluster.waitUntil(messageCount + " messages have arrived", () -> {
            broker.takeMessages().stream()
                    .filter(message -> !message.contains("|35=0|") && !message.contains("|35=1|"))
                    .forEach(messages::add);
            return messages.size() >= messageCount;
        });
        return messages;
    }

    /** Sends requests that get one response each, in batches, and returns the responses. */
    List<String> exchangeMessages(ScriptedBroker broker, int requestCount, IntFunction<String> formatRequest) {
        List<String> responses = new ArrayList<>();
        while (responses.size() < requestCount) {
            int firstIndex = responses.size();
            int batchSize = Math.min(BATCH_SIZE, requestCount - firstIndex);
            sendRequests(broker, batchSize, index -> formatRequest.apply(firstIndex + index));
            responses.addAll(receiveMessages(broker, batchSize));
        }
        return responses;
    }

    String exchangeMessage(ScriptedBroker broker, String request) {
        return exchangeMessages(broker, 1, _ -> request).getFirst();
    }

    void disableFirm(String firm) {
        for (SessionDefinition session : plan.config().sessions()) {
            if (session.firm().equals(firm)) {
                UnsafeBuffer command = new UnsafeBuffer(new byte[SessionDefinition.MAX_ENCODED_LENGTH]);
                commitCommand(new UnsafeBuffer(
                        command,
                        0,
                        session.withAccess(false, session.passwordHash()).encodeCommand(command, 0)));
            }
        }
    }

    void commitCommand(UnsafeBuffer command) {
        AtomicBoolean isCommitted = new AtomicBoolean();
        SimulatedOperator.commitCommand(
                simulator, cluster.findLeader().orElseThrow(), command, () -> isCommitted.set(true));
        cluster.waitUntil("the command is committed", isCommitted::get);
    }

    long getLeaderDiskUsageBytes() {
        return cluster.findLeader().orElseThrow().getGauge("budget_used_bytes", "disk");
    }

    long getLeaderGauge(String name) {
        return cluster.findLeader().orElseThrow().getGauge(name);
    }
}
