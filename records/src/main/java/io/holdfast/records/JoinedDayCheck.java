package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.engine.archive.SealedDay;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Finds a close of cluster version 1 inside an archive's first file. That version listed no closed days, and an upgrade by
 * release 0fc5799f has joined its last one to the next.
 */
final class JoinedDayCheck {
    private static final byte EXEC_TYPE_NEW = '0';

    /** A close at midnight was applied within this time, on the next date. */
    private static final long CLOSE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final ArchiveFile file;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private long firstAcknowledgedOrderId = Long.MAX_VALUE;

    // Of the expiries of version 1 whose orders the file has acknowledged. The others are of the previous close or the
    // file's own.
    private long firstExpiryTimeNs = Long.MAX_VALUE;

    JoinedDayCheck(ArchiveFile file) {
        this.file = file;
    }

    /** Returns a handler for the file's items that also passes them to {@code handler}. */
    ItemDecoder.ItemHandler wrapHandler(ItemDecoder.ItemHandler handler) {
        if (file.day().dayNumber() > 0) {
            return handler;
        }
        return (message, isOfDay) -> {
            if (isOfDay && Messages.getTemplateId(message, 0) == ReportDecoder.TEMPLATE_ID) {
                addReport(message);
            }
            handler.onItem(message, isOfDay);
        };
    }

    /** Without a {@code timeZone}, the close counts as one of an earlier date if it is that in any zone. */
    void requireSingleDate(Supplier<Optional<ZoneId>> timeZone) {
        if (firstExpiryTimeNs != Long.MAX_VALUE
                && ClosedDays.toTradingDate(
                                firstExpiryTimeNs - CLOSE_DELAY_NS,
                                timeZone.get().orElse(ZoneOffset.MIN))
                        .isBefore(file.date())) {
            throw new CommandException("the output before " + Instant.EPOCH.plusNanos(firstExpiryTimeNs)
                    + " may be of an earlier date: " + file.getName() + " has the expiries of a close at that time");
        }
    }

    private void addReport(DirectBuffer message) {
        report.wrapAndApplyHeader(message, 0, header);
        if (!SealedDay.isExpiry(message, 0)) {
            if (report.execType() == EXEC_TYPE_NEW) {
                firstAcknowledgedOrderId = Math.min(firstAcknowledgedOrderId, report.orderId());
            }
        } else if (report.orderId() >= firstAcknowledgedOrderId
                && header.version() == ClusterVersion.V1
                && report.transactTimeNs() < file.day().sealTimeNs()) {
            firstExpiryTimeNs = Math.min(firstExpiryTimeNs, report.transactTimeNs());
        }
    }
}
