package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.RecordLostDecoder;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.collections.MutableBoolean;

/** The closed days of a running cluster, or of a directory. Every failure is a {@link CommandException}. */
public interface Archive {
    /** Returns the days of {@code date}, oldest first. There is none if it lies between two other dates, as a holiday does. */
    List<ArchiveFile> findDays(LocalDate date);

    /** Returns the readable files of the days after {@code dayNumber}, as of {@link #findDays} and oldest first. */
    List<ArchiveFile> listFilesAfter(int dayNumber);

    /** Returns the closed days as of {@link #findDays}. */
    DayCatalog getCatalog();

    ArchiveBlock readBlock(ArchiveFile file, BlockAddress address);

    /** Fails a command, after its output, unless {@code date} is proven to have no other day than {@link #findDays} returned. */
    void requireWholeDate(LocalDate date);

    /** Returns losses that include those of the day after {@code date}, which the files of {@code date} lack. */
    List<DataLosses.Loss> listLaterLosses(LocalDate date);

    /** Fails a command, after its output, if {@link #readDay} has returned false. */
    static void requireComplete(boolean isComplete, LocalDate date) {
        if (!isComplete) {
            throw new CommandException(
                    "the output may be incomplete, because every matcher had lost a record of " + date);
        }
    }

    default void readBlocks(ArchiveFile file, Consumer<ArchiveBlock> consumer) {
        BlockAddress.readAllBlocks(file.day(), address -> Optional.of(readBlock(file, address)), consumer);
    }

    /** Like {@link #readDay}, but reads only the blocks that have the day's sessions. */
    default void readSessions(ArchiveFile file, SessionIdentities sessions) {
        MutableBoolean isFinished = new MutableBoolean();
        ItemDecoder decoder = new ItemDecoder((message, _) -> {
            if (SessionIdentities.isSessionItem(message)) {
                sessions.addArchivedSession(message);
            } else {
                isFinished.value = true;
            }
        });
        BlockAddress.readAllBlocks(
                file.day(),
                address -> isFinished.value ? Optional.empty() : Optional.of(readBlock(file, address)),
                decoder::decodeBlock);
    }

    /** Adds the day's sessions to {@code sessions}, and then passes its other items to {@code handler}. Returns false if every matcher had lost a record of the day. */
    default boolean readDay(ArchiveFile file, SessionIdentities sessions, ItemDecoder.ItemHandler handler) {
        MutableBoolean isComplete = new MutableBoolean(true);
        ItemDecoder decoder = new ItemDecoder((message, isOfDay) -> {
            if (SessionIdentities.isSessionItem(message)) {
                sessions.addArchivedSession(message);
            } else {
                isComplete.value &= Messages.getTemplateId(message, 0) != RecordLostDecoder.TEMPLATE_ID;
                handler.onItem(message, isOfDay);
            }
        });
        readBlocks(file, decoder::decodeBlock);
        return isComplete.value;
    }
}
