package io.holdfast.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.protocol.ClusterVersion;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Uncompressed snapshot images that are damaged, and files that another release wrote. */
class SnapshotDamageTest {
    private static final int BLOCK_SIZE =
            EngineConfig.forSimulation().snapshot().blockSize();
    private static final int VERSION_OFFSET = 8;
    private static final int ENTRY_HEADER_SIZE = 16;

    private final EngineFixture fixture = new EngineFixture(5, EngineConfig.forSimulation(), ClusterVersion.V2);
    private final SimulatedDisk disk = fixture.node.getDisk();
    private final RandomWorkload workload = new RandomWorkload(fixture, 5);
    private List<FileExtent> snapshot;
    private FileExtent image;

    @BeforeEach
    void takeSnapshot() {
        workload.runSteps(150);
        snapshot = fixture.takeSnapshot();
        image = snapshot.getFirst();
    }

    @Test
    void rebuildsAnyOneBlockFromParity() {
        assertThat(image.length() / BLOCK_SIZE).as("more than one parity group").isGreaterThan(33);
        List<Object> expectedState = workload.observeState();
        ByteBuffer expectedImage = readFile(image.path());
        for (long position = 0; position < image.length(); position += BLOCK_SIZE) {
            if (position + BLOCK_SIZE == image.length()) {
                disk.truncateFile(image.path(), position + 1);
            } else if (position / BLOCK_SIZE % 2 == 0) {
                disk.flipBit(image.path(), position + position / BLOCK_SIZE, 1);
            } else {
                disk.markBadBlock(image.path(), position);
            }

            assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
            assertThat(workload.observeState()).isEqualTo(expectedState);
            fixture.scrubFiles();
            assertThat(readFile(image.path())).isEqualTo(expectedImage);
        }
        assertThat(fixture.engine.getStorageCounters().image().getRepairedCount())
                .isEqualTo(image.length() / BLOCK_SIZE);
    }

    @Test
    void refusesTwoDamagedBlocksOfOneGroup() {
        damageTwoBlocks();

        assertRefused(SnapshotCheck.Damaged.class, image.path());
    }

    @Test
    void replacesImageThatParityCannotRepair() {
        damageTwoBlocks();

        assertThat(fixture.scrubFiles()).isOne();
        assertThat(fixture.restoreAndScrub(fixture.takeSnapshot())).isTrue();
        assertThat(fixture.engine.getStorageCounters().image().getUnrepairedCount())
                .isZero();
    }

    /** A crash during the second write leaves such a file, and a peer's download across it gets one. */
    @Test
    void neverLoadsPagesFromTwoWritesOfOneImage() {
        ByteBuffer firstImage = readFile(image.path());
        damageTwoBlocks();
        fixture.scrubFiles();
        CompletableFuture<List<FileExtent>> rewrite = fixture.startSnapshot();
        // The pages that these steps change come first in the second image.
        workload.runSteps(20);
        assertThat(fixture.waitFor(rewrite).getFirst()).isEqualTo(image);
        ByteBuffer secondImage = readFile(image.path());

        for (int length = BLOCK_SIZE; length < image.length() - BLOCK_SIZE; length += BLOCK_SIZE) {
            writeFile(image.path(), firstImage.duplicate());
            writeFile(image.path(), secondImage.slice(0, length));

            assertThat(fixture.loadSnapshot(snapshot))
                    .as("%d bytes of the second image", length)
                    .isInstanceOf(SnapshotCheck.Damaged.class);
        }
    }

    @Test
    void doesNotOfferImageThatCannotBeReadBack() {
        workload.runSteps(5);
        disk.getFaults().failOperations(DiskFaults.PERSISTENT, "state/snapshot-", DiskOperation.READ);
        assertThat(fixture.waitFor(fixture.startSnapshot())).isEmpty();
        fixture.runFor(10_000_000);
        assertThat(disk.listAllFiles())
                .filteredOn(path -> path.contains("snapshot-"))
                .containsExactly(image.path());

        disk.getFaults().clearFailures();
        assertThat(fixture.restoreAndScrub(fixture.takeSnapshot())).isTrue();
    }

    @Test
    void refusesUnknownImageVersion() {
        editFirstBlock(block -> block.putInt(VERSION_OFFSET, 4));

        assertRefused(SnapshotCheck.UnknownVersion.class, image.path() + " has format version 4");
    }

    @Test
    void refusesUnknownSegmentVersion() {
        String path = snapshot.getLast().path();
        writeFile(path, readFile(path).putInt(VERSION_OFFSET, 2));

        assertRefused(SnapshotCheck.UnknownVersion.class, path + " has format version 2");
    }

    @Test
    void refusesUnknownRegion() {
        editFirstBlock(block -> block.put(findText(block, "matching.orders"), (byte) 'M'));

        assertRefused(SnapshotCheck.UnknownVersion.class, image.path() + " has the unknown region Matching.orders");
    }

    @Test
    void refusesUnknownLayoutVersion() {
        editFirstBlock(block -> block.putLong(findText(block, "matching.orders") - ENTRY_HEADER_SIZE, -9));

        assertRefused(SnapshotCheck.UnknownVersion.class, "layout version 9 of the region matching.orders");
    }

    private void assertRefused(Class<? extends SnapshotCheck> expectedType, String expectedText) {
        // A successful load would delete it.
        writeFile("state/obsolete.dat", ByteBuffer.allocate(1));
        Map<String, ByteBuffer> expectedFiles = readAllFiles();

        assertThat(fixture.loadSnapshot(snapshot))
                .isInstanceOf(expectedType)
                .asString()
                .contains(expectedText);

        fixture.scrubFiles();
        assertThat(readAllFiles()).isEqualTo(expectedFiles);
        assertThat(fixture.engine.getSessions().getSessionCount()).isZero();
    }

    private void damageTwoBlocks() {
        disk.flipBit(image.path(), 100, 0);
        disk.flipBit(image.path(), 2 * BLOCK_SIZE + 200, 0);
    }

    private void editFirstBlock(Consumer<ByteBuffer> edit) {
        ByteBuffer bytes = readFile(image.path());
        edit.accept(bytes);
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(Integer.BYTES, BLOCK_SIZE - Integer.BYTES));
        writeFile(image.path(), bytes.putInt(0, (int) crc.getValue()));
    }

    private static int findText(ByteBuffer bytes, String text) {
        return ISO_8859_1.decode(bytes.duplicate()).toString().indexOf(text);
    }

    private Map<String, ByteBuffer> readAllFiles() {
        return disk.listAllFiles().stream().collect(Collectors.toMap(path -> path, this::readFile));
    }

    private ByteBuffer readFile(String path) {
        try (DiskFile file = disk.openFile(path)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) file.getSize()).order(ByteOrder.LITTLE_ENDIAN);
            file.read(bytes, 0);
            return bytes.flip();
        }
    }

    private void writeFile(String path, ByteBuffer bytes) {
        try (DiskFile file = disk.openFile(path)) {
            file.write(bytes, 0);
            file.sync();
        }
    }
}
