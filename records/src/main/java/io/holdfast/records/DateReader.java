package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.engine.archive.SealedDay;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableBoolean;
import org.agrona.collections.MutableLong;

/**
 * Reads the days of one date as one range of the report store. The records between a close and its seal are in the files of
 * two days, and are taken from the later one, so that each comes once and in match order.
 */
final class DateReader {
    private static final long NO_EXEC_ID = -1;

    private final Archive archive;
    private final List<ArchiveFile> files;
    private final SessionIdentities sessions;
    private final OldRecordCheck oldRecords;
    private final Map<ArchiveFile, Long> firstSharedExecIds = new HashMap<>();

    /** The number of an unavailable day whose file may have expiries of the date. */
    private OptionalInt absentDayNumber = OptionalInt.empty();

    private DateReader(Archive archive, List<ArchiveFile> files, SessionIdentities sessions) {
        this.archive = archive;
        this.files = files;
        this.sessions = sessions;
        oldRecords = new OldRecordCheck(sessions);
    }

    /** Returns one reader for each run of consecutive days in {@code files}. A date has several after a clock has stepped back. */
    static List<DateReader> createReaders(Archive archive, List<ArchiveFile> files, SessionIdentities sessions) {
        List<DateReader> readers = new ArrayList<>();
        for (int start = 0, end = 1; end <= files.size(); end++) {
            if (end == files.size()
                    || files.get(end).day().dayNumber()
                            != files.get(end - 1).day().dayNumber() + 1) {
                readers.add(new DateReader(archive, files.subList(start, end), sessions));
                start = end;
            }
        }
        return readers;
    }

    List<ArchiveFile> getFiles() {
        return files;
    }

    int getLastDayNumber() {
        return files.getLast().day().dayNumber();
    }

    /** Like {@link Archive#readDay}, except that {@code handler} learns whether a record belongs to the date. */
    boolean readItems(ItemDecoder.ItemHandler handler) {
        LateExpiries lateExpiries = new LateExpiries(archive.getCatalog(), files);
        ExpiryMatcher expiries = new ExpiryMatcher(lateExpiries);
        boolean isComplete = readOwnFiles(expiries.wrapHandler(oldRecords.wrapHandler(handler)));
        int nextDayNumber = getLastDayNumber() + 1;
        boolean awaitsLateExpiries = lateExpiries.mayFollowSeal(getLastDayNumber());
        for (ArchiveFile file : archive.listFilesAfter(getLastDayNumber())) {
            if ((expiries.awaitsExpiries() || awaitsLateExpiries) && file.day().dayNumber() == nextDayNumber) {
                isComplete &= archive.readDay(
                        file, new SessionIdentities(), expiries.selectLaterExpiries(handler, awaitsLateExpiries));
                awaitsLateExpiries &= lateExpiries.mayFollowSeal(nextDayNumber);
                nextDayNumber++;
            }
        }
        absentDayNumber =
                expiries.awaitsExpiries() || awaitsLateExpiries ? OptionalInt.of(nextDayNumber) : OptionalInt.empty();
        return isComplete;
    }

    /** Fails a command, after {@link #readItems}, if the date has expiries in a file that is not available. */
    void requireAllExpiries() {
        absentDayNumber.ifPresent(dayNumber -> {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "the output lacks expiries: they are in the file of day " + dayNumber
                            + ", which is not yet closed and archived, or not in this archive");
        });
    }

    private boolean readOwnFiles(ItemDecoder.ItemHandler handler) {
        boolean isComplete = true;
        for (int index = 0; index < files.size(); index++) {
            ItemDecoder.ItemHandler dateHandler = index == 0
                    ? handler
                    : (message, isOfDay) -> handler.onItem(message, isOfDay || SealedDay.isExpiry(message, 0));
            isComplete &= archive.readDay(
                    files.get(index),
                    sessions,
                    index == files.size() - 1 ? dateHandler : omitSharedItems(files.get(index + 1), dateHandler));
        }
        return isComplete;
    }

    /** Valid after {@link #readItems}. */
    OldRecordCheck getOldRecords() {
        return oldRecords;
    }

    private ItemDecoder.ItemHandler omitSharedItems(ArchiveFile nextFile, ItemDecoder.ItemHandler handler) {
        long firstSharedExecId = firstSharedExecIds.computeIfAbsent(nextFile, this::findFirstSharedExecId);
        MutableBoolean isShared = new MutableBoolean();
        return (message, isOfDay) -> {
            isShared.value |= SealedDay.isExpiry(message, 0) ? readExecId(message) == firstSharedExecId : !isOfDay;
            if (!isShared.value) {
                handler.onItem(message, isOfDay);
            }
        };
    }

    /** Returns the ExecID of the first expiry in {@code file} that belongs to the previous day. */
    private long findFirstSharedExecId(ArchiveFile file) {
        MutableLong execId = new MutableLong(NO_EXEC_ID);
        archive.readDay(file, sessions, (message, isOfDay) -> {
            if (execId.value == NO_EXEC_ID && !isOfDay && SealedDay.isExpiry(message, 0)) {
                execId.value = readExecId(message);
            }
        });
        return execId.value;
    }

    private static long readExecId(DirectBuffer report) {
        return new ReportDecoder()
                .wrapAndApplyHeader(report, 0, new MessageHeaderDecoder())
                .execId();
    }
}
