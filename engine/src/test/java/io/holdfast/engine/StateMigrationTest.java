package io.holdfast.engine;

import static io.holdfast.protocol.ClusterVersion.V4;
import static io.holdfast.protocol.ClusterVersion.V5;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.snapshot.RegionMigration;
import io.holdfast.engine.snapshot.RegionMigration.PageConverter;
import io.holdfast.engine.snapshot.SnapshotConfig;
import io.holdfast.engine.snapshot.SnapshotReader;
import io.holdfast.engine.snapshot.StateLayout;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Restarts an engine with other layouts, as if with other releases. In those the word that holds the sequence lease has another
 * encoding, which the engine's queries show.
 */
class StateMigrationTest {
    private static final int LEASE_ADDRESS = 5 * Long.BYTES;

    /** No command that follows the activation in these tests reads it. */
    private static final String REMOVED_REGION = "matching.clOrdIds.texts";

    private static final StateLayout SECOND_LAYOUT = StateLayout.CURRENT.withMigration(
            "venue", new RegionMigration(V4, convertLease(lease -> lease * 2), convertLease(lease -> lease / 2)));
    private static final StateLayout THIRD_LAYOUT = SECOND_LAYOUT.withMigration(
            "venue", new RegionMigration(V5, convertLease(lease -> lease + 7), convertLease(lease -> lease - 7)));

    private final EngineFixture fixture = new EngineFixture(1, EngineConfig.forSimulation(), V4);

    @Test
    void upgradesThroughEachLayoutInOrder() {
        restartEngine(THIRD_LAYOUT, takeSnapshot());

        assertThat(getLease()).isEqualTo(2 * EngineFixture.LEASE + 7);
    }

    @Test
    void writesThePreviousReleasesLayoutUntilTheActivation() {
        restartEngine(THIRD_LAYOUT, takeSnapshot());
        restartEngine(SECOND_LAYOUT, takeSnapshot());
        assertThat(getLease()).isEqualTo(2 * EngineFixture.LEASE);

        restartEngine(THIRD_LAYOUT, takeSnapshot());
        fixture.applyCommands(TestMessages.encodeActivation(V5));
        List<FileExtent> snapshot = takeSnapshot();
        fixture.restartEngine(createConfig(SECOND_LAYOUT));
        assertThat(fixture.loadSnapshot(snapshot))
                .isInstanceOf(SnapshotCheck.UnknownVersion.class)
                .asString()
                .contains("has layout version 3 of the region venue, expected 1 to 2");

        restartEngine(THIRD_LAYOUT, snapshot);
        assertThat(getLease()).isEqualTo(2 * EngineFixture.LEASE + 7);
    }

    @Test
    void convertsThePagesThatChangeDuringASnapshot() {
        StateLayout layout = StateLayout.CURRENT
                .withMigration(
                        "matching.orders",
                        new RegionMigration(
                                V5,
                                convertWords(word -> Long.rotateLeft(word, 9)),
                                convertWords(word -> Long.rotateRight(word, 9))))
                .withMigration(
                        "matching.orders",
                        new RegionMigration(V5, convertWords(Long::reverse), convertWords(Long::reverse)));
        EngineFixture venue = new EngineFixture(2, createConfig(layout), V4);
        RandomWorkload workload = new RandomWorkload(venue, 2);
        workload.runSteps(100);
        CompletableFuture<List<FileExtent>> pendingSnapshot = venue.startSnapshot();
        workload.runSteps(100);
        List<FileExtent> snapshot = venue.waitFor(pendingSnapshot);
        List<Object> expectedState = workload.observeState();

        assertThat(venue.restoreSnapshot(snapshot)).isTrue();
        venue.replayLog();

        assertThat(workload.observeState()).isEqualTo(expectedState);
    }

