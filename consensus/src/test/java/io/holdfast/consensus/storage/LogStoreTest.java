package io.holdfast.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogStoreTest extends LogStoreFixture {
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
            assertThat(store.getGap()).isNull();
        }
        assertEntriesReadBack();
    }

    @Test
    void recyclesSegmentsAfterCompaction() {
        for (int round = 0; round < 20; round++) {
            appendDurably(1, 40);
            store.advanceCommitIndex(store.getLastIndex());
            store.compact(new Snapshot(store.getLastIndex(), 1, 0, List.of()), 0, Long.MAX_VALUE, 256 << 10, () -> {});
        }
        appendDurably(1, 5);

        restartNode();

        assertThat(disk.listFiles(CheckpointFile.DIRECTORY)).hasSizeLessThan(20);
        assertThat(store.getBaseIndex()).isBetween(700L, 799L);
        assertThat(store.getSnapshot().index()).isEqualTo(800);
        assertEntriesReadBack();
    }
}
