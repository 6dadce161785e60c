package io.holdfast.engine;

import static io.holdfast.engine.TestMessages.encodeBatch;
import static io.holdfast.engine.TestMessages.encodeItems;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.FileExtent;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.ResendBatchDecoder;
import io.holdfast.protocol.sbe.ResendItemDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportStoreTest {
    private final EngineFixture fixture = new EngineFixture(7);
    private final TestSession session = fixture.addSession("F");

    @BeforeEach
    void logOn() {
        session.logOn(EngineFixture.PRIMARY);
    }

    @Test
    void servesEveryReportWhileTailAdvances() {
        for (int i = 0; i < 150; i++) {
            session.sendOrders(1);
            fixture.runFor(1_000_000);
            assertThat(session.readStoredReports()).isEqualTo(session.getReports());
        }
        assertThat(fixture.engine.getReports().isReportInMemory(0, 1)).isFalse();
        assertThat(fixture.engine.getReports().isReportInMemory(0, 150)).isTrue();
    }

    @Test
    void stopsApplyingWhileDiskIsBehind() {
        byte[][] orders = Stream.generate(() -> session.createRequest(RequestType.NEW_ORDER, TestSession.BUY, 1))
                .limit(1000)
                .toArray(byte[][]::new);
        fixture.log.add(encodeItems(encodeBatch(EngineFixture.PRIMARY, 1, 2, orders)));
        UnsafeBuffer entry = new UnsafeBuffer(fixture.log.getLast());
        long index = fixture.log.size();
        for (int i = 0; i < 1000; i++) {
            assertThat(fixture.engine.applyEntry(
                            index, EngineFixture.getTimestampNs(index), entry, 0, entry.capacity()))
                    .isFalse();
        }
        assertThat(fixture.engine.getVenue().getCounters().storeBytes())
                .isLessThan(2L * EngineConfig.forSimulation().store().maxUnwrittenSize());

        fixture.replayLog();
        assertThat(session.readStoredReports()).hasSize(1000).isEqualTo(session.getReports());
    }

    @Test
    void answersNotYetForCorruptRecord() {
        session.sendOrders(500);
        session.sendWatermark(500, 500);
        fixture.finishCompression();
        fixture.corruptFirstRecord(fixture.takeSnapshot().get(1));
        ResendBatchDecoder batch = session.fetchResend(1, 1, 5);

        assertThat(batch.status()).isEqualTo(FetchStatus.NOT_YET);
        assertThat(batch.itemsLength()).isZero();
        assertThat(fixture.engine.getStorageCounters().reports().getUnrepairedCount())
                .isOne();
    }

    @Test
    void storesScrubsAndResendsLargestMessagesInBoundedBatches() {
        EngineConfig small = EngineConfig.forSimulation();
        int messageCount = EngineConfig.forProduction().maxMessagesPerRead();
        EngineFixture large = new EngineFixture(
                7,
                new EngineConfig(
                        small.allocatorFactory(),
                        small.store(),
                        small.snapshot(),
                        small.operationsPerStep(),
                        messageCount,
                        /* runsWarmUp= */ false));
        TestSession sender = large.addSession("F");
        sender.logOn(EngineFixture.PRIMARY);
        byte[] body = new byte[Messages.MAX_REQUEST_LENGTH];
        Arrays.fill(body, (byte) 'x');
        LongStream.range(2, 2 + messageCount)
                .forEach(seqNum -> large.applyRequests(
                        EngineFixture.PRIMARY, TestMessages.encodeRecord(0, 1, record -> record.seqNum(seqNum), body)));
        assertThat(large.restoreAndScrub(large.takeSnapshot())).isTrue();

        long seqNum = 2;
        while (seqNum < 2 + messageCount) {
            ResendBatchDecoder batch = sender.fetchResend(1, seqNum, Long.MAX_VALUE);
            UnsafeBuffer bytes = new UnsafeBuffer();
            batch.wrapItems(bytes);
            assertThat(batch.limit()).isBetween(body.length, 64 * 1024);
            for (UnsafeBuffer itemBytes : Messages.splitItems(bytes)) {
                ResendItemDecoder item =
                        new ResendItemDecoder().wrapAndApplyHeader(itemBytes, 0, new MessageHeaderDecoder());
                item.wrapMessage(bytes);
                assertThat(item.seqNum()).isEqualTo(seqNum++);
                assertThat(bytes).isEqualTo(new UnsafeBuffer(body));
            }
            assertThat(batch.nextSeqNum()).isEqualTo(seqNum);
        }
    }

    @Test
    void measuresHungRead() {
        session.sendOrders(500);
        fixture.restoreSnapshot(fixture.takeSnapshot());
        fixture.node.getDisk().getFaults().hangOperations("state/", DiskOperation.READ);
        fixture.engine.getReports().readStoredReports(0, 1, (_, _, _, _, _) -> true, () -> {});
        assertThat(fixture.engine.getReports().measureReadStallNs(100)).isZero();
        fixture.runFor(10_000_000);
        assertThat(fixture.engine.getReports().measureReadStallNs(150)).isEqualTo(50);

        fixture.node.getDisk().getFaults().releaseOperations();
        fixture.runFor(10_000_000);
        assertThat(fixture.engine.getReports().measureReadStallNs(200)).isZero();
    }

    @Test
    void repeatsTheRepairOfBlocksThatCannotBeReadBack() {
        session.sendOrders(5);
        fixture.takeSnapshot();
        fixture.node.getDisk().getFaults().failOperations(DiskFaults.PERSISTENT, "state/reports-", DiskOperation.READ);

        fixture.scrubFiles();

        ScrubCounters counters = fixture.engine.getStorageCounters().reports();
        assertThat(fixture.node.getStopReason()).isEmpty();
        assertThat(counters.getUnrepairedCount()).isOne();
        fixture.node.getDisk().getFaults().clearFailures();
        fixture.scrubFiles();
        assertThat(counters.getUnrepairedCount()).isZero();
    }

    @Test
    void keepsTheLastBlockThatWasUnreadableDuringALoad() {
        session.sendOrders(5);
        List<FileExtent> snapshot = fixture.takeSnapshot();
        DiskFaults faults = fixture.node.getDisk().getFaults();
        faults.failOperations(DiskFaults.PERSISTENT, "state/reports-", DiskOperation.READ);

        assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
        session.sendOrders(100);
        fixture.runFor(100_000_000);

        faults.clearFailures();
        fixture.engine.getStoreRepairer().postponeRepair(0);
        fixture.scrubFiles();

        assertThat(fixture.engine.getStorageCounters().reports().getUnrepairedCount())
                .isZero();
    }

    @Test
    void refusesReadsWhileAllReadersAreBusy() {
        session.sendOrders(1);
        List<Boolean> results = Stream.generate(
                        () -> fixture.engine.getReports().readStoredReports(0, 1, (_, _, _, _, _) -> true, () -> {}))
                .limit(5)
                .toList();
        fixture.runFor(10_000_000);

        assertThat(results).containsExactly(true, true, true, true, false);
        assertThat(fixture.engine.getReports().readStoredReports(0, 1, (_, _, _, _, _) -> true, () -> {}))
                .isTrue();
    }
}
