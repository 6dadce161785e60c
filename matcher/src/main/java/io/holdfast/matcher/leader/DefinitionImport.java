package io.holdfast.matcher.leader;

import io.holdfast.config.ClusterConfig;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.TickEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntBiFunction;
import org.agrona.MutableDirectBuffer;

/**
 * Imports the configured instruments, sessions, firms and calendar into a new cluster, and then defines the venue. A new leader starts
 * again from the first row, and the engine skips the rows whose fingerprint it holds. A leader with another schedule,
 * another report retention or a larger lease defines the venue again, unless a matcher that started later has defined it.
 */
final class DefinitionImport implements LeaderTask {
    /** One step runs in cold code on the leader and on every follower, so it is small. */
    private static final int ROWS_PER_STEP = 16;

    private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final DefineVenueEncoder defineVenue = new DefineVenueEncoder();
    private final ClusterConfig config;
    private final Engine engine;
    private final CommandWriter writer;
    private final CloseSchedule schedule;
    private final BooleanSupplier mayCauseReports;
    private final long reportRetentionNs;
    private final List<ToIntBiFunction<MutableDirectBuffer, Integer>> rowEncoders = new ArrayList<>();
    private int nextRowIndex;
    private long nextTickNs;

    DefinitionImport(
            ClusterConfig config,
            Engine engine,
            Proposer proposer,
            CloseSchedule schedule,
            BooleanSupplier mayCauseReports) {
        this.mayCauseReports = mayCauseReports;
        this.schedule = schedule;
        this.config = config;
        this.engine = engine;
        writer = new CommandWriter(proposer);
        reportRetentionNs = config.matcherSettings().storage().reportRetention().toNanos();
        config.instruments().forEach(instrument -> rowEncoders.add(instrument::encodeFileRow));
        config.sessions().forEach(session -> rowEncoders.add(session::encodeFileRow));
        config.controls().firms().forEach(firm -> rowEncoders.add(firm::encodeCommand));
        TradingCalendar calendar = config.controls().calendar();
        if (calendar != null) {
            rowEncoders.add(calendar::encodeCommand);
        }
    }

    @Override
    public void restartTask(long nowNs) {
        nextRowIndex = 0;
        nextTickNs = nowNs;
    }

    @Override
    public void pollTask(long nowNs) {
        if (isVenueCurrent() || writer.isCommandInFlight()) {
            return;
        }
        int rowCount = rowEncoders.size();
        if (!engine.getVenue().isVenueDefined() && nextRowIndex < rowCount) {
            submitRows(Math.min(nextRowIndex + ROWS_PER_STEP, rowCount));
        } else if (schedule.isSuperseded() && !hasCommittedSettings()) {
            // DayCloseScheduler proposes only the closes of this matcher's own schedule.
            if (schedule.isCommittedCloseDue() && nowNs >= nextTickNs && mayCauseReports.getAsBoolean()) {
                nextTickNs = nowNs + TICK_INTERVAL_NS;
                new TickEncoder().wrapAndApplyHeader(writer.buffer, 0, writer.header);
                writer.submitFixedCommand(TickEncoder.BLOCK_LENGTH);
            }
        } else {
            defineVenue
                    .wrapAndApplyHeader(writer.buffer, 0, writer.header)
                    .sequenceLease(config.matcherSettings().sequenceLease())
                    .reportRetentionNs(reportRetentionNs);
            if (schedule.tryEncodeSchedule(defineVenue)) {
                writer.submitFixedCommand(DefineVenueEncoder.BLOCK_LENGTH);
            }
        }
    }

    private boolean isVenueCurrent() {
        return hasCommittedSettings() && schedule.isInLog();
    }

    private boolean hasCommittedSettings() {
        return engine.getVenue().getSequenceLease() >= config.matcherSettings().sequenceLease()
                && schedule.hasCommittedFingerprint()
                && engine.getVenue().getReportRetentionNs() == reportRetentionNs;
    }

    private void submitRows(int endRowIndex) {
        while (nextRowIndex < endRowIndex
                && writer.submitCommand(rowEncoders.get(nextRowIndex).applyAsInt(writer.buffer, 0))) {
            nextRowIndex++;
        }
    }
}
