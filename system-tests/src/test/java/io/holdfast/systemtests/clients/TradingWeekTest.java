package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.FixText;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A week with a holiday, a weekend and the start of daylight saving time. The matchers' clocks skip the idle hours. */
class TradingWeekTest {
    private static final ZoneId ZONE = ZoneId.of("Europe/London");
    private static final LocalDate FIRST_DATE = LocalDate.of(2027, 3, 24);
    private static final LocalDate HOLIDAY = LocalDate.of(2027, 3, 26);
    private static final LocalDate FAILURE_DATE = LocalDate.of(2027, 3, 29);
    private static final LocalTime OPEN_TIME = LocalTime.of(8, 0);
    private static final LocalTime CLOSE_TIME = LocalTime.of(16, 30);
    private static final Duration LEAD_TIME = Duration.ofMillis(300);
    private static final String SYMBOL = "SYM0000";
    private static final List<String> EXPORT_COLUMNS = List.of(
            "exec_id", "order_id", "cl_ord_id", "symbol", "side", "last_price", "last_quantity", "regulatory_fields");

    private final List<StockEngine> brokers = new ArrayList<>();
    private final Map<LocalDate, List<String>> fillsByDate = new TreeMap<>();
    private int orderCount;

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(
            3,
            1,
            1,
            "[fix]\nregulatory_tags = 376\n[trading_day]\nclose_time = \"%s\"\ntime_zone = \"%s\""
                    .formatted(CLOSE_TIME, ZONE),
            TradingWeekTest::prepareCluster);

    /** Sends the orders that meet an open or a close. It gets no status message. */
    @AutoClose
    private final FixClient probe = cluster.logOnNewSession(0);

    @AfterEach
    void closeEngines() {
        brokers.forEach(StockEngine::close);
    }

    @Test
    void tradesOnlyInTheOpeningHoursAndExportsEachDaysFills() throws Exception {
        for (String beginString : List.of("FIX.4.2", "FIX.4.4", "FIXT.1.1")) {
            brokers.add(new QuickFixJavaEngine(
                    cluster.addSession("begin_string=" + beginString), cluster.getFixAddress(0), ""));
            brokers.getLast().waitUntilLoggedOn(1);
            brokers.getLast()
                    .expectResponse("35=g|335=WEEK|263=1", "35=h|340=3|342=" + formatTime(FIRST_DATE, OPEN_TIME));
        }
        for (LocalDate date : FIRST_DATE.datesUntil(FIRST_DATE.plusWeeks(1)).toList()) {
            fillsByDate.put(date, new ArrayList<>());
            if (date.equals(HOLIDAY) || date.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) > 0) {
                assertThat(sendOrdersAround(date, OPEN_TIME)).allMatch(TradingWeekTest::isRefusedAsClosed);
            } else {
                runTradingDay(date);
            }
        }

