package io.holdfast.gateway;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.session.SessionDirectory;
import io.holdfast.platform.Clock;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells operators of this gateway's load shedding, in metrics, the status and the history. A period gets two lines with the same
 * time, which readers merge: one at once, so that a crash cannot lose it, and one with its totals.
 */
final class SheddingReporter {
    private static final long INTERVAL_NS = 250_000_000L;

    /** A period ends with this long a time without a reject or a backlog. */
    private static final long END_TIMEOUT_NS = 2_000_000_000L;

    private static final int MAX_NOTE_FIRM_COUNT = 3;
    private static final int MAX_RECORDED_FIRM_COUNT = 10;

    private final Clock clock;
    private final History history;
    private final SessionDirectory directory;
    private final GatewayMetrics metrics;

    /** The rejects of the current period. It is empty outside one. */
    private final Map<String, Long> countsByFirm = new TreeMap<>();

    private long intervalStartNs;
    private long directoryVersion;
    private long reportedCount;
    private long startNs;
    private long startEpochNs;
    private long lastRejectNs;
    private long lastOverloadNs;

    SheddingReporter(Clock clock, History history, SessionDirectory directory, GatewayMetrics metrics) {
        this.clock = clock;
        this.history = history;
        this.directory = directory;
        this.metrics = metrics;
        intervalStartNs = clock.getNanoTime();
    }

    Optional<String> findNote() {
        if (countsByFirm.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("shedding load: " + countRejects() + " requests rejected, most of them of "
                + streamHeaviestFirms(MAX_NOTE_FIRM_COUNT)
                        .map(firm -> firm.getKey() + " (" + firm.getValue() + ")")
                        .collect(Collectors.joining(", ")));
    }

    /** {@code hasBacklog} continues a period, because a flood that is read slowly gets its rejects in bursts. */
    void pollTimer(boolean hasBacklog, long nowNs) {
        long rejectCount = metrics.shedRequests.getValue();
        boolean hasRejected = rejectCount != reportedCount;
        if (hasRejected) {
            reportedCount = rejectCount;
            lastRejectNs = nowNs;
        }
        if (hasRejected || hasBacklog) {
            lastOverloadNs = nowNs;
        }
        if (hasRejected && countsByFirm.isEmpty()) {
            startNs = nowNs;
            startEpochNs = clock.getEpochNanos();
            recordPeriod(HistoryEvent.ofEpochNanos(startEpochNs));
        } else if (nowNs - intervalStartNs < INTERVAL_NS
                || (countsByFirm.isEmpty() && directory.getVersion() == directoryVersion)) {
            return;
        }
        intervalStartNs = nowNs;
        directoryVersion = directory.getVersion();
        directory.takeShedCounts((firm, count) -> {
            if (count > 0) {
                countsByFirm.merge(firm, count, Long::sum);
            }
            metrics.addShedRequests(firm, count);
        });
        if (!countsByFirm.isEmpty() && nowNs - lastOverloadNs >= END_TIMEOUT_NS) {
            endPeriod();
        }
        metrics.shedding.setValue(countsByFirm.isEmpty() ? 0 : 1);
    }

    private void endPeriod() {
        HistoryEvent event = HistoryEvent.ofEpochNanos(startEpochNs)
                .addDuration("duration", lastRejectNs - startNs)
                .addField("rejects", countRejects());
        // A firm's name may contain any separator, so it is a value of its own.
        int rank = 0;
        for (Map.Entry<String, Long> firm :
                streamHeaviestFirms(MAX_RECORDED_FIRM_COUNT).toList()) {
            event.addField("firm_" + rank, firm.getKey()).addField("firm_rejects_" + rank, firm.getValue());
            rank++;
        }
        recordPeriod(event);
        countsByFirm.clear();
    }

    private long countRejects() {
        return countsByFirm.values().stream().mapToLong(Long::longValue).sum();
    }

    private Stream<Map.Entry<String, Long>> streamHeaviestFirms(int maxCount) {
        return countsByFirm.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(maxCount);
    }

    private void recordPeriod(HistoryEvent event) {
        history.recordEvent(History.Topic.OVERLOADS, () -> event);
    }
}
