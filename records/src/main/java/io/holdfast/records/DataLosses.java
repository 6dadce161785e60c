package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.control.Output;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.protocol.sbe.ArchivedDataLossDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;

/** The days that may lack reports, because a restore, a forced recovery or a promotion has lost the log's entries of some interval. */
final class DataLosses {
    private record Loss(int dayNumber, long startTimeNs, long endTimeNs) {}

    private final Set<Loss> losses = new LinkedHashSet<>();

    static IntPredicate selectDays(List<ArchiveFile> files) {
        return dayNumber -> files.stream().anyMatch(file -> file.day().dayNumber() == dayNumber);
    }

    void addLoss(DirectBuffer message) {
        ArchivedDataLossDecoder loss =
                new ArchivedDataLossDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        losses.add(new Loss(loss.dayNumber(), loss.startTimeNs(), loss.endTimeNs()));
    }

    /** Names the losses of the days whose numbers {@code isSelected} accepts. */
    Optional<String> describeLosses(IntPredicate isSelected) {
        List<String> intervals = losses.stream()
                .filter(loss -> isSelected.test(loss.dayNumber))
                .map(loss -> "from " + Output.formatTime(loss.startTimeNs) + " to " + Output.formatTime(loss.endTimeNs))
                .distinct()
                .toList();
        return intervals.isEmpty()
                ? Optional.empty()
                : Optional.of("the cluster has lost what happened " + String.join(" and ", intervals));
    }

    /** Fails a command, after its output, if {@link #describeLosses} names any. */
    void requireNoLoss(IntPredicate isSelected) {
        describeLosses(isSelected).ifPresent(description -> {
            throw new CommandException(
                    "the output may be incomplete: " + description + "; reconcile it with the brokers' records");
        });
    }
}
