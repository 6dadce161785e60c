package io.holdfast.engine;

import io.holdfast.engine.session.LeafFormat;
import io.holdfast.engine.session.ReportStreams;
import io.holdfast.engine.store.MessageBatch;
import io.holdfast.engine.store.ReportStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The stored leaves of the report index that one read needs. */
final class LeafCache {
    private final Map<Long, long[]> locatorsByLeaf = new HashMap<>();
    private final List<Long> missingLeaves = new ArrayList<>();

    void clear() {
        locatorsByLeaf.clear();
        missingLeaves.clear();
    }

    /** Returns {@link ReportStreams#STORED_LOCATOR}, and notes the leaf as missing, if that must be read first. */
    long findLocator(ReportStreams streams, int sessionId, long reportIndex) {
        long locator = streams.getLocator(sessionId, reportIndex);
        if (locator != ReportStreams.STORED_LOCATOR) {
            return locator;
        }
        long leafLocator = streams.getLeafLocator(sessionId, reportIndex);
        long[] locators = locatorsByLeaf.get(leafLocator);
        if (locators == null && !missingLeaves.contains(leafLocator)) {
            missingLeaves.add(leafLocator);
        }
        return locators == null ? ReportStreams.STORED_LOCATOR : locators[streams.getLeafSlot(sessionId, reportIndex)];
    }

    boolean hasMissingLeaves() {
        return !missingLeaves.isEmpty();
    }

    /** Replaces the content of {@code batch}. */
    void requestMissingLeaves(ReportStore store, MessageBatch batch) {
        batch.clear();
        missingLeaves.forEach(leafLocator -> batch.addMessage(store, leafLocator));
    }

    /** {@code batch} has been read since {@link #requestMissingLeaves}, and is intact. */
    void addLeaves(MessageBatch batch) {
        for (int index = 0; index < missingLeaves.size(); index++) {
            locatorsByLeaf.put(
                    missingLeaves.get(index), LeafFormat.decodeLocators(batch.getBuffer(), batch.getOffset(index)));
        }
        missingLeaves.clear();
    }
}
