package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.MILLISECOND_NS;
import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static io.holdfast.matcher.TestCluster.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.DiskFile;
import io.holdfast.protocol.sbe.FetchOpenOrdersEncoder;
import io.holdfast.protocol.sbe.FetchResendEncoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.OpenOrdersDecoder;
import io.holdfast.protocol.sbe.QuerySessionEncoder;
import io.holdfast.protocol.sbe.ResendBatchDecoder;
import io.holdfast.protocol.sbe.ResendItemDecoder;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ReportDeliveryTest {
    /** More reports than the simulated engine keeps in memory. */
    private static final int MANY_ORDERS = 3000;

    private static final String FIRST_SEGMENT = "state/compressed-000000000000.dat";

    private final TestCluster cluster = new TestCluster();
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int epoch = gateway.logOn(0, 1);
    private final int leader = cluster.waitForLeader();
    private final int follower = cluster.waitForFollower();

    @Test
    void aLiveReportPrecedesTheStatusOfItsBatch() {
        gateway.subscribe(leader, 0, epoch, 1);
        gateway.submitOrders(0, epoch, 2, 10);

        assertThat(gateway.listReportIndexes(leader, 0)).isEqualTo(listRange(1, 10));
        assertThat(gateway.listReportIndexes(follower, 0)).isEmpty();
    }

    @Test
    void aSubscriptionCatchesUpFromDiskWhileNewReportsArrive() {
        gateway.submitOrders(0, epoch, 2, MANY_ORDERS);
        gateway.subscribe(follower, 0, epoch, 5);
        gateway.submitOrders(0, epoch, 2 + MANY_ORDERS, 500);
        gateway.waitForReport(follower, 0, MANY_ORDERS + 500);

        assertThat(gateway.listReportIndexes(follower, 0)).isEqualTo(listRange(5, MANY_ORDERS + 500));
    }

    @Test
    void aShortBacklogDoesNotWaitBehindALongOne() {
        int otherEpoch = gateway.logOn(1, 1);
        gateway.submitOrders(0, epoch, 2, MANY_ORDERS);
        gateway.submitOrders(1, otherEpoch, 2, 3);
        gateway.subscribe(leader, 0, epoch, 1);
        gateway.subscribe(leader, 1, otherEpoch, 1);
        gateway.waitForReport(leader, 1, 3);

        assertThat(gateway.listReportIndexes(leader, 0)).hasSizeLessThan(MANY_ORDERS / 4);
    }

    @Test
    void subscriptionsThatWaitForAReaderAreAllServedAndDelayNoOther() {
        int[] epochs = new int[TestCluster.SESSION_COUNT];
        for (int sessionId = 1; sessionId < epochs.length; sessionId++) {
            epochs[sessionId] = gateway.logOn(sessionId, 1);
            gateway.submitOrders(sessionId, epochs[sessionId], 2, 2);
        }
        gateway.submitOrders(0, epoch, 2, MANY_ORDERS);
        cluster.simulator.runFor(SECOND_NS);
        cluster.getNode(follower).getDisk().setExtraLatencyNs(20 * MILLISECOND_NS);
        for (int sessionId = 1; sessionId < epochs.length; sessionId++) {
            gateway.subscribe(follower, sessionId, epochs[sessionId], 1);
        }
        cluster.simulator.runFor(5 * MILLISECOND_NS);

        long startNs = cluster.simulator.getNowNs();
        gateway.subscribe(follower, 0, epoch, MANY_ORDERS);
        gateway.waitForReport(follower, 0, MANY_ORDERS);

        assertThat(cluster.simulator.getNowNs() - startNs)
                .as("simulated nanoseconds until a report from memory arrives")
                .isLessThan(MILLISECOND_NS);
        assertThat(gateway.listReportIndexes(follower, 1)).isEmpty();
        for (int sessionId = 1; sessionId < epochs.length; sessionId++) {
            gateway.waitForReport(follower, sessionId, 2);
            assertThat(gateway.listReportIndexes(follower, sessionId)).containsExactly(1L, 2L);
        }
    }

    @Test
    void aFullLinkMakesTheSessionLagAndLosesNothing() {
        gateway.subscribe(follower, 0, epoch, 1);
        cluster.simulator.runFor(SECOND_NS / 10);
        cluster.simulator.getNetwork().blockDirection(cluster.getNode(follower), gateway.client.getNode());
        gateway.submitOrders(0, epoch, 2, MANY_ORDERS);
        cluster.simulator.getNetwork().healAll();
        gateway.waitForReport(follower, 0, MANY_ORDERS);

        assertThat(gateway.listReportIndexes(follower, 0)).isEqualTo(listRange(1, MANY_ORDERS));
        assertThat(gateway.client.getCloseCount(follower)).isZero();
    }

    @Test
    void aSubscriptionAheadOfTheReplicaWaitsForItsEpochAndIndex() {
        gateway.subscribe(follower, 1, 1, 3);
        cluster.simulator.runFor(SECOND_NS / 10);
        gateway.submitOrders(1, gateway.logOn(1, 1), 2, 4);
        gateway.waitForReport(follower, 1, 4);

        assertThat(gateway.listReportIndexes(follower, 1)).containsExactly(3L, 4L);
        assertThat(gateway.client.listMessages(follower, SessionStateDecoder::new))
                .isEmpty();
    }

    @Test
    void aLogonElsewhereEndsTheOldSubscription() {
        gateway.subscribe(leader, 0, epoch, 1);
        ScriptedGateway backup = cluster.addRegisteredGateway(1);
        int newEpoch = backup.logOn(0, 2);
        backup.subscribe(leader, 0, newEpoch, 1);
        backup.submitOrders(0, newEpoch, 3, 1);
        gateway.subscribe(follower, 0, epoch, 1);

        for (int matcherIndex : List.of(leader, follower)) {
            SessionStateDecoder state = gateway.client.waitForMessage(
                    matcherIndex, new SessionStateDecoder(), candidate -> candidate.sessionEpoch() == newEpoch);
            assertThat(state.ownerClientId()).isEqualTo(1);
            assertThat(gateway.listReportIndexes(matcherIndex, 0)).isEmpty();
        }
        assertThat(backup.waitForReport(leader, 0, 1).clOrdId()).isEqualTo("order-3");
    }

    @Test
    void aNewLeaderSendsTheReportsOfInheritedEntriesUnasked() {
        gateway.submitOrders(0, epoch, 2, 2);
        cluster.getNode(leader).kill();
        int newLeader = cluster.waitForLeader();

        gateway.waitForReport(newLeader, 0, 2);
        assertThat(gateway.listReportIndexes(newLeader, 0)).containsExactly(1L, 2L);
    }

    @Test
    void aNewLeaderSendsNewReportsUnaskedAndEarlierOnesOnRequest() {
        gateway.submitOrders(0, epoch, 2, 2);
        // The next heartbeat makes the followers apply both orders.
        cluster.simulator.runFor(5_000_000);
        cluster.getNode(leader).kill();
        int newLeader = cluster.waitForLeader();
        gateway.submitOrders(0, epoch, 4, 2);
        assertThat(gateway.listReportIndexes(newLeader, 0)).containsExactly(3L, 4L);

        gateway.subscribe(newLeader, 0, epoch, 1);
        gateway.waitForReport(newLeader, 0, 2);
        assertThat(gateway.listReportIndexes(newLeader, 0)).startsWith(3L, 4L, 1L, 2L);
    }

    @Test
    void subscribingFromZeroEndsTheStream() {
        gateway.subscribe(leader, 0, epoch, 1);
        gateway.submitOrders(0, epoch, 2, 1);
        gateway.subscribe(leader, 0, epoch, 0);
        gateway.submitOrders(0, epoch, 3, 1);

        assertThat(gateway.listReportIndexes(leader, 0)).containsExactly(1L);
    }

    @Test
    void aSubscriptionMadeDuringRecoveryIsServedAfterTheSnapshotInstall() {
        gateway.submitOrders(0, epoch, 2, 2 * MANY_ORDERS);
        cluster.getNode(follower).kill();
        cluster.getNode(follower).getDisk().wipe();
        cluster.waitUntil(() -> gateway.client.getCloseCount(follower) == 1);
        cluster.getNodes().forEach(node -> cluster.simulator.getNetwork().partition(node, cluster.getNode(follower)));
        cluster.getNode(follower).start();
        gateway.subscribe(follower, 0, epoch, 1);
        gateway.client.sendMessage(follower, encodeFetchResend(1, 1, 1));

        assertThat(waitForResend(1).status()).isEqualTo(FetchStatus.NOT_YET);
        cluster.simulator.getNetwork().healAll();
        gateway.waitForReport(follower, 0, 2 * MANY_ORDERS);
        assertThat(gateway.listReportIndexes(follower, 0)).isEqualTo(listRange(1, 2 * MANY_ORDERS));
    }

    @Test
    void aMatcherWithACorruptRecordRecoversFromItsPeers() {
        gateway.submitOrders(0, epoch, 2, MANY_ORDERS);
        gateway.waitForLastRequest(follower);
        cluster.waitUntil(() -> cluster.getNode(follower).getDisk().hasFile(FIRST_SEGMENT));
        cluster.getNode(follower).getDisk().corruptByte(FIRST_SEGMENT, 200);
        gateway.subscribe(follower, 0, epoch, 1);
        gateway.waitForReport(follower, 0, MANY_ORDERS);

        assertThat(gateway.listReportIndexes(follower, 0)).isEqualTo(listRange(1, MANY_ORDERS));
    }

    @Test
    void aCorruptRecordInAnInstalledSnapshotIsFetchedFromAnotherPeer() {
        gateway.submitOrders(0, epoch, 2, 8 * MANY_ORDERS);
        int source = (leader + 1) % TestCluster.MATCHER_COUNT;
        int target = (leader + 2) % TestCluster.MATCHER_COUNT;
        cluster.simulator.runFor(SECOND_NS);
        cluster.getNode(source).getDisk().corruptByte(FIRST_SEGMENT, 200);
        cluster.getNode(target).kill();
        cluster.getNode(target).getDisk().wipe();
        cluster.getNode(target).start();
        cluster.waitUntil(() -> cluster.getMatcher(target).getMetrics().getNodeState() == NodeState.FOLLOWER);
        cluster.simulator.runFor(3 * SECOND_NS);

        assertThat(readFirstSegment(target)).isEqualTo(readFirstSegment(leader));
    }

    @Test
    void aFollowerServesAResend() {
        gateway.submitOrders(0, epoch, 2, MANY_ORDERS);
        gateway.submitRequests(List.of(TestMessages.encodeMessage(
                new SequenceRecordEncoder(),
                watermark -> watermark
                        .sessionId(0)
                        .sessionEpoch(epoch)
                        .reportIndex(MANY_ORDERS)
                        .putBody(new byte[0], 0, 0))));
        gateway.waitForLastRequest(follower);

        List<Long> seqNums = new ArrayList<>();
        long lastSeqNum = MANY_ORDERS + 1;
        for (long nextSeqNum = 1; nextSeqNum <= lastSeqNum; ) {
            gateway.client.sendMessage(follower, encodeFetchResend(nextSeqNum, nextSeqNum, lastSeqNum));
            ResendBatchDecoder batch = waitForResend(nextSeqNum);
            assertThat(batch.status()).isEqualTo(FetchStatus.OK);
            nextSeqNum = batch.nextSeqNum();
            TestMessages.splitItems(batch::wrapItems)
                    .forEach(item -> seqNums.add(TestMessages.decodeMessage(new ResendItemDecoder(), item)
                            .seqNum()));
        }
        assertThat(seqNums).as("all but the Logon reply").isEqualTo(listRange(2, lastSeqNum));
    }

    @Test
    void everyOneOfManyConcurrentFetchesIsAnswered() {
        gateway.submitOrders(0, epoch, 2, 5);
        for (long fetchId : listRange(1, 200)) {
            gateway.client.sendMessage(
                    leader,
                    TestMessages.encodeMessage(
                            new FetchOpenOrdersEncoder(),
                            fetch -> fetch.fetchId(fetchId).sessionId(0).clOrdId("")));
        }
        OpenOrdersDecoder last =
                gateway.client.waitForMessage(leader, new OpenOrdersDecoder(), orders -> orders.fetchId() == 200);

        assertThat(TestMessages.splitItems(last::wrapOrders)).hasSize(5);
        assertThat(gateway.client.listMessages(leader, OpenOrdersDecoder::new))
                .extracting(OpenOrdersDecoder::fetchId)
                .isEqualTo(listRange(1, 200));
    }

    @Test
    void aReplicaWithholdsOpenOrdersUntilItHasAppliedTheLogon() {
        gateway.submitOrders(0, epoch, 2, 1);
        gateway.client.sendMessage(
                follower,
                TestMessages.encodeMessage(
                        new FetchOpenOrdersEncoder(),
                        fetch -> fetch.fetchId(7)
                                .sessionId(0)
                                .sessionEpoch(epoch + 1)
                                .clOrdId("")));

        OpenOrdersDecoder reply =
                gateway.client.waitForMessage(follower, new OpenOrdersDecoder(), orders -> orders.fetchId() == 7);
        assertThat(reply.status()).isEqualTo(FetchStatus.NOT_YET);
    }

    @Test
    void aFollowerAnswersQuerySession() {
        gateway.waitForLastRequest(follower);
        gateway.client.sendMessage(
                follower, TestMessages.encodeMessage(new QuerySessionEncoder(), query -> query.sessionId(0)));

        assertThat(gateway.client
                        .waitForMessage(follower, new SessionStateDecoder(), _ -> true)
                        .sessionEpoch())
                .isEqualTo(epoch);
    }

    private UnsafeBuffer encodeFetchResend(long fetchId, long fromSeqNum, long toSeqNum) {
        return TestMessages.encodeMessage(
                new FetchResendEncoder(),
                fetch -> fetch.fetchId(fetchId)
                        .sessionId(0)
                        .sessionEpoch(epoch)
                        .fromSeqNum(fromSeqNum)
                        .toSeqNum(toSeqNum));
    }

    private ResendBatchDecoder waitForResend(long fetchId) {
        return gateway.client.waitForMessage(follower, new ResendBatchDecoder(), batch -> batch.fetchId() == fetchId);
    }

    private ByteBuffer readFirstSegment(int matcherIndex) {
        try (DiskFile file = cluster.getNode(matcherIndex).getDisk().openFile(FIRST_SEGMENT)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
            file.read(content, 0);
            return content.flip();
        }
    }
}
