package io.holdfast.admin;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** The two files of a node's flight recorder. They have the lines of a history file, but are bounded and never copied. */
public final class FlightLog {
    /** The ListHistory topic of the current file. That of the previous one follows. */
    public static final short FIRST_TOPIC_NUMBER = 128;

    public static final List<String> PATHS =
            List.of(HistoryFile.DIRECTORY + "/flight.v1", HistoryFile.DIRECTORY + "/flight.previous.v1");

    static final long MAX_FILE_BYTES = 2 << 20;

    private FlightLog() {}

    /** Appends without an fsync, which would compete with the log's. It blocks, and throws UncheckedIOException. */
    public static void appendEvents(Disk disk, List<HistoryEvent> events) {
        byte[] text = events.stream()
                .map(HistoryEvent::formatLine)
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
        try (DiskFile file = disk.openFile(PATHS.getFirst())) {
            if (file.getSize() + text.length <= MAX_FILE_BYTES) {
                file.write(ByteBuffer.wrap(text), file.getSize());
                return;
            }
        }
        disk.renameFile(PATHS.getFirst(), PATHS.getLast());
        try (DiskFile file = disk.openFile(PATHS.getFirst())) {
            file.write(ByteBuffer.wrap(text), 0);
        }
    }
}
