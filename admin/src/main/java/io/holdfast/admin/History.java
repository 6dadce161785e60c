package io.holdfast.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's append-only files under {@code history/}. Nothing waits for them, and their failure never stops the node. */
public final class History {
    /** A time without commits counts as an outage from this length on. */
    public static final long MIN_OUTAGE_NS = 1_000_000_000L;

    private static final Logger LOG = LoggerFactory.getLogger(History.class);
    private static final String DIRECTORY = "history";
    /** Bounds the memory of a node whose disk hangs. */
    private static final int MAX_QUEUED_EVENT_COUNT = 16_384;

    private static final int MAX_PENDING_READ_COUNT = 16;

    /** One file. The order is that of the topic numbers of ListHistory. */
    public enum Topic {
        COMMANDS,
        OUTAGES,
        FAILOVERS;

        public short getNumber() {
            return (short) List.of(values()).indexOf(this);
        }

        private String getPath() {
            return DIRECTORY + "/" + name().toLowerCase(Locale.ROOT) + ".v1";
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
    void readPage(Topic topic, long endPosition, int maxBytes, Consumer<Optional<Page>> onPage) {
        if (pendingReadCount == MAX_PENDING_READ_COUNT) {
            onPage.accept(Optional.empty());
            return;
        }
        pendingReadCount++;
        worker.submit(new ResultTask<>(() -> readLines(topic.getPath(), endPosition, maxBytes), page -> {
            pendingReadCount--;
            onPage.accept(page);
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
        try (DiskFile file = disk.openFile(topic.getPath())) {
            long size = file.getSize();
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            boolean isTorn = size > 0 && file.read(lastByte, size - 1) == 1 && lastByte.get(0) != '\n';
            file.write(ByteBuffer.wrap(((isTorn ? "\n" : "") + text).getBytes(UTF_8)), size);
            // An fsync would compete with a new leader's first commits, so the kernel writes a failover back later.
            if (topic != Topic.FAILOVERS) {
                file.sync();
                disk.syncDirectory(DIRECTORY);
            }
        } catch (UncheckedIOException e) {
            LOG.warn("{} was not updated: {}", topic.getPath(), e.getMessage());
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
