package io.holdfast.marketdata;

import static io.holdfast.marketdata.QuickFixSubscriber.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.marketdata.QuickFixSubscriber.Level;
import io.holdfast.marketdata.client.RestingOrder;
import io.holdfast.marketdata.sbe.Side;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;

/** The FIX port, with stock QuickFIX/J. */
class FixPortTest {
    private static final List<String> FIRST_SYMBOL = List.of("A");

    private final List<QuickFixSubscriber> subscribers = new ArrayList<>();
    private RunningLearner venue;

    /** These sessions have one FIX version each. */
    static IntStream listSessionIndexes() {
        return IntStream.range(0, TestLog.FIX_VERSIONS.size());
    }

    @BeforeEach
    void startLearner(@TempDir Path directory) throws IOException {
        venue = new RunningLearner(directory, FeedSettings.PRODUCTION_REPLAY_BYTES);
    }

    @AfterEach
    void stopLearner() {
        try {
            subscribers.forEach(QuickFixSubscriber::close);
        } finally {
            venue.close();
        }
    }

    @ParameterizedTest
    @MethodSource("listSessionIndexes")
    void subscriptionsGiveTheReportedLevelsAndEveryTrade(int sessionIndex) throws ConfigError {
        QuickFixSubscriber subscriber = logOn(sessionIndex);
        String longestId = "i".repeat(64);
        subscriber.sendMessage(createRequest(longestId, '1', 0, "012", TestLog.SYMBOLS));
        subscriber.sendMessage(createRequest("trades", '1', 1, "2", TestLog.SYMBOLS));
        waitForMessage(subscriber, "W", 2 * TestLog.SYMBOLS.size());
        RandomFlow flow = new RandomFlow(venue.log, sessionIndex);
        flow.commitEntries(50);
        subscriber.sendMessage(createRequest("best", '1', 3, "01", TestLog.SYMBOLS));
        subscriber.sendMessage(createRequest("offers", '1', 3, "1", TestLog.SYMBOLS));
        for (int round = 0; round < 20; round++) {
            flow.commitEntries(10);
            venue.finishSweeps();
            waitForLevels(subscriber, longestId, Integer.MAX_VALUE, "01");
            waitForLevels(subscriber, "best", 3, "01");
            waitForLevels(subscriber, "offers", 3, "1");
        }

        List<Trade> trades = venue.learner.reportedBooks.listTrades();
        venue.waitUntil(() -> subscriber.listTrades("trades").size() >= trades.size()
                && subscriber.listTrades(longestId).size() >= trades.size());
        assertThat(subscriber.listTrades(longestId))
                .isNotEmpty()
                .isEqualTo(trades)
                .isEqualTo(subscriber.listTrades("trades"));
        assertThat(subscriber.listTrades("best")).isEmpty();
        assertThat(subscriber.getLevels("trades")).isEmpty();
    }

    @Test
    void eachOfSixteenDepthsGivesTheReportedLevelsAndFurtherOneIsRejected() throws ConfigError {
        QuickFixSubscriber subscriber = logOn(0);
        RandomFlow flow = new RandomFlow(venue.log, 7);
        for (int depth = 1; depth <= 16; depth++) {
            subscriber.sendMessage(createRequest("d" + depth, '1', depth, "01", TestLog.SYMBOLS));
            flow.commitEntries(5);
            venue.finishSweeps();
        }
        subscriber.sendMessage(createRequest("d17", '1', 17, "01", TestLog.SYMBOLS));
        assertThat(waitForMessage(subscriber, "Y", 1)).contains("|262=d17|", "|281=5|");

        subscriber.sendMessage(createRequest("d1", '2', 1, "01", TestLog.SYMBOLS));
        subscriber.sendMessage(createRequest("d17", '1', 17, "01", TestLog.SYMBOLS));
        for (int round = 0; round < 10; round++) {
            flow.commitEntries(10);
            venue.finishSweeps();
            IntStream.rangeClosed(2, 17).forEach(depth -> waitForLevels(subscriber, "d" + depth, depth, "01"));
        }
    }

