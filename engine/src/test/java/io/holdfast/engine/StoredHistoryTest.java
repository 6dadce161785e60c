package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.engine.store.MessageBatch;
import io.holdfast.engine.store.MissingRecord;
import io.holdfast.engine.store.RecordSource;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FetchOpenOrdersDecoder;
import io.holdfast.protocol.sbe.FetchOpenOrdersEncoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.HeldRequestEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OpenOrdersDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order history in a report store on a simulated disk. Each order of these tests is filled at once. */
class StoredHistoryTest {
    private static final EngineConfig CONFIG = EngineConfig.forSimulation().withHistory(HistoryConfig.SMALL);
    private static final int ORDER_COUNT = 400;
    private static final int HELD_CANCEL_COUNT = PipelineConfig.SIMULATION.groupSize();

    /** A TestSession's ClOrdID is made of its epoch and its MsgSeqNum, and the Logon has the first of those. */
    private static final int FIRST_ORDER_SEQ_NUM = 2;

    @Test
    void evictsTheOrdersOfAVersion4ImageOnceVersion5IsActive() {
        EngineFixture fixture = new EngineFixture(1, CONFIG, ClusterVersion.V4);
        TestSession session = fillOrders(fixture);
        assertThat(countClOrdIds(fixture)).isEqualTo(ORDER_COUNT);
        restartEngine(fixture, fixture.takeSnapshot());

        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V5));
        for (int count = 0; count < ORDER_COUNT; count++) {
            fixture.applyRequests(PRIMARY, session.createRequest(RequestType.STATUS, TestSession.BUY, 1));
        }
        assertThat(countClOrdIds(fixture)).isZero();
        restartEngine(fixture, fixture.takeSnapshot());

        assertThat(listClOrdIds(fixture, "")).hasSize(ORDER_COUNT).doesNotHaveDuplicates();
        assertThat(listClOrdIds(fixture, "1-7")).containsExactly("1-7");
        assertThat(listClOrdIds(fixture, "UNKNOWN")).isEmpty();
        for (int index = 0; index < ORDER_COUNT; index++) {
            fixture.applyRequests(PRIMARY, encodeDuplicate(index, 2 * ORDER_COUNT + index));
            assertDuplicateOfFilledOrder(session);
        }
    }

    /** Without {@code isIndexLoaded}, the missing segments also hold the pages from which the index is loaded. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDuplicateWaitsForTheRepairOfItsBlock(boolean isIndexLoaded) {
        EngineFixture peer = new EngineFixture(1, CONFIG);
        fillOrders(peer);
        EngineFixture fixture = new EngineFixture(1, CONFIG);
        TestSession session = fillOrders(fixture);
        List<FileExtent> snapshot = fixture.takeSnapshot();
        if (isIndexLoaded) {
            restartEngine(fixture, snapshot);
            fixture.runFor(TimeUnit.MILLISECONDS.toNanos(100));
        }
        fixture.node.getDisk().removeFiles(snapshot.get(1).path());
        if (!isIndexLoaded) {
            restartEngine(fixture, snapshot);
        }
        long index = fixture.engine.getAppliedIndex() + 1;
        UnsafeBuffer entry = new UnsafeBuffer(TestMessages.encodeItems(TestMessages.encodeBatch(
                PRIMARY,
                1,
                fixture.engine.getSessions().getLastRequestNumber(PRIMARY) + 1,
                encodeDuplicate(0, ORDER_COUNT))));
        int reportCount = session.getReports().size();

        for (int count = 0; count < 100; count++) {
            assertThat(fixture.engine.applyEntry(index, index, entry, 0, entry.capacity()))
                    .isFalse();
            fixture.runFor(TimeUnit.MILLISECONDS.toNanos(10));
        }
        assertThat(session.getReports()).hasSize(reportCount);
        assertThat(fetchOrders(fixture, 0, "1-2").status()).isEqualTo(FetchStatus.NOT_YET);

        for (int count = 0; !fixture.engine.applyEntry(index, index, entry, 0, entry.capacity()); count++) {
            assertThat(count).isLessThan(1000);
            supplyMissingRecord(fixture, peer);
            fixture.runFor(TimeUnit.MILLISECONDS.toNanos(10));
        }
        assertDuplicateOfFilledOrder(session);
    }

    /** After a restart no block is in memory. One step can only start reads, and none completes before the next. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void heldCancelsOfEvictedOrdersAreReadTogether(boolean namesOrderIds) {
        EngineFixture fixture = new EngineFixture(1, CONFIG);
        TestSession session = fixture.addSession("F");
        long logonId = session.logOn(PRIMARY).logonId();
        fillOrders(session);
        restartEngine(fixture, fixture.takeSnapshot());
        fixture.runFor(TimeUnit.MILLISECONDS.toNanos(100));
        byte[][] cancels = IntStream.range(0, HELD_CANCEL_COUNT)
                .mapToObj(index -> encodeHeldCancel(logonId, index, namesOrderIds))
                .toArray(byte[][]::new);
        UnsafeBuffer entry = new UnsafeBuffer(TestMessages.encodeItems(TestMessages.encodeBatch(
                PRIMARY, 1, fixture.engine.getSessions().getLastRequestNumber(PRIMARY) + 1, cancels)));
        long index = fixture.engine.getAppliedIndex() + 1;

        assertThat(fixture.engine.applyEntry(index, index, entry, 0, entry.capacity()))
                .isFalse();
        assertThat(fixture.engine.getVenue().getHistoryReadCount()).isGreaterThanOrEqualTo(HELD_CANCEL_COUNT);

        fixture.waitUntil(() -> fixture.engine.getAppliedIndex() == index
                || fixture.engine.applyEntry(index, index, entry, 0, entry.capacity()));
        assertThat(session.getReports().reversed().subList(0, HELD_CANCEL_COUNT))
                .allMatch(report -> wrapReport(new UnsafeBuffer(report)).reason() == Reason.ORDER_NOT_OPEN);
    }

    /** The index that a task would write to is freed after the cancellation. */
    @Test
    void aSubmittedTaskDoesNotRunAfterACancellation() {
        List<Worker.Task> submittedTasks = new ArrayList<>();
        List<String> events = new ArrayList<>();
        StoredHistory history = new StoredHistory(
                null,
                _ -> submittedTasks::add,
                () -> new MessageBatch(null, CONFIG.store().segmentSize(), 1),
                _ -> {});

        history.startTask(new long[0], _ -> events.add("first ran"), () -> events.add("first done"));
        history.cancelReads();
        history.startTask(new long[0], _ -> events.add("second ran"), () -> events.add("second done"));
        submittedTasks.forEach(Worker.Task::run);
        submittedTasks.forEach(Worker.Task::onComplete);

        assertThat(events).containsExactly("second ran", "second done");
    }

    private static TestSession fillOrders(EngineFixture fixture) {
        TestSession session = fixture.addSession("F");
        session.logOn(PRIMARY);
        fillOrders(session);
        return session;
    }

    private static void fillOrders(TestSession session) {
        for (int count = 0; count < ORDER_COUNT; count += 2) {
            session.sendOrders(1, TestSession.BUY, 1);
            session.sendOrders(1, TestSession.SELL, 1);
        }
    }

    /** The cancels name every tenth order, so each needs another block. */
    private static byte[] encodeHeldCancel(long logonId, int index, boolean namesOrderId) {
        long seqNum = (long) FIRST_ORDER_SEQ_NUM + ORDER_COUNT + index;
        byte[] request = TestMessages.encodeMessage(buffer -> new OrderRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionEpoch(1)
                .inboundSeqNum(seqNum)
                .requestType(RequestType.CANCEL)
                .side((byte) TestSession.BUY)
                .orderId(namesOrderId ? 1 + 10L * index : 0)
                .clOrdId("cancel" + index)
                .origClOrdId(namesOrderId ? "" : "1-" + (FIRST_ORDER_SEQ_NUM + 10 * index))
                .symbol(TestMessages.SYMBOL)
                .account("")
                .attributes("")
                .limit());
        return TestMessages.encodeMessage(buffer -> new HeldRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .logonId(logonId)
                .firstSeqNum(seqNum)
                .putRequest(request, 0, request.length)
                .limit());
    }

    private static byte[] encodeDuplicate(int orderIndex, int requestIndex) {
        byte[] request = TestMessages.encodeOrder(
                0, 1, FIRST_ORDER_SEQ_NUM + orderIndex, RequestType.NEW_ORDER, TestSession.BUY, 1);
        new OrderRequestEncoder()
                .wrap(new UnsafeBuffer(request), Messages.HEADER_LENGTH)
                .inboundSeqNum(FIRST_ORDER_SEQ_NUM + requestIndex);
        return request;
    }

    private static void assertDuplicateOfFilledOrder(TestSession session) {
        ReportDecoder report = wrapReport(new UnsafeBuffer(session.getReports().getLast()));
        assertThat(report.reason()).isEqualTo(Reason.DUPLICATE_CL_ORD_ID);
        assertThat(report.ordStatus()).isEqualTo((byte) '2');
    }

    private static long countClOrdIds(EngineFixture fixture) {
        return fixture.engine.getVenue().getCounters().clOrdIdCount();
    }

    private static void restartEngine(EngineFixture fixture, List<FileExtent> snapshot) {
        fixture.restartEngine(CONFIG);
        assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
    }

    private static void supplyMissingRecord(EngineFixture fixture, EngineFixture peer) {
        MissingRecord missing = fixture.engine.getStoreRepairer().getMissingRecord();
        if (missing != null) {
            CompletableFuture<RecordSource.Response> response = new CompletableFuture<>();
            peer.engine.readRecords(
                    missing.range(), missing.reclaimPass(), /* isHistoryForked= */ false, response::complete);
            fixture.engine.getStoreRepairer().addRecords(peer.waitFor(response).encodedRecords());
        }
    }

    /** Lists the order of {@code clOrdId}, or all orders if that is empty. */
    private static List<String> listClOrdIds(EngineFixture fixture, String clOrdId) {
        fixture.runFor(TimeUnit.MILLISECONDS.toNanos(100));
        List<String> clOrdIds = new ArrayList<>();
        long cursor = 0;
        do {
            OpenOrdersDecoder page = fetchOrders(fixture, cursor, clOrdId);
            assertThat(page.status()).isEqualTo(FetchStatus.OK);
            cursor = page.cursor();
            UnsafeBuffer items = new UnsafeBuffer(new byte[0]);
            page.wrapOrders(items);
            Messages.splitItems(items)
                    .forEach(item -> clOrdIds.add(wrapReport(item).clOrdId()));
        } while (cursor != 0);
        return clOrdIds;
    }

    private static OpenOrdersDecoder fetchOrders(EngineFixture fixture, long cursor, String clOrdId) {
        UnsafeBuffer request = new UnsafeBuffer(TestMessages.encodeMessage(buffer -> new FetchOpenOrdersEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .cursor(cursor)
                .clOrdId(clOrdId)
                .limit()));
        UnsafeBuffer response = new UnsafeBuffer(new byte[65 * 1024]);
        FetchOpenOrdersDecoder decoder = new FetchOpenOrdersDecoder();
        fixture.waitUntil(() -> fixture.engine
                        .getReports()
                        .encodeOpenOrders(
                                decoder.wrapAndApplyHeader(request, 0, new MessageHeaderDecoder()), response, 0)
                > 0);
        return new OpenOrdersDecoder().wrapAndApplyHeader(response, 0, new MessageHeaderDecoder());
    }

    private static ReportDecoder wrapReport(DirectBuffer report) {
        return new ReportDecoder().wrapAndApplyHeader(report, 0, new MessageHeaderDecoder());
    }
}
