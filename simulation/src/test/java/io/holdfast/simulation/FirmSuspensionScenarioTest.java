package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.LimitedVenue.BATCH_SIZE;
import static io.holdfast.simulation.LimitedVenue.formatCancel;
import static io.holdfast.simulation.LimitedVenue.formatOrder;
import static io.holdfast.simulation.LimitedVenue.formatReplace;
import static io.holdfast.simulation.LimitedVenue.formatStatus;
import static io.holdfast.simulation.LimitedVenue.sendRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionLimits;
import io.holdfast.protocol.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Firms keep sending although a storage budget restricts them. Sessions 0 and 2 belong to one firm, and session 1 to the other. */
class FirmSuspensionScenarioTest {
    private static final long DISK_BUDGET_BYTES = 40 << 20;
    private static final long MEMORY_BUDGET_BYTES = 12 << 20;
    private static final int LIVE_ORDER_COUNT = 1000;
    private static final int MAX_BATCH_COUNT = 2000;
    private static final Pattern VOLATILE_FIELDS = Pattern.compile("\\|(9|10|43|52|122)=[^|]*");

    private LimitedVenue venue;
    private int lastId;

    @ParameterizedTest
    @CsvSource({"false, status, 5", "false, unsupported, 5", "false, mixed, 5", "false, mixed, 4", "true, mixed, 5"})
    void cancelsTheOrdersOfAFloodingFirmAndResendsEveryAnswer(boolean limitsMemory, String kind, int clusterVersion) {
        startVenue(limitsMemory, clusterVersion);
        ScriptedBroker heavy = logOnWithOrders(0, 0);
        ScriptedBroker sibling = logOnWithOrders(2, 1);

        List<String> messages = floodUntilLogout(heavy, index -> formatRequest(kind, index));

        assertThat(messages.getLast()).contains("|35=5|", "storage limit");
        assertOrdersCancelled(messages, clusterVersion);
        List<String> siblingMessages = venue.receiveMessages(sibling, LIVE_ORDER_COUNT + 1);
        assertOrdersCancelled(siblingMessages, clusterVersion);
        assertThat(siblingMessages.getLast()).contains("|35=5|", "storage limit");
        assertResendRepeats(heavy, messages);
        assertOtherFirmTrades();
        venue.cluster.compareReplicas();
    }

    @Test
    void cancelsTheOrdersOfASuspendedFirmsSessionThatIsNotLoggedOn() {
        startVenue(/* limitsMemory= */ false, ClusterVersion.LATEST);
        ScriptedBroker sibling = logOnWithOrders(2, 1);
        venue.logOut(sibling);

        floodUntilLogout(logOnWithOrders(0, 0), index -> formatRequest("status", index));

        assertThat(venue.getLeaderGauge("resting_orders")).isZero();
        sibling.tryLogOn(/* isAtBackup= */ false, 1, "141=Y");
        assertOrdersCancelled(venue.receiveMessages(sibling, 2 * LIVE_ORDER_COUNT + 1), ClusterVersion.LATEST);
    }

    @Test
    void storesNothingForALogonLoopAndKeepsTheSuspensionUnderANewLeader() {
        startVenue(/* limitsMemory= */ false, ClusterVersion.LATEST);
        ScriptedBroker heavy = logOnWithOrders(0, 0);
        floodUntilLogout(heavy, index -> formatRequest("status", index));
        venue.simulator.runFor(3 * SECOND_NS);
        venue.cluster.findLeader().orElseThrow().node.kill();
        venue.simulator.runFor(3 * SECOND_NS);

        List<Long> storeSizes = new ArrayList<>();
        for (int count = 0; count < 30; count++) {
            heavy.tryLogOn(/* isAtBackup= */ count % 2 == 1, 1, "141=Y");
            assertThat(venue.receiveMessages(heavy, 1).getFirst()).contains("|35=A|");
            sendRequests(heavy, BATCH_SIZE, _ -> formatStatus("LOOP"));
            venue.cluster.waitUntil("the connection is closed", heavy::isClosed);
            assertThat(heavy.listMessages("11=LOOP")).isEmpty();
            assertThat(heavy.listMessages("35=5")).singleElement().asString().contains("storage limit");
            storeSizes.add(venue.getLeaderGauge("report_store_bytes"));
        }

        assertThat(storeSizes.getLast()).isEqualTo(storeSizes.get(2));
        assertOtherFirmTrades();
    }

