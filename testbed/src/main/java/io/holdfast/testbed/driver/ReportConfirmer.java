package io.holdfast.testbed.driver;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.loadgen.workload.OrderRequestGenerator;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Commits that the brokers have read their reports, as a gateway does. Otherwise the whole report index would stay in the state. */
final class ReportConfirmer {
    private static final int MIN_REPORT_COUNT = 128;

    // Zero is the value of every field that is not set.
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SequenceRecordEncoder record = new SequenceRecordEncoder();
    private final int[] sessionIds;
    private final long[] confirmedCounts;
    private int cursor;

    ReportConfirmer(int[] sessionIds) {
        this.sessionIds = sessionIds;
        confirmedCounts = new long[sessionIds.length];
    }

    /** Visits one session per call. */
    void confirmNextSession(ClusterClient client, long[] reportCountsBySession) {
        if (sessionIds.length == 0 || !client.hasWindow()) {
            return;
        }
        cursor = (cursor + 1) % sessionIds.length;
        long reportCount = reportCountsBySession[sessionIds[cursor]];
        if (reportCount - confirmedCounts[cursor] >= MIN_REPORT_COUNT) {
            confirmedCounts[cursor] = reportCount;
            record.wrapAndApplyHeader(message, 0, header)
                    .sessionId(sessionIds[cursor])
                    .sessionEpoch(OrderRequestGenerator.SESSION_EPOCH)
                    .reportIndex(reportCount)
                    .deliveredReportIndex(reportCount)
                    .confirmedReportIndex(reportCount)
                    .putBody(message, 0, 0);
            client.submit(message, 0, record.limit());
        }
    }
}
