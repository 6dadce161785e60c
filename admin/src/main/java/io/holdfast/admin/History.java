package io.holdfast.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FallibleTask;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's append-only files under {@code history/}. Nothing waits for them, and their failure never stops the node. */
public final class History {

    private static final Logger LOG = LoggerFactory.getLogger(History.class);

    /** Bounds the memory of a node whose disk hangs. */
    private static final int MAX_QUEUED_EVENT_COUNT = 16_384;

    private static final int MAX_PENDING_READ_COUNT = 16;
    private static final int FORWARD_PAGE_BYTES = 16 * 1024;

    /** The order is that of the topic numbers of ListHistory. */
    public enum Topic {
        COMMANDS,
        OUTAGES,
        FAILOVERS,
        OVERLOADS;

        public HistoryFile getOwnFile() {
            return new HistoryFile(this, /* holdsCopies= */ false);
        }

        public HistoryFile getCopyFile() {
            return new HistoryFile(this, /* holdsCopies= */ true);
        }
    }

    /** Whole lines, which start at the file position {@code startPosition}. */
    record Page(long startPosition, DirectBuffer text) {}

    private record QueuedEvent(Topic topic, Supplier<HistoryEvent> source) {}

    private final Disk disk;
    private final Worker worker;
    private final List<QueuedEvent> queue = new ArrayList<>();
    private boolean isWriting;
    private int pendingReadCount;
    private long changeCount;

    /** The hashes of the intact lines in each file of copies. Only the worker uses them. */
    private final Map<Topic, LongHashSet> copyHashesByTopic = new EnumMap<>(Topic.class);

    public History(Environment environment) {
        disk = environment.getDisk();
        worker = environment.createWorker("history");
    }

    /** {@code source} runs on the worker, so it may read only immutable data. */
    public void recordEvent(Topic topic, Supplier<HistoryEvent> source) {
        if (queue.size() < MAX_QUEUED_EVENT_COUNT) {
            queue.add(new QueuedEvent(topic, source));
            writeQueue();
        }
    }

    /** Reads the lines within {@code maxBytes} before {@code endPosition}, where 0 is the end. A failure gives nothing. */
    void readPage(String path, long endPosition, int maxBytes, Consumer<Optional<Page>> onPage) {
        if (pendingReadCount == MAX_PENDING_READ_COUNT) {
            onPage.accept(Optional.empty());
            return;
        }
        pendingReadCount++;
        worker.submit(new ResultTask<>(() -> readLines(path, endPosition, maxBytes), page -> {
            pendingReadCount--;
            onPage.accept(page);
        }));
    }

    boolean isWriting() {
        return isWriting;
    }

    /** Returns a count that rises after each addition to any file. */
    long getChangeCount() {
        return changeCount;
    }

    /** Reads the next lines from {@code position}, of which there are none at the end. A failure gives nothing. */
    void readForward(HistoryFile file, long position, Consumer<Optional<byte[]>> onText) {
        worker.submit(new ResultTask<>(
                () -> {
                    try {
                        return Optional.of(readNextLines(file, position));
                    } catch (UncheckedIOException e) {
                        return Optional.<byte[]>empty();
                    }
                },
                onText));
    }

    /** Adds the intact and new lines of {@code text} to the copies. {@code onStored} learns whether they are durable. */
    void storeCopies(Topic topic, byte[] text, Consumer<Boolean> onStored) {
        worker.submit(new FallibleTask(() -> appendCopies(topic, text), (lineCount, error) -> {
            changeCount += error == null ? lineCount : 0;
            onStored.accept(error == null);
        }));
    }

    private void writeQueue() {
        if (isWriting || queue.isEmpty()) {
            return;
        }
        isWriting = true;
        List<QueuedEvent> events = List.copyOf(queue);
        queue.clear();
        worker.submit(new CallbackTask(
                () -> List.of(Topic.values()).forEach(topic -> appendEvents(topic, events)), () -> {
                    isWriting = false;
                    changeCount++;
                    writeQueue();
                }));
    }

