package io.holdfast.engine;

import static io.holdfast.engine.TestMessages.encodeBatch;
import static io.holdfast.engine.TestMessages.encodeInstrument;
import static io.holdfast.engine.TestMessages.encodeItems;
import static io.holdfast.engine.TestMessages.encodeOperatorCommand;
import static io.holdfast.engine.TestMessages.encodeRegistration;
import static io.holdfast.engine.TestMessages.encodeSession;
import static io.holdfast.engine.TestMessages.encodeTick;
import static io.holdfast.engine.TestMessages.encodeVenue;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineSessionEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** An engine on a simulated machine, with its log, one instrument and two registered clients. */
final class EngineFixture {
    static final long LEASE = 1000;
    static final int PRIMARY = 0;
    static final int BACKUP = 1;

    final RecordingListener listener = new RecordingListener();
    final SimulatedNode node;
    final List<byte[]> log = new ArrayList<>();
    Engine engine;
    /** Added to the time of the entries that are applied from now on. */
    long timeOffsetNs;

    private final Simulator simulator;
    private EngineConfig config;

    EngineFixture(long seed) {
        this(seed, EngineConfig.forSimulation());
    }

    EngineFixture(long seed, EngineConfig config) {
        this(seed, config, ClusterVersion.LATEST);
    }

    EngineFixture(long seed, EngineConfig config, int clusterVersion) {
        this.config = config;
        simulator = new Simulator(seed);
        node = simulator.addNode("matcher-0", environment -> engine = new Engine(environment, this.config, listener));
        node.start();
        assertThat(restoreSnapshot(List.of())).isTrue();
        applyCommands(
                TestMessages.encodeActivation(clusterVersion),
                encodeInstrument(),
                encodeVenue(LEASE),
                encodeRegistration(PRIMARY, 1, 1),
                encodeRegistration(BACKUP, 1, 1));
    }

    static long getTimestampNs(long logIndex) {
        return SimulatedNode.START_EPOCH_NS + logIndex;
    }

    TestSession addSession(String firm, Consumer<DefineSessionEncoder> options) {
        int sessionId = engine.getSessions().getSessionCount();
        applyCommands(encodeSession("S" + sessionId, firm, options));
        return new TestSession(this, sessionId);
    }

    TestSession addSession(String firm) {
        return addSession(firm, _ -> {});
    }

    void applyCommands(byte[]... commands) {
        appendEntry(encodeItems(commands));
    }

    void appendEntry(byte[] entry) {
        log.add(entry);
        replayLog();
    }

    /** Applies the entries after the engine's applied index. */
    void replayLog() {
        while (engine.getAppliedIndex() < log.size()) {
            long index = engine.getAppliedIndex() + 1;
            UnsafeBuffer entry = new UnsafeBuffer(log.get((int) index - 1));
            waitUntil(() -> engine.getAppliedIndex() == index
                    || engine.applyEntry(index, getTimestampNs(index) + timeOffsetNs, entry, 0, entry.capacity()));
        }
    }

    CommandOutcome applyOperatorCommand(byte[] command) {
        applyCommands(encodeOperatorCommand(command));
        return listener.lastOutcome;
    }

    void applyRequests(int clientId, byte[]... requests) {
        applyCommands(encodeBatch(
                clientId,
                engine.getSessions().getClientEpoch(clientId),
                engine.getSessions().getLastRequestNumber(clientId) + 1,
                requests));
    }

    /** The caller then loads a snapshot. */
    void restartEngine(EngineConfig newConfig) {
        config = newConfig;
        node.powerOff();
        node.start();
    }

    void restartClient(int clientId, long journalMark) {
        applyCommands(
                encodeRegistration(clientId, engine.getSessions().getClientIncarnation(clientId) + 1, journalMark));
    }

    /** Also commits that a majority has archived every closed day, which lets the engine reclaim them. */
    void finishBackgroundWork() {
        runTicks();
        ClosedDays days = engine.getArchive().getDays();
        if (days.getArchivedCount() < days.getClosedCount()) {
            applyCommands(TestMessages.encodeAdvanceArchive(days.getClosedCount(), days.getClosedCount()));
            runTicks();
        }
    }

    void runTicks() {
        for (int i = 0; i < 10_000 && engine.getVenue().hasBackgroundWork(); i++) {
            applyCommands(encodeTick());
        }
        assertThat(engine.getVenue().hasBackgroundWork()).isFalse();
    }

    CompletableFuture<List<FileExtent>> startSnapshot() {
        CompletableFuture<List<FileExtent>> result = new CompletableFuture<>();
        engine.startSnapshot(engine.getAppliedIndex(), result::complete);
        return result;
    }

    List<FileExtent> takeSnapshot() {
        List<FileExtent> snapshot = waitFor(startSnapshot());
        engine.retainSnapshot(snapshot);
        runFor(TimeUnit.MILLISECONDS.toNanos(10));
        return snapshot;
    }

    /** Waits until every segment that the writer has closed is compressed, unless a snapshot must come first. */
    void finishCompression() {
        runFor(TimeUnit.MILLISECONDS.toNanos(500));
    }

    /** Damages the first record of a segment's file, and if that is compressed, the others of its block. */
    void corruptFirstRecord(FileExtent segment) {
        node.getDisk().flipBit(segment.path(), SegmentFormat.isCompressed(segment.path()) ? 200 : 100, 0);
    }

    SnapshotCheck loadSnapshot(List<FileExtent> snapshot) {
        CompletableFuture<SnapshotCheck> result = new CompletableFuture<>();
        engine.loadSnapshot(snapshot, result::complete);
        return waitFor(result);
    }

    boolean restoreSnapshot(List<FileExtent> snapshot) {
        return loadSnapshot(snapshot) instanceof SnapshotCheck.Intact;
    }

    /** Restores {@code snapshot}, and returns whether a scrub then finds all of its bytes intact. */
    boolean restoreAndScrub(List<FileExtent> snapshot) {
        return restoreSnapshot(snapshot) && scrubFiles() == 0;
    }

    /** Runs at least one whole pass of the scrub, and returns how much damage it has found. */
    long scrubFiles() {
        StorageCounters counters = engine.getStorageCounters();
        long damagedCount =
                counters.reports().getDamagedCount() + counters.image().getDamagedCount();
        runFor(IoPacer.SCRUB_PAUSE_NS * 3 / 2);
        return counters.reports().getDamagedCount() + counters.image().getDamagedCount() - damagedCount;
    }

    <T> T waitFor(CompletableFuture<T> result) {
        waitUntil(result::isDone);
        return result.join();
    }

    void runFor(long durationNs) {
        node.execute(() -> {});
        simulator.runFor(durationNs);
    }

    void waitUntil(BooleanSupplier condition) {
        node.execute(() -> {});
        assertThat(simulator.runUntil(condition, TimeUnit.SECONDS.toNanos(60)))
                .as("stop reason: %s", node.getStopReason())
                .isTrue();
    }
}
