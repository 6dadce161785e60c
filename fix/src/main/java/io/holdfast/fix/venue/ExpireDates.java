package io.holdfast.fix.venue;

import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.TimeInForce;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;

/** Tells good-till-date orders from good-till-cancel orders in stored reports. */
public final class ExpireDates {
    private ExpireDates() {}

    /** Returns null unless {@code report} is about a good-till-date order. It moves the report's cursor. */
    public static @Nullable LocalDate findExpireDate(ReportDecoder report) {
        if (report.timeInForce() != TimeInForce.GOOD_TILL_CANCEL) {
            return null;
        }
        StoredAttributes attributes = RegulatoryFieldWriter.wrapAttributes(report);
        return attributes.moveToEntry(TermTags.EXPIRE_DATE)
                ? LocalDate.parse(attributes.value.getString(), DateTimeFormatter.BASIC_ISO_DATE)
                : null;
    }
}
