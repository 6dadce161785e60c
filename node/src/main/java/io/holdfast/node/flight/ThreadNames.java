package io.holdfast.node.flight;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The names that Linux has for threads. */
public final class ThreadNames {
    private ThreadNames() {}

    /** Returns an empty string if the thread of {@code threadDirectory}, which is below /proc, has ended. */
    public static String readName(Path threadDirectory) {
        try {
            return Files.readString(threadDirectory.resolve("comm")).strip();
        } catch (IOException e) {
            return "";
        }
    }
}
