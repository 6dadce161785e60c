package io.holdfast.node.flight;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/** Reads from Linux for how long one thread has waited for a core. It allocates nothing. */
final class RunQueueTimer {
    private final RandomAccessFile file;
    private final byte[] text = new byte[64];
    private long totalNs;

    /** The file stays open until the process ends. */
    RunQueueTimer(Path threadDirectory) throws IOException {
        file = new RandomAccessFile(threadDirectory.resolve("schedstat").toFile(), "r");
        takeDelayNs();
    }

    /** Returns the sum of the waits that have ended since the last call, or 0 once the thread has ended. */
    long takeDelayNs() {
        long previousNs = totalNs;
        try {
            file.seek(0);
            int length = file.read(text);
            int fieldIndex = 0;
            totalNs = 0;
            for (int offset = 0; offset < length; offset++) {
                if (text[offset] == ' ') {
                    fieldIndex++;
                } else if (fieldIndex == 1) {
                    totalNs = 10 * totalNs + (text[offset] - '0');
                }
            }
        } catch (IOException e) {
            return 0;
        }
        return Math.max(0, totalNs - previousNs);
    }
}