    private void appendEvents(Topic topic, List<QueuedEvent> events) {
        String text = events.stream()
                .filter(event -> event.topic() == topic)
                .map(event -> event.source().get().formatLine())
                .collect(Collectors.joining());
        if (text.isEmpty()) {
            return;
        }
        try {
            // An fsync would compete with a new leader's first commits, so the kernel writes a failover back later.
            appendText(topic.getOwnFile(), text, /* isSynced= */ topic != Topic.FAILOVERS);
        } catch (UncheckedIOException e) {
            LOG.warn("{} was not updated: {}", topic.getOwnFile().getPath(), e.getMessage());
        }
    }

    /** Returns the number of new lines. */
    private long appendCopies(Topic topic, byte[] text) {
        LongHashSet hashes = copyHashesByTopic.computeIfAbsent(topic, this::loadCopyHashes);
        Map<Long, String> newLines = hashLines(text);
        newLines.keySet().removeIf(hashes::contains);
        if (!newLines.isEmpty()) {
            appendText(topic.getCopyFile(), String.join("", newLines.values()), /* isSynced= */ true);
            hashes.addAll(newLines.keySet());
        }
        return newLines.size();
    }

    private LongHashSet loadCopyHashes(Topic topic) {
        LongHashSet hashes = new LongHashSet();
        long position = 0;
        byte[] text;
        do {
            text = readNextLines(topic.getCopyFile(), position);
            hashes.addAll(hashLines(text).keySet());
            position += text.length;
        } while (text.length > 0);
        return hashes;
    }

    private static Map<Long, String> hashLines(byte[] text) {
        Map<Long, String> linesByHash = new LinkedHashMap<>();
        for (HistoryEvent event : HistoryEvent.parseLines(new String(text, UTF_8))) {
            String line = event.formatLine();
            linesByHash.put(UUID.nameUUIDFromBytes(line.getBytes(UTF_8)).getLeastSignificantBits(), line);
        }
        return linesByHash;
    }

    private void appendText(HistoryFile target, String text, boolean isSynced) {
        try (DiskFile file = disk.openFile(target.getPath())) {
            long size = file.getSize();
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            boolean isTorn = size > 0 && file.read(lastByte, size - 1) == 1 && lastByte.get(0) != '\n';
            file.write(ByteBuffer.wrap(((isTorn ? "\n" : "") + text).getBytes(UTF_8)), size);
            if (isSynced) {
                file.sync();
                disk.syncDirectory(HistoryFile.DIRECTORY);
            }
        }
    }

    private byte[] readNextLines(HistoryFile source, long position) {
        if (!disk.hasFile(source.getPath())) {
            return new byte[0];
        }
        try (DiskFile file = disk.openFile(source.getPath())) {
            byte[] bytes = new byte[Math.clamp(file.getSize() - position, 0, FORWARD_PAGE_BYTES)];
            file.read(ByteBuffer.wrap(bytes), position);
            int length = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf('\n') + 1;
            // A page without a line break is torn or damaged, and is passed as a whole.
            return length == 0 ? bytes : Arrays.copyOf(bytes, length);
        }
    }

    private Optional<Page> readLines(String path, long endPosition, int maxBytes) {
        try {
            if (!disk.hasFile(path)) {
                return Optional.of(new Page(0, new UnsafeBuffer(new byte[0])));
            }
            try (DiskFile file = disk.openFile(path)) {
                long end = endPosition == 0 ? file.getSize() : Math.min(endPosition, file.getSize());
                long start = Math.max(0, end - maxBytes);
                byte[] bytes = new byte[(int) (end - start)];
                file.read(ByteBuffer.wrap(bytes), start);
                int offset = start == 0 ? 0 : findSecondLineOffset(bytes);
                return Optional.of(new Page(start + offset, new UnsafeBuffer(bytes, offset, bytes.length - offset)));
            }
        } catch (UncheckedIOException e) {
            return Optional.empty();
        }
    }

    /** Returns 0 for a single line, so that paging advances through damage. */
    private static int findSecondLineOffset(byte[] bytes) {
        for (int offset = 1; offset < bytes.length; offset++) {
            if (bytes[offset - 1] == '\n') {
                return offset;
            }
        }
        return 0;
    }
}
