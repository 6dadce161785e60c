package io.holdfast.engine;

import io.holdfast.engine.store.ChecksumListener;
import io.holdfast.engine.store.ReportStore;
import java.util.OptionalLong;

/**
 * Folds the records' checksums, which arrive after their entries were matched, into the venue's running checksum. A
 * report's tag is its session, and the marker after an entry has the complement of the log index.
 */
final class ReportChecksums implements ChecksumListener {
    private final VenueState venue;
    private final ReportStore store;

    ReportChecksums(VenueState venue, ReportStore store) {
        this.venue = venue;
        this.store = store;
    }

    @Override
    public void onChecksum(long tag, int checksum) {
        if (tag >= 0) {
            venue.addToChecksum((int) tag, checksum);
        } else if (tag != ReportStore.NO_TAG) {
            venue.recordChecksum(~tag);
        }
    }

    void finishEntry(long logIndex) {
        store.appendMarker(~logIndex);
    }

    /** Returns the checksum after the entry at {@code logIndex}, unless the history no longer has it. */
    OptionalLong findChecksum(long logIndex) {
        store.flushChecksums();
        return venue.findChecksum(logIndex);
    }
}
