package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetEvictionLevelEncoder;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares pipelined engines with one that looks no order ahead, and so uses the ClOrdID index as a plain table. */
class PipelineTest {
    private static final int REPORT_BYTES_RESULT = 1;
    private static final int CL_ORD_ID_COUNT_RESULT = 2;
    private static final PipelineConfig NO_LOOKAHEAD = new PipelineConfig(1, 1, 1, 1, 1, 1);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void simulatedInterleavingsChangeNoByte(long seed) {
        List<byte[]> entries = new RandomLog(seed, 600).entries;
        EngineConfig config = EngineConfig.forSimulation()
                .withHistory(seed % 2 == 0 ? HistoryConfig.SMALL : HistoryConfig.PRODUCTION);
        PipelineConfig pipeline = new PipelineConfig(2 + (int) seed % 3, 8, 16, 1024, 1 << seed, 1);

        assertThat(runOnSimulator(entries, config.withPipeline(pipeline), seed))
                .isEqualTo(runOnSimulator(entries, config.withPipeline(NO_LOOKAHEAD), 0));
    }

    /** The counts of ClOrdIDs in the state differ, and so do the checksums, which include each report's position in the store. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void evictionChangesNoReport(long seed) {
        List<byte[]> entries = new RandomLog(seed, 800).entries;
        EngineConfig config = EngineConfig.forSimulation();

        List<Long> evicting = runOnSimulator(entries, config.withHistory(HistoryConfig.SMALL), seed);
        List<Long> keeping = runOnSimulator(entries, config.withPipeline(NO_LOOKAHEAD), 0);

        assertThat(evicting.get(REPORT_BYTES_RESULT)).isEqualTo(keeping.get(REPORT_BYTES_RESULT));
        assertThat(evicting.get(CL_ORD_ID_COUNT_RESULT)).isLessThan(keeping.get(CL_ORD_ID_COUNT_RESULT));
    }

    /** The replay from the snapshot must also find the level that was logged before it. */
    @Test
    void aLoggedEvictionLevelChangesOnlyWhatIsEvicted() {
        List<byte[]> entries = new RandomLog(1, 800).entries;
        List<byte[]> deferringEntries = new ArrayList<>(entries);
        for (int index = 10; index < entries.size(); index += 50) {
            int level = index / 50 % 2;
            byte[] command = TestMessages.encodeItems(TestMessages.encodeMessage(buffer -> new SetEvictionLevelEncoder()
                    .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                    .level(level)
                    .limit()));
            deferringEntries.set(
                    index,
                    ByteBuffer.allocate(command.length + entries.get(index).length)
                            .put(command)
                            .put(entries.get(index))
                            .array());
        }
        EngineConfig config = EngineConfig.forSimulation().withHistory(HistoryConfig.SMALL);

        List<Long> deferring = runOnSimulator(deferringEntries, config, 1);
        List<Long> evicting = runOnSimulator(entries, config, 1);

        assertThat(deferring).isEqualTo(runOnSimulator(deferringEntries, config.withPipeline(NO_LOOKAHEAD), 0));
        assertThat(deferring.get(REPORT_BYTES_RESULT)).isEqualTo(evicting.get(REPORT_BYTES_RESULT));
        assertThat(deferring.get(CL_ORD_ID_COUNT_RESULT)).isGreaterThan(evicting.get(CL_ORD_ID_COUNT_RESULT));
    }