    @Test
    void freesARemovedRegionOnceTheRunningSnapshotHasIt() throws IOException {
        StateLayout layout = StateLayout.CURRENT.withRemoval(REMOVED_REGION, V5);
        restartEngine(layout, takeSnapshot());
        TestSession session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        // The used bytes exclude the first 128 KiB of each region.
        for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
            session.sendOrders(10_000);
        }
        long regionBytes = readImage(takeSnapshot()).getRegion(REMOVED_REGION).getAllocatedBytes();
        assertThat(regionBytes).isGreaterThan(10_000);
        fixture.applyCommands(TestMessages.encodeTick());
        long usedBytes = fixture.engine.getVenue().getUsedStateBytes();

        CompletableFuture<List<FileExtent>> pendingSnapshot = fixture.startSnapshot();
        fixture.applyCommands(TestMessages.encodeActivation(V5));
        assertThat(fixture.engine.getVenue().getUsedStateBytes()).isGreaterThanOrEqualTo(usedBytes);

        assertThat(readImage(fixture.waitFor(pendingSnapshot))
                        .getRegion(REMOVED_REGION)
                        .getAllocatedBytes())
                .isEqualTo(regionBytes);
        assertThat(fixture.engine.getVenue().getUsedStateBytes()).isLessThan(usedBytes - regionBytes / 2);
        List<FileExtent> snapshot = takeSnapshot();
        assertThat(readImage(snapshot).getRegionNames()).doesNotContain(REMOVED_REGION);
        restartEngine(layout, snapshot);
    }

    @Test
    void listsARegionWithoutAnOwnerUntilItsRemoval() throws IOException {
        StateLayout layout = StateLayout.CURRENT.withRegion("obsolete", V4).withRemoval("obsolete", V5);
        restartEngine(layout, takeSnapshot());
        List<FileExtent> snapshot = takeSnapshot();
        assertThat(readImage(snapshot).getRegionNames()).contains("obsolete");

        restartEngine(layout, snapshot);
        fixture.applyCommands(TestMessages.encodeActivation(V5));

        assertThat(readImage(takeSnapshot()).getRegionNames()).doesNotContain("obsolete");
    }

    private static PageConverter convertLease(LongUnaryOperator conversion) {
        return (_, page) -> page.putLong(LEASE_ADDRESS, conversion.applyAsLong(page.getLong(LEASE_ADDRESS)));
    }

    private static PageConverter convertWords(LongUnaryOperator conversion) {
        return (_, page) -> {
            for (int offset = 0; offset < PagedRegion.PAGE_SIZE; offset += Long.BYTES) {
                page.putLong(offset, conversion.applyAsLong(page.getLong(offset)));
            }
        };
    }

    private static EngineConfig createConfig(StateLayout layout) {
        EngineConfig base = EngineConfig.forSimulation();
        SnapshotConfig limits = base.snapshot();
        return new EngineConfig(
                base.allocatorFactory(),
                base.store(),
                new SnapshotConfig(limits.blockSize(), limits.bytesPerSecond(), limits.maxBacklogSize(), layout),
                base.operationsPerStep(),
                base.maxMessagesPerRead(),
                base.runsWarmUp());
    }

    private long getLease() {
        return fixture.engine.getVenue().getSequenceLease();
    }

    /** An engine reuses its last snapshot unless it has applied an entry since. */
    private List<FileExtent> takeSnapshot() {
        fixture.applyCommands(TestMessages.encodeTick());
        return fixture.takeSnapshot();
    }

    private void restartEngine(StateLayout layout, List<FileExtent> snapshot) {
        fixture.restartEngine(createConfig(layout));
        assertThat(fixture.loadSnapshot(snapshot)).isEqualTo(SnapshotCheck.INTACT);
    }

    private StateMemory readImage(List<FileExtent> snapshot) throws IOException {
        StateMemory memory = StateMemory.onHeap(4096);
        SnapshotReader reader = new SnapshotReader(
                fixture.node.getDisk(), EngineConfig.forSimulation().snapshot(), memory, snapshot.getFirst());
        reader.readRegionNames();
        reader.readPart(0, 1);
        return memory;
    }
}
