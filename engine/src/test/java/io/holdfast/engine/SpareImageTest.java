package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.snapshot.SpareImage;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpareImageTest {
    private final EngineFixture fixture = new EngineFixture(5);
    private final SimulatedDisk disk = fixture.node.getDisk();
    private final RandomWorkload workload = new RandomWorkload(fixture, 5);
    private List<FileExtent> snapshot;
    private List<Object> expectedState;

    @BeforeEach
    void takeTwoLargeSnapshots() {
        TestSession session = fixture.addSession("LARGE");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(10_000);
        session.sendOrders(10_000);
        fixture.takeSnapshot();
        session.sendOrders(1000);
        snapshot = fixture.takeSnapshot();
        workload.runSteps(30);
        fixture.runFor(10_000_000);
        expectedState = workload.observeState();
        assertThat(disk.hasFile(SpareImage.PATH)).isTrue();
    }

    @Test
    void writesTheNextImageOverTheObsoleteOne() {
        List<FileExtent> nextSnapshot = fixture.waitFor(fixture.startSnapshot());

        assertThat(disk.hasFile(SpareImage.PATH)).isFalse();
        assertRestoresAfterPowerLoss(nextSnapshot);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 20, 50})
    void keepsTheCurrentImageThroughAPowerLossDuringTheWrite(int delayMs) {
        fixture.engine.startSnapshot(fixture.engine.getAppliedIndex(), _ -> {});
        fixture.runFor(delayMs * 1_000_000L);

        assertRestoresAfterPowerLoss(snapshot);
    }

    @Test
    void givesItsSpaceToADownload() {
        disk.setCapacityBytes(disk.getUsedBytes());
        long spareBytes = disk.getFileSize(SpareImage.PATH);
        CompletableFuture<List<FileExtent>> heldFiles = new CompletableFuture<>();

        fixture.engine.prepareDownload(snapshot, heldFiles::complete);
        fixture.waitFor(heldFiles);

        assertThat(disk.getUsableBytes()).isGreaterThan(spareBytes * 9 / 10);
    }

    private void assertRestoresAfterPowerLoss(List<FileExtent> extents) {

        fixture.node.powerOff();
        fixture.node.start();

        assertThat(fixture.restoreAndScrub(extents)).isTrue();
        fixture.replayLog();
        assertThat(workload.observeState()).isEqualTo(expectedState);
    }
}
