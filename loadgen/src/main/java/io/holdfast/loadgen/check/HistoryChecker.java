package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.feed.FeedRecording;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the recordings of one run against the venue's promises. The result does not depend on thread scheduling. */
public final class HistoryChecker {
    /** Below this many events one thread is faster, and a simulation stays on its own thread. */
    private static final long MIN_PARALLEL_EVENT_COUNT = 200_000;

    /** The bound on the clock difference between the machines of two shards. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(1);

    private final List<Recording> recordings;
    private final CheckOptions options;
    private final boolean isParallel;

    private HistoryChecker(List<Recording> recordings, CheckOptions options) {
        this.recordings = recordings;
        this.options = options;
        this.isParallel = recordings.stream()
                        .flatMap(recording -> recording.sessions().stream())
                        .mapToLong(SessionHistory::getEventCount)
                        .sum()
                >= MIN_PARALLEL_EVENT_COUNT;
    }

    /** Checks the shards of one run. Throws {@link IllegalArgumentException} if two of them share a session. */
    public static CheckResult checkRecordings(List<Recording> recordings, CheckOptions options) {
        return checkRecordings(recordings, options, null);
    }

    /** Also compares the brokers' reports with what the subscribers of market data saw, if the run had any. */
    public static CheckResult checkRecordings(
            List<Recording> recordings, CheckOptions options, @Nullable FeedRecording feeds) {
        return new HistoryChecker(recordings, options).checkAll(feeds);
    }

    /** Returns examples of the violations that {@code feeds} show without any broker's reports. */
    public static List<Violation> checkFeedsAlone(FeedRecording feeds) {
        return new FeedChecker(List.of(), feeds)
                .compareSubscribers()
                .toResult(/* allSessionsRecorded= */ false)
                .examples();
    }

    private CheckResult checkAll(@Nullable FeedRecording feeds) {
        boolean allSessionsRecorded =
                countDistinctSessions() >= recordings.getFirst().venueSessionCount();
        List<CheckedSession> sessions = new ArrayList<>();
        for (Recording recording : recordings) {
            sessions.addAll(mapAll(recording.sessions(), history -> new CheckedSession(history, recording, options)));
        }
        Findings findings = new Findings("all sessions");
        sessions.forEach(session -> findings.addAll(session.getFindings()));

        List<CheckedSession> dropCopies = sessions.stream()
                .filter(session -> session.getProfile().dropCopy())
                .toList();
        List<CheckedSession> trading = sessions.stream()
                .filter(session -> !session.getProfile().dropCopy())
                .toList();
        VenueChecker venueChecker = new VenueChecker(trading, allSessionsRecorded, getCutoffEpochNs());
        mapAll(venueChecker.listPartitionChecks(), Supplier::get).forEach(findings::addAll);
        findings.addAll(TradeCancelChecker.checkCancels(trading, getCutoffEpochNs()));
        mapAll(dropCopies, venueChecker::checkDropCopy).forEach(findings::addAll);
        checkControls(trading, allSessionsRecorded, findings);
        if (feeds != null) {
            findings.addAll(new FeedChecker(trading, feeds).checkFeeds());
        }
        return findings.toResult(allSessionsRecorded);
    }

    private void checkControls(List<CheckedSession> trading, boolean allSessionsRecorded, Findings findings) {
        VenueRules rules = options.rules();
        if (allSessionsRecorded && !options.events().mayHaveForeignOrders()) {
            findings.addAll(DailyLimitCancelChecker.checkCancels(trading, rules, getCutoffEpochNs()));
        }
        if (allSessionsRecorded) {
            findings.addAll(
                    PriceBandChecker.checkTrades(trading, rules.instruments(), options.events(), getCutoffEpochNs()));
        }
        if (allSessionsRecorded
                && options.events().mayHaveAuctions()
                && !options.events().mayHaveForeignOrders()) {
            findings.addAll(BookChecker.checkBooks(trading, getCutoffEpochNs()));
        }
        if (allSessionsRecorded && !options.events().mayHaveForeignOrders()) {
            trading.stream()
                    .collect(Collectors.groupingBy(
                            session -> session.getProfile().firm()))
                    .values()
                    .forEach(sessions -> findings.addAll(SelfTradeChecker.checkFirm(sessions, getCutoffEpochNs())));
        }
        mapAll(
                        rules.controls().firms(),
                        firm -> new FirmChecker(firm.firm(), trading)
                                .checkOpenNotional(firm.maxOpenNotional(), rules.instruments()))
                .forEach(findings::addAll);
        if (!options.events().mayCloseDay(Interval.ALWAYS)) {
            rules.controls().firms().stream()
                    .filter(firm -> firm.maxExecutedNotional() != 0)
                    .forEach(firm -> findings.addAll(new FirmChecker(firm.firm(), trading)
                            .checkExecutedNotional(firm.maxExecutedNotional(), rules.instruments())));
        }
        rules.firmBlocks().forEach(block -> findings.addAll(new FirmChecker(block.firm(), trading).checkBlock(block)));
    }

    private int countDistinctSessions() {
        Set<String> names = new HashSet<>();
        for (Recording recording : recordings) {
            for (SessionHistory session : recording.sessions()) {
                if (!names.add(session.getProfile().name())) {
                    throw new IllegalArgumentException(
                            "session " + session.getProfile().name() + " is in more than one recording");
                }
            }
        }
        return names.size();
    }

    /** Every shard fetches all reports that exist when the first shard starts its audit. */
    private long getCutoffEpochNs() {
        long firstAuditNs = recordings.stream()
                .mapToLong(recording ->
                        recording.times().auditStartNs() + recording.times().epochOffsetNs())
                .min()
                .orElseThrow();
        return recordings.size() == 1 ? firstAuditNs : firstAuditNs - MAX_CLOCK_SKEW.toNanos();
    }

    private <T, R> List<R> mapAll(List<T> items, Function<T, R> function) {
        return (isParallel ? items.parallelStream() : items.stream())
                .map(function)
                .toList();
    }
}
