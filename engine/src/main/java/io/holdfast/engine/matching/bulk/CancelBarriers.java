package io.holdfast.engine.matching.bulk;

import static io.holdfast.engine.matching.order.SessionRecord.UNSWEPT_BARRIER;

import io.holdfast.engine.matching.book.Barriers;
import io.holdfast.engine.matching.book.LevelRuns;
import io.holdfast.engine.matching.feed.BookEvents;
import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.SessionOrders;
import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Reason;
import java.util.function.IntPredicate;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Makes a bulk cancel take effect in constant time. A barrier is a fresh OrderID: every open order in its scope with a
 * lower ID is logically cancelled, and is closed by a sweep or by the first request that reaches it. A later barrier
 * overwrites an earlier one of the same scope, so a test takes constant time however many are pending.
 */
public final class CancelBarriers implements Barriers {
    private static final int SESSION_RECORD_SIZE = 32;
    private static final int INSTRUMENT_RECORD_SIZE = 32;

    // In both kinds of record.
    private static final int BUY_BARRIER = 0;
    private static final int SELL_BARRIER = 8;

    private static final int OPERATOR_BARRIER = 24;

    private static final int SESSION_AND_INSTRUMENT = 16;

    private static final int DISCONNECT_BARRIER = 16;

    /** Stands for the offset of the end-of-day barrier, which {@link Counters} holds. */
    private static final int END_OF_DAY_BARRIER = 32;

    private final SupersededBarriers superseded;
    private final ActiveVersion version;
    private final Int2ObjectHashMap<CancelledOrderFinder> findersBySession = new Int2ObjectHashMap<>();
    private final RecordTable sessionRecords;
    private final RecordTable sessionBarriers;

    /** Each session's last operator barrier that a suspension has caused. */
    private final LongTable suspensionBarriers;

    /** Each session's last operator barrier for one instrument. */
    private final LongTable latestInstrumentBarriers;

    /** One cell: the end-of-day barrier also covers the good-till-date orders up to this date. */
    private final LongTable lastExpiredEpochDay;

    private final RecordPool instrumentRecords;
    private final HashIndex instrumentIndex;
    private final Orders orders;
    private final Counters counters;
    private final BookEvents bookEvents;

    private final IntPredicate hasLookupKey = this::hasLookupKey;
    private long addedCount;
    private long lookupKey;
    private long earliestBarrier;
    private int earliestScope;
    private long latestBarrier;
    private Reason earliestReason = Reason.NONE;

    public CancelBarriers(
            StateMemory memory, RecordTable sessionRecords, Orders orders, Counters counters, BookEvents bookEvents) {
        this.sessionRecords = sessionRecords;
        this.sessionBarriers = new RecordTable(memory, "matching.barriers", SESSION_RECORD_SIZE);
        this.suspensionBarriers = new LongTable(memory, "budget.suspension-barriers", 1);
        this.latestInstrumentBarriers = new LongTable(memory, "matching.symbolBarriers.latest", 1);
        this.instrumentRecords = new RecordPool(memory, "matching.symbolBarriers", INSTRUMENT_RECORD_SIZE);
        this.instrumentIndex = new HashIndex(memory, "matching.symbolBarriers");
        this.lastExpiredEpochDay = new LongTable(memory, "matching.barriers.expiredDay", 1);
        this.superseded = new SupersededBarriers(memory);
        this.version = new ActiveVersion(memory);
        this.orders = orders;
        this.counters = counters;
        this.bookEvents = bookEvents;
    }