    @Test
    void suspendsNoneOfSeveralRestrictedFirmsWhileTheDiskHasRoom() {
        startVenue(/* limitsMemory= */ false, ClusterVersion.LATEST);
        List<ScriptedBroker> brokers = List.of(logOnWithOrders(0, 0), logOnWithOrders(1, 1));

        while (venue.getLeaderGauge("disk_required_bytes") < DISK_BUDGET_BYTES * 93 / 100) {
            assertThat(venue.getLeaderGauge("suspended_sessions")).isZero();
            brokers.forEach(broker -> venue.exchangeMessages(broker, 100, index -> formatRequest("status", index)));
            venue.simulator.runFor(20 * MILLISECOND_NS);
        }
        brokers.forEach(broker -> floodUntilLogout(broker, index -> formatRequest("status", index)));

        assertThat(venue.getLeaderGauge("resting_orders")).isZero();
        assertThat(venue.getLeaderGauge("disk_required_bytes")).isLessThan(DISK_BUDGET_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"mixed, false", "mixed, true", "unsupported, false"})
    void suspendsAFirmWhoseResponsesInAnOutageWouldFillTheDisk(String kind, boolean restartsGateway) {
        startVenue(/* limitsMemory= */ false, ClusterVersion.LATEST);
        ScriptedBroker heavy = logOnWithOrders(0, 0);
        ScriptedBroker sibling = logOnWithOrders(2, 0);
        ScriptedBroker other = venue.logOn(3, 0);
        venue.simulator.runFor(2 * SECOND_NS);
        venue.cluster.matchers.subList(1, 3).forEach(matcher -> matcher.node.pause());
        venue.simulator.runFor(11 * SECOND_NS);

        List<String> messages = floodUntilLogout(heavy, index -> formatRequest(kind, index));

        assertThat(messages).hasSizeGreaterThan(5000).last().asString().contains("storage limit");
        assertThat(venue.exchangeMessage(other, formatOrder("X"))).contains("|380=4|");
        venue.logOut(other);
        assertThat(venue.receiveMessages(sibling, 1).getFirst()).contains("|35=5|", "storage limit");
        sibling.sendMessage("5", "58=done");
        venue.simulator.runFor(SECOND_NS);
        if (restartsGateway) {
            venue.cluster.gateways.getFirst().node.kill();
        }
        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();
        venue.cluster.waitUntil("every order is cancelled", () -> venue.getLeaderGauge("resting_orders") == 0);
        sibling.logOn(/* isReset= */ true);
        // The unconfirmed acknowledgements repeat first.
        assertOrdersCancelled(venue.receiveMessages(sibling, 2 * LIVE_ORDER_COUNT + 1), ClusterVersion.LATEST);
        assertResendRepeats(heavy, messages);
        assertOtherFirmTrades();
    }

    @Test
    void appliesEveryCancelWithANoticeAndCancelsTheOtherOrdersIfTheNoticesWouldFillTheDisk() {
        startVenue(/* limitsMemory= */ false, ClusterVersion.LATEST);
        ScriptedBroker heavy = venue.logOn(0);
        heavy.allowClose();
        int orderCount = 7000;
        assertThat(venue.exchangeMessages(heavy, orderCount, index -> formatOrder("A" + index))
                        .getLast())
                .contains("|150=0|");
        venue.simulator.runFor(2 * SECOND_NS);
        venue.cluster.matchers.subList(1, 3).forEach(matcher -> matcher.node.pause());
        venue.simulator.runFor(11 * SECOND_NS);

        String parties = "|453=30" + ("|448=" + "P".repeat(20) + "|447=D|452=1").repeat(30);
        // Only the cancels of unknown orders count towards the suspension.
        List<String> notices = listApplicationMessages(floodUntilLogout(
                        heavy,
                        index -> formatCancel("C" + lastId, (index % 2 == 0 ? "A" : "UNKNOWN") + lastId++ / 2)
                                + parties))
                .stream()
                .filter(notice -> !notice.contains("|37=NONE|"))
                .toList();
        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();
        venue.cluster.waitUntil("every order is cancelled", () -> venue.getLeaderGauge("resting_orders") == 0);
        heavy.logOn(/* isReset= */ true);
        venue.simulator.runFor(10 * SECOND_NS);

        List<String> outcomes = heavy.listMessages("150=4");
        assertThat(outcomes.size()).isEqualTo(orderCount);
        assertThat(outcomes.stream()
                        .filter(outcome -> outcome.contains(parties))
                        .count())
                .isEqualTo(notices.size())
                .isBetween(1000L, orderCount - 1L);
        assertThat(venue.getLeaderGauge("disk_required_bytes")).isLessThan(DISK_BUDGET_BYTES);
        assertOtherFirmTrades();
    }

    @ParameterizedTest
    @CsvSource({"0", "2"})
    void cancelsNoLaterOrderForTheSuspensionOfAPartitionedGateway(int laterSessionIndex) {
        startVenue(/* limitsMemory= */ false, ClusterVersion.LATEST);
        ScriptedBroker heavy = logOnWithOrders(0, 0);
        venue.simulator.runFor(2 * SECOND_NS);
        venue.cluster.matchers.forEach(matcher ->
                venue.simulator.getNetwork().partition(matcher.node, venue.cluster.gateways.getFirst().node));
        venue.simulator.runFor(11 * SECOND_NS);
        floodUntilLogout(heavy, index -> formatRequest("status", index));
        ScriptedBroker moved = venue.logOn(laterSessionIndex, 1);
        moved.allowClose();
        sendRequests(moved, 1, _ -> formatOrder("LATER"));
        venue.cluster.waitUntil(
                "the acknowledgement", () -> !moved.listMessages("11=LATER").isEmpty());

        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();
        venue.simulator.runFor(5 * SECOND_NS);

        assertThat(moved.listMessages("150=4")).isEmpty();
        // The next Logon of a logged-out session voids the cancel of its own orders.
        assertThat(venue.getLeaderGauge("resting_orders")).isEqualTo(laterSessionIndex == 0 ? LIVE_ORDER_COUNT + 1 : 1);
        assertThat(moved.listMessages("35=5")).isEmpty();
    }

