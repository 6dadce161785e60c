package io.holdfast.matcher.leader;

import io.holdfast.engine.ArchiveQueries;
import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.AdvanceArchiveEncoder;
import java.time.LocalDate;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;

/** Dates a closed day, seals it once its expiries are reported, and commits that a majority has archived it. */
final class ArchiveAdvancer implements LeaderTask {
    /** Twice the gateways' watermark interval, so that the archive knows the MsgSeqNum of the day's last reports. */
    private static final long SEAL_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final AdvanceArchiveEncoder command = new AdvanceArchiveEncoder();
    private final ArchiveQueries archive;
    private final IntSupplier majorityDayCount;
    private final IntFunction<Optional<LocalDate>> dateSource;
    private final CommandWriter writer;
    private int reportedDayCount;
    private long sealNs;
    private long nextPollNs;

    ArchiveAdvancer(
            ArchiveQueries archive,
            IntSupplier majorityDayCount,
            IntFunction<Optional<LocalDate>> dateSource,
            Proposer proposer) {
        this.dateSource = dateSource;
        this.archive = archive;
        this.majorityDayCount = majorityDayCount;
        writer = new CommandWriter(proposer);
        command.wrapAndApplyHeader(writer.buffer, 0, writer.header);
    }

    @Override
    public void restartTask(long nowNs) {
        nextPollNs = nowNs;
    }

    @Override
    public void pollTask(long nowNs) {
        if (nowNs < nextPollNs || writer.isCommandInFlight()) {
            return;
        }
        nextPollNs = nowNs + POLL_INTERVAL_NS;
        ClosedDays days = archive.getDays();
        if (reportedDayCount != days.getClosedCount() && !archive.hasUnreportedExpiries()) {
            reportedDayCount = days.getClosedCount();
            sealNs = nowNs + SEAL_DELAY_NS;
        }
        int sealedCount = nowNs >= sealNs ? reportedDayCount : days.getSealedCount();
        int archivedCount = Math.min(majorityDayCount.getAsInt(), days.getSealedCount());
        Optional<LocalDate> date =
                days.needsDate(days.getDatedCount()) ? dateSource.apply(days.getDatedCount()) : Optional.empty();
        if (date.isPresent() || sealedCount > days.getSealedCount() || archivedCount > days.getArchivedCount()) {
            command.sealedDayCount(sealedCount)
                    .archivedDayCount(archivedCount)
                    .datedDayCount(date.isPresent() ? days.getDatedCount() + 1 : 0)
                    .epochDay((int) date.orElse(LocalDate.EPOCH).toEpochDay());
            writer.submitFixedCommand(AdvanceArchiveEncoder.BLOCK_LENGTH);
        }
    }
}
