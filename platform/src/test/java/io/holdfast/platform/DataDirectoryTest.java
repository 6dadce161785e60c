package io.holdfast.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.DataDirectory.Origin;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class DataDirectoryTest {
    private static final NodeId NODE = NodeId.ofMatcher(1);

    private final SimulatedDisk disk = new SimulatedDisk(1);

    @Test
    void formattingSurvivesAPowerLossAndHappensOnce() {
        DataDirectory.format(disk, "venue", NODE);
        disk.losePower();
        assertThat(DataDirectory.open(disk, "venue", NODE)).isEqualTo(Origin.FORMATTED);
        assertThatThrownBy(() -> DataDirectory.format(disk, "venue", NODE)).hasMessageContaining("already formatted");
    }

    @Test
    void anEmptyDirectoryStaysAReplacement() {
        assertThat(DataDirectory.open(disk, "venue", NODE)).isEqualTo(Origin.REPLACEMENT);
        assertThat(DataDirectory.open(disk, "venue", NODE)).isEqualTo(Origin.REPLACEMENT);
        assertThatThrownBy(() -> DataDirectory.format(disk, "venue", NODE)).isInstanceOf(DataDirectoryException.class);
    }

    @Test
    void refusesAnotherClusterOrNode() {
        DataDirectory.format(disk, "venue", NODE);
        assertThatThrownBy(() -> DataDirectory.open(disk, "staging", NODE))
                .hasMessage("the data directory belongs to cluster venue, expected staging");
        assertThatThrownBy(() -> DataDirectory.open(disk, "venue", NodeId.ofGateway(1)))
                .hasMessage("the data directory belongs to node matcher-1, expected gateway-1");
    }

    @Test
    void refusesAnUnknownVersion() {
        disk.openFile(DataDirectory.IDENTITY_FILE).write(ByteBuffer.wrap("format_version=2\n".getBytes(UTF_8)), 0);
        assertThatThrownBy(() -> DataDirectory.open(disk, "venue", NODE))
                .hasMessage("the data directory has format version 2, expected 1");
    }

    @Test
    void refusesEveryCorruptByte() {
        DataDirectory.format(disk, "venue", NODE);
        SimulatedDisk.Image image = disk.captureImage();
        long size = disk.openFile(DataDirectory.IDENTITY_FILE).getSize();
        for (long position = 0; position < size; position++) {
            disk.restoreImage(image);
            disk.corruptByte(DataDirectory.IDENTITY_FILE, position);
            assertThatThrownBy(() -> DataDirectory.open(disk, "venue", NODE))
                    .isInstanceOf(DataDirectoryException.class);
        }
    }
}
