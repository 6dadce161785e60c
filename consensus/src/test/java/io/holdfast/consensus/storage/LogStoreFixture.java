package io.holdfast.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;

/** One formatted log on a simulated machine. */
abstract class LogStoreFixture {
    static final StorageLimits LIMITS = new StorageLimits(8 << 10, 128 << 10, 32 << 10);
    static final long TIMEOUT_NS = 1_000_000_000;

    final Simulator simulator = new Simulator(1);
    final SimulatedNode node = simulator.addNode("matcher-0", this::openStore);
    final SimulatedDisk disk = node.getDisk();
    boolean hasPeers = true;
    LogStore store;

    @BeforeEach
    void startNode() {
        LogDirectory.format(disk);
        node.start();
    }

    private Agent openStore(Environment environment) {
        LogStore opened = new LogStore(environment, LIMITS, true, hasPeers);
        store = opened;
        return nowNs -> {
            opened.doWork(nowNs);
            return 0;
        };
    }

    void restartNode() {
        node.powerOff();
        node.start();
    }

    /** Writes one batch per entry. */
    void appendDurably(long term, int entryCount) {
        for (int i = 0; i < entryCount; i++) {
            appendEntry(term);
            store.flush();
            assertThat(simulator.runUntil(() -> store.getDurableIndex() == store.getLastIndex(), TIMEOUT_NS))
                    .isTrue();
        }
    }

    void appendEntry(long term) {
        byte[] payload = createPayload(store.getLastIndex() + 1, term);
        assertThat(store.append(term, 0, new UnsafeBuffer(payload), 0, payload.length))
                .isTrue();
    }

    void assertEntriesReadBack() {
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

    /** Stores the last entry of the gap, as a peer would supply it. */
    void supplyLastMissingEntry(long previousTerm) {
        byte[] entry = encodeEntry(store.getGap().lastIndex(), store.getGap().lastTerm());
        store.storeRepair(previousTerm, new UnsafeBuffer(entry), 0, entry.length);
        assertThat(simulator.runUntil(() -> !store.isStoringRepair(), TIMEOUT_NS))
                .isTrue();
    }

    static byte[] encodeEntry(long index, long term) {
        byte[] payload = createPayload(index, term);
        return ByteBuffer.allocate(Entries.HEADER_LENGTH + payload.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(index)
                .putLong(term)
                .putLong(0)
                .putInt(payload.length)
                .put(payload)
                .array();
    }

    private static byte[] createPayload(long index, long term) {
        RandomGenerator random = new SplittableRandom(index * 1000 + term);
        byte[] payload = new byte[random.nextInt(LIMITS.maxEntryLength())];
        random.nextBytes(payload);
        return payload;
    }
}
