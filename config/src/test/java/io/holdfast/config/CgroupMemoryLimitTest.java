package io.holdfast.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CgroupMemoryLimitTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"4096, max, 4096", "4096, 8192, 4096", "max, 8192, 8192", "max, max, 9223372036854775807"})
    void readsTheLowestLimitOfAServiceAndItsSlice(String sliceLimit, String serviceLimit, long expectedBytes)
            throws IOException {
        writeFile("cgroup", "0::/venue.slice/matcher.service");
        writeFile("mountinfo", "30 20 0:26 / " + directory.resolve("mount") + " rw shared:4 - cgroup2 cgroup2 rw");
        writeFile("mount/venue.slice/memory.max", sliceLimit);
        writeFile("mount/venue.slice/matcher.service/memory.max", serviceLimit);

        assertThat(CgroupMemoryLimit.readLimitBytes(directory)).isEqualTo(expectedBytes);
    }

    @Test
    void readsAVersion1HierarchyThatIsMountedAtTheContainersCgroup() throws IOException {
        writeFile("cgroup", "5:cpu,cpuacct:/other\n4:memory:/container/matcher");
        writeFile("mountinfo", "30 20 0:26 /container " + directory.resolve("mount") + " rw - cgroup cgroup rw,memory");
        writeFile("mount/memory.limit_in_bytes", "4096");
        writeFile("mount/matcher/memory.limit_in_bytes", "9223372036854771712");

        assertThat(CgroupMemoryLimit.readLimitBytes(directory)).isEqualTo(4096);
    }

    @Test
    void findsNoLimitWithoutCgroups() {
        assertThat(CgroupMemoryLimit.readLimitBytes(directory)).isEqualTo(Long.MAX_VALUE);
    }

    private void writeFile(String name, String line) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        Files.writeString(directory.resolve(name), line + "\n");
    }
}
