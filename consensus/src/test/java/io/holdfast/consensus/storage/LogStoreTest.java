package io.holdfast.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.Agent;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogStoreTest {
    private static final StorageLimits LIMITS = new StorageLimits(8 << 10, 128 << 10, 32 << 10);
    private static final long TIMEOUT_NS = 1_000_000_000;

    private final Simulator simulator = new Simulator(1);
    private final SimulatedNode node = simulator.addNode("matcher-0", this::openStore);
    private final SimulatedDisk disk = node.getDisk();
    private boolean hasPeers = true;
    private LogStore store;

    @BeforeEach
    void startNode() {
        node.start();
    }

    @Test
    void recoversEntriesAndVote() {
        store.advanceTerm(7);
        store.setVote(2);
        appendDurably(7, 100);

        restartNode();

        assertThat(store.getHardState()).isEqualTo(new HardState(7, 2, false));
        assertThat(store.getLastIndex()).isEqualTo(100);
        assertEntriesReadBack();
    }

    @Test
    void skipsReplacedEntriesOnDisk() {
        appendDurably(1, 50);
        store.truncate(20);
        appendDurably(2, 5);
        store.truncate(22);
        appendDurably(3, 10);

        restartNode();

        assertThat(store.getLastIndex()).isEqualTo(31);
        assertThat(LongStream.of(19, 20, 21, 22).map(store::getEntryTerm)).containsExactly(1L, 2L, 2L, 3L);
        assertEntriesReadBack();
    }

    @Test
    void truncatesTornWritesAndKeepsDurableEntries() {
        for (int round = 0; round < 200; round++) {
            appendDurably(1, 1);
            long durableIndex = store.getDurableIndex();
            appendEntry(1);
            appendEntry(1);
            store.flush();

            restartNode();

            assertThat(store.getLastIndex()).isIn(durableIndex, durableIndex + 2);
            assertThat(store.getHardState().isReplacement()).isFalse();
        }
        assertEntriesReadBack();
    }

    @Test
    void recyclesSegmentsAfterCompaction() {
        for (int round = 0; round < 20; round++) {
            appendDurably(1, 40);
            store.advanceCommitIndex(store.getLastIndex());
            store.compact(new Snapshot(store.getLastIndex(), 1, 0, List.of()), Long.MAX_VALUE, 256 << 10, () -> {});
        }
        appendDurably(1, 5);

        restartNode();

        assertThat(disk.listFiles(CheckpointFile.DIRECTORY)).hasSizeLessThan(20);
        assertThat(store.getBaseIndex()).isBetween(700L, 799L);
        assertThat(store.getSnapshot().index()).isEqualTo(800);
        assertEntriesReadBack();
    }

    @Test
    void neverReturnsDamagedOrShortenedLog() {
        appendDurably(1, 30);
        node.kill();
        SimulatedDisk.Image image = disk.captureImage();
        RandomGenerator random = new SplittableRandom(1);
        int discardCount = 0;
        for (int round = 0; round < 300; round++) {
            disk.restoreImage(image);
            List<String> paths = disk.listAllFiles();
            damageFile(paths.get(random.nextInt(paths.size())), random);

            node.start();

            if (store.getHardState().isReplacement()) {
                discardCount++;
                assertThat(store.getLastIndex()).isZero();
            } else {
                // Damage to the last batch cannot be told from a torn write.
                assertThat(store.getLastIndex()).isBetween(29L, 30L);
            }
            assertEntriesReadBack();
            node.kill();
        }
        assertThat(discardCount).isGreaterThan(50);
    }

    @Test
    void detectsMissingSegmentAndMissingCheckpoint() {
        for (int round = 0; round < 2; round++) {
            store.setReplacement(false);
            appendDurably(1, 30);
            disk.deleteFile(round == 0 ? SegmentFiles.getPath(1) : CheckpointFile.PATH);
            disk.syncDirectory(CheckpointFile.DIRECTORY);

            restartNode();

            assertThat(store.getHardState().isReplacement()).isTrue();
        }
    }

    @Test
    void reportsDamageFoundByReader() {
        appendDurably(1, 100);
        disk.corruptByte(SegmentFiles.getPath(0), 60);

        assertThat(store.createReader(1).read(1, 0, new EntryRange())).isFalse();
        simulator.runFor(TIMEOUT_NS / 100);

        assertThat(store.pollCorruption()).contains("position 0");
    }

    @Test
    void keepsCorruptLogThatHasNoOtherReplica() {
        appendDurably(1, 5);
        disk.corruptByte(SegmentFiles.getPath(0), 60);
        hasPeers = false;

        assertThatThrownBy(this::restartNode).hasMessageContaining("no other replica");
    }

    private Agent openStore(Environment environment) {
        LogStore opened = new LogStore(environment, LIMITS, true, hasPeers);
        store = opened;
        return nowNs -> {
            opened.doWork(nowNs);
            return 0;
        };
    }

    private void restartNode() {
        node.powerOff();
        node.start();
    }

    private void damageFile(String path, RandomGenerator random) {
        try (DiskFile file = disk.openFile(path)) {
            if (file.getSize() > 0) {
                disk.corruptByte(path, random.nextLong(file.getSize()));
            }
        }
    }

    /** Writes one batch per entry. */
    private void appendDurably(long term, int entryCount) {
        for (int i = 0; i < entryCount; i++) {
            appendEntry(term);
            store.flush();
            assertThat(simulator.runUntil(() -> store.getDurableIndex() == store.getLastIndex(), TIMEOUT_NS))
                    .isTrue();
        }
    }

    private void appendEntry(long term) {
        byte[] payload = createPayload(store.getLastIndex() + 1, term);
        assertThat(store.append(term, 0, new UnsafeBuffer(payload), 0, payload.length))
                .isTrue();
    }

    private void assertEntriesReadBack() {
        LogReader reader = store.createReader(1);
        EntryRange range = new EntryRange();
        for (long index : LongStream.rangeClosed(store.getBaseIndex() + 1, store.getLastIndex())
                .toArray()) {
            assertThat(simulator.runUntil(() -> reader.read(index, 0, range), TIMEOUT_NS))
                    .isTrue();
            byte[] payload = new byte[range.getLength() - Entries.HEADER_LENGTH];
            range.getBuffer().getBytes(range.getOffset() + Entries.HEADER_LENGTH, payload);
            assertThat(payload).isEqualTo(createPayload(index, store.getEntryTerm(index)));
        }
    }

    private static byte[] createPayload(long index, long term) {
        RandomGenerator random = new SplittableRandom(index * 1000 + term);
        byte[] payload = new byte[random.nextInt(LIMITS.maxEntryLength())];
        random.nextBytes(payload);
        return payload;
    }
}
