package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatMassCancel;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.Polling;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Order A is open at gateway 0, and its cancel gets a pending notice. */
@Execution(ExecutionMode.SAME_THREAD)
class HeldCancelTest {
    private static final NodeId PRIMARY = NodeId.ofGateway(0);
    private static final NodeId BACKUP = NodeId.ofGateway(1);

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.startCluster(3, 2, "");

    private final LocalCluster nodes = CLUSTER.getNodes();
    private final List<NodeId> matchers = nodes.getConfig().listNodes(NodeId.Kind.MATCHER);
    private final String symbol = CLUSTER.allocateSymbol();

    @AutoClose
    private FixClient broker;

    @BeforeEach
    void openOrder() {
        nodes.getConfig().listNodes().forEach(nodes::resumeNode);
        CLUSTER.startAllNodes();
        broker = CLUSTER.logOnNewSession(0);
        broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
        TestCluster.waitUntil(
                "the watermark", () -> CLUSTER.findSession(broker.getSession()).backlogCount() == 0);
    }

    @Test
    void cancelOfPausedGatewaySurvivesResetAtBackup() {
        List<NodeId> stoppedNodes = List.of(matchers.get(1), matchers.get(2), BACKUP);
        stoppedNodes.forEach(nodes::pauseNode);
        waitUntilPrimaryHasNoLeader();
        broker.expectResponse(formatCancel("C", "A", symbol), "150=6");
        nodes.pauseNode(PRIMARY);

        stoppedNodes.forEach(nodes::resumeNode);
        waitUntilBackupServes();
        broker.logOnWithReset(CLUSTER.getFixAddress(1));

        broker.expectMessage("150=0|11=A|97=Y");
        broker.expectMessage("150=4|11=C|41=A");
        nodes.resumeNode(PRIMARY);
        CLUSTER.startAllNodes();
        broker.expectResponse(formatSell("S", symbol, 10, "5"), "150=0");
        broker.expectNoOtherMessage();
    }

    @Test
    void otherGatewayAppliesMassCancelOfKilledGatewayOnce() {
        matchers.forEach(nodes::killNode);
        waitUntilPrimaryHasNoLeader();
        String massCancel = formatMassCancel("M", "530=7");
        long seqNum = broker.sendMessage(massCancel);
        broker.expectMessage("150=6|11=M");
        nodes.killNode(PRIMARY);

        matchers.forEach(nodes::startNode);
        waitUntilBackupServes();
        TestCluster.waitUntil(
                "the outcome", () -> CLUSTER.findSession(broker.getSession()).backlogCount() == 2);
        broker.logOn(CLUSTER.getFixAddress(1));

        broker.expectMessage("35=2|7=" + seqNum);
        broker.expectMessage("35=r|11=M");
        broker.expectMessage("150=4|11=A");
        broker.resendMessage(seqNum, massCancel);
        broker.expectResponse(formatBuy("B", symbol, 10, "5"), "150=0");
        CLUSTER.startAllNodes();
        broker.expectResponse(formatStatus("B", symbol), "150=I|39=0");
    }

    @Test
    void fillAfterNoticeIsPendingAlsoInResendFromOtherGateway() {
        try (FixClient seller = CLUSTER.logOnNewSession(1)) {
            nodes.pauseNode(PRIMARY);
            // The matchers close the silent links, so the fill's report stays with them.
            Polling.sleepFor(Duration.ofNanos(LinkTransport.Options.DEFAULT.livenessTimeoutNs())
                    .plusSeconds(1));
            seller.expectResponse(formatSell("S", symbol, 4, "5"), "150=0");
            matchers.forEach(nodes::pauseNode);
            nodes.resumeNode(PRIMARY);
            broker.expectResponse(formatCancel("C", "A", symbol), "150=6|14=0");
            matchers.forEach(nodes::resumeNode);
        }

        ReceivedMessage fill = broker.expectMessage("150=F|39=6|14=4");
        broker.expectMessage("150=4|39=4|14=4");
        waitUntilBackupServes();
        broker.logOn(CLUSTER.getFixAddress(1));
        ReceivedMessage resent = broker.expectResponse("35=2|7=%d|16=%<d".formatted(fill.getSeqNum()), "43=Y");
        assertThat(resent.getContent()).isEqualTo(fill.getContent());
    }

    private void waitUntilPrimaryHasNoLeader() {
        TestCluster.waitUntil("the primary has no leader", () -> !isServing(PRIMARY));
    }

    private void waitUntilBackupServes() {
        TestCluster.waitUntil("the backup serves", () -> isServing(BACKUP));
    }

    private boolean isServing(NodeId gateway) {
        return nodes.getStatus().listGateways().get(gateway.index()).isServing();
    }
}