    @Test
    void venueDictionaryAcceptsEveryMessageOfTheFeed() throws Exception {
        DataDictionary dictionary = new DataDictionary("../deploy/broker/holdfast-FIX44.xml");
        venue.log.addOrder(0, "A", TestLog.BUY, 10, 5);
        venue.finishSweeps();
        QuickFixSubscriber subscriber = logOn(0);
        Message request = createRequest("id", '1', 0, "012", FIRST_SYMBOL);
        subscriber.sendMessage(request);
        waitForLevels(subscriber, "id", 1, "01");
        subscriber.sendMessage(request);
        venue.log.addOrder(1, "A", TestLog.SELL, 10, 2);
        venue.log.addInstrument("A", 1, true);
        venue.finishSweeps();
        venue.learner.isConnected = false;

        dictionary.validate(new Message(request.toString(), dictionary));
        for (String msgType : List.of("W", "X", "Y", "f", "B")) {
            dictionary.validate(
                    new Message(waitForMessage(subscriber, msgType, 1).replace('|', '\1'), dictionary));
        }
        assertThat(subscriber.listTrades("id")).hasSize(1);
    }

    @Test
    void correctPasswordIsRefusedAfterTooManyFailedLogons() throws ConfigError, IOException {
        for (int index = 0; index <= TestLearner.MAX_FAILED_LOGONS_PER_MINUTE; index++) {
            try (Socket socket = new Socket(venue.feed.host(), venue.feed.fixPort())) {
                boolean isLast = index == TestLearner.MAX_FAILED_LOGONS_PER_MINUTE;
                writeMessage(socket, createLogon(isLast ? TestLog.PASSWORD : "wrong"), 1);
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }

        venue.waitUntil(() -> venue.learner.getCounterValue("feed_fix_disconnects", "too_many_failed_logons") == 1);
        logOn(1);
    }

    @Test
    void deepBookIsOneSnapshotAndItsSweepLosesNoTrade() throws ConfigError {
        IntStream.rangeClosed(1, 5000)
                .forEach(index -> venue.log.addOrder(0, "A", TestLog.BUY, 1 + index * 37L % 5000, 2));
        venue.finishSweeps();
        QuickFixSubscriber subscriber = logOn(0);
        subscriber.sendMessage(createRequest("all", '1', 0, "012", FIRST_SYMBOL));
        waitForLevels(subscriber, "all", Integer.MAX_VALUE, "01");
        subscriber.sendMessage(createRequest("once", '0', 0, "012", FIRST_SYMBOL));
        assertThat(waitForMessage(subscriber, "W", 2)).contains("|268=5000|269=0|270=5000|271=2|269=0|270=4999|");

        venue.log.addOrder(1, "A", TestLog.SELL, 1, 10_001);
        venue.finishSweeps();
        waitForLevels(subscriber, "all", Integer.MAX_VALUE, "01");

        assertThat(subscriber.listTrades("all")).hasSize(5000);
        assertThat(subscriber.getLevels("once")).hasSize(5000);
    }

    @ParameterizedTest
    @MethodSource("listSessionIndexes")
    void securityStatusAnnouncesEachPhase(int sessionIndex) throws ConfigError {
        QuickFixSubscriber subscriber = logOn(sessionIndex);
        subscriber.sendMessage(createRequest("first", '1', 0, "01", FIRST_SYMBOL));
        waitForMessage(subscriber, "W", 1);
        List.of(true, false, true).forEach(isHalted -> venue.log.addInstrument("A", 1, isHalted));
        venue.log.commitEntry();

        assertThat(waitForMessage(subscriber, "f", 1)).contains("|55=A|", "|326=2|");
        assertThat(waitForMessage(subscriber, "f", 2)).contains("|326=17|");
        assertThat(waitForMessage(subscriber, "f", 3)).contains("|326=2|");
        subscriber.sendMessage(createRequest("second", '0', 0, "01", FIRST_SYMBOL));
        assertThat(waitForMessage(subscriber, "f", 4)).contains("|326=2|");
    }

    @ParameterizedTest
    @MethodSource("listSessionIndexes")
    void invalidRequestsAreRejected(int sessionIndex) throws ConfigError {
        QuickFixSubscriber subscriber = logOn(sessionIndex);
        subscriber.sendMessage(createRequest("used", '1', 0, "0", FIRST_SYMBOL));
        Message fullRefresh = createRequest("id", '1', 0, "0", FIRST_SYMBOL);
        fullRefresh.setInt(265, 0);
        Map<String, Message> requestsByExpectedField = Map.of(
                "|281=0|", createRequest("id", '1', 0, "0", List.of("A", "U".repeat(32))),
                "|281=1|", createRequest("used", '1', 0, "0", FIRST_SYMBOL),
                "|281=4|", createRequest("id", '7', 0, "0", FIRST_SYMBOL),
                "|281=5|", createRequest("id", '1', 1001, "0", FIRST_SYMBOL),
                "|281=6|", fullRefresh,
                "|281=8|", createRequest("id", '1', 0, "07", FIRST_SYMBOL),
                "|58=NoRelatedSym(146)", createRequest("id", '1', 0, "0", List.of()),
                "|58=No subscription", createRequest("id", '2', 0, "0", FIRST_SYMBOL));
        requestsByExpectedField.forEach((expectedField, request) -> {
            int rejectCount = subscriber.listMessages("Y").size();
            subscriber.sendMessage(request);
            assertThat(waitForMessage(subscriber, "Y", rejectCount + 1)).contains(expectedField);
        });

        subscriber.sendMessage(createRequest("i".repeat(65), '1', 0, "0", FIRST_SYMBOL));
        assertThat(waitForMessage(subscriber, "3", 1)).contains("|371=262|");
        Message statusRequest = new Message();
        statusRequest.getHeader().setString(35, "g");
        statusRequest.setString(335, "status");
        statusRequest.setChar(263, '0');
        subscriber.sendMessage(statusRequest);
        assertThat(waitForMessage(subscriber, "j", 1)).contains("|372=g|", "|380=3|");
        assertThat(subscriber.listMessages("W")).hasSize(1);
    }

    @Test
    void unsubscribingEndsOnlyThatSubscription() throws ConfigError {
        QuickFixSubscriber subscriber = logOn(0);
        subscriber.sendMessage(createRequest("ended", '1', 0, "01", FIRST_SYMBOL));
        waitForMessage(subscriber, "W", 1);
        subscriber.sendMessage(createRequest("ended", '2', 0, "01", FIRST_SYMBOL));
        subscriber.sendMessage(createRequest("kept", '1', 0, "01", FIRST_SYMBOL));
        waitForMessage(subscriber, "W", 2);
        venue.log.addOrder(0, "A", TestLog.BUY, 10, 5);
        venue.finishSweeps();
        waitForLevels(subscriber, "kept", 1, "01");

        assertThat(subscriber.getLevels("ended")).isEmpty();
    }

    @Test
    void resendRequestIsGapFilledAndEndsTheSubscriptions() throws ConfigError, IOException {
        QuickFixSubscriber subscriber = logOn(0);
        subscriber.sendMessage(createRequest("id", '1', 0, "01", FIRST_SYMBOL));
        venue.waitUntil(() -> subscriber.getSession().getExpectedTargetNum() == 3);
        subscriber.getSession().setNextTargetMsgSeqNum(2);
        venue.log.addOrder(0, "A", TestLog.BUY, 10, 5);
        venue.log.commitEntry();

        assertThat(waitForMessage(subscriber, "Y", 1)).contains("|262=id|", "subscribe again");
    }

    @Test
    void logonNeedsThePasswordResetFlagAndFreeSession() throws ConfigError {
        QuickFixSubscriber first = logOn(0);
        subscribers.add(new QuickFixSubscriber(venue.feed, 0, TestLog.PASSWORD, true));
        subscribers.add(new QuickFixSubscriber(venue.feed, 1, "wrong", true));
        subscribers.add(new QuickFixSubscriber(venue.feed, 2, TestLog.PASSWORD, false));

        assertThat(waitForMessage(subscribers.getLast(), "5", 1)).contains("ResetSeqNumFlag(141)=Y");
        venue.waitUntil(() -> venue.learner.getCounterValue("feed_fix_disconnects", "bad_credentials") > 0
                && venue.learner.getCounterValue("feed_fix_disconnects", "already_logged_on") > 0);
        assertThat(subscribers)
                .filteredOn(subscriber -> subscriber.getSession().isLoggedOn())
                .containsExactly(first);
    }

    @Test
    void disablingTheSessionLogsItsSubscriberOut() throws ConfigError {
        QuickFixSubscriber revoked = logOn(0);
        QuickFixSubscriber other = logOn(1);
        venue.log.addSessionDefinition(1, true);
        venue.log.addSessionDefinition(0, false);
        venue.log.commitEntry();

        assertThat(waitForMessage(revoked, "5", 1)).contains("revoked");
        venue.waitUntil(() -> venue.learner.getCounterValue("feed_fix_disconnects", "bad_credentials") > 0);
        assertThat(other.listMessages("5")).isEmpty();
    }

    @Test
    void cutOffLearnerSaysSoThenLogsOutAndServesAgainAfterwards() throws ConfigError {
        for (int sessionIndex : listSessionIndexes().toArray()) {
            logOn(sessionIndex);
        }
        venue.learner.isConnected = false;
        for (QuickFixSubscriber subscriber : subscribers) {
            assertThat(waitForMessage(subscriber, "B", 1)).contains("|148=STALE|");
            assertThat(waitForMessage(subscriber, "5", 1)).contains("another learner");
        }

        venue.learner.isConnected = true;
        subscribers.forEach(subscriber -> waitForMessage(subscriber, "A", 2));
    }

    @Test
    void subscriberThatDoesNotReadIsDisconnectedAndOthersAreServed() throws ConfigError, IOException {
        QuickFixSubscriber other = logOn(1);
        other.sendMessage(createRequest("id", '1', 0, "01", TestLog.SYMBOLS));
        String symbol = TestLog.SYMBOLS.getLast();
        try (Socket socket = new Socket(venue.feed.host(), venue.feed.fixPort())) {
            writeMessage(socket, createLogon(TestLog.PASSWORD), 1);
            for (int seqNum = 2; seqNum < 200; seqNum++) {
                writeMessage(socket, createRequest("id" + seqNum, '1', 0, "2", List.of(symbol)), seqNum);
            }
            venue.waitUntil(() -> {
                venue.log.addOrder(0, symbol, TestLog.BUY, 10, 2);
                venue.log.addOrder(1, symbol, TestLog.SELL, 10, 1);
                venue.log.commitEntry();
                return venue.learner.getCounterValue("feed_fix_disconnects", "slow_reader") == 1;
            });
        }

        venue.finishSweeps();
        waitForLevels(other, "id", Integer.MAX_VALUE, "01");
        assertThat(other.listMessages("A")).hasSize(1);
    }

    private static Message createLogon(String password) {
        Message logon = new Message();
        logon.getHeader().setString(35, "A");
        Map.of(98, "0", 108, "120", 141, "Y", 553, TestLog.getSenderCompId(0), 554, password)
                .forEach(logon::setString);
        return logon;
    }

    private static void writeMessage(Socket socket, Message message, int seqNum) throws IOException {
        Map.of(8, "FIX.4.4", 49, TestLog.getSenderCompId(0), 56, "VENUE", 34, String.valueOf(seqNum))
                .forEach(message.getHeader()::setString);
        message.getHeader().setUtcTimeStamp(52, LocalDateTime.now(ZoneOffset.UTC));
        socket.getOutputStream().write(message.toString().getBytes(StandardCharsets.US_ASCII));
    }

    private QuickFixSubscriber logOn(int sessionIndex) throws ConfigError {
        QuickFixSubscriber subscriber = new QuickFixSubscriber(venue.feed, sessionIndex, TestLog.PASSWORD, true);
        subscribers.add(subscriber);
        venue.waitUntil(() -> subscriber.getSession().isLoggedOn());
        return subscriber;
    }

    /** {@code ordinal} counts the messages of that type from 1. */
    private String waitForMessage(QuickFixSubscriber subscriber, String msgType, int ordinal) {
        venue.waitUntil(() -> subscriber.listMessages(msgType).size() >= ordinal);
        return subscriber.listMessages(msgType).get(ordinal - 1);
    }

    /** Waits until the request's levels are those of the reports. */
    private void waitForLevels(QuickFixSubscriber subscriber, String requestId, int depth, String entryTypes) {
        Map<Level, Long> expectedLevels = new LinkedHashMap<>();
        for (RestingOrder order : venue.learner.reportedBooks.listOrders()) {
            expectedLevels.merge(
                    new Level(order.symbol(), order.side() == Side.BUY ? '0' : '1', order.price()),
                    order.quantity(),
                    Long::sum);
        }
        Map<String, Integer> levelCountsBySide = new HashMap<>();
        expectedLevels
                .keySet()
                .removeIf(level -> entryTypes.indexOf(level.entryType()) < 0
                        || levelCountsBySide.merge(level.entryType() + level.symbol(), 1, Integer::sum) > depth);
        venue.waitUntil(() -> subscriber.getLevels(requestId).equals(expectedLevels));
    }
}
