package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.protocol.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompressedImageTest {
    private static final int BLOCK_SIZE =
            EngineConfig.forSimulation().snapshot().blockSize();
    private static final int GROUP_SIZE = 33 * BLOCK_SIZE;

    private final EngineFixture fixture = new EngineFixture(5, EngineConfig.forSimulation(), ClusterVersion.V2);
    private final SimulatedDisk disk = fixture.node.getDisk();
    private final RandomWorkload workload = new RandomWorkload(fixture, 5);
    private long uncompressedLength;
    private List<FileExtent> snapshot;
    private FileExtent image;

    @BeforeEach
    void takeSnapshots() {
        TestSession session = fixture.addSession("LARGE");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(12_000);
        uncompressedLength = fixture.takeSnapshot().getFirst().length();
        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V3));
        snapshot = fixture.takeSnapshot();
        image = snapshot.getFirst();
        assertThat(image.length()).isGreaterThan(2L * GROUP_SIZE);
    }

    @Test
    void compressesOnlyOnceEveryMatcherCanReadIt() {
        assertThat(image.length()).isLessThan(uncompressedLength / 2);
        assertThat(fixture.engine.getVenue().estimateImageBytes()).isEqualTo(image.length());
    }

    @Test
    void expectsLaterOrdersToCompressToo() {
        long usedBytes = fixture.engine.getVenue().getUsedStateBytes();
        TestSession session = fixture.addSession("LATER");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(12_000);
        long growthBytes = fixture.engine.getVenue().getUsedStateBytes() - usedBytes;

        assertThat(fixture.engine.getVenue().estimateImageBytes())
                .isBetween(fixture.takeSnapshot().getFirst().length() * 9 / 10, image.length() + growthBytes * 2 / 3);
    }

    @Test
    void loadsAndRepairsOneDamagedBlockOfEachGroup() {
        workload.runSteps(50);
        List<Object> expectedState = workload.observeState();

        for (int groupOffset = 0; groupOffset < GROUP_SIZE; groupOffset += BLOCK_SIZE) {
            int damagedCount = 0;
            for (long position = groupOffset; position < image.length(); position += GROUP_SIZE) {
                disk.markBadBlock(image.path(), position);
                damagedCount++;
            }

            assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
            fixture.replayLog();
            assertThat(workload.observeState()).isEqualTo(expectedState);
            assertThat(fixture.scrubFiles()).isLessThanOrEqualTo(damagedCount);
        }

        assertThat(fixture.engine.getStorageCounters().image().getRepairedCount())
                .isEqualTo(image.length() / BLOCK_SIZE);
    }

    @Test
    void refusesTwoDamagedBlocksOfALaterGroup() {
        disk.flipBit(image.path(), GROUP_SIZE + 100, 0);
        disk.flipBit(image.path(), GROUP_SIZE + BLOCK_SIZE + 100, 0);

        assertThat(fixture.loadSnapshot(snapshot)).isInstanceOf(SnapshotCheck.Damaged.class);
    }

    /** A crash after a second, longer write of one image leaves the first one's length in the checkpoint. */
    @Test
    void refusesEveryShorterExtent() {
        for (long length = BLOCK_SIZE; length < image.length(); length += BLOCK_SIZE) {
            List<FileExtent> extents = new ArrayList<>(snapshot);
            extents.set(0, new FileExtent(image.path(), length));

            assertThat(fixture.loadSnapshot(extents)).as("length %d", length).isInstanceOf(SnapshotCheck.Damaged.class);
        }
    }
}
