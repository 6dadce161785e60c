package io.holdfast.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.DataDirectory.Origin;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class DataDirectoryTest {
    private static final NodeId NODE = NodeId.ofMatcher(1);
    private static final long FORMAT_ID = 77;

    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final DataDirectory directory = new DataDirectory(disk, "venue", 3, NODE, Generations.INITIAL);

    @Test
    void formattingSurvivesAPowerLossAndHappensOnce() {
        directory.format(FORMAT_ID, () -> {});
        disk.losePower();
        assertThat(directory.open(() -> {})).isEqualTo(Origin.FORMATTED);
        assertThatThrownBy(() -> directory.format(FORMAT_ID, () -> {})).hasMessageContaining("already formatted");
    }

    @Test
    void anEmptyDirectoryStaysAReplacement() {
        assertThat(directory.open(() -> {})).isEqualTo(Origin.REPLACEMENT);
        assertThat(directory.open(() -> {})).isEqualTo(Origin.REPLACEMENT);
        assertThatThrownBy(() -> directory.format(FORMAT_ID, () -> {})).isInstanceOf(DataDirectoryException.class);
    }

    @Test
    void refusesAnotherClusterOrNode() {
        directory.format(FORMAT_ID, () -> {});
        assertThatThrownBy(() -> new DataDirectory(disk, "staging", 3, NODE, Generations.INITIAL).open(() -> {}))
                .hasMessage("the data directory belongs to cluster venue, expected staging");
        assertThatThrownBy(() ->
                        new DataDirectory(disk, "venue", 3, NodeId.ofGateway(1), Generations.INITIAL).open(() -> {}))
                .hasMessage("the data directory belongs to node matcher-1, expected gateway-1");
    }

    @Test
    void refusesAnotherMatcherCount() {
        directory.format(FORMAT_ID, () -> {});
        assertThatThrownBy(() -> new DataDirectory(disk, "venue", 1, NODE, Generations.INITIAL).open(() -> {}))
                .hasMessageContaining("matcher count of 3, but cluster.toml lists 1");
    }

    @Test
    void refusesAnUnknownVersionDespiteAnIntactCopy() {
        directory.format(FORMAT_ID, () -> {});
        writeIdentity("format_version=5\nnew_field=1\n");
        assertThatThrownBy(() -> directory.open(() -> {}))
                .isInstanceOf(UnsupportedVersionException.class)
                .hasMessageStartingWith("the file identity has format version 5, expected 1 to 4");
    }

    @Test
    void migratesVersionOneOnceAndRecordsTheMatcherCount() {
        writeIdentity("format_version=1\ncluster_id=venue\nnode=matcher-1\norigin=FORMATTED\n");
        AtomicInteger migrationCount = new AtomicInteger();
        assertThat(directory.open(migrationCount::incrementAndGet)).isEqualTo(Origin.FORMATTED);
        assertThat(directory.open(migrationCount::incrementAndGet)).isEqualTo(Origin.FORMATTED);
        assertThat(migrationCount).hasValue(1);
        assertThatThrownBy(() -> new DataDirectory(disk, "venue", 5, NODE, Generations.INITIAL).open(() -> {}))
                .isInstanceOf(DataDirectoryException.class);
    }

    @Test
    void keepsVersionTwoInLegacyClusterSoThatItCanRollBack() {
        directory.open(() -> {});
        directory.updateIdentity(FormatIds.ofLegacyCluster(3), Generations.INITIAL);

        ByteBuffer bytes = ByteBuffer.allocate((int) disk.getFileSize(DataDirectory.IDENTITY_FILE));
        try (DiskFile file = disk.openFile(DataDirectory.IDENTITY_FILE)) {
            file.read(bytes, 0);
        }
        assertThat(new String(bytes.array(), UTF_8)).matches("""
                        format_version=2
                        cluster_id=venue
                        node=matcher-1
                        origin=REPLACEMENT
                        matcher_count=3
                        checksum=\\d+
                        """);
        DataDirectory reopened = new DataDirectory(disk, "venue", 3, NODE, Generations.INITIAL);
        reopened.open(() -> {});
        assertThat(reopened.getFormatIds()).isEqualTo(FormatIds.ofLegacyCluster(3));
    }

    @Test
    void repairsEveryFlippedBitAndRefusesDamageToBothCopies() {
        directory.format(FORMAT_ID, () -> {});
        SimulatedDisk.Image image = disk.captureImage();
        for (int bitOffset = 0; bitOffset < disk.getFileSize(DataDirectory.IDENTITY_FILE) * Byte.SIZE; bitOffset++) {
            List<String> paths = List.of(DataDirectory.IDENTITY_FILE, DataDirectory.IDENTITY_COPY_FILE);
            for (String path : paths) {
                disk.flipBit(path, bitOffset / Byte.SIZE, bitOffset % Byte.SIZE);
                assertThat(directory.open(() -> {})).isEqualTo(Origin.FORMATTED);
            }
            for (String path : paths) {
                disk.flipBit(path, bitOffset / Byte.SIZE, bitOffset % Byte.SIZE);
            }
            assertThatThrownBy(() -> directory.open(() -> {})).hasMessageContaining(DataDirectory.IDENTITY_FILE);
            disk.restoreImage(image);
        }
    }

    @Test
    void restoresAMissingIdentity() {
        directory.format(FORMAT_ID, () -> {});
        disk.deleteFile(DataDirectory.IDENTITY_FILE);
        assertThat(directory.open(() -> {})).isEqualTo(Origin.FORMATTED);
        assertThat(disk.hasFile(DataDirectory.IDENTITY_FILE)).isTrue();
    }

    @Test
    void reportsAReadErrorAsSuch() {
        directory.format(FORMAT_ID, () -> {});
        disk.getFaults().failOperations(DiskFaults.PERSISTENT, "");
        assertThatThrownBy(() -> directory.open(() -> {})).isInstanceOf(UncheckedIOException.class);
        disk.getFaults().clearFailures();
        assertThat(directory.open(() -> {})).isEqualTo(Origin.FORMATTED);
    }

    @Test
    void acceptsAnotherMatcherCountOnlyUntilReplacementHasJoinedCluster() {
        new DataDirectory(disk, "venue", 5, NODE, Generations.INITIAL).open(() -> {});

        assertThat(directory.open(() -> {})).isEqualTo(Origin.REPLACEMENT);
        assertThat(directory.getFormatIds()).isEqualTo(FormatIds.ofUnknown(3));

        directory.updateIdentity(FormatIds.ofLegacyCluster(3), Generations.INITIAL);
        assertThatThrownBy(() -> new DataDirectory(disk, "venue", 5, NODE, Generations.INITIAL).open(() -> {}))
                .hasMessageContaining("matcher count of 3, but cluster.toml lists 5");
    }

    private void writeIdentity(String text) {
        try (DiskFile file = disk.openFile(DataDirectory.IDENTITY_FILE)) {
            file.truncate(0);
            file.write(ByteBuffer.wrap(text.getBytes(UTF_8)), 0);
            file.sync();
        }
    }
}
