package io.holdfast.control;

import io.holdfast.config.ConfigException;
import io.holdfast.config.file.TextFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.Supplier;

/** Lets one command at a time read and rewrite the files beside a cluster.toml. The lock ends with its process. */
public final class ConfigLock {
    private static final String FILE_NAME = ".holdfast.lock";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private ConfigLock() {}

    public static void runLocked(Path configPath, Runnable action) {
        callLocked(configPath, () -> {
            action.run();
            return true;
        });
    }

    /** Runs {@code action} with the lock, or without it if this user can change no file in that directory. */
    public static <T> T callLocked(Path configPath, Supplier<T> action) {
        Path directory = resolveDirectory(configPath);
        if (!Files.isWritable(directory)) {
            return action.get();
        }
        Path lockPath = directory.resolve(FILE_NAME);
        try (FileChannel channel = openLockFile(directory, lockPath)) {
            if (!Polling.waitUntil(() -> tryLock(channel, lockPath), TIMEOUT)) {
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        "another command has held " + lockPath + " for " + TIMEOUT.toSeconds()
                                + " s; nothing was changed");
            }
            return action.get();
        } catch (IOException e) {
            throw new ConfigException(lockPath, e);
        }
    }

    private static Path resolveDirectory(Path configPath) {
        try {
            return configPath.toRealPath().resolveSibling("");
        } catch (IOException e) {
            throw new ConfigException(configPath, e);
        }
    }

    /** Whoever may write to the directory must be able to open the file, also if root has created it. */
    private static FileChannel openLockFile(Path directory, Path lockPath) throws IOException {
        try {
            TextFiles.copyAccessRights(directory, Files.createFile(lockPath));
        } catch (FileAlreadyExistsException e) {
            // The file stays, because another command may already wait on it.
        }
        return FileChannel.open(lockPath, StandardOpenOption.WRITE);
    }

    private static boolean tryLock(FileChannel channel, Path lockPath) {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        } catch (IOException e) {
            throw new ConfigException(lockPath, e);
        }
    }
}
