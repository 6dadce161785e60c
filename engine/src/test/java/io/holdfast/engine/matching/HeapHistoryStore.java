package io.holdfast.engine.matching;

import io.holdfast.engine.matching.history.HistoryStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps only the last few records "in memory". Reads complete in {@link #completeRead}, in random order. */
final class HeapHistoryStore implements HistoryStore {
    private final List<byte[]> records = new ArrayList<>();
    private final List<Runnable> pendingReads = new ArrayList<>();
    private final Random random = new Random(1);
    int readCount;
    int recentRecordCount = 2;

    @Override
    public long appendRecord(DirectBuffer buffer, int offset, int length) {
        byte[] record = new byte[length + PADDING_SIZE];
        buffer.getBytes(offset, record, 0, length);
        records.add(record);
        return records.size() - 1L;
    }

    @Override
    public byte @Nullable [] copyRecentRecord(long locator) {
        return locator < records.size() - recentRecordCount ? null : records.get((int) locator);
    }

    @Override
    public void startRead(long[] locators, int sessionId, Consumer<byte[][]> onRead) {
        readCount++;
        pendingReads.add(() -> onRead.accept(Arrays.stream(locators)
                .mapToObj(locator -> records.get((int) locator))
                .toArray(byte[][]::new)));
    }

    @Override
    public void startTask(long[] locators, Consumer<byte[][]> task, Runnable onDone) {
        startRead(locators, NO_SESSION, task.andThen(_ -> onDone.run()));
    }

    @Override
    public void cancelReads() {
        pendingReads.clear();
    }

    @Override
    public boolean isRepairing() {
        return false;
    }

    void completeRead() {
        if (!pendingReads.isEmpty()) {
            pendingReads.remove(random.nextInt(pendingReads.size())).run();
        }
    }

    int getRecordCount() {
        return records.size();
    }

    int computeHashCode() {
        return Arrays.deepHashCode(records.toArray());
    }
}
