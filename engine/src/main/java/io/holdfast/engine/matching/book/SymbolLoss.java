package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;

/**
 * Reproduces a defect of release 0.2.0 for the entries that it applied first. Each growth of its symbol table lost all
 * symbols of more than 8 bytes, so their requests were refused, and their next definition created a second instrument.
 */
final class SymbolLoss {
    private static final int DEFECTIVE_SCHEMA_VERSION = 3;

    /** In record 0 of the instruments, whose other fields the pool uses. */
    private static final int LOOKUP_MODE = 16;

    /** An image of an earlier release has this mode. Symbols are then lost under cluster version 3 alone. */
    private static final int MODE_BY_VERSION = 0;

    private static final int MODE_LOSSY = 1;
    private static final int MODE_COMPLETE = 2;

    private final RecordTable records;
    private final ActiveVersion version;

    SymbolLoss(RecordTable instrumentRecords, ActiveVersion version) {
        this.records = instrumentRecords;
        this.version = version;
    }

    /** {@code leaderSchemaVersion} is that of the ActivateVersion which has just raised the version. */
    void onVersionRaised(int leaderSchemaVersion) {
        if (version.isAtLeast(ClusterVersion.V4)) {
            setMode(MODE_BY_VERSION);
        } else if (leaderSchemaVersion == DEFECTIVE_SCHEMA_VERSION) {
            setMode(MODE_LOSSY);
        } else if (version.isAtLeast(ClusterVersion.V3) && getMode() == MODE_BY_VERSION) {
            setMode(MODE_COMPLETE);
        }
    }

    /** Tells whether a lookup must miss {@code instrument}. The table grew with instrument 2, 3, 5, 9, 17 and so on. */
    boolean isLost(Instrument instrument, int instrumentCount) {
        return isLossy()
                && instrument.symbol().getLength() > Long.BYTES
                && instrumentCount > 1
                && instrument.index() <= Integer.highestOneBit(instrumentCount - 1) + 1;
    }

    private boolean isLossy() {
        return getMode() == MODE_LOSSY || (getMode() == MODE_BY_VERSION && version.getVersion() == ClusterVersion.V3);
    }

    private int getMode() {
        return records.getInt(0, LOOKUP_MODE);
    }

    private void setMode(int mode) {
        records.putInt(0, LOOKUP_MODE, mode);
    }
}
