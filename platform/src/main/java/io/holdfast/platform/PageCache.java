package io.holdfast.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.Path;

/** Evicts files from the Linux page cache, for which the JDK has no call. Unwritten pages stay. */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN =
            findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle ADVISE =
            findFunction("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private PageCache() {}

    /** Skips empty files, because closing the lock file would unlock it. */
    static void dropDirectory(Path directory) throws IOException {
        FileStatus.visitFiles(directory, (file, size) -> {
            if (size > 0 && hasReadPermission(file)) {
                dropFile(file);
            }
        });
    }

    private static boolean hasReadPermission(Path file) throws IOException {
        try {
            file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
            return true;
        } catch (AccessDeniedException e) {
            return false;
        }
    }

    private static void dropFile(Path file) throws IOException {
        boolean isDropped;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            int errorNumber = (int) ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
            isDropped = (int) CLOSE.invokeExact(descriptor) == 0 && errorNumber == 0;
        } catch (Throwable e) {
            throw new IOException("cannot call posix_fadvise for " + file, e);
        }
        if (!isDropped) {
            throw new IOException("posix_fadvise failed for " + file);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
