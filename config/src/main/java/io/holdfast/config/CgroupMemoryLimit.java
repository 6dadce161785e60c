package io.holdfast.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the lowest memory limit of a process's cgroup and its ancestors, such as a systemd slice. The JDK reads only the process's own. */
final class CgroupMemoryLimit {
    // Fields of a line of mountinfo.
    private static final int ROOT_INDEX = 3;
    private static final int MOUNT_POINT_INDEX = 4;

    private CgroupMemoryLimit() {}

    /** Returns {@code Long.MAX_VALUE} without a limit. {@code processDirectory} is /proc/self, or has the same files. */
    static long readLimitBytes(Path processDirectory) {
        long limitBytes = Long.MAX_VALUE;
        for (String membership : readLines(processDirectory.resolve("cgroup"))) {
            // The hierarchy's ID, its controllers, of which version 2 lists none, and the cgroup's path.
            String[] fields = membership.split(":", 3);
            boolean isVersion2 = fields[1].isEmpty();
            if (isVersion2 || List.of(fields[1].split(",", -1)).contains("memory")) {
                for (String mount : readLines(processDirectory.resolve("mountinfo"))) {
                    if (mount.contains(isVersion2 ? " - cgroup2 " : " - cgroup ")) {
                        String fileName = isVersion2 ? "memory.max" : "memory.limit_in_bytes";
                        limitBytes = Math.min(limitBytes, readMountLimit(mount, Path.of(fields[2]), fileName));
                    }
                }
            }
        }
        return limitBytes;
    }

    /** A container's mount starts at its own cgroup, which hides the ancestors. */
    private static long readMountLimit(String mount, Path cgroup, String fileName) {
        String[] fields = mount.split(" ", -1);
        Path root = Path.of(fields[ROOT_INDEX]);
        long limitBytes = Long.MAX_VALUE;
        for (Path ancestor = cgroup; ancestor != null && ancestor.startsWith(root); ancestor = ancestor.getParent()) {
            Path directory = Path.of(fields[MOUNT_POINT_INDEX]).resolve(root.relativize(ancestor));
            for (String value : readLines(directory.resolve(fileName))) {
                if (value.matches("\\d{1,18}")) {
                    limitBytes = Math.min(limitBytes, Long.parseLong(value));
                }
            }
        }
        return limitBytes;
    }

    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            // The root cgroup has no limit file, and other systems than Linux have none of these files.
            return List.of();
        }
    }
}