    /** Small groups make many hand-offs, few idle polls many wake-ups, and the largest ring outdated candidates. */
    @ParameterizedTest
    @CsvSource({"2, 64, 8, 4000", "3, 1, 2, 4000", "4, 2, 4, 3", "4, 5, 64, 4000", "4, 256, 256, 4000"})
    void realThreadsChangeNoByte(
            int threadCount, int groupSize, int groupCount, int maxIdlePolls, @TempDir Path directory) {
        List<byte[]> entries = new RandomLog(groupSize, Integer.getInteger("holdfast.pipeline.entries", 6000)).entries;
        EngineConfig config = EngineConfig.forWarmUp()
                .withHistory(threadCount % 2 == 0 && groupSize < 64 ? HistoryConfig.SMALL : HistoryConfig.WARM_UP)
                .withPipeline(new PipelineConfig(
                        threadCount, groupSize, groupCount, 512 * groupCount, Integer.MAX_VALUE, maxIdlePolls));
        try (EventLoop loop = new EventLoop(directory, EventLoop.Options.BLOCKING)) {
            Replay replay = new Replay(loop, config, entries, loop::stop);
            loop.run(replay);

            assertThat(replay.results).isEqualTo(runOnSimulator(entries, config.withPipeline(NO_LOOKAHEAD), 0));
        }
    }

    private static List<Long> runOnSimulator(List<byte[]> entries, EngineConfig config, long seed) {
        Simulator simulator = new Simulator(seed);
        List<Replay> replays = new ArrayList<>();
        simulator
                .addNode("matcher-0", environment -> {
                    replays.add(new Replay(environment, config, entries, () -> {}));
                    return replays.getFirst();
                })
                .start();
        assertThat(simulator.runUntil(
                        () -> !replays.isEmpty() && replays.getFirst().passCount == 2, TimeUnit.MINUTES.toNanos(10)))
                .isTrue();
        return replays.getFirst().results;
    }

    /** Applies the log with a snapshot in the middle, and then the second half again on that snapshot. */
    private static final class Replay implements Agent, EngineListener {
        final List<Long> results = new ArrayList<>();
        int passCount;

        private final CRC32 reportBytes = new CRC32();
        private final Engine engine;
        private final List<byte[]> entries;
        private final Runnable onDone;
        private List<FileExtent> snapshot = List.of();
        private boolean isLoading;
        private int previewIndex = 1;

        Replay(Environment environment, EngineConfig config, List<byte[]> entries, Runnable onDone) {
            this.engine = new Engine(environment, config, this);
            this.entries = entries;
            this.onDone = onDone;
        }

        @Override
        public void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
            reportBytes.update(sessionId);
            reportBytes.update((int) reportIndex);
            reportBytes.update(TestMessages.copyBytes(buffer, offset, length));
        }

        @Override
        public int doWork(long nowNs) {
            int workCount = engine.doWork(nowNs);
            if (isLoading || passCount == 2) {
                return workCount;
            }
            if (engine.getAppliedIndex() < entries.size()) {
                applyNextEntry((int) engine.getAppliedIndex() + 1);
                return 1;
            }
            if (!snapshot.isEmpty()) {
                finishPass();
            }
            return workCount;
        }

        private void applyNextEntry(int index) {
            while (previewIndex <= entries.size()
                    && engine.previewEntry(
                            previewIndex,
                            getEntry(previewIndex),
                            0,
                            getEntry(previewIndex).capacity())) {
                previewIndex++;
            }
            DirectBuffer entry = getEntry(index);
            if (engine.applyEntry(index, EngineFixture.getTimestampNs(index), entry, 0, entry.capacity())
                    && index == entries.size() / 2) {
                engine.startSnapshot(index, extents -> snapshot = extents);
            }
        }

        private void finishPass() {
            EngineCounters counters = engine.getVenue().getCounters();
            assertThat(counters.reportCount()).isGreaterThan(20L * entries.size());
            results.addAll(List.of(
                    engine.getChecksum(),
                    reportBytes.getValue(),
                    counters.clOrdIdCount(),
                    counters.restingOrderCount()));
            assertThat(engine.getChecksum()).isEqualTo(results.getFirst());
            if (++passCount == 2) {
                onDone.run();
                return;
            }
            isLoading = true;
            engine.loadSnapshot(snapshot, check -> {
                assertThat(check).isEqualTo(SnapshotCheck.INTACT);
                previewIndex = (int) engine.getAppliedIndex() + 1;
                isLoading = false;
            });
        }

        private DirectBuffer getEntry(int index) {
            return new UnsafeBuffer(entries.get(index - 1));
        }
    }
}