    /**
     * {@code instrument} is an instrument index, or 0 for all. The caller has just allocated an OrderID, and {@code
     * barrier} is that one or, for a late request, an earlier one.
     */
    public void addMassCancelBarrier(int sessionId, int instrument, byte side, long barrier) {
        RecordTable table = instrument == 0 ? sessionBarriers : instrumentRecords;
        int record = instrument == 0 ? sessionId : findOrCreateInstrumentRecord(sessionId, instrument);
        long latestOtherBarrier = Math.max(
                Math.max(counters.getEndOfDayBarrier(), latestInstrumentBarriers.getValue(sessionId, 0)),
                Math.max(
                        sessionBarriers.getLong(sessionId, DISCONNECT_BARRIER),
                        sessionBarriers.getLong(sessionId, OPERATOR_BARRIER)));
        for (int offset = BUY_BARRIER; offset <= SELL_BARRIER; offset += Long.BYTES) {
            if (FixCodes.selectsSide(side, offset == BUY_BARRIER)) {
                keepIfDecisive(
                        sessionId, toScope(instrument, offset), table.getLong(record, offset), latestOtherBarrier);
                table.putLong(record, offset, Math.max(barrier, table.getLong(record, offset)));
            }
        }
        markUnswept(sessionId, counters.getLastOrderId(), instrument, side);
        // No cluster version with a feed has an earlier barrier.
        bookEvents.onOrdersCancelled(sessionId, instrument, side, /* includesGoodTillCancel= */ true);
    }

    /** Tells whether earlier mass cancels of exactly this {@code instrument} cover {@code orderId} on all selected sides. */
    public boolean hasMassCancelBarrier(int sessionId, int instrument, byte side, long orderId) {
        RecordTable table = instrument == 0 ? sessionBarriers : instrumentRecords;
        int record = instrument == 0 ? sessionId : findInstrumentRecord(sessionId, instrument);
        return (instrument == 0 || record != 0)
                && (!FixCodes.selectsSide(side, true) || orderId < table.getLong(record, BUY_BARRIER))
                && (!FixCodes.selectsSide(side, false) || orderId < table.getLong(record, SELL_BARRIER));
    }

    public void addDisconnectBarrier(int sessionId) {
        addSessionBarrier(sessionId, DISCONNECT_BARRIER);
    }

    /** {@code reason} is OPERATOR or FIRM_SUSPENDED. */
    public void addOperatorBarrier(int sessionId, Reason reason) {
        addSessionBarrier(sessionId, OPERATOR_BARRIER);
        if (reason == Reason.FIRM_SUSPENDED) {
            suspensionBarriers.setValue(sessionId, 0, sessionBarriers.getLong(sessionId, OPERATOR_BARRIER));
        }
    }

    /** Cancels the session's orders in one instrument, for the reason OPERATOR. */
    public void addInstrumentBarrier(int sessionId, int instrument) {
        long barrier = counters.allocateOrderId();
        int record = findOrCreateInstrumentRecord(sessionId, instrument);
        keepIfDecisive(
                sessionId,
                toScope(instrument, OPERATOR_BARRIER),
                instrumentRecords.getLong(record, OPERATOR_BARRIER),
                getUnsweptBarrier(sessionId));
        instrumentRecords.putLong(record, OPERATOR_BARRIER, barrier);
        latestInstrumentBarriers.setValue(sessionId, 0, barrier);
        markUnswept(sessionId, barrier, instrument, FixCodes.BOTH_SIDES);
        bookEvents.onOrdersCancelled(sessionId, instrument, FixCodes.BOTH_SIDES, /* includesGoodTillCancel= */ true);
    }

    /** Goes with a close, and returns the date in force. While {@code hasUnsweptOrders} it cannot fall, which would revive orders. */
    public int expireDatesUpTo(int epochDay, boolean hasUnsweptOrders) {
        if (version.isAtLeast(ClusterVersion.V5) && (!hasUnsweptOrders || epochDay > getLastExpiredEpochDay())) {
            lastExpiredEpochDay.setValue(0, 0, epochDay);
        }
        return getLastExpiredEpochDay();
    }

    public void addEndOfDayBarrier(int sessionId, long previousBarrier) {
        keepIfDecisive(sessionId, END_OF_DAY_BARRIER, previousBarrier, getUnsweptBarrier(sessionId));
        markUnswept(sessionId, counters.getEndOfDayBarrier(), 0, FixCodes.BOTH_SIDES);
        findersBySession.remove(sessionId);
    }

