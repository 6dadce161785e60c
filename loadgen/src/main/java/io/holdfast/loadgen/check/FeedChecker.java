package io.holdfast.loadgen.check;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.loadgen.broker.Identifiers;
import io.holdfast.loadgen.feed.FeedRecording;
import io.holdfast.loadgen.feed.SubscriberRecord;
import io.holdfast.loadgen.feed.TradeDigest;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.marketdata.client.RestingOrder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.wire.FeedPosition;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Compares market data with the brokers' reports. The order-by-order books and every subscriber's trades are compared directly,
 * and the FIX levels through those books.
 */
final class FeedChecker {
    /** The brokers record only a hash of each OrderID. */
    private record OrderKey(int orderIdHash, String symbol, Side side, long price, long quantity) {
        OrderKey(RestingOrder order) {
            this(
                    Identifiers.hashOrderId(order.orderId()),
                    order.symbol(),
                    order.side(),
                    order.price(),
                    order.quantity());
        }
    }

    private record BookKey(String symbol, Side side) {}

    /** The trades of one symbol up to some trade ID. */
    private record TradeTotal(long tradeCount, long hashSum) {}

    private final List<CheckedSession> sessions;
    private final FeedRecording feeds;
    private final Findings findings = new Findings("market data");

    FeedChecker(List<CheckedSession> tradingSessions, FeedRecording feeds) {
        this.sessions = tradingSessions;
        this.feeds = feeds;
    }

    Findings checkFeeds() {
        Map<String, NavigableMap<Long, TradeTotal>> totalsBySymbol = sumReportedTrades();
        for (SubscriberRecord subscriber : feeds.subscribers()) {
            subscriber
                    .getTradeDigests()
                    .forEach(digest -> checkTrades(
                            subscriber,
                            digest,
                            totalsBySymbol.getOrDefault(digest.getSymbol(), Collections.emptyNavigableMap())));
        }
        checkTradeCancels();
        if (areAllSettled()) {
            checkOrders();
        }
        return compareSubscribers();
    }

    /** Makes the checks that need no reports. */
    Findings compareSubscribers() {
        for (SubscriberRecord subscriber : feeds.subscribers()) {
            subscriber
                    .getProblems()
                    .forEach(problem -> findings.addViolation(
                            ViolationKind.FEED_INCONSISTENT, () -> subscriber.getName() + ": " + problem));
            if (!subscriber.isSettled()) {
                findings.addViolation(ViolationKind.FEED_TIMED_OUT, subscriber::getName);
            }
        }
        compareChecksums();
        if (areAllSettled()) {
            checkLevels();
        }
        return findings;
    }

    private boolean areAllSettled() {
        return feeds.subscribers().stream().allMatch(SubscriberRecord::isSettled);
    }

    private Map<String, NavigableMap<Long, TradeTotal>> sumReportedTrades() {
        Map<String, NavigableMap<Long, TradeTotal>> totalsBySymbol = new HashMap<>();
        sessions.forEach(session -> session.forEachExecutionReport(fill -> {
            if (fill.getExecType() == Codes.TRADE) {
                InstrumentDefinition instrument = feeds.instruments().get(fill.getSymbol());
                totalsBySymbol
                        .computeIfAbsent(instrument.symbol(), _ -> new TreeMap<>())
                        .put(fill.getTradeId(), new TradeTotal(1, hashTrade(fill, instrument)));
            }
        }));
        for (NavigableMap<Long, TradeTotal> totals : totalsBySymbol.values()) {
            TradeTotal total = new TradeTotal(0, 0);
            for (Map.Entry<Long, TradeTotal> entry : totals.entrySet()) {
                total = new TradeTotal(total.tradeCount + 1, total.hashSum + entry.getValue().hashSum);
                entry.setValue(total);
            }
        }
        return totalsBySymbol;
    }

    private void checkTrades(SubscriberRecord subscriber, TradeDigest digest, NavigableMap<Long, TradeTotal> totals) {
        TradeTotal before = findTotal(totals, digest.getFirstTradeId() - 1);
        TradeTotal after = findTotal(totals, Math.max(digest.getLastTradeId(), digest.getFirstTradeId() - 1));
        long reportedCount = after.tradeCount - before.tradeCount;
        if (reportedCount != digest.getTradeCount() || after.hashSum - before.hashSum != digest.getHashSum()) {
            findings.addViolation(
                    ViolationKind.FEED_TRADE_MISMATCH,
                    () -> "%s: its %d trades of %s with IDs from %d to %d are not the %d reported ones"
                            .formatted(
                                    subscriber.getName(),
                                    digest.getTradeCount(),
                                    digest.getSymbol(),
                                    digest.getFirstTradeId(),
                                    digest.getLastTradeId(),
                                    reportedCount));
        }
    }

