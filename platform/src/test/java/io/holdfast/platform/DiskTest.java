package io.holdfast.platform;

import static io.holdfast.platform.DiskFile.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.holdfast.platform.simulation.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class DiskTest {
    private Path directory;
    private FileDisk disk;

    @BeforeEach
    void openDisk(@TempDir Path parent) {
        directory = parent.resolve("data");
        disk = new FileDisk(directory);
    }

    @AfterEach
    void closeDisk() {
        disk.close();
    }

    @Test
    void simulatedDiskAgreesWithTheFileSystem() {
        assertThat(runRandomOperations(new SimulatedDisk(1))).isEqualTo(runRandomOperations(disk));
    }

    @Test
    void renamesFileIntoSubdirectoryOnAnotherFileSystem() throws IOException {
        Path memoryDirectory = Path.of("/dev/shm");
        assumeTrue(Files.isWritable(memoryDirectory));
        Path volume = Files.createTempDirectory(memoryDirectory, "holdfast-");
        try {
            Files.createSymbolicLink(directory.resolve("state"), volume);
            Files.writeString(volume.resolve("target"), "old content");
            Files.writeString(directory.resolve("source"), "new");

            disk.renameFile("source", "state/target");

            assertThat(volume.resolve("target")).hasContent("new");
            assertThat(disk.listFiles("state")).containsExactly("target");
            assertThat(disk.hasFile("source")).isFalse();
        } finally {
            IoUtil.delete(volume.toFile(), false);
        }
    }

    @Test
    void readsADirectFileUpToAnUnalignedEnd() {
        ByteBuffer buffer = ByteBuffer.allocateDirect(4 * BLOCK_SIZE).alignedSlice(BLOCK_SIZE);
        try (DiskFile file = disk.openDirectFile("log/0")) {
            file.write(buffer.put(BLOCK_SIZE, (byte) 7).limit(2 * BLOCK_SIZE), 0);
            file.truncate(BLOCK_SIZE + 10);
            assertThat(file.read(buffer.clear().put(BLOCK_SIZE, (byte) 0), 0)).isEqualTo(BLOCK_SIZE + 10);
            assertThat(buffer.get(BLOCK_SIZE)).isEqualTo((byte) 7);
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void removesTheNameOfALargeFileAtOnceAndKeepsLinkedContent() throws IOException {
        int size = 8 << 20;
        for (String path : List.of("single", "linked")) {
            try (DiskFile file = disk.openFile(path)) {
                file.write(ByteBuffer.allocate(size), 0);
            }
        }
        Path backup = Files.createLink(directory.resolveSibling("backup"), directory.resolve("linked"));
        Path target = Files.copy(backup, directory.resolveSibling("target"));
        Files.createSymbolicLink(directory.resolve("symbolic"), target);
        assertThat(List.of("single", "linked", "symbolic"))
                .filteredOn(disk::isShared)
                .containsExactly("linked", "symbolic");
        try (DiskFile single = disk.openFile("single")) {
            disk.deleteFile("symbolic");
            disk.deleteFile("linked");
            disk.deleteFile("single");
            assertThat(disk.listFiles("")).doesNotContain("single", "linked", "symbolic");
            while (single.getSize() == size) {
                Thread.onSpinWait();
            }
        }
        assertThat(backup).hasSize(size);
        assertThat(target).hasSize(size);
    }

    /** A symbolic link to itself makes stat fail with ELOOP, which takes the same path through the JDK as EIO. */
    @Test
    void neverReportsAFailedStatAsAnAbsentFile() throws IOException {
        disk.openFile("raft/0.log").close();
        Files.createSymbolicLink(directory.resolve("raft/checkpoint"), Path.of("checkpoint"));

        assertThatThrownBy(() -> disk.hasFile("raft/checkpoint")).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> disk.listFiles("raft")).hasMessageContaining("raft/checkpoint");
        assertThatThrownBy(disk::dropPageCache).hasMessageContaining("raft/checkpoint");
        assertThatThrownBy(disk::getUsedBytes).hasMessageContaining("raft/checkpoint");
        assertThat(disk.hasFile("raft/absent")).isFalse();
        assertThat(disk.hasFile("raft/0.log/absent")).isFalse();
        assertThat(disk.listFiles("absent")).isEmpty();
    }

    @Test
    void leaksNoNativeMemoryForDirectIoWithAHeapBuffer() throws IOException {
        int transferCount = 512;
        ByteBuffer source = ByteBuffer.allocate(1 << 20).put(BLOCK_SIZE, (byte) 7);
        ByteBuffer target = ByteBuffer.allocate(source.capacity());
        long initialBytes = readResidentBytes();
        try (DiskFile file = disk.openDirectFile("checkpoint")) {
            file.write(source, 0);
            for (int i = 0; i < transferCount; i++) {
                assertThat(file.read(target.clear(), 0)).isEqualTo(source.capacity());
            }
        }

        assertThat(target.flip()).isEqualTo(source.flip());
        assertThat(readResidentBytes() - initialBytes).isLessThan((long) transferCount * source.capacity() / 2);
    }

    @Test
    void createsOwnerOnlyFiles() throws IOException {
        disk.openFile("log/0").close();
        assertThat(getMode(directory)).isEqualTo("rwx------");
        assertThat(getMode(directory.resolve("log"))).isEqualTo("rwx------");
        assertThat(getMode(directory.resolve("log/0"))).isEqualTo("rw-------");
    }

    @Test
    void locksTheDirectoryUntilClosed() {
        assertThatThrownBy(() -> new FileDisk(directory)).hasMessageContaining("is in use");
        disk.close();
        disk = new FileDisk(directory);
    }

    @Test
    void refusesAPathOutsideTheDirectory() {
        assertThatThrownBy(() -> disk.openFile("../other")).hasMessageContaining("outside the data directory");
    }

    private static long readResidentBytes() throws IOException {
        return 1024
                * Long.parseLong(
                        Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*VmRSS:\\s*(\\d+).*", "$1"));
    }

    private static String getMode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    /** Returns all that the operations observed. */
    private static List<Object> runRandomOperations(Disk target) {
        SplittableRandom random = new SplittableRandom(1);
        List<String> paths = List.of("a", "b", "log/a", "log/b");
        List<Object> observations = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            String path = paths.get(random.nextInt(paths.size()));
            byte[] bytes = new byte[random.nextInt(1, 3 * BLOCK_SIZE)];
            random.nextBytes(bytes);
            int position = random.nextInt(3 * BLOCK_SIZE);
            try (DiskFile file = target.openFile(path)) {
                switch (random.nextInt(10)) {
                    case 0 -> target.deleteFile(path);
                    case 1 -> target.renameFile(path, paths.get(random.nextInt(paths.size())));
                    case 2 -> file.truncate(position);
                    case 3, 4, 5 -> file.write(ByteBuffer.wrap(bytes), position);
                    default -> observations.add(file.read(ByteBuffer.wrap(bytes), position));
                }
                observations.add(List.of(ByteBuffer.wrap(bytes), file.getSize(), target.hasFile(path)));
                observations.add(List.of(target.listFiles(""), target.listFiles("log")));
            }
        }
        return observations;
    }
}
