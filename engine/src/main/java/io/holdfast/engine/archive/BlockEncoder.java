package io.holdfast.engine.archive;

import io.holdfast.engine.store.PositionRange;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.SliceReader;
import io.holdfast.engine.store.StoreConfig;
import io.holdfast.platform.Disk;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PurgedReportEncoder;
import io.holdfast.protocol.sbe.RecordLostEncoder;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;

/** Computes a sealed day's blocks on workers: first those of its sessions, then one for each slice of the store. */
public final class BlockEncoder {
    // Parts of the state that have moved to the store. They repeat or locate reports, so an archive needs none.
    private static final int FIRST_INDEX_TEMPLATE_ID = 500;
    private static final int LAST_INDEX_TEMPLATE_ID = 519;

    /** Only {@code worker} uses the other components. */
    private record Slot(
            Worker worker, SliceReader reader, ExpandableArrayBuffer content, ExpandableArrayBuffer frame) {}

    private final List<Slot> slots;
    private final int sliceSize;

    public BlockEncoder(Disk disk, StoreConfig config, List<Worker> workers) {
        this.sliceSize = config.writeSize();
        this.slots = workers.stream()
                .map(worker -> new Slot(
                        worker,
                        new SliceReader(disk, config),
                        new ExpandableArrayBuffer(),
                        new ExpandableArrayBuffer()))
                .toList();
    }

    /** {@code onEncoded} gets nothing if a record of the block is reclaimed or waits for a repair. */
    public void encodeBlock(
            ReportStore store,
            ArchivedSessions sessions,
            SealedDay day,
            int index,
            Consumer<Optional<ArchiveBlock>> onEncoded) {
        Slot slot = slots.get(Math.floorMod(index, slots.size()));
        long sessionsOffset = (long) index * sliceSize;
        if (isSessionBlock(day, index)) {
            byte[] items = sessions.copyBytes(
                    sessionsOffset, (int) Math.min(sliceSize, day.sessionsLength() - sessionsOffset));
            slot.worker.submit(new ResultTask<>(
                    () -> Optional.of(
                            ArchiveBlock.compressContent(day.id(), index, false, items, items.length, slot.frame)),
                    onEncoded));
            return;
        }
        PositionRange range = getSliceRange(day, index);
        if (range.start() < store.getSegments().getReclaimPosition()) {
            onEncoded.accept(Optional.empty());
            return;
        }
        SliceContent slice = new SliceContent(day, slot.content);
        Runnable readSlice = slot.reader.prepareRead(store, range, slice);
        boolean isLast = range.end() == day.range().end();
        Supplier<ArchiveBlock> encode = () -> {
            readSlice.run();
            return ArchiveBlock.compressContent(
                    day.id(), index, isLast, slot.content.byteArray(), slice.length, slot.frame);
        };
        slot.worker.submit(new ResultTask<>(encode, block -> {
            slice.gapPositions.forEachOrderedLong(store::markMissingRecord);
            // A record that no matcher has must not keep every later day from being reclaimed.
            boolean isFinal = slice.gapPositions.longStream().allMatch(store::isRecordLost);
            onEncoded.accept(isFinal ? Optional.of(block) : Optional.empty());
        }));
    }

    public boolean isSessionBlock(SealedDay day, int index) {
        return index >= 0 && (long) index * sliceSize < day.sessionsLength();
    }

    public int countBlocks(SealedDay day) {
        long sliceCount =
                Math.ceilDiv(day.range().end(), sliceSize) - day.range().start() / sliceSize;
        return (int) (Math.ceilDiv(day.sessionsLength(), sliceSize) + sliceCount);
    }

    private PositionRange getSliceRange(SealedDay day, int index) {
        long sliceIndex = day.range().start() / sliceSize + index - Math.ceilDiv(day.sessionsLength(), sliceSize);
        return new PositionRange(
                Math.max(day.range().start(), sliceIndex * sliceSize),
                Math.min(day.range().end(), (sliceIndex + 1) * sliceSize));
    }

    /** Collects one block's items in {@code content}. */
    private static final class SliceContent implements SliceReader.MessageHandler {
        final SealedDay day;
        final ExpandableArrayBuffer content;
        final LongArrayList gapPositions = new LongArrayList();
        int length;

        SliceContent(SealedDay day, ExpandableArrayBuffer content) {
            this.content = content;
            this.day = day;
        }

        @Override
        public void onGap(long position) {
            gapPositions.addLong(position);
            RecordLostEncoder loss = new RecordLostEncoder()
                    .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                    .position(position);
            onMessage(position, loss.buffer(), 0, loss.limit());
        }

        @Override
        public void onPurgedReport(long position, int sessionId) {
            PurgedReportEncoder purged = new PurgedReportEncoder()
                    .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                    .sessionId(sessionId);
            onMessage(position, purged.buffer(), 0, purged.limit());
        }

        @Override
        public void onMessage(long position, DirectBuffer buffer, int offset, int messageLength) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId >= FIRST_INDEX_TEMPLATE_ID && templateId <= LAST_INDEX_TEMPLATE_ID) {
                return;
            }
            int itemOffset = length;
            length = Messages.putItem(content, itemOffset, buffer, offset, messageLength);
            content.putInt(itemOffset, day.ownsMessage(position, buffer, offset) ? messageLength : -messageLength);
        }
    }
}
