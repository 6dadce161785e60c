package io.holdfast.gateway.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the table, its {@link KeyEntries} and its {@link OrderIdIndex} with hash maps. */
@ParameterizedClass
@ValueSource(longs = {1, 2})
class OrderTableModelTest {
    private static final long TICK_NS = 1 << 20;

    /** {@code finishTimeNs} is 0 for an open order. */
    private record Order(
            long orderId,
            long averagePrice,
            int orderQuantity,
            int cumulativeQuantity,
            int leavesQuantity,
            byte ordStatus,
            long finishTimeNs) {}

    private record Alias(long orderId, AliasType type) {}

    private record KeyEntry(AliasType type, int record, long ageTicks) {}

    private final SplittableRandom random;
    private final OrderTable table = new OrderTable(1, 4 << 20);
    private final OrderState state = new OrderState();
    private long nowNs;

    OrderTableModelTest(long seed) {
        random = new SplittableRandom(seed);
    }

    @Test
    void tableAgreesWithHashMapsWhileItGrowsAndEvicts() {
        List<Session> sessions = new ArrayList<>(List.of(new Session(), new Session(), new Session()));
        long initialBytes = table.getSizeBytes();
        for (int step = 1; step <= 400_000; step++) {
            nowNs += TICK_NS;
            sessions.get(random.nextInt(sessions.size())).applyRandomOperation();
            if (step % 200_000 == 0) {
                table.removeOwner(sessions.removeLast().owner);
                sessions.add(new Session());
                assertThat(table.getOpenOrderCount())
                        .isEqualTo(sessions.stream()
                                .mapToLong(Session::countOpenOrders)
                                .sum());
                sessions.forEach(session -> session.keys.forEach(session::assertKey));
            }
        }
        assertThat(table.getSizeBytes()).isGreaterThan(8 * initialBytes);
        assertThat(table.getEvictedFinishTimeNs()).isPositive();
    }

    @Test
    void orderIdIndexAgreesWithHashMapWhileRecordsAreAddedAndReused() {
        OrderRecords records = new OrderRecords();
        OrderIdIndex index = new OrderIdIndex(records);
        Map<Map.Entry<Integer, Long>, Integer> expected = new HashMap<>();
        for (int step = 0; step < 300_000; step++) {
            int owner = random.nextInt(1, 4);
            state.orderId = random.nextLong(1, 2 + step / 40) + (random.nextLong(2) << 40);
            Integer record = expected.remove(Map.entry(owner, state.orderId));
            // Without lookups, the index is dropped once it is full.
            if (step / 30_000 % 2 == 1) {
                assertThat(index.findOrder(owner, state.orderId))
                        .isEqualTo(record == null ? OrderRecords.NO_RECORD : record);
            }
            if (record == null) {
                if (records.getFreeCount() == 0) {
                    records.addPage();
                }
                int addedRecord = records.addRecord(owner);
                records.writeState(addedRecord, state, random.nextBoolean());
                index.onOrderWritten(addedRecord);
                records.addReference(addedRecord);
                expected.put(Map.entry(owner, state.orderId), addedRecord);
            } else if (random.nextInt(20) == 0) {
                records.redirectRecord(record, OrderRecords.NO_RECORD);
            } else {
                records.removeReference(record);
            }
        }
        assertThat(records.getCapacity()).isGreaterThan(16 * 1024);
    }

    @Test
    void keyEntriesAgreeWithHashMapUpToTheLastFreeSlot() {
        for (int slotCount = 2; slotCount < 3000; slotCount += 1 + slotCount / 3) {
            long[] shard = new long[slotCount * KeyEntries.ENTRY_LONGS];
            long[] keys = random.longs(2L * slotCount).map(key -> key | 1).toArray();
            Map<Long, KeyEntry> expected = new HashMap<>();
            nowNs = random.nextLong();
            while (expected.size() < slotCount - 1) {
                long key = keys[random.nextInt(keys.length)];
                KeyEntry entry = new KeyEntry(
                        drawAliasType(), random.nextInt(Integer.MAX_VALUE), random.nextInt(1 << KeyEntries.TICK_BITS));
                KeyEntries.writeEntry(
                        shard,
                        KeyEntries.findSlot(shard, key),
                        key,
                        entry.type,
                        entry.record,
                        nowNs - entry.ageTicks * TICK_NS);
                expected.put(key, entry);
            }
            for (long key : keys) {
                int slot = KeyEntries.findSlot(shard, key);
                KeyEntry actual = new KeyEntry(
                        KeyEntries.getAliasType(shard, slot),
                        KeyEntries.getRecord(shard, slot),
                        KeyEntries.getAgeTicks(shard, slot, nowNs));
                assertThat(KeyEntries.getKey(shard, slot) == 0 ? null : actual).isEqualTo(expected.get(key));
            }
        }
    }

