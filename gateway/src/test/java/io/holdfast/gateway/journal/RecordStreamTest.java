package io.holdfast.gateway.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileCompaction;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordStreamTest {
    private static final long MILLISECOND_NS = 1_000_000L;
    private static final int ENTRY_LENGTH = 100;

    /** After the message header and the session ID, which the stream reads. */
    private static final int VALUE_OFFSET = 12;

    private final List<Integer> transmitted = new ArrayList<>();
    private Simulator simulator;
    private SimulatedNode node;
    private RecordStream stream;
    private boolean hasLeader;

    /** The leader leaves this many of the stream's last bytes uncommitted. */
    private long commitLagBytes;

    @Test
    void writesNoEntryToDiskWhileALeaderCommits() {
        startNode(1, true);
        appendEntries(0, 100);
        simulator.runFor(1000 * MILLISECOND_NS);

        assertThat(stream.isReleased()).isTrue();
        assertThat(getJournalSize()).isLessThanOrEqualTo(JournalFile.FIRST_CHUNK_OFFSET);
    }

    @Test
    void releasesFromTheJournalInAnOutageAndCommitsInOrderAfterIt() {
        startNode(1, false);
        appendEntries(0, 10_000);
        simulator.runFor(100 * MILLISECOND_NS);
        assertThat(stream.getReleasedPosition()).isZero();
        simulator.runFor(500 * MILLISECOND_NS);
        assertThat(stream.isReleased()).isTrue();

        hasLeader = true;
        appendEntries(10_000, 10_010);
        simulator.runFor(1000 * MILLISECOND_NS);

        assertThat(transmitted).isEqualTo(listRange(10_010));
        assertThat(getJournalSize()).isLessThanOrEqualTo(JournalFile.FIRST_CHUNK_OFFSET);
    }

    @Test
    void journalsBeforeTheCommitTimeoutOnlyTheEntriesThatSkipTheWait() {
        startNode(1, false);
        appendEntries(0, 10);
        stream.skipCommitWait();
        simulator.runFor(50 * MILLISECOND_NS);
        assertThat(stream.isReleased()).isTrue();

        appendEntries(10, 20);
        simulator.runFor(50 * MILLISECOND_NS);
        assertThat(stream.isReleased()).isFalse();
    }

    @Test
    void releasesABacklogOfManyChunksInOneWrite() {
        startNode(1, false);
        appendEntries(0, 20_000);
        stream.skipCommitWait();

        simulator.runUntil(() -> stream.getReleasedPosition() > 0, 1000 * MILLISECOND_NS);

        assertThat(stream.isReleased()).isTrue();
        restartWithLeader(() -> {});
        assertThat(transmitted).isEqualTo(listRange(20_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void recoversEveryReleasedEntryAfterPowerLoss(int seed) {
        startNode(seed, false);
        // The entries arrive over time, so that the power fails while some are unreleased.
        for (int slice = 0; slice < 100; slice++) {
            int firstValue = slice * 200;
            simulator.schedule(slice * MILLISECOND_NS / 10, () -> appendUnlessRestarted(firstValue, firstValue + 200));
        }
        long powerLossPosition = new Random(seed).nextInt(1, 1_500_000);
        simulator.runUntil(() -> stream.getReleasedPosition() >= powerLossPosition, 1000 * MILLISECOND_NS);
        long releasedCount = stream.getReleasedPosition() / (Integer.BYTES + ENTRY_LENGTH);
        assertThat(releasedCount).isPositive();
        assertThat(stream.isReleased())
                .as("all entries are released before the power loss")
                .isFalse();

        restartWithLeader(() -> {});

        assertThat((long) transmitted.size()).isGreaterThanOrEqualTo(releasedCount);
        assertThat(transmitted).isEqualTo(listRange(transmitted.size()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9, 13, 21, 4096, 4101, 4106, 200_000})
    void reportsNoMarkAfterCorruption(int corruptPosition) {
        startNode(1, false);
        stream.startMarks(3);
        simulator.runFor(100 * MILLISECOND_NS);
        appendEntries(0, 5_000);
        simulator.runFor(1000 * MILLISECOND_NS);
        node.powerOff();
        node.start();
        assertThat(stream.getRecoveredMark()).isGreaterThan(3L << Integer.SIZE);

        restartWithLeader(() -> node.getDisk().corruptByte("journal", corruptPosition));

        assertThat(stream.getRecoveredMark()).isZero();
        assertThat(transmitted).isEqualTo(listRange(transmitted.size()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsTheCommittedEntriesOfAStandingBacklogAndKeepsTheOthers(boolean failsOnce) {
        startNode(1, true);
        stream.startMarks(3);
        simulator.runFor(100 * MILLISECOND_NS);
        node.getDisk().getFaults().failOperations(failsOnce ? 1 : 0, "journal.compacting", DiskOperation.SYNC);
        commitLagBytes = 1 << 20;
        int entryCount = 300_000;
        for (int value = 0; value < entryCount; value += 2000) {
            appendEntries(value, value + 2000);
            stream.skipCommitWait();
            simulator.runFor(50 * MILLISECOND_NS);
        }
        assertThat(stream.isReleased()).isTrue();
        assertThat(getJournalSize()).isLessThan(FileCompaction.MIN_PREFIX_BYTES + 2 * commitLagBytes);
        int committedCount = transmitted.size();
        assertThat(transmitted.equals(listRange(committedCount))).isTrue();
        transmitted.clear();

        restartWithLeader(() -> {});

        assertThat(stream.getRecoveredMark()).isPositive();
        assertThat(transmitted.getFirst()).isBetween(1, committedCount);
        assertThat(transmitted.equals(listRange(entryCount).subList(transmitted.getFirst(), entryCount)))
                .isTrue();
    }

    private void startNode(long seed, boolean withLeader) {
        hasLeader = withLeader;
        simulator = new Simulator(seed);
        node = simulator.addNode("gateway-0", environment -> {
            stream = new RecordStream(environment);
            return this::doWork;
        });
        node.start();
        simulator.runFor(20 * MILLISECOND_NS);
    }

    private int doWork(long nowNs) {
        if (hasLeader) {
            stream.transmitEntries((buffer, offset, length, endPosition) -> {
                if (endPosition > stream.getEndPosition() - commitLagBytes) {
                    return false;
                }
                if (length == ENTRY_LENGTH) {
                    transmitted.add(buffer.getInt(offset + VALUE_OFFSET));
                }
                if (endPosition != 0) {
                    stream.onCommitted(endPosition);
                }
                return true;
            });
        }
        stream.doWork(nowNs);
        return 0;
    }

    private void restartWithLeader(Runnable whileDown) {
        node.powerOff();
        whileDown.run();
        hasLeader = true;
        commitLagBytes = 0;
        node.start();
        simulator.runFor(1000 * MILLISECOND_NS);
    }

    private void appendUnlessRestarted(int firstValue, int endValue) {
        if (!hasLeader) {
            appendEntries(firstValue, endValue);
            stream.skipCommitWait();
            node.execute(() -> {});
        }
    }

    private void appendEntries(int firstValue, int endValue) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
        for (int value = firstValue; value < endValue; value++) {
            entry.putInt(VALUE_OFFSET, value);
            stream.append(entry, 0, ENTRY_LENGTH);
        }
    }

    private long getJournalSize() {
        try (DiskFile file = node.getDisk().openFile("journal")) {
            return file.getSize();
        }
    }

    private static List<Integer> listRange(int endValue) {
        return IntStream.range(0, endValue).boxed().toList();
    }
}
