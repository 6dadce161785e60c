package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.protocol.sbe.Reason;

/** A planted bug, which PlantedBugTest calls in place of {@link ReportWriter#reportAnswer}. */
final class DroppedLateReject {
    private DroppedLateReject() {}

    /** Drops the reject of a held request that arrives after its session has gone on. */
    static void reportAnswer(ReportWriter reports, Request request, int order, byte execType, Reason reason) {
        if (request.maxOrderId == Long.MAX_VALUE || execType != FixCodes.REJECTED) {
            reports.reportAnswer(request, order, execType, reason);
        }
    }
}
