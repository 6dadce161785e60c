package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SnapshotTest {
    static LongStream getSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void replaysIdenticallyFromSnapshotTakenUnderLoad(long seed) {
        EngineFixture fixture = new EngineFixture(seed);
        RandomWorkload workload = new RandomWorkload(fixture, seed);
        for (int round = 0; round < 3; round++) {
            workload.runSteps(60);
            long snapshotIndex = fixture.engine.getAppliedIndex();
            CompletableFuture<List<FileExtent>> pending = fixture.startSnapshot();
            workload.runSteps(40);
            List<FileExtent> snapshot = fixture.waitFor(pending);
            fixture.engine.retainSnapshot(snapshot);
            List<Object> expected = workload.observeState();
            CompletableFuture<List<FileExtent>> interrupted = fixture.startSnapshot();
            fixture.runFor(seed * 50_000);
            if (round != 1) {
                fixture.node.powerOff();
                fixture.node.start();
            }

            assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
            assertThat(interrupted).isNotDone();
            assertThat(fixture.engine.getAppliedIndex()).isEqualTo(snapshotIndex);
            assertThat(fixture.node.getDisk().listAllFiles())
                    .filteredOn(path -> !isWrittenAgain(path, snapshot))
                    .containsExactlyInAnyOrderElementsOf(getPaths(snapshot));
            fixture.replayLog();
            assertThat(workload.observeState()).isEqualTo(expected);
        }
        assertThat(fixture.engine.getStorageCounters().reports().getDamagedCount())
                .isZero();
    }

    /** Tells whether the replay, or the compression that follows it, will replace the file at {@code path}. */
    private static boolean isWrittenAgain(String path, List<FileExtent> snapshot) {
        return SegmentFormat.parseSegmentIndex(path)
                        > SegmentFormat.parseSegmentIndex(snapshot.getLast().path())
                || (path.startsWith(SegmentFormat.COMPRESSED_PATH_PREFIX)
                        && getPaths(snapshot).contains(path.replace("compressed-", "reports-")));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void neverServesCorruptedBytes(long seed) {
        EngineFixture fixture = new EngineFixture(seed);
        RandomWorkload workload = new RandomWorkload(fixture, seed);
        workload.runSteps(50);
        List<FileExtent> snapshot = fixture.takeSnapshot();
        SplittableRandom random = new SplittableRandom(seed);
        int extentIndex = seed % 4 == 0 ? 0 : random.nextInt(1, snapshot.size());
        FileExtent extent = snapshot.get(extentIndex);
        fixture.node.getDisk().corruptByte(extent.path(), random.nextLong(extent.length()));

        if (fixture.loadSnapshot(snapshot) instanceof SnapshotCheck.Intact) {
            for (TestSession session : workload.sessions) {
                List<ByteBuffer> reports = session.readStoredReports();
                List<ByteBuffer> expected = workload.getRetainedReports(session);
                boolean isDamageFound =
                        fixture.engine.getStorageCounters().reports().getDamagedCount() > 0;
                assertThat(reports).isEqualTo(isDamageFound ? expected.subList(0, reports.size()) : expected);
                session.resendAll();
            }
        } else {
            assertThat(fixture.engine.getSessions().getSessionCount()).isZero();
        }
    }

    @Test
    void refusesMissingImageAndKeepsSegments() {
        EngineFixture fixture = new EngineFixture(5);
        new RandomWorkload(fixture, 5).runSteps(10);
        List<FileExtent> snapshot = fixture.takeSnapshot();
        assertThat(fixture.restoreSnapshot(snapshot.subList(0, 1))).isFalse();
        fixture.node.getDisk().deleteFile(snapshot.getFirst().path());
        assertThat(fixture.restoreSnapshot(snapshot)).isFalse();

        assertThat(fixture.restoreSnapshot(List.of())).isTrue();
        assertThat(fixture.node.getDisk().listAllFiles()).isEqualTo(getPaths(snapshot.subList(1, snapshot.size())));
    }

    @Test
    void reusesSnapshotOfSameIndexAndDeletesOlderImage() {
        EngineFixture fixture = new EngineFixture(6);
        assertThat(fixture.takeSnapshot()).isEqualTo(fixture.takeSnapshot());
        fixture.addSession("F");
        List<FileExtent> snapshot = fixture.takeSnapshot();

        assertThat(fixture.node.getDisk().listAllFiles()).isEqualTo(getPaths(snapshot));
    }

    private static List<String> getPaths(List<FileExtent> snapshot) {
        return snapshot.stream().map(FileExtent::path).toList();
    }
}
