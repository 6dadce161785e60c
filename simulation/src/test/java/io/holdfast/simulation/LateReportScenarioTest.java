package io.holdfast.simulation;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CancelTradeEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.OpenOrdersEncoder;
import io.holdfast.protocol.sbe.ReportDeliveryEncoder;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import io.holdfast.protocol.sbe.ResendBatchEncoder;
import io.holdfast.protocol.sbe.SessionStateEncoder;
import io.holdfast.protocol.sbe.SubscribeEncoder;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The matcher commits a broker's requests in time, and a relay delays their reports. */
class LateReportScenarioTest {
    private static final long RESPONSE_TIMEOUT_NS = 2 * SECOND_NS;

    private static final int MIN_SEQUENCE_LEASE = 1024;
    private static final long STEP_NS = 300 * MILLISECOND_NS;
    /** Their reports exceed the 128 KiB of output at which a gateway pauses a session's reports. */
    private static final int BACKLOG_ORDER_COUNT = 1000;

    /** Their reports exceed the 2 MiB at which it pauses them behind a held message. */
    private static final int HELD_BACKLOG_ORDER_COUNT = 12_000;

    private Simulator simulator;
    private MatcherMember matcher;
    private GatewayMember gateway;
    private LinkRelay relay;
    private ScriptedBroker broker;

    @BeforeEach
    void startCluster() {
        startCluster(MatcherSettings.DEFAULT);
    }

