package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.memory.StateMemory;
import org.agrona.DirectBuffer;

/** A shard's view of the state, in which each change to a table that spans symbols is recorded instead of made. */
final class ShardRecorder implements ReportSink {
    final MatchingState state;

    private final Counters sharedCounters;

    private ShardOutput output;
    private int storedClOrdId;

    // Copies, because the match thread keeps writing to the cache line of the counters.
    private int day;
    private long endOfDayBarrier;
    private long skippedOrderIdCount;

    /** Which shard gets which record depends on their timing. No report depends on a level's or a node's handle. */
    private static final class LockedPool extends RecordPool {
        private final Object lock;

        LockedPool(StateMemory memory, String name, int recordSize) {
            super(memory, name, recordSize);
            lock = memory.getRegion(name);
        }

        @Override
        public int allocateRecord() {
            synchronized (lock) {
                return super.allocateRecord();
            }
        }

        @Override
        public void freeRecord(int record) {
            synchronized (lock) {
                super.freeRecord(record);
            }
        }
    }

    ShardRecorder(StateMemory memory, MatchingState shared, ShardOutput firstOutput) {
        sharedCounters = shared.counters;
        output = firstOutput;
        state = new MatchingState(
                shared,
                memory.getCacheMemory(),
                new PriceLevels(
                        (name, recordSize) -> new LockedPool(memory, name, recordSize), () -> skippedOrderIdCount),
                createCounters(memory),
                createSessionOrders(memory, shared),
                createFirms(memory, shared),
                createRefusedClOrdIds(memory));
    }

    void startOutput(ShardOutput nextOutput) {
        output = nextOutput;
        output.clear();
        day = sharedCounters.getDay();
        endOfDayBarrier = sharedCounters.getEndOfDayBarrier();
        skippedOrderIdCount = sharedCounters.getSkippedOrderIdCount();
    }

    /** Sets the ClOrdID that the match thread has stored for the next amendment. */
    void setStoredClOrdId(int clOrdId) {
        storedClOrdId = clOrdId;
    }

    int linkStoredClOrdId(int order) {
        output.addChange(ShardOutput.LINK_CL_ORD_ID, 0, storedClOrdId, state.orders.getClOrdId(order));
        return storedClOrdId;
    }

    @Override
    public void onReport(int sessionId, DirectBuffer buffer, int offset, int length) {
        output.addReport(sessionId, buffer, offset, length);
    }

    private Counters createCounters(StateMemory memory) {
        return new Counters(memory) {
            @Override
            int getDay() {
                return day;
            }

            @Override
            long getEndOfDayBarrier() {
                return endOfDayBarrier;
            }

            @Override
            long allocateExecId() {
                return ShardOutput.PLACEHOLDER_ID;
            }

            @Override
            long allocateTradeId() {
                output.addChange(ShardOutput.START_TRADE, 0, 0, 0);
                return ShardOutput.PLACEHOLDER_ID;
            }
        };
    }

    private SessionOrders createSessionOrders(StateMemory memory, MatchingState shared) {
        return new SessionOrders(memory, shared.orders, shared.counters) {
            @Override
            void addOrder(int sessionId, int order) {
                output.addChange(ShardOutput.ADD_ORDER, sessionId, order, 0);
            }

            @Override
            void removeOrder(int sessionId, int order) {
                output.addChange(ShardOutput.REMOVE_ORDER, sessionId, order, 0);
            }

            @Override
            void addFinishedOrder(int sessionId, int order) {
                output.addChange(ShardOutput.ADD_FINISHED_ORDER, sessionId, order, 0);
            }
        };
    }

    private Firms createFirms(StateMemory memory, MatchingState shared) {
        return new Firms(
                memory, shared.policies.getMirror(memory.getCacheMemory()), shared.orders, shared.sessionOrders) {
            @Override
            void addNotional(int sessionId, long price, int quantity) {
                output.addChange(ShardOutput.ADD_NOTIONAL, sessionId, quantity, price);
            }
        };
    }

    private RefusedClOrdIds createRefusedClOrdIds(StateMemory memory) {
        return new RefusedClOrdIds(memory) {
            @Override
            void addClOrdId(int sessionId, int clOrdId) {
                output.addChange(ShardOutput.ADD_REFUSED_CL_ORD_ID, sessionId, clOrdId, 0);
            }
        };
    }
}
