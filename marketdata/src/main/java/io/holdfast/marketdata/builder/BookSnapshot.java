package io.holdfast.marketdata.builder;

import io.holdfast.marketdata.wire.FeedPosition;
import java.util.Collection;
import java.util.List;

/** The books at the end of one batch. It never changes, and any number of readers encode it, each at its own rate and on any thread. */
public final class BookSnapshot {
    private final FeedPosition position;
    private final long timestampNs;
    private final int day;
    private final List<ListedInstrument> instruments;
    private final OrderRecords records;
    private final int orderCount;

    BookSnapshot(
            FeedPosition position,
            long timestampNs,
            int day,
            Collection<ListedInstrument> instruments,
            VisibleOrders orders) {
        this.position = position;
        this.timestampNs = timestampNs;
        this.day = day;
        this.instruments = List.copyOf(instruments);
        this.records = orders.records.copyRecords();
        this.orderCount = orders.getOrderCount();
    }

    /** Returns the number of the first message that the snapshot lacks. */
    public long getNextSequenceNumber() {
        return position.sequenceNumber();
    }

    public Cursor createCursor(FeedMessageConsumer consumer) {
        return new Cursor(consumer);
    }

    /** One reader's progress. */
    public final class Cursor {
        private final FeedEncoder encoder;
        private int instrumentIndex;
        private int slot = records.getInt(VisibleOrders.NO_SLOT, OrderRecords.NEXT_IN_TIME);

        private Cursor(FeedMessageConsumer consumer) {
            encoder = new FeedEncoder(consumer);
            encoder.setTimestampNs(timestampNs);
            encoder.encodeSnapshotStarted(position, day, orderCount);
        }

        public BookSnapshot getSnapshot() {
            return BookSnapshot.this;
        }

        /** Encodes up to {@code maxCount} instruments and orders. Returns true once it has encoded the end. */
        public boolean encodeItems(int maxCount) {
            for (int count = 0; count < maxCount; count++) {
                if (instrumentIndex < instruments.size()) {
                    ListedInstrument instrument = instruments.get(instrumentIndex++);
                    encoder.encodeDefinition(instrument);
                    encoder.encodePhase(instrument);
                } else if (slot != VisibleOrders.NO_SLOT) {
                    encoder.encodeAdded(records, slot);
                    slot = records.getInt(slot, OrderRecords.NEXT_IN_TIME);
                } else {
                    encoder.encodeSnapshotEnded();
                    encoder.endBatch();
                    return true;
                }
            }
            return false;
        }
    }
}