    /** Returns the session's latest barrier, or 0 if no logically cancelled order of the session can be open. */
    public long getUnsweptBarrier(int sessionId) {
        return sessionRecords.getLong(sessionId, UNSWEPT_BARRIER);
    }

    /** Records that no open order is covered by a barrier up to {@code barrier}. */
    public void markSwept(int sessionId, long barrier) {
        superseded.removeBarriersUpTo(sessionId, barrier);
        if (getUnsweptBarrier(sessionId) == barrier) {
            sessionRecords.putLong(sessionId, UNSWEPT_BARRIER, 0);
        }
    }

    @Override
    public long getAddedCount() {
        return addedCount;
    }

    /** Returns a logically cancelled order of the session, or 0. The first call of a day indexes the session's orders. */
    public int findCancelledOrder(int sessionId, SessionOrders sessionOrders) {
        return findersBySession
                .computeIfAbsent(sessionId, _ -> new CancelledOrderFinder(sessionId, orders, sessionOrders, this))
                .findCancelledOrder();
    }

    @Override
    public boolean isCancelled(int sessionId, int order) {
        return getCancelReason(sessionId, order) != Reason.NONE;
    }

    /** Returns the reason of the earliest barrier that covers an open order, or NONE. */
    public Reason getCancelReason(int sessionId, int order) {
        if (getUnsweptBarrier(sessionId) == 0) {
            return Reason.NONE;
        }
        testBarriers(sessionId, order, orders.getOrderId(order), orders.isGoodTillCancel(order));
        if (hasExpiredDate(order)) {
            testBarrier(
                    sessionId,
                    END_OF_DAY_BARRIER,
                    orders.getOrderId(order),
                    counters.getEndOfDayBarrier(),
                    Reason.END_OF_DAY);
        }
        boolean isSuspension = earliestReason == Reason.OPERATOR
                && earliestScope == OPERATOR_BARRIER
                && suspensionBarriers.getValue(sessionId, 0) == sessionBarriers.getLong(sessionId, OPERATOR_BARRIER);
        return isSuspension ? Reason.FIRM_SUSPENDED : earliestReason;
    }

    @Override
    public long findRunBarrier(int sessionId, int order, boolean hasGoodTillCancelOrder) {
        if (sessionId == LevelRuns.MIXED_SESSIONS) {
            return hasGoodTillCancelOrder ? 0 : counters.getEndOfDayBarrier();
        }
        testBarriers(sessionId, order, 0, hasGoodTillCancelOrder);
        return latestBarrier;
    }

    /** Tells whether the last close has expired a good-till-date order. */
    boolean hasExpiredDate(int order) {
        int expireEpochDay = orders.getExtendedTerms(order).expireEpochDay();
        return expireEpochDay != 0
                && expireEpochDay <= getLastExpiredEpochDay()
                && orders.getOrderId(order) < counters.getEndOfDayBarrier();
    }

    private int getLastExpiredEpochDay() {
        return (int) lastExpiredEpochDay.getValue(0, 0);
    }

