package io.holdfast.engine.archive;

import io.holdfast.engine.store.PositionRange;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.SliceReader;
import io.holdfast.engine.store.StoreConfig;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.ListTradesDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OpenDayEncoder;
import io.holdfast.protocol.sbe.RecordLostEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads the open day's trade reports on a worker, one slice of the report store for each ListTrades. */
public final class TradeLister {
    /** The content of a ResultPage. */
    public record Page(DirectBuffer items, long nextCursor) {}

    private final Worker worker;
    private final int sliceSize;

    /** Only the worker uses it. */
    private final SliceReader reader;

    public TradeLister(Disk disk, StoreConfig config, Worker worker) {
        this.worker = worker;
        this.sliceSize = config.writeSize();
        this.reader = new SliceReader(disk, config);
    }

    /** {@code onRead} gets nothing if a record of the slice waits for a repair. */
    public void readPage(
            ReportStore store,
            ClosedDays days,
            TradeIndex index,
            ListTradesDecoder request,
            Consumer<Optional<Page>> onRead) {
        PositionRange day = days.getStoreRange(days.getClosedCount());
        long endPosition = request.endPosition() <= 0 ? day.end() : Math.min(day.end(), request.endPosition());
        long startPosition = index.skipToSpan(Math.clamp(
                Math.max(request.cursor(), index.findTradePosition(request.firstTradeId())), day.start(), day.end()));
        PageContent content = new PageContent();
        OpenDayEncoder openDay = new OpenDayEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .dayNumber(days.getClosedCount())
                .endPosition(endPosition);
        content.addItem(openDay.buffer(), 0, openDay.limit());
        if (startPosition >= endPosition) {
            onRead.accept(Optional.of(content.toPage(0)));
            return;
        }
        long sliceEndPosition = Math.min(endPosition, (startPosition / sliceSize + 1) * sliceSize);
        Runnable readSlice = reader.prepareRead(store, new PositionRange(startPosition, sliceEndPosition), content);
        worker.submit(new CallbackTask(readSlice, () -> {
            content.gapPositions.forEachOrderedLong(store::markMissingRecord);
            boolean isFinal = content.gapPositions.longStream().allMatch(store::isRecordLost);
            long nextCursor = sliceEndPosition == endPosition ? 0 : sliceEndPosition;
            onRead.accept(isFinal ? Optional.of(content.toPage(nextCursor)) : Optional.empty());
        }));
    }

    private static final class PageContent implements SliceReader.MessageHandler {
        final LongArrayList gapPositions = new LongArrayList();
        private final ExpandableArrayBuffer items = new ExpandableArrayBuffer();
        private int length;

        @Override
        public void onGap(long position) {
            gapPositions.addLong(position);
            RecordLostEncoder loss = new RecordLostEncoder()
                    .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                    .position(position);
            addItem(loss.buffer(), 0, loss.limit());
        }

        @Override
        public void onPurgedReport(long position, int sessionId) {
            // A purge keeps all reports on accepted orders.
        }

        @Override
        public void onMessage(long position, DirectBuffer buffer, int offset, int messageLength) {
            if (Messages.getTemplateId(buffer, offset) == ReportDecoder.TEMPLATE_ID
                    && TradeFields.isTradeReport(
                            buffer.getByte(offset + Messages.HEADER_LENGTH + ReportDecoder.execTypeEncodingOffset()))) {
                addItem(buffer, offset, messageLength);
            }
        }

        void addItem(DirectBuffer buffer, int offset, int itemLength) {
            length = Messages.putItem(items, length, buffer, offset, itemLength);
        }

        Page toPage(long nextCursor) {
            return new Page(new UnsafeBuffer(items, 0, length), nextCursor);
        }
    }
}
