package io.holdfast.loadgen.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.history.GeneratorStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a {@link LoadResult} as text, JSON or CSV. */
public final class ResultFormatter {
    private ResultFormatter() {}

    public static String formatText(LoadResult result) {
        CheckResult check = result.check();
        List<String> lines = new ArrayList<>();
        addLine(lines, "verdict", "%s", formatVerdict(result));
        check.violationCounts()
                .forEach((kind, count) -> addLine(lines, "violation", "%s (%s): %,d", kind, kind.getPromise(), count));
        check.examples().forEach(violation -> addLine(lines, "example", "%s", violation));
        addMeasurements(lines, result);
        addOrderCounts(lines, check);
        addSessionCounts(lines, check);
        result.faults().forEach(fault -> addFault(lines, fault));
        result.outages().forEach(outage -> addOutage(lines, outage));
        return String.join("\n", lines) + "\n";
    }

    /** Returns one JSON object with everything but the timeline. */
    public static String formatJson(LoadResult result) {
        ObjectMapper mapper = new ObjectMapper();
        CheckResult check = result.check();
        ObjectNode root = mapper.createObjectNode()
                .put("verdict", result.hasViolations() ? "fail" : "pass")
                .put("loadOffered", result.isLoadOffered())
                .put("validMeasurement", result.isValidMeasurement())
                .put("allSessionsRecorded", check.allSessionsRecorded())
                .put("sessionCount", result.sessionCount())
                .put("timedSeconds", result.timedSeconds())
                .put("sentRate", result.sentRate())
                .put("lostCount", check.getLostCount())
                .put("duplicatedCount", check.getDuplicatedCount());
        root.set("latency", mapper.valueToTree(result.latency()));
        root.set("generator", mapper.valueToTree(result.generator()));
        root.set("faults", mapper.valueToTree(result.faults()));
        root.set("outages", mapper.valueToTree(result.outages()));
        root.set("counts", mapper.valueToTree(check.counts()));
        root.set("violationCounts", mapper.valueToTree(check.violationCounts()));
        root.set("violationExamples", mapper.valueToTree(check.examples()));
        return root.toPrettyString() + "\n";
    }

    public static String formatTimelineCsv(LoadResult result) {
        return result.timeline().stream()
                .map(bucket ->
                        bucket.offsetMs() + "," + bucket.count() + "," + bucket.p99Us() + "," + bucket.maxUs() + "\n")
                .collect(Collectors.joining("", "offset_ms,count,p99_us,max_us\n", ""));
    }

    private static String formatVerdict(LoadResult result) {
        String verdict = result.hasViolations() ? "FAIL" : "PASS, no violation of P1-P5";
        return result.check().allSessionsRecorded()
                ? verdict
                : verdict + " (a subset of the sessions, so a trade may show one side only)";
    }

    private static void addMeasurements(List<String> lines, LoadResult result) {
        GeneratorStatistics generator = result.generator();
        LatencySummary latency = result.latency();
        addLine(
                lines,
                "load",
                "%,.0f of %,.0f requests/s for %.1f s on %,d sessions: %s",
                result.sentRate(),
                generator.targetRate(),
                result.timedSeconds(),
                result.sessionCount(),
                result.isLoadOffered() ? "offered" : "NOT OFFERED");
        addLine(
                lines,
                "generator",
                "lag p99 %.3f ms, max %.3f ms; %,d stalls over 1 ms; %,d requests skipped while logged off",
                generator.lagP99Ns() / 1e6,
                generator.lagMaxNs() / 1e6,
                generator.stallCount(),
                generator.skippedCount());
        if (generator.clockStepNs() >= 1_000_000) {
            addLine(
                    lines,
                    "clock",
                    "this machine's wall clock stepped by %.3f s, which makes later TransactTimes look wrong by as much",
                    generator.clockStepNs() / 1e9);
        }
        addLine(
                lines,
                "latency",
                "p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms, max %.3f ms over %,d requests",
                latency.p50Us() / 1e3,
                latency.p99Us() / 1e3,
                latency.p999Us() / 1e3,
                latency.maxUs() / 1e3,
                latency.count());
    }

    private static void addOrderCounts(List<String> lines, CheckResult check) {
        addLine(
                lines,
                "orders",
                "lost %,d, duplicated %,d, %s",
                check.getLostCount(),
                check.getDuplicatedCount(),
                formatCounts(
                        check,
                        Counter.ACCEPTED_ORDERS,
                        Counter.FILLS,
                        Counter.OPEN_ORDERS,
                        Counter.UNSOLICITED_CANCELS));
        addCounts(
                lines,
                "messages",
                check,
                Counter.REQUESTS,
                Counter.REPORTS,
                Counter.STATUS_ANSWERS,
                Counter.PENDING_NOTICES,
                Counter.FOREIGN_REPORTS);
        addCounts(
                lines,
                "rejects",
                check,
                Counter.ORDER_REJECTS,
                Counter.BUSINESS_REJECTS,
                Counter.DUPLICATE_REJECTS,
                Counter.SESSION_REJECTS,
                Counter.TOO_LATE_CANCEL_REJECTS,
                Counter.OTHER_CANCEL_REJECTS);
    }

    private static void addSessionCounts(List<String> lines, CheckResult check) {
        addCounts(
                lines, "sessions", check, Counter.LOGONS, Counter.FAILED_LOGONS, Counter.LOGOUTS, Counter.DISCONNECTS);
        addCounts(
                lines,
                "recovery",
                check,
                Counter.BROKER_RESEND_REQUESTS,
                Counter.VENUE_RESEND_REQUESTS,
                Counter.RESENT_MESSAGES_COMPARED,
                Counter.REPEATED_REPORTS,
                Counter.ABANDONED_REQUESTS);
    }

    private static void addCounts(List<String> lines, String label, CheckResult check, Counter... counters) {
        addLine(lines, label, "%s", formatCounts(check, counters));
    }

    private static void addFault(List<String> lines, FaultImpact fault) {
        addLine(
                lines,
                "fault",
                "%s at %.3f s: worst wait %.1f ms; %,d in flight: %,d accepted, %,d rejected, %,d business-rejected, %,d unanswered",
                fault.name(),
                fault.offsetMs() / 1e3,
                fault.worstWaitUs() / 1e3,
                fault.inFlightCount(),
                fault.acceptedCount(),
                fault.rejectedCount(),
                fault.businessRejectedCount(),
                fault.unansweredCount());
    }

    private static void addOutage(List<String> lines, OutageImpact outage) {
        addLine(
                lines,
                "outage",
                "no answers from %.2f to %.2f s; %,d business rejects end %.2f s later, %,d pending notices %.2f s later",
                outage.startMs() / 1e3,
                outage.endMs() / 1e3,
                outage.rejectCount(),
                (outage.rejectsEndMs() - outage.endMs()) / 1e3,
                outage.noticeCount(),
                (outage.noticesEndMs() - outage.endMs()) / 1e3);
    }

    private static String formatCounts(CheckResult check, Counter... counters) {
        return Stream.of(counters)
                .map(counter -> String.format(
                        Locale.ROOT,
                        "%s %,d",
                        counter.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        check.getCount(counter)))
                .collect(Collectors.joining(", "));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would need Error Prone on the class path.
    private static void addLine(List<String> lines, String label, String format, Object... arguments) {
        lines.add("%-10s ".formatted(label) + String.format(Locale.ROOT, format, arguments));
    }
}