    /** A subscription that had the trade, and lasted to the end, must have its cancel too. */
    private void checkTradeCancels() {
        Map<String, Map<Long, Long>> tradeIdsByHashBySymbol = new HashMap<>();
        sessions.forEach(session -> session.forEachExecutionReport(report -> {
            if (report.getExecType() == Codes.TRADE_CANCEL) {
                InstrumentDefinition instrument = feeds.instruments().get(report.getSymbol());
                tradeIdsByHashBySymbol
                        .computeIfAbsent(instrument.symbol(), _ -> new HashMap<>())
                        .put(hashTrade(report, instrument), report.getTradeId());
            }
        }));
        for (SubscriberRecord subscriber : feeds.subscribers()) {
            for (TradeDigest digest : subscriber.getTradeDigests()) {
                Map<Long, Long> missing =
                        new HashMap<>(tradeIdsByHashBySymbol.getOrDefault(digest.getSymbol(), Map.of()));
                boolean areAllReported =
                        digest.getCancelHashes().stream().allMatch(hash -> missing.remove(hash) != null);
                if (!areAllReported
                        || (digest.getLastTradeId() == Long.MAX_VALUE
                                && missing.values().stream()
                                        .anyMatch(tradeId -> tradeId >= digest.getFirstTradeId()))) {
                    findings.addViolation(
                            ViolationKind.FEED_TRADE_MISMATCH,
                            () -> subscriber.getName() + ": its trade cancels of " + digest.getSymbol()
                                    + " are not the reported ones");
                }
            }
        }
    }

    private static long hashTrade(Event report, InstrumentDefinition instrument) {
        return TradeDigest.hashTrade(
                report.getTradeId(), report.getPriceTicks() * instrument.tickSize(), report.getLastQuantity());
    }

    private static TradeTotal findTotal(NavigableMap<Long, TradeTotal> totals, long maxTradeId) {
        Map.Entry<Long, TradeTotal> entry = totals.floorEntry(maxTradeId);
        return entry == null ? new TradeTotal(0, 0) : entry.getValue();
    }

    private void compareChecksums() {
        Map<FeedPosition, Long> firstChecksums = new HashMap<>();
        feeds.checksums()
                .forEach(checksums -> checksums.forEach((position, checksum) -> {
                    if (!firstChecksums.computeIfAbsent(position, _ -> checksum).equals(checksum)) {
                        findings.addViolation(ViolationKind.FEEDS_DIFFER, () -> "in the messages from " + position);
                    }
                }));
    }

    private void checkOrders() {
        Map<OrderKey, Integer> reportedCounts = new LinkedHashMap<>();
        sessions.forEach(session ->
                session.getOpenOrders().forEach(order -> reportedCounts.merge(toKey(order), 1, Integer::sum)));
        for (RestingOrder order : feeds.orders()) {
            if (reportedCounts.merge(new OrderKey(order), -1, Integer::sum) < 0) {
                findings.addViolation(ViolationKind.FEED_BOOK_MISMATCH, () -> "no broker has " + order);
            }
        }
        // Such an order is in the feed only while its auction runs.
        sessions.stream()
                .flatMap(session -> session.getOpenOrders().stream())
                .filter(order -> Codes.isAuctionOnly(order.timeInForce))
                .forEach(order -> reportedCounts.merge(toKey(order), -1, Integer::sum));
        feeds.lateRemovals().forEach(order -> reportedCounts.merge(new OrderKey(order), -1, Integer::sum));
        reportedCounts.forEach((order, count) -> {
            if (count > 0) {
                findings.addViolation(ViolationKind.FEED_BOOK_MISMATCH, () -> "the feed lacks " + order);
            }
        });
    }

    private void checkLevels() {
        Map<BookKey, Map<Long, Long>> expectedLevels = new HashMap<>();
        for (RestingOrder order : feeds.orders()) {
            Map<Long, Long> levels =
                    expectedLevels.computeIfAbsent(new BookKey(order.symbol(), order.side()), _ -> new HashMap<>());
            if (feeds.fixDepth() == 0 || levels.size() < feeds.fixDepth() || levels.containsKey(order.price())) {
                levels.merge(order.price(), order.quantity(), Long::sum);
            }
        }
        for (FeedRecording.Levels actual : feeds.levels()) {
            Map<Long, Long> expected =
                    expectedLevels.getOrDefault(new BookKey(actual.symbol(), actual.side()), Map.of());
            if (!expected.equals(actual.quantitiesByPrice())) {
                findings.addViolation(ViolationKind.FEED_BOOK_MISMATCH, () -> actual + " differs from " + expected);
            }
        }
    }

    private OrderKey toKey(OrderState order) {
        InstrumentDefinition instrument = feeds.instruments().get(order.symbol);
        return new OrderKey(
                order.orderIdHash,
                instrument.symbol(),
                order.side == Codes.BUY ? Side.BUY : Side.SELL,
                order.priceTicks * instrument.tickSize(),
                order.getVisibleQuantity());
    }
}
