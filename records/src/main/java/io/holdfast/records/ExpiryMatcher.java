package io.holdfast.records;

import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.engine.archive.SealedDay;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.RecordLostDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;

/**
 * Assigns each expiry to the date that acknowledged its order, for one pass over that date. Release 0.2.0 has ended the
 * days that it imported before their expiries, so the next file owns those. OrderIDs rise, so a date's orders are one range.
 */
final class ExpiryMatcher {
    private static final byte EXEC_TYPE_NEW = '0';
    private static final byte EXEC_TYPE_REJECTED = '8';

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final LateExpiries lateExpiries;
    private long firstOrderId = Long.MAX_VALUE;
    private long lastOrderId;
    private long openDayOrderCount;
    private boolean hasLostRecord;
    private boolean hasLaterOrder;

    ExpiryMatcher(LateExpiries lateExpiries) {
        this.lateExpiries = lateExpiries;
    }

    /** Returns a handler for the date's own files that passes their items to {@code handler}. */
    ItemDecoder.ItemHandler wrapHandler(ItemDecoder.ItemHandler handler) {
        return (message, isOfDay) -> {
            // The lost record may be an acknowledgement.
            hasLostRecord |= Messages.getTemplateId(message, 0) == RecordLostDecoder.TEMPLATE_ID;
            boolean isOfPreviousDate = false;
            if (decodeOrderEvent(message)) {
                if (isOfDay && report.execType() == EXEC_TYPE_NEW) {
                    addOrder();
                } else {
                    removeOrderIfFinished();
                }
                isOfPreviousDate = SealedDay.isExpiry(message, 0)
                        && (report.timeInForce() == TimeInForce.GOOD_TILL_CANCEL
                                ? lateExpiries.isOfPreviousDate(report)
                                : !hasLostRecord && report.orderId() < firstOrderId);
            }
            handler.onItem(message, isOfDay && !isOfPreviousDate);
        };
    }

    /** Returns a handler for the files after the date that passes only the date's expiries to {@code handler}. */
    ItemDecoder.ItemHandler selectLaterExpiries(ItemDecoder.ItemHandler handler, boolean includesGoodTillDate) {
        return (message, isOfDay) -> {
            if (isOfDay && decodeOrderEvent(message)) {
                hasLaterOrder |= report.execType() == EXEC_TYPE_NEW;
                boolean isFinishedDayOrder = removeOrderIfFinished();
                if (SealedDay.isExpiry(message, 0)
                        && (isFinishedDayOrder || (includesGoodTillDate && lateExpiries.isOfDate(report)))) {
                    handler.onItem(message, /* isOfDay= */ true);
                }
            }
        };
    }

    /** Tells whether a further file may have an expiry of the date. A day that has accepted orders has reported them all. */
    boolean awaitsExpiries() {
        return openDayOrderCount > 0 && !hasLaterOrder;
    }

    private boolean decodeOrderEvent(DirectBuffer message) {
        return Messages.getTemplateId(message, 0) == ReportDecoder.TEMPLATE_ID
                && report.wrapAndApplyHeader(message, 0, header).kind() == ReportKind.EXECUTION
                && report.execType() != EXEC_TYPE_REJECTED
                && report.execType() != TradeFields.EXEC_TYPE_TRADE_CANCEL
                && Messages.isOrderEvent(report);
    }

    private void addOrder() {
        firstOrderId = Math.min(firstOrderId, report.orderId());
        lastOrderId = Math.max(lastOrderId, report.orderId());
        openDayOrderCount += isDayOrder() ? 1 : 0;
    }

    /** Returns true if the report ends a day order of the date. */
    private boolean removeOrderIfFinished() {
        boolean isFinished = report.orderId() >= firstOrderId
                && report.orderId() <= lastOrderId
                && isDayOrder()
                && report.leavesQuantity() == 0;
        openDayOrderCount -= isFinished ? 1 : 0;
        return isFinished;
    }

    private boolean isDayOrder() {
        return switch (report.timeInForce()) {
            case DAY, AT_THE_OPENING, AT_THE_CLOSE -> true;
            default -> false;
        };
    }
}
