package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.archive.TradeLister;
import io.holdfast.engine.matching.TradeReports;
import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.platform.FileExtent;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.ListTradesDecoder;
import io.holdfast.protocol.sbe.ListTradesEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Finding and cancelling trades whose reports and orders are on a simulated disk. */
class TradeCancelTest {
    private static final EngineConfig CONFIG = EngineConfig.forSimulation().withHistory(HistoryConfig.SMALL);
    private static final int TRADE_COUNT = 1000;

    private EngineFixture fixture = new EngineFixture(1, CONFIG);
    private int pageCount;

    @Test
    void cancelsTradeOfEvictedOrdersOnceAcrossRestarts() {
        TestSession session = logOnTrader();
        TestSession copy = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        executeTrades(session, TRADE_COUNT);
        byte[] command = collectFills(session).encodeCancel(0, 7);
        restartEngine();

        assertThat(fixture.applyOperatorCommand(command)).isEqualTo(CommandOutcome.OK);
        executeTrades(session, 100);
        restartEngine();
        assertThat(fixture.applyOperatorCommand(command)).isEqualTo(CommandOutcome.CONFLICT);

        assertThat(decodeReports(copy.readStoredReports()).filter(report -> report.execType() == 'H'))
                .hasSize(2)
                .allMatch(report -> report.tradeId() == 7
                        && report.orderQuantity() == 0
                        && report.cumulativeQuantity() == 0
                        && report.ordStatus() == '2');
        assertThat(listTrades(0, Long.MAX_VALUE))
                .hasSize(2 * (TRADE_COUNT + 101))
                .containsSubsequence("F7", "F7", "H7", "H7");
    }

    @Test
    void refusesTradeOfClosedDay() {
        TestSession session = logOnTrader();
        executeTrades(session, 1);
        fixture.applyCommands(TestMessages.encodeCloseDay(0));

        assertThat(fixture.applyOperatorCommand(collectFills(session).encodeCancel(0, 1)))
                .isEqualTo(CommandOutcome.CONFLICT);
        assertThat(listTrades(0, Long.MAX_VALUE)).isEmpty();
    }

    @Test
    void findsEveryTradeWithinFewPagesBetweenLongRunsWithoutTrades() {
        TestSession session = logOnTrader();
        fixture.applyCommands(TestMessages.encodeCloseDay(0));
        for (int run = 0; run < 2; run++) {
            for (int count = 0; count < 100; count++) {
                session.sendOrders(50, TestSession.SELL, 2);
            }
            executeTrades(session, TRADE_COUNT / 2);
        }
        restartEngine();

        for (long tradeId = 1; tradeId <= TRADE_COUNT; tradeId++) {
            assertThat(listTrades(tradeId, tradeId)).containsSequence("F" + tradeId, "F" + tradeId);
            assertThat(pageCount).isLessThan(40);
        }
    }

    @Test
    void findsTradeFromBeforeTheActivationOfVersion5() {
        fixture = new EngineFixture(1, CONFIG, ClusterVersion.V4);
        TestSession session = logOnTrader();
        executeTrades(session, 2);
        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V5));
        executeTrades(session, 1);

        assertThat(fixture.applyOperatorCommand(collectFills(session).encodeCancel(0, 1)))
                .isEqualTo(CommandOutcome.OK);
        assertThat(listTrades(1, Long.MAX_VALUE)).containsExactly("F1", "F1", "F2", "F2", "F3", "F3", "H1", "H1");
    }

    private TestSession logOnTrader() {
        TestSession session = fixture.addSession("F");
        session.logOn(PRIMARY);
        return session;
    }

    private static void executeTrades(TestSession session, int tradeCount) {
        for (int count = 0; count < tradeCount; count++) {
            session.sendOrders(1, TestSession.BUY, 1);
            session.sendOrders(1, TestSession.SELL, 1);
        }
    }

    private void restartEngine() {
        List<FileExtent> snapshot = fixture.takeSnapshot();
        fixture.restartEngine(CONFIG);
        assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
    }

    /** Returns the ExecType and the trade ID of each report, until both fills of {@code lastTradeId} are listed. */
    private List<String> listTrades(long firstTradeId, long lastTradeId) {
        List<String> summaries = new ArrayList<>();
        long cursor = 0;
        int lastFillCount = 0;
        for (pageCount = 0; pageCount == 0 || (cursor != 0 && lastFillCount < 2); pageCount++) {
            TradeLister.Page page = readPage(cursor, firstTradeId);
            cursor = page.nextCursor();
            for (DirectBuffer item :
                    Messages.splitItems(page.items()).stream().skip(1).toList()) {
                ReportDecoder report = new ReportDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder());
                summaries.add("" + (char) report.execType() + report.tradeId());
                lastFillCount += report.tradeId() == lastTradeId ? 1 : 0;
            }
        }
        return summaries;
    }

    private TradeLister.Page readPage(long cursor, long firstTradeId) {
        ExpandableArrayBuffer request = new ExpandableArrayBuffer();
        new ListTradesEncoder()
                .wrapAndApplyHeader(request, 0, new MessageHeaderEncoder())
                .cursor(cursor)
                .firstTradeId(firstTradeId);
        CompletableFuture<Optional<TradeLister.Page>> page = new CompletableFuture<>();
        fixture.engine
                .getArchive()
                .listTrades(
                        new ListTradesDecoder().wrapAndApplyHeader(request, 0, new MessageHeaderDecoder()),
                        page::complete);
        return fixture.waitFor(page).orElseThrow();
    }

    private static TradeReports collectFills(TestSession session) {
        TradeReports fills = new TradeReports();
        decodeReports(session.getReports()).forEach(fills::addReport);
        return fills;
    }

    private static Stream<ReportDecoder> decodeReports(List<ByteBuffer> reports) {
        return reports.stream()
                .map(report -> new ReportDecoder()
                        .wrapAndApplyHeader(new UnsafeBuffer(report), 0, new MessageHeaderDecoder()));
    }
}
