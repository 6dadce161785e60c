package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Records the engine's events. A report that a replay repeats must be the same as the first time. */
final class RecordingListener implements EngineListener {
    final List<String> changes = new ArrayList<>();
    long lastAffectedCount;
    final List<String> events = new ArrayList<>();
    private final Map<Integer, List<ByteBuffer>> reportsBySession = new HashMap<>();
    CommandOutcome lastOutcome;

    List<ByteBuffer> getReports(int sessionId) {
        return reportsBySession.computeIfAbsent(sessionId, _ -> new ArrayList<>());
    }

    List<Reason> getReasons(int sessionId) {
        return getReports(sessionId).stream()
                .map(report -> new ReportDecoder()
                        .wrapAndApplyHeader(new UnsafeBuffer(report), 0, new MessageHeaderDecoder())
                        .reason())
                .toList();
    }

    @Override
    public void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
        List<ByteBuffer> reports = getReports(sessionId);
        ByteBuffer report = TestMessages.copyBytes(buffer, offset, length);
        if (reportIndex == reports.size() + 1) {
            reports.add(report);
        }
        assertThat(report).isEqualTo(reports.get((int) reportIndex - 1));
    }

    @Override
    public void onLogoutRequired(int sessionId, int ownerClientId) {
        events.add("logout " + sessionId);
    }

    @Override
    public void onSequenceViolation(int sessionId, String description) {
        events.add("violation " + sessionId);
    }

    @Override
    public void onCommandApplied(long commandId, CommandOutcome outcome, long affectedCount) {
        lastOutcome = outcome;
        lastAffectedCount = affectedCount;
    }

    @Override
    public void onOperatorCommand(
            long timestampNs, DirectBuffer buffer, int offset, CommandOutcome outcome, String change) {
        changes.add(change);
    }

    @Override
    public void onChecksumMismatch(long logIndex, long expected, long actual) {
        events.add("mismatch " + logIndex);
    }

    @Override
    public void onReportsFreed() {
        events.add("reclaimed");
    }
}