    @Test
    void endsASuspensionOnceTheCloseHasFreedTheMemory() {
        startVenue(/* limitsMemory= */ true, ClusterVersion.LATEST);
        floodUntilLogout(logOnWithOrders(0, 0), index -> formatRequest("mixed", index));

        SimulatedOperator.closeDay(venue.simulator, venue.cluster.findLeader().orElseThrow(), () -> {});
        venue.cluster.waitUntil("the suspension ends", () -> venue.getLeaderGauge("suspended_sessions") == 0);

        assertThat(venue.exchangeMessage(venue.logOn(2), formatOrder("B"))).contains("|150=0|");
    }

    private void startVenue(boolean limitsMemory, int clusterVersion) {
        venue = new LimitedVenue(
                limitsMemory ? MEMORY_BUDGET_BYTES : 0,
                limitsMemory ? 0 : DISK_BUDGET_BYTES,
                SessionLimits.NONE,
                clusterVersion);
    }

    /** Half of the orders are good till cancel, which cancel-on-disconnect would spare. */
    private ScriptedBroker logOnWithOrders(int sessionIndex, int gatewayIndex) {
        ScriptedBroker broker = venue.logOn(sessionIndex, gatewayIndex);
        broker.allowClose();
        venue.exchangeMessages(broker, LIVE_ORDER_COUNT, index -> formatOrder("A" + index) + "|59=" + index % 2);
        return broker;
    }

    private String formatRequest(String kind, int index) {
        String clOrdId = "%040d".formatted(++lastId);
        List<String> requests = switch (kind) {
            case "status" -> List.of(formatStatus("A0"));
            case "unsupported" -> List.of("U1|58=A");
            default ->
                List.of(
                        formatStatus("A0"),
                        formatOrder(clOrdId).replace("SYM0", "UNKNOWN"),
                        formatReplace(clOrdId, "A0"),
                        formatCancel(clOrdId, "UNKNOWN"));
        };
        return venue.addRoutingField(requests.get(index % requests.size()));
    }

    /** Returns the messages up to the Logout. */
    private List<String> floodUntilLogout(ScriptedBroker broker, IntFunction<String> formatRequest) {
        List<String> messages = new ArrayList<>();
        for (int count = 0; messages.isEmpty() || !messages.getLast().contains("|35=5|"); count++) {
            assertThat(count).as("batches without a Logout").isLessThan(MAX_BATCH_COUNT);
            int expectedCount = messages.size() + BATCH_SIZE;
            sendRequests(broker, BATCH_SIZE, formatRequest);
            venue.cluster.waitUntil("the responses or a Logout", () -> {
                boolean hasNewMessage = messages.addAll(broker.takeMessages());
                return hasNewMessage
                        && (messages.size() >= expectedCount
                                || messages.getLast().contains("|35=5|"));
            });
        }
        broker.sendMessage("5", "58=done");
        return messages;
    }

    /** The broker logs on again, and sends a request ahead of its ResendRequest. */
    private void assertResendRepeats(ScriptedBroker broker, List<String> messages) {
        venue.simulator.runFor(2 * SECOND_NS);
        broker.logOn(/* isReset= */ false);
        assertThat(venue.receiveMessages(broker, 1).getFirst()).contains("|35=A|");
        sendRequests(broker, 2, List.of(formatStatus("A0"), "2|7=1|16=0")::get);
        venue.simulator.runFor(8 * SECOND_NS);

        List<String> expected = listApplicationMessages(messages);
        List<String> resent = listApplicationMessages(broker.listMessages("43=Y"));
        assertThat(resent.size()).isGreaterThanOrEqualTo(LIVE_ORDER_COUNT + expected.size());
        for (int index = 0; index < expected.size(); index++) {
            assertThat(resent.get(LIVE_ORDER_COUNT + index)).isEqualTo(expected.get(index));
        }
    }

    private static List<String> listApplicationMessages(List<String> messages) {
        return messages.stream()
                .filter(message ->
                        message.contains("|35=8|") || message.contains("|35=9|") || message.contains("|35=j|"))
                .map(message -> VOLATILE_FIELDS.matcher(message).replaceAll(""))
                .toList();
    }

    private static void assertOrdersCancelled(List<String> messages, int clusterVersion) {
        assertThat(messages.stream().filter(message -> message.contains("|150=4|")))
                .hasSize(LIVE_ORDER_COUNT)
                .allMatch(
                        report -> report.contains(clusterVersion == ClusterVersion.V4 ? "operator" : "storage limit"));
    }

    private void assertOtherFirmTrades() {
        assertThat(venue.exchangeMessage(venue.logOn(1), formatOrder("B"))).contains("|150=0|");
    }
}
