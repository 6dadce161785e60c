package io.holdfast.records;

import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.fix.venue.ExpireDates;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the expiries of good-till-date orders by their ExpireDate, if a close has sealed the day before it. That day's expiries
 * may then be in a later file, and their OrderIDs are of any earlier date.
 */
final class LateExpiries {
    private final DayCatalog catalog;
    private final LocalDate date;

    /** The date before {@link #date} if its expiries may be late. */
    private final @Nullable LocalDate previousDate;

    /** {@code files} are consecutive days, and end with those of the date to read. */
    LateExpiries(DayCatalog catalog, List<ArchiveFile> files) {
        this.catalog = catalog;
        date = files.getLast().date();
        int previousDayNumber = files.getFirst().day().dayNumber() - 1;
        previousDate = catalog.findDay(previousDayNumber)
                .filter(_ -> mayFollowSeal(previousDayNumber))
                .map(ArchiveFile::date)
                .orElse(null);
    }

    /** Tells whether the next day had closed by the seal of {@code dayNumber}, which then did not wait for its expiries. */
    boolean mayFollowSeal(int dayNumber) {
        return catalog.findDay(dayNumber)
                .flatMap(file -> catalog.findDay(dayNumber + 1)
                        .map(nextFile -> catalog.closeTimes().timesNsByDay().get(nextFile.day()))
                        .filter(closeTimeNs -> closeTimeNs <= file.day().sealTimeNs()))
                .isPresent();
    }

    boolean isOfPreviousDate(ReportDecoder expiry) {
        return previousDate != null && hasExpiredBy(expiry, previousDate);
    }

    /** {@code expiry} is from a later file. */
    boolean isOfDate(ReportDecoder expiry) {
        return hasExpiredBy(expiry, date) && !isOfPreviousDate(expiry);
    }

    private static boolean hasExpiredBy(ReportDecoder expiry, LocalDate closedDate) {
        LocalDate expireDate = ExpireDates.findExpireDate(expiry);
        return expireDate != null && !expireDate.isAfter(closedDate);
    }
}
