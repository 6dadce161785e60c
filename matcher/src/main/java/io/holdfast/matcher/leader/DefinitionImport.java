package io.holdfast.matcher.leader;

import io.holdfast.config.ClusterConfig;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.DefineVenueEncoder;

/**
 * Imports the configured instruments and sessions into a new cluster, and then defines the venue. A new leader starts
 * again from the first row, and the engine skips the rows whose fingerprint it holds. A leader with another schedule,
 * another report retention or a larger lease defines the venue again.
 */
final class DefinitionImport implements LeaderTask {
    /** One step runs in cold code on the leader and on every follower, so it is small. */
    private static final int ROWS_PER_STEP = 16;

    private final DefineVenueEncoder defineVenue = new DefineVenueEncoder();
    private final ClusterConfig config;
    private final Engine engine;
    private final CommandWriter writer;
    private final CloseSchedule schedule;
    private final long reportRetentionNs;
    private int nextRowIndex;

    DefinitionImport(ClusterConfig config, Engine engine, Proposer proposer, CloseSchedule schedule) {
        this.schedule = schedule;
        this.config = config;
        this.engine = engine;
        writer = new CommandWriter(proposer);
        reportRetentionNs = config.matcherSettings().storage().reportRetention().toNanos();
    }

    @Override
    public void restartTask(long nowNs) {
        nextRowIndex = 0;
    }

    @Override
    public void pollTask(long nowNs) {
        if (isVenueCurrent() || writer.isCommandInFlight()) {
            return;
        }
        int rowCount = config.instruments().size() + config.sessions().size();
        if (!engine.getVenue().isVenueDefined() && nextRowIndex < rowCount) {
            submitRows(Math.min(nextRowIndex + ROWS_PER_STEP, rowCount));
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
        return engine.getVenue().getSequenceLease() >= config.matcherSettings().sequenceLease()
                && schedule.isInLog()
                && engine.getVenue().getReportRetentionNs() == reportRetentionNs;
    }

    private void submitRows(int endRowIndex) {
        while (nextRowIndex < endRowIndex && writer.submitCommand(encodeRow(nextRowIndex))) {
            nextRowIndex++;
        }
    }

    private int encodeRow(int rowIndex) {
        int instrumentCount = config.instruments().size();
        return rowIndex < instrumentCount
                ? config.instruments().get(rowIndex).encodeFileRow(writer.buffer, 0)
                : config.sessions().get(rowIndex - instrumentCount).encodeFileRow(writer.buffer, 0);
    }
}