    private AliasType drawAliasType() {
        return List.of(AliasType.values()).get(random.nextInt(AliasType.values().length));
    }

    /** One owner and its expected entries. All owners use the same keys and OrderIDs. */
    private final class Session {
        final OrderOwner owner = table.addOwner();
        final List<Long> keys = new ArrayList<>();
        private final SplittableRandom keySource = new SplittableRandom(0);
        private final Map<Long, Alias> aliases = new HashMap<>();
        private final Map<Long, Order> orders = new HashMap<>();

        void applyRandomOperation() {
            long key = keys.isEmpty() || random.nextInt(3) == 0 ? addKey() : keys.get(random.nextInt(keys.size()));
            assertKey(key);
            Alias alias = aliases.get(key);
            if (alias == null) {
                putOrder(key, orders.size() + 1L, false);
            } else if (orders.get(alias.orderId).finishTimeNs == 0) {
                changeOpenOrder(key, alias);
            }
        }

        long countOpenOrders() {
            return orders.values().stream()
                    .filter(order -> order.finishTimeNs == 0)
                    .count();
        }

        void assertKey(long key) {
            Alias alias = aliases.get(key);
            Order actual = findOrder(key);
            if (alias == null) {
                assertThat(actual).isNull();
            } else if (actual == null) {
                long finishTimeNs = orders.get(alias.orderId).finishTimeNs;
                assertThat((alias.type != AliasType.NONE && owner.hasDroppedOrders)
                                || (finishTimeNs > 0 && finishTimeNs <= owner.evictedFinishTimeNs))
                        .as("the eviction of %s is recorded", alias)
                        .isTrue();
                aliases.remove(key);
            } else {
                assertThat(actual)
                        .isEqualTo(orders.get(alias.orderId))
                        .isEqualTo(findOrder(OrderTable.toOrderIdKey(alias.orderId)));
                assertThat(table.getAliasType(owner, key)).isEqualTo(alias.type);
            }
        }

        private void changeOpenOrder(long key, Alias alias) {
            // Any update may evict an alias first, so only an accepted ClOrdID changes its order.
            switch (random.nextInt(alias.type == AliasType.NONE ? 0 : 2, 5)) {
                case 0, 1 -> putOrder(key, alias.orderId, random.nextInt(4) > 0);
                case 2, 3 -> {
                    long aliasKey = addKey();
                    aliases.put(aliasKey, new Alias(alias.orderId, drawAliasType()));
                    long targetKey = alias.type == AliasType.NONE ? key : OrderTable.toOrderIdKey(alias.orderId);
                    table.putAlias(owner, aliasKey, aliases.get(aliasKey).type, targetKey, nowNs);
                }
                default -> {
                    if (alias.type != AliasType.NONE) {
                        table.removeKey(owner, key, nowNs);
                        aliases.remove(key);
                    }
                }
            }
        }

        private long addKey() {
            keys.add(keySource.nextLong() | 1);
            return keys.getLast();
        }

        private void putOrder(long key, long orderId, boolean isFinished) {
            state.orderId = orderId;
            state.averagePrice = random.nextLong(Long.MAX_VALUE);
            state.orderQuantity = random.nextInt(Integer.MAX_VALUE);
            state.cumulativeQuantity = random.nextInt(Integer.MAX_VALUE);
            state.leavesQuantity = isFinished ? 0 : random.nextInt(Integer.MAX_VALUE);
            state.ordStatus = (byte) random.nextInt('0', 'F');
            state.finishTimeNs = isFinished ? nowNs : 0;
            orders.put(orderId, copyState());
            aliases.put(key, new Alias(orderId, AliasType.NONE));
            table.putOrder(owner, key, state, isFinished, nowNs);
        }

        private Order findOrder(long key) {
            return table.findOrder(owner, key, state) ? copyState() : null;
        }

        private Order copyState() {
            return new Order(
                    state.orderId,
                    state.averagePrice,
                    state.orderQuantity,
                    state.cumulativeQuantity,
                    state.leavesQuantity,
                    state.ordStatus,
                    state.finishTimeNs);
        }
    }
}
