package io.holdfast.engine.archive;

import io.holdfast.engine.store.PositionRange;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.DirectBuffer;

/**
 * What a day's archive holds. The expiries of a close follow it in the store, between the next day's records, so the
 * ranges of two days overlap.
 *
 * @param range from the previous close to the end of this one's expiries
 * @param previousEndPosition the end of the previous day's range
 * @param sessionsLength how many bytes of {@link ArchivedSessions} it starts with
 */
public record SealedDay(
        DayId id, PositionRange range, long previousEndPosition, long closePosition, long sessionsLength) {
    /** Tells whether the message at {@code position} belongs to this day, and not to the previous or the next one. */
    boolean ownsMessage(long position, DirectBuffer buffer, int offset) {
        return isExpiry(buffer, offset) ? position >= previousEndPosition : position < closePosition;
    }

    /** Tells whether the message is the report of an order that a close has expired. */
    public static boolean isExpiry(DirectBuffer buffer, int offset) {
        return Messages.getTemplateId(buffer, offset) == ReportDecoder.TEMPLATE_ID
                && buffer.getByte(offset + Messages.HEADER_LENGTH + ReportDecoder.reasonEncodingOffset())
                        == Reason.END_OF_DAY.value();
    }
}
