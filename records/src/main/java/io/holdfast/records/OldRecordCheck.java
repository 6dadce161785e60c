package io.holdfast.records;

import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NumberedRunDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.DirectBuffer;

/**
 * Finds the records of a date that a cluster version below 4 may have stored. No record names its version, but receipts and
 * NumberedRuns exist from version 3, and run indexes from version 4.
 */
final class OldRecordCheck {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final NumberedRunDecoder run = new NumberedRunDecoder();
    private final SessionIdentities sessions;
    private boolean hasReachedVersion3;
    private boolean hasImportedReports;
    private boolean hasUnindexedRuns;

    OldRecordCheck(SessionIdentities sessions) {
        this.sessions = sessions;
    }

    /** Returns a handler for one pass over the date's items that also passes them to {@code handler}. */
    ItemDecoder.ItemHandler wrapHandler(ItemDecoder.ItemHandler handler) {
        hasReachedVersion3 = false;
        return (message, isOfDay) -> {
            addItem(message, isOfDay);
            handler.onItem(message, isOfDay);
        };
    }

    /** Tells whether reports may precede version 3, before which no session's history and not every close was stored. */
    boolean hasImportedReports() {
        return hasImportedReports;
    }

    /** Tells whether records may precede version 4, before which the last messages of a fenced gateway were dropped. */
    boolean mayLackMessages() {
        return hasImportedReports || hasUnindexedRuns;
    }

    private void addItem(DirectBuffer message, boolean isOfDay) {
        switch (Messages.getTemplateId(message, 0)) {
            case NumberedRunDecoder.TEMPLATE_ID -> {
                hasReachedVersion3 = true;
                hasUnindexedRuns |= run.wrapAndApplyHeader(message, 0, header).runIndex() < 0;
            }
            case ReportDecoder.TEMPLATE_ID -> {
                report.wrapAndApplyHeader(message, 0, header);
                hasReachedVersion3 |= Receipt.readReceipt(report) != Receipt.NONE
                        || sessions.provesVersion4At(report.transactTimeNs());
                hasImportedReports |= isOfDay && !hasReachedVersion3 && Messages.isOrderEvent(report);
            }
            default -> {}
        }
    }
}