        fillsByDate.forEach((date, fills) ->
                assertThat(exportFills(date)).as("the export of %s", date).containsExactlyInAnyOrderElementsOf(fills));
        for (StockEngine broker : brokers) {
            broker.assertNeverLoggedOut();
            broker.assertNoSessionMessage("2", "3", "4", "5");
        }
    }

    private void runTradingDay(LocalDate date) throws InterruptedException {
        assertThat(sendOrdersAround(date, OPEN_TIME))
                .allMatch(answer -> isRefusedAsClosed(answer) == isBefore(answer, date, OPEN_TIME));
        for (StockEngine broker : brokers) {
            broker.expectMessage("35=h|335=WEEK|340=2|344=" + formatTime(date, CLOSE_TIME));
            broker.expectResponse(formatBuy("DAY", SYMBOL, 1, "2"), "150=0");
            broker.expectResponse(formatBuy("GTC" + date, SYMBOL, 1, "2") + GOOD_TILL_CANCEL, "150=0");
        }
        for (int index = 0; index < brokers.size(); index++) {
            executeTrade(date, brokers.get(index), brokers.get((index + 1) % brokers.size()), 10 + index);
        }

        assertThat(sendOrdersAround(date, CLOSE_TIME))
                .allMatch(answer -> isRefusedAsClosed(answer) != isBefore(answer, date, CLOSE_TIME));
        for (StockEngine broker : brokers) {
            broker.expectMessage("35=h|335=WEEK|340=3");
            broker.expectMessage("11=DAY|150=C");
            broker.expectResponse(formatSell("LATE" + date, SYMBOL, 1, "2"), "150=8|103=2");
            broker.expectResponse(formatCancel("CANCEL" + date, "GTC" + date, SYMBOL), "150=4");
        }
    }

    private void executeTrade(LocalDate date, StockEngine buyer, StockEngine seller, int quantity)
            throws InterruptedException {
        String price = date.getDayOfMonth() + ".25";
        buyer.expectResponse(formatBuy("BUY", SYMBOL, quantity, price) + "|376=" + date, "150=0");
        seller.expectResponse(formatSell("SELL", SYMBOL, quantity, price) + "|376=" + quantity, "150=0");
        for (StockEngine broker : List.of(buyer, seller)) {
            ReceivedMessage fill = broker.expectMessage("39=2");
            fillsByDate
                    .get(date)
                    .add(Stream.of(17, 37, 11, 55, 54, 31, 32)
                                    .map(fill::getValue)
                                    .collect(Collectors.joining(" ")) + " 376=" + fill.getValue(376));
        }
    }

    /** Sends orders until {@code time} has passed, and returns their answers. On one date the leader dies at that time. */
    private List<ReceivedMessage> sendOrdersAround(LocalDate date, LocalTime time) {
        ProcessHandle leader =
                cluster.getNodes().findProcess(cluster.findLeader()).orElseThrow();
        cluster.setMatcherClocks(toInstant(date, time).minus(LEAD_TIME));
        CompletableFuture<ProcessHandle> failure = date.equals(FAILURE_DATE)
                ? CompletableFuture.supplyAsync(
                                leader::destroyForcibly,
                                CompletableFuture.delayedExecutor(LEAD_TIME.toMillis(), TimeUnit.MILLISECONDS))
                        .thenCompose(_ -> leader.onExit())
                : CompletableFuture.completedFuture(leader);
        List<ReceivedMessage> answers = new ArrayList<>();
        do {
            String clOrdId = "P" + ++orderCount;
            answers.add(probe.expectResponse(formatBuy(clOrdId, SYMBOL, 1, "1") + "|59=3", "35=8|11=" + clOrdId));
            if (!isRefusedAsClosed(answers.getLast())) {
                answers.getLast().assertFields("150=0");
                probe.expectMessage("150=4");
            }
        } while (isBefore(answers.getLast(), date, time));
        failure.join();
        cluster.startAllNodes();
        return answers;
    }

    private List<String> exportFills(LocalDate date) {
        return runCommand(cluster, "export", "trades", "--format=jsonl", "--date=" + date).parseJsonLines().stream()
                .map(row -> EXPORT_COLUMNS.stream()
                        .map(column -> row.get(column).asText())
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private static void prepareCluster(TestCluster cluster) {
        cluster.writeFile(
                "calendar.csv", "days,hours\nMon-Fri,%s-%s\n%s,closed\n".formatted(OPEN_TIME, CLOSE_TIME, HOLIDAY));
        cluster.setMatcherClocks(toInstant(FIRST_DATE, LocalTime.MIDNIGHT));
        cluster.useFaultFileOnMatchers();
    }

    private static boolean isRefusedAsClosed(ReceivedMessage answer) {
        return answer.hasFields("150=8|103=2");
    }

    private static boolean isBefore(ReceivedMessage answer, LocalDate date, LocalTime time) {
        return answer.getValue(60).compareTo(formatTime(date, time)) < 0;
    }

    private static String formatTime(LocalDate date, LocalTime time) {
        return FixText.formatTimestamp(toInstant(date, time));
    }

    private static Instant toInstant(LocalDate date, LocalTime time) {
        return date.atTime(time).atZone(ZONE).toInstant();
    }
}
