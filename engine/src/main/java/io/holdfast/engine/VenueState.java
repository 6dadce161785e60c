package io.holdfast.engine;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import java.util.OptionalLong;

/** The venue-wide settings and counters, and the running checksum of the reports with its recent history. */
final class VenueState extends LongTable {
    private static final int HISTORY_LENGTH = 4096;
    private static final long CHECKSUM_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private static final int CHECKSUM = 0;
    private static final int REPORT_COUNT = 1;
    private static final int ORDER_REQUEST_COUNT = 2;
    private static final int MALFORMED_MESSAGE_COUNT = 3;
    private static final int APPLIED_INDEX = 4;
    private static final int SEQUENCE_LEASE = 5;
    private static final int LAST_DAY_CLOSE_TIME_NS = 6;
    private static final int SCHEDULE_FINGERPRINT = 7;
    private static final int COLUMN_COUNT = 8;
    private static final long FIRST_ANCHOR_ROW = 1;

    private static final int HISTORY_LOG_INDEX = 0;
    private static final int HISTORY_CHECKSUM = 1;
    private static final int HISTORY_COLUMN_COUNT = 2;

    private final ActiveVersion version;

    private final LongTable history;
    private final LongTable keptDayStart;
    private final LongTable closeExecId;
    private final LongTable closeDateShift;
    private final LongTable definitionRevision;
    private final LongTable configTime;

    private final LongTable gatewayTime;

    /** Before cluster version 4 no snapshot holds it, so no result may depend on it. */
    private long lastGatewayEntryTimeNs;

    VenueState(StateMemory memory) {
        super(memory, "venue", COLUMN_COUNT);
        this.keptDayStart = new LongTable(memory, "venue.day-start", 1);
        this.closeExecId = new LongTable(memory, "venue.close-exec-id", 1);
        this.closeDateShift = new LongTable(memory, "venue.close-date-shift", 1);
        this.version = new ActiveVersion(memory);
        this.history = new LongTable(memory, "checksum-history", HISTORY_COLUMN_COUNT);
        this.definitionRevision = new LongTable(memory, "definition-revision", 1);
        this.configTime = new LongTable(memory, "venue.config-time", 1);
        this.gatewayTime = new LongTable(memory, "venue.gateway-time", 1);
    }

    long getCloseExecId() {
        return closeExecId.getValue(0, 0);
    }

    void setCloseExecId(long execId) {
        if (version.isAtLeast(ClusterVersion.V5)) {
            closeExecId.setValue(0, 0, execId);
        }
    }

    long getCloseDateShiftS() {
        return closeDateShift.getValue(0, 0);
    }

    void setCloseDateShiftS(long shiftS) {
        closeDateShift.setValue(0, 0, shiftS);
    }

    long getLastGatewayEntryTimeNs() {
        return lastGatewayEntryTimeNs != 0 ? lastGatewayEntryTimeNs : gatewayTime.getValue(0, 0);
    }

    void setLastGatewayEntryTimeNs(long timeNs) {
        lastGatewayEntryTimeNs = timeNs;
        if (version.isAtLeast(ClusterVersion.V4)) {
            gatewayTime.setValue(0, 0, timeNs);
        }
    }

    long getConfigTimeNs() {
        return configTime.getValue(0, 0);
    }

    void setConfigTimeNs(long timeNs) {
        configTime.setValue(0, 0, timeNs);
    }

    long getDefinitionRevision() {
        return definitionRevision.getValue(0, 0);
    }

    void raiseDefinitionRevision(long revision) {
        definitionRevision.raiseValue(0, 0, revision);
    }

    void addToChecksum(int sessionId, int recordChecksum) {
        long input = (long) sessionId << Integer.SIZE | Integer.toUnsignedLong(recordChecksum);
        long checksum = Long.rotateLeft(getValue(0, CHECKSUM), Integer.SIZE - 1) ^ input;
        setValue(0, CHECKSUM, checksum * CHECKSUM_MULTIPLIER);
    }

    void recordReport() {
        addValue(0, REPORT_COUNT, 1);
    }

    void recordOrderRequest() {
        addValue(0, ORDER_REQUEST_COUNT, 1);
    }

    /** Version 1 skipped such a message, so its entries still do. */
    void recordMalformedMessage() {
        if (version.isAtLeast(ClusterVersion.V2)) {
            throw new UnknownCommandException("it holds a command that this release cannot decode");
        }
        addValue(0, MALFORMED_MESSAGE_COUNT, 1);
    }

    void setAppliedIndex(long logIndex) {
        setValue(0, APPLIED_INDEX, logIndex);
    }

    void recordChecksum(long logIndex) {
        history.setValue(logIndex % HISTORY_LENGTH, HISTORY_LOG_INDEX, logIndex);
        history.setValue(logIndex % HISTORY_LENGTH, HISTORY_CHECKSUM, getValue(0, CHECKSUM));
    }

    /** The history lags; use {@link ReportChecksums#findChecksum}. */
    OptionalLong findChecksum(long logIndex) {
        int row = Math.floorMod(logIndex, HISTORY_LENGTH);
        return history.getValue(row, HISTORY_LOG_INDEX) == logIndex
                ? OptionalLong.of(history.getValue(row, HISTORY_CHECKSUM))
                : OptionalLong.empty();
    }

    long getAppliedIndex() {
        return getValue(0, APPLIED_INDEX);
    }

    long getReportCount() {
        return getValue(0, REPORT_COUNT);
    }

    long getOrderRequestCount() {
        return getValue(0, ORDER_REQUEST_COUNT);
    }

    long getMalformedMessageCount() {
        return getValue(0, MALFORMED_MESSAGE_COUNT);
    }

    /** Returns 0 until the venue is defined. */
    long getSequenceLease() {
        return getValue(0, SEQUENCE_LEASE);
    }

    /** The lease never shrinks, because an owner may still hold the one that it had at its Logon. */
    void raiseSequenceLease(long sequenceLease) {
        raiseValue(0, SEQUENCE_LEASE, sequenceLease);
    }

    /** Returns an upper bound on the start of the trading day, or 0 if there is none. */
    long getKeptDayStartNs() {
        return keptDayStart.getValue(0, 0);
    }

    void setKeptDayStartNs(long timeNs) {
        if (version.isAtLeast(ClusterVersion.V4)) {
            keptDayStart.setValue(0, 0, timeNs);
        }
    }

    long getScheduleFingerprint() {
        return getValue(0, SCHEDULE_FINGERPRINT);
    }

    void setScheduleFingerprint(long fingerprint) {
        setValue(0, SCHEDULE_FINGERPRINT, fingerprint);
    }

    long getLastDayCloseTimeNs() {
        return getValue(0, LAST_DAY_CLOSE_TIME_NS);
    }

    void setLastDayCloseTimeNs(long timeNs) {
        setValue(0, LAST_DAY_CLOSE_TIME_NS, timeNs);
    }

    /** Returns 0 beyond the last anchor. */
    long getCloseAnchorNs(int index) {
        return getValue(FIRST_ANCHOR_ROW + index, 0);
    }

    void setCloseAnchorNs(int index, long timeNs) {
        setValue(FIRST_ANCHOR_ROW + index, 0, timeNs);
    }
}