    private void startCluster(MatcherSettings settings) {
        MatcherConfig relayConfig = new MatcherConfig(ClusterConfig.LOOPBACK_HOST, 99, 0);
        ClusterConfig config = ClusterPlan.createConfig(1, 1, settings, GatewaySettings.DEFAULT)
                .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1));
        ClusterConfig gatewayConfig = new ClusterConfig(
                config.clusterId(),
                ClusterPlan.SECRET,
                List.of(relayConfig),
                config.gateways(),
                config.matcherSettings(),
                config.gatewaySettings(),
                config.sessions(),
                config.instruments());
        ClusterPlan plan = Scenarios.createPlan(config);
        simulator = new Simulator(1, plan.machines());
        RunReport report = new RunReport(simulator, false);
        matcher = new MatcherMember(0, plan, simulator, report, new Long2LongHashMap(0));
        gateway = new GatewayMember(0, Scenarios.createPlan(gatewayConfig), simulator, report);
        simulator.addNode("relay", environment -> relay = new LinkRelay(environment, config, relayConfig.getAddress()));
        simulator.getNodes().forEach(SimulatedNode::start);
        waitUntil(() -> gateway.hasState(NodeState.READY));
        broker = new ScriptedBroker(simulator, plan.createBroker(0));
        logOnBroker();
    }

    @Test
    void sendsNoticeForCommittedMassCancel() {
        addRestingOrder();
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID);

        broker.sendMessage("q", "11=mass|530=7");
        simulator.runFor(RESPONSE_TIMEOUT_NS);

        assertThat(matcher.getGauge("resting_orders")).isZero();
        assertThat(broker.listMessages("11=mass")).singleElement().asString().contains("|150=6|");
    }

    @Test
    void keepsTheSessionIfItsLateRequestsOutnumberTheLease() {
        MatcherSettings defaults = MatcherSettings.DEFAULT;
        startCluster(new MatcherSettings(
                MIN_SEQUENCE_LEASE,
                defaults.gatewayLostTimeout(),
                defaults.minFailureTimeout(),
                defaults.snapshotThresholdBytes(),
                defaults.tradingDay(),
                defaults.storage()));
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID);

        for (int count = 0; count < 3 * MIN_SEQUENCE_LEASE; count++) {
            broker.queueMessage("H", "11=UNKNOWN|55=SYM0|54=1");
        }
        broker.flushOutput();
        simulator.runFor(RESPONSE_TIMEOUT_NS);

        assertThat(broker.listMessages("380=4").size()).isEqualTo(3 * MIN_SEQUENCE_LEASE);
        broker.sendMessage("1", "112=CONNECTED");
        waitUntil(() -> !broker.listMessages("112=CONNECTED").isEmpty());
    }

    @Test
    void sendsNoticesWhileReportsArePausedBehindHeldNotice() {
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID);
        sendOrder("first");
        simulator.runFor(200 * MILLISECOND_NS);
        long deadlineNs = simulator.getNowNs() + RESPONSE_TIMEOUT_NS;
        sendOrders(HELD_BACKLOG_ORDER_COUNT);
        waitUntil(() -> matcher.getGauge("resting_orders") == 1 + HELD_BACKLOG_ORDER_COUNT);

        // The notice for the first order is held, since neither its commit nor its journal write completes.
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID, RequestBatchEncoder.TEMPLATE_ID);
        gateway.node.getDisk().setExtraLatencyNs(50 * MILLISECOND_NS);
        waitUntil(() -> gateway.getCounter("gateway_pending_notices") == 1);
        // The reports queue up behind it until the gateway pauses them, and they do not resume.
        relay.setDelayedTemplates(SubscribeEncoder.TEMPLATE_ID, RequestBatchEncoder.TEMPLATE_ID);
        simulator.runFor(deadlineNs - simulator.getNowNs());

        int reportCount = broker.listMessages("150=0").size();
        assertThat(reportCount).isBetween(2, HELD_BACKLOG_ORDER_COUNT);
        assertThat(broker.listMessages("150=A")).hasSize(1 + (1 + HELD_BACKLOG_ORDER_COUNT - reportCount));
    }

    @Test
    void sendsNoticesWhileReportsArePausedBehindResend() {
        addRestingOrder();
        relay.setDelayedTemplates(ResendBatchEncoder.TEMPLATE_ID, SubscribeEncoder.TEMPLATE_ID);

        broker.sendMessage("2", "7=1|16=0");
        sendBacklogOrders();
        simulator.runFor(RESPONSE_TIMEOUT_NS);

        int noticeCount = broker.listMessages("150=A").size();
        assertThat(noticeCount).isPositive();
        assertThat(broker.listMessages("150=0")).hasSize(1 + BACKLOG_ORDER_COUNT - noticeCount);
    }

    @Test
    void sendsNoticeInTimeBehindResendThatBeginsJustBeforeIt() {
        addRestingOrder();
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID, ResendBatchEncoder.TEMPLATE_ID);
        long resendDelayNs = 1_090 * MILLISECOND_NS;

        sendOrder("late");
        simulator.runFor(resendDelayNs);
        broker.sendMessage("2", "7=1|16=0");
        simulator.runFor(RESPONSE_TIMEOUT_NS - resendDelayNs);

        assertThat(broker.listMessages("11=late")).singleElement().asString().contains("|150=A|");
    }

    @Test
    void holdsLogonReplyUntilMissedReportsAreQueued() {
        addRestingOrder();
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID);
        sendBacklogOrders();
        cancelRestingOrder("missed");
        simulator.runFor(STEP_NS);
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID, SessionStateEncoder.TEMPLATE_ID);
        broker.logOn(/* isReset= */ true);
        simulator.runFor(STEP_NS);
        // The delayed reports arrive between the two connections, so the gateway drops them and subscribes to them.
        relay.setDelayedTemplates(SessionStateEncoder.TEMPLATE_ID);
        simulator.runFor(STEP_NS);
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID);
        simulator.runFor(STEP_NS);
        // A gateway that pauses the reports now cannot resume them.
        relay.setDelayedTemplates(SubscribeEncoder.TEMPLATE_ID);
        waitUntil(this::hasLogonReply);

        relay.setDelayedTemplates(SubscribeEncoder.TEMPLATE_ID, ReportDeliveryEncoder.TEMPLATE_ID);
        cancelRestingOrder("late");
        simulator.runFor(RESPONSE_TIMEOUT_NS);

        assertThat(broker.listMessages("11=missed")).singleElement().asString().contains("|150=4|");
        assertThat(broker.listMessages("11=late")).singleElement().asString().contains("|150=6|", "|151=0|");
    }

    /** A repeated Logon waits for 2.5 s only. A request on an order that is still unknown is answered late, never wrongly. */
    @Test
    void sendsNoNoticeOnOrderThatIsNotLoaded() {
        addRestingOrder();
        relay.setDelayedTemplates(OpenOrdersEncoder.TEMPLATE_ID);
        broker.logOn(/* isReset= */ false);
        simulator.runFor(3_000 * MILLISECOND_NS);
        assertThat(hasLogonReply()).isFalse();
        broker.tryLogOn(/* isAtBackup= */ false, broker.getNextSeqNum() - 1, "141=N");
        simulator.runFor(2_400 * MILLISECOND_NS);
        assertThat(hasLogonReply()).isFalse();
        waitUntil(this::hasLogonReply);

        relay.setDelayedTemplates(OpenOrdersEncoder.TEMPLATE_ID, ReportDeliveryEncoder.TEMPLATE_ID);
        cancelRestingOrder("cancel");
        simulator.runFor(RESPONSE_TIMEOUT_NS);
        assertThat(broker.listMessages("11=cancel")).isEmpty();

        relay.setDelayedTemplates(OpenOrdersEncoder.TEMPLATE_ID);
        simulator.runFor(STEP_NS);
        assertThat(broker.listMessages("11=cancel")).singleElement().asString().contains("|150=4|");
    }

    @Test
    void includesNoUnsentTradeCancelInANotice() {
        addRestingOrder();
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID);
        broker.sendMessage("D", "11=sell|55=SYM0|54=2|38=30|40=2|44=10");
        simulator.runFor(STEP_NS);
        CancelTradeEncoder command = new CancelTradeEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .tradeId(1)
                .price(10 * Messages.PRICE_SCALE)
                .quantity(30)
                .buyOrderId(1)
                .sellOrderId(2)
                .reason("test");
        SimulatedOperator.commitCommand(
                simulator, matcher, new UnsafeBuffer(command.buffer(), 0, command.limit()), () -> {});
        simulator.runFor(STEP_NS);
        broker.logOn(/* isReset= */ true);
        waitUntil(this::hasLogonReply);

        cancelRestingOrder("cancel");
        simulator.runFor(RESPONSE_TIMEOUT_NS);

        assertThat(broker.listMessages("150=6")).noneMatch(notice -> notice.contains("|151=40|"));
        relay.setDelayedTemplates();
        waitUntil(() -> !broker.listMessages("150=4").isEmpty());
        assertThat(broker.listMessages("150=H")).anyMatch(report -> report.contains("|151=40|"));
    }

    @Test
    void loadsOpenOrdersFromMatcherOfFirstRelease() {
        addRestingOrder();
        relay.setRewriter(OpenOrdersEncoder.TEMPLATE_ID, LateReportScenarioTest::removeLastReportIndex);
        logOnBroker();
        relay.setDelayedTemplates(ReportDeliveryEncoder.TEMPLATE_ID);

        cancelRestingOrder("cancel");
        simulator.runFor(RESPONSE_TIMEOUT_NS);

        assertThat(broker.listMessages("11=cancel")).singleElement().asString().contains("|150=6|", "|151=70|");
    }

    /** Returns the OpenOrders {@code message} as release 0.1.0 encodes it. */
    private static DirectBuffer removeLastReportIndex(DirectBuffer message) {
        int blockLength = OpenOrdersEncoder.lastReportIndexEncodingOffset();
        int ordersOffset = HEADER_LENGTH + OpenOrdersEncoder.BLOCK_LENGTH;
        int ordersLength = message.capacity() - ordersOffset;
        UnsafeBuffer result = new UnsafeBuffer(new byte[HEADER_LENGTH + blockLength + ordersLength]);
        result.putBytes(0, message, 0, HEADER_LENGTH + blockLength);
        result.putBytes(HEADER_LENGTH + blockLength, message, ordersOffset, ordersLength);
        new MessageHeaderEncoder().wrap(result, 0).blockLength(blockLength);
        return result;
    }

    private void logOnBroker() {
        broker.logOn(/* isReset= */ false);
        waitUntil(this::hasLogonReply);
    }

    private boolean hasLogonReply() {
        return !broker.listMessages("35=A").isEmpty();
    }

    private void sendBacklogOrders() {
        sendOrders(BACKLOG_ORDER_COUNT);
    }

    private void sendOrders(int orderCount) {
        for (int index = 0; index < orderCount; index++) {
            sendOrder("order-" + index);
        }
    }

    private void cancelRestingOrder(String clOrdId) {
        broker.sendMessage("F", "11=" + clOrdId + "|41=resting|55=SYM0|54=1|38=1");
    }

    private void addRestingOrder() {
        sendOrder("resting");
        waitUntil(() -> !broker.listMessages("150=0").isEmpty());
    }

    private void sendOrder(String clOrdId) {
        broker.sendMessage("D", "11=" + clOrdId + "|55=SYM0|54=1|38=70|40=2|44=10");
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(simulator.runUntil(condition, 5 * SECOND_NS))
                .as("the condition holds before the timeout")
                .isTrue();
    }
}