    /** Sets earliestReason and latestBarrier. {@code order} gives the instrument and the side. */
    private void testBarriers(int sessionId, int order, long orderId, boolean isGoodTillCancel) {
        latestBarrier = 0;
        earliestBarrier = Long.MAX_VALUE;
        earliestReason = Reason.NONE;
        int sideBarrier = orders.isBuy(order) ? BUY_BARRIER : SELL_BARRIER;
        testBarrier(
                sessionId, sideBarrier, orderId, sessionBarriers.getLong(sessionId, sideBarrier), Reason.MASS_CANCEL);
        testBarrier(
                sessionId,
                OPERATOR_BARRIER,
                orderId,
                sessionBarriers.getLong(sessionId, OPERATOR_BARRIER),
                Reason.OPERATOR);
        int instrumentRecord = findInstrumentRecord(sessionId, orders.getInstrumentIndex(order));
        if (instrumentRecord != 0) {
            testBarrier(
                    sessionId,
                    toScope(orders.getInstrumentIndex(order), sideBarrier),
                    orderId,
                    instrumentRecords.getLong(instrumentRecord, sideBarrier),
                    Reason.MASS_CANCEL);
            testBarrier(
                    sessionId,
                    toScope(orders.getInstrumentIndex(order), OPERATOR_BARRIER),
                    orderId,
                    instrumentRecords.getLong(instrumentRecord, OPERATOR_BARRIER),
                    Reason.OPERATOR);
        }
        if (!isGoodTillCancel) {
            testBarrier(
                    sessionId,
                    DISCONNECT_BARRIER,
                    orderId,
                    sessionBarriers.getLong(sessionId, DISCONNECT_BARRIER),
                    Reason.DISCONNECT);
            testBarrier(sessionId, END_OF_DAY_BARRIER, orderId, counters.getEndOfDayBarrier(), Reason.END_OF_DAY);
        }
    }

    private void testBarrier(int sessionId, int scope, long orderId, long barrier, Reason reason) {
        latestBarrier = Math.max(latestBarrier, barrier);
        long firstBarrier =
                orderId < barrier ? superseded.findEarliestBarrier(sessionId, scope, orderId, barrier) : Long.MAX_VALUE;
        if (firstBarrier < earliestBarrier) {
            earliestBarrier = firstBarrier;
            earliestScope = scope;
            earliestReason = reason;
        }
    }

    /** An overwritten barrier still decides a reason if it may be unswept, and one with another reason has followed it. */
    private void keepIfDecisive(int sessionId, int scope, long overwrittenBarrier, long latestOtherBarrier) {
        if (overwrittenBarrier != 0
                && overwrittenBarrier < latestOtherBarrier
                && getUnsweptBarrier(sessionId) != 0
                && version.isAtLeast(ClusterVersion.V4)) {
            superseded.addBarrier(sessionId, scope, overwrittenBarrier);
        }
    }

    /** The scope of a barrier for all instruments is its offset. */
    private static int toScope(int instrument, int offset) {
        return instrument << Byte.SIZE | offset;
    }

    private void addSessionBarrier(int sessionId, int offset) {
        long barrier = counters.allocateOrderId();
        keepIfDecisive(sessionId, offset, sessionBarriers.getLong(sessionId, offset), getUnsweptBarrier(sessionId));
        sessionBarriers.putLong(sessionId, offset, barrier);
        markUnswept(sessionId, barrier, 0, FixCodes.BOTH_SIDES);
        bookEvents.onOrdersCancelled(sessionId, 0, FixCodes.BOTH_SIDES, offset == OPERATOR_BARRIER);
    }

    private void markUnswept(int sessionId, long barrier, int instrument, byte side) {
        CancelledOrderFinder finder = findersBySession.get(sessionId);
        if (finder != null) {
            finder.onBarrierAdded(instrument, side);
        }
        addedCount++;
        sessionRecords.putLong(sessionId, UNSWEPT_BARRIER, barrier);
    }

    private int findInstrumentRecord(int sessionId, int instrument) {
        lookupKey = Hashing.compoundKey(sessionId, instrument);
        return instrumentIndex.findHandle(Hashing.hash(lookupKey), hasLookupKey);
    }

    private int findOrCreateInstrumentRecord(int sessionId, int instrument) {
        int record = findInstrumentRecord(sessionId, instrument);
        if (record == 0) {
            record = instrumentRecords.allocateRecord();
            instrumentRecords.putLong(record, SESSION_AND_INSTRUMENT, lookupKey);
            instrumentIndex.addHandle(Hashing.hash(lookupKey), record);
        }
        return record;
    }

    private boolean hasLookupKey(int record) {
        return instrumentRecords.getLong(record, SESSION_AND_INSTRUMENT) == lookupKey;
    }
}
