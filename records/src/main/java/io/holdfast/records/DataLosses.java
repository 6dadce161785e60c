package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.control.Output;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.protocol.sbe.ArchivedDataLossDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.time.LocalDate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** The days that may lack reports, because a restore, a forced recovery or a promotion has lost the log's entries of some interval. */
final class DataLosses {
    /** The fields are those of ArchivedDataLoss. */
    record Loss(int dayNumber, long startTimeNs, long endTimeNs, int firstEpochDay) {}

    private final Set<Loss> losses = new LinkedHashSet<>();

    /** Selects the losses of the days of {@code date}, and those of the next day that may include a close on {@code date}. */
    static Predicate<Loss> selectDate(DayCatalog catalog, LocalDate date) {
        List<ArchiveFile> files = catalog.selectDays(date);
        int nextDayNumber = catalog.getNextDayNumber(date);
        // A date without a close is a part of the next day.
        return loss -> loss.dayNumber == nextDayNumber
                ? files.isEmpty() || loss.firstEpochDay <= date.toEpochDay()
                : files.stream().anyMatch(file -> file.day().dayNumber() == loss.dayNumber);
    }

    void addLoss(DirectBuffer message) {
        ArchivedDataLossDecoder loss =
                new ArchivedDataLossDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        losses.add(new Loss(loss.dayNumber(), loss.startTimeNs(), loss.endTimeNs(), loss.firstEpochDay()));
    }

    void addLosses(List<Loss> otherLosses) {
        losses.addAll(otherLosses);
    }

    List<Loss> listLosses() {
        return List.copyOf(losses);
    }

    /** Names the losses that {@code isSelected} accepts. */
    Optional<String> describeLosses(Predicate<Loss> isSelected) {
        List<String> intervals = losses.stream()
                .filter(isSelected)
                .map(loss -> "from " + Output.formatTime(loss.startTimeNs) + " to " + Output.formatTime(loss.endTimeNs))
                .distinct()
                .toList();
        return intervals.isEmpty()
                ? Optional.empty()
                : Optional.of("the cluster has lost what happened " + String.join(" and ", intervals));
    }

    /** Fails a command, after its output, if {@link #describeLosses} names any. */
    void requireNoLoss(Predicate<Loss> isSelected) {
        describeLosses(isSelected).ifPresent(description -> {
            throw new CommandException(
                    "the output may be incomplete: " + description + "; reconcile it with the brokers' records");
        });
    }
}
