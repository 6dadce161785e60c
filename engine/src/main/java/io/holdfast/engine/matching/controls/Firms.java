package io.holdfast.engine.matching.controls;

import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.order.SessionOrders;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FirmInfoEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import java.math.BigInteger;

/**
 * What applies to all sessions of a firm together: the kill switch, and the limits on open and on executed notional. The open
 * notional is the sum of price times open quantity over the orders that can rest, and is kept only while the firm has a limit.
 * Both sums have 128 bits. Each session's flags repeat the settings, so only the fills of other firms read this table.
 */
public final class Firms {
    private static final int RECORD_SIZE = 64;
    private static final int MAX_OPEN_NOTIONAL = 0;
    private static final int OPEN_NOTIONAL_LOW = 8;
    private static final int OPEN_NOTIONAL_HIGH = 16;
    private static final int IS_BLOCKED = 24;

    /** The day of the executed notional, so that a close need not clear it. */
    private static final int EXECUTED_DAY = 28;

    private static final int MAX_EXECUTED_NOTIONAL = 32;
    private static final int EXECUTED_NOTIONAL_LOW = 40;
    private static final int EXECUTED_NOTIONAL_HIGH = 48;

    // The fields of a record in reserves.
    private static final int RESERVE_RECORD_SIZE = 16;
    private static final int RESERVED_NOTIONAL_LOW = 0;
    private static final int RESERVED_NOTIONAL_HIGH = 8;

    private final RecordTable records;

    /** What a paused uncross will execute beyond the open notional of its orders. */
    private final RecordTable reserves;

    private final SessionPolicies policies;
    private final Orders orders;
    private final SessionOrders sessionOrders;
    private final Counters counters;
    private final MatchingRules rules;
    private final Int128 sum = new Int128();

    public Firms(
            StateMemory memory,
            SessionPolicies policies,
            Orders orders,
            SessionOrders sessionOrders,
            Counters counters,
            MatchingRules rules) {
        this.counters = counters;
        this.rules = rules;
        this.records = new RecordTable(memory, "matching.firms", RECORD_SIZE);
        this.reserves = new RecordTable(memory, "matching.firms.reserves", RESERVE_RECORD_SIZE);
        this.policies = policies;
        this.orders = orders;
        this.sessionOrders = sessionOrders;
    }

    public void setBlocked(int firmId, boolean isBlocked) {
        records.putInt(firmId, IS_BLOCKED, isBlocked ? 1 : 0);
        policies.forEachSession(firmId, this::updateSessionFlags);
    }

    /** The limits are in whole currency units, or 0 for none. A firm's first limit takes a pass over its orders. */
    public void setLimits(int firmId, long maxOpenNotional, long maxExecutedNotional) {
        boolean needsCount = !hasLimit(firmId);
        records.putLong(firmId, MAX_OPEN_NOTIONAL, maxOpenNotional);
        records.putLong(firmId, MAX_EXECUTED_NOTIONAL, rules.countsExecutedNotional() ? maxExecutedNotional : 0);
        policies.forEachSession(firmId, this::updateSessionFlags);
        if (!hasLimit(firmId)) {
            records.putLong(firmId, OPEN_NOTIONAL_LOW, 0);
            records.putLong(firmId, OPEN_NOTIONAL_HIGH, 0);
        } else if (needsCount) {
            policies.forEachSession(firmId, this::addRestingOrders);
        }
    }

    /** Must follow each definition of the session. */
    public void updateSessionFlags(int sessionId) {
        int firmId = policies.getFirmId(sessionId);
        policies.setFirmFlags(sessionId, records.getInt(firmId, IS_BLOCKED) != 0, hasLimit(firmId));
    }

    /** Counts the open quantity of an order that has just got its terms. */
    public void addOrder(int sessionId, int order) {
        if (policies.hasFirmLimit(sessionId)) {
            addQuantity(sessionId, order, orders.getLeavesQuantity(order));
        }
    }

    /** Must precede the close of an order, and a change of its terms. */
    public void removeOrder(int sessionId, int order) {
        if (policies.hasFirmLimit(sessionId)) {
            addQuantity(sessionId, order, -orders.getLeavesQuantity(order));
        }
    }

    public void addFill(int sessionId, int order, int quantity, long price) {
        addExecutedNotional(sessionId, quantity, price);
        if (policies.hasFirmLimit(sessionId)) {
            addQuantity(sessionId, order, -quantity);
        }
    }

    /** {@code quantity} is negative for a cancelled trade. */
    public void addExecutedNotional(int sessionId, int quantity, long price) {
        if (rules.countsExecutedNotional()) {
            int firmId = policies.getFirmId(sessionId);
            // The trade may precede the count, or the session's move to this firm.
            if (!addDailySum(sum.setValue(0, 0), firmId)
                    .addProduct(price, quantity)
                    .isPositive()) {
                sum.setValue(0, 0);
            }
            records.putInt(firmId, EXECUTED_DAY, counters.getDay());
            records.putLong(firmId, EXECUTED_NOTIONAL_HIGH, sum.getHigh());
            records.putLong(firmId, EXECUTED_NOTIONAL_LOW, sum.getLow());
        }
    }

    /** {@code quantity} is negative when the reserved trade executes. */
    public void addReservedNotional(int sessionId, int quantity, long price) {
        int firmId = policies.getFirmId(sessionId);
        addReserve(sum.setValue(0, 0), firmId).addProduct(price, quantity);
        reserves.putLong(firmId, RESERVED_NOTIONAL_HIGH, sum.getHigh());
        reserves.putLong(firmId, RESERVED_NOTIONAL_LOW, sum.getLow());
    }

    public void clearReservedNotionals() {
        for (int sessionId = 0; policies.isDefined(sessionId); sessionId++) {
            reserves.putLong(policies.getFirmId(sessionId), RESERVED_NOTIONAL_HIGH, 0);
            reserves.putLong(policies.getFirmId(sessionId), RESERVED_NOTIONAL_LOW, 0);
        }
    }

    /**
     * Returns the limit that the terms of a new order or replace would pass, or NONE. Terms that raise no notional pass none.
     * The open notional counts against the daily limit too, since nothing stops a resting order from trading.
     *
     * @param replacedOrder the order that gets those terms, or 0 for a new one
     */
    public Reason findExceededLimit(Request request, int replacedOrder) {
        if (!policies.hasFirmLimit(request.sessionId)) {
            return Reason.NONE;
        }
        int firmId = policies.getFirmId(request.sessionId);
        sum.setValue(0, 0).addProduct(request.price, request.quantity);
        if (replacedOrder != 0) {
            sum.addProduct(request.price, -orders.getFilledQuantity(replacedOrder))
                    .addProduct(orders.getPrice(replacedOrder), -orders.getLeavesQuantity(replacedOrder));
        }
        if (!sum.isPositive()) {
            return Reason.NONE;
        }
        sum.addValue(records.getLong(firmId, OPEN_NOTIONAL_HIGH), records.getLong(firmId, OPEN_NOTIONAL_LOW));
        if ((request.isRestingOrder() || request.type == RequestType.REPLACE)
                && isSumAbove(records.getLong(firmId, MAX_OPEN_NOTIONAL))) {
            return Reason.FIRM_NOTIONAL_LIMIT;
        }
        addReserve(addDailySum(sum, firmId), firmId);
        return isSumAbove(records.getLong(firmId, MAX_EXECUTED_NOTIONAL)) ? Reason.FIRM_EXECUTED_LIMIT : Reason.NONE;
    }

    public boolean exceedsLimit(Request request, int replacedOrder) {
        return findExceededLimit(request, replacedOrder) != Reason.NONE;
    }

    public boolean hasExecutedLimit(int sessionId) {
        return policies.hasFirmLimit(sessionId)
                && records.getLong(policies.getFirmId(sessionId), MAX_EXECUTED_NOTIONAL) != 0;
    }

    /** Returns the highest price at which the open quantity of an incoming order stays within the daily limit. */
    public long computeMaxPrice(int sessionId, int order) {
        if (!hasExecutedLimit(sessionId)) {
            return Long.MAX_VALUE;
        }
        int firmId = policies.getFirmId(sessionId);
        int quantity = orders.getLeavesQuantity(order);
        addReserve(addDailySum(loadOpenNotional(firmId), firmId), firmId)
                .negateValue()
                .addProduct(orders.canRest(order) ? orders.getPrice(order) : 0, quantity)
                .addProduct(records.getLong(firmId, MAX_EXECUTED_NOTIONAL), Messages.PRICE_SCALE);
        return sum.isPositive() ? sum.divideRoundingDown(quantity) : 0;
    }

    /** Returns what the firm's daily limit leaves beside its executed and its open notional, and at least 0. */
    public BigInteger computeFreeNotional(int firmId) {
        addReserve(addDailySum(loadOpenNotional(firmId), firmId), firmId)
                .negateValue()
                .addProduct(records.getLong(firmId, MAX_EXECUTED_NOTIONAL), Messages.PRICE_SCALE);
        return sum.isPositive() ? sum.toBigInteger() : BigInteger.ZERO;
    }

    /** Encodes the fixed fields into an {@code encoder} that is already wrapped. */
    public void encodeFirm(int firmId, FirmInfoEncoder encoder) {
        encoder.blocked(Messages.toFlag(records.getInt(firmId, IS_BLOCKED) != 0))
                .maxOpenNotional(records.getLong(firmId, MAX_OPEN_NOTIONAL))
                .openNotional(loadOpenNotional(firmId).divideRoundingUp((int) Messages.PRICE_SCALE))
                .maxExecutedNotional(records.getLong(firmId, MAX_EXECUTED_NOTIONAL))
                .executedNotional(addDailySum(sum.setValue(0, 0), firmId).divideRoundingUp((int) Messages.PRICE_SCALE));
    }

    /** Requires the sessions' policies in the cache. */
    public void prefetchFirms(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        for (int index = 0; index < sessionCount; index++) {
            int sessionId = Math.max(0, sessionIds[index]);
            if (policies.hasFirmLimit(sessionId)) {
                prefetchFirm(sessionId, queue);
            }
        }
    }

    /** A fill needs its firm's record even without a limit. */
    public void prefetchFirm(int sessionId, PrefetchQueue queue) {
        records.prefetchRecord(policies.getFirmId(sessionId), queue);
    }

    private boolean hasLimit(int firmId) {
        return records.getLong(firmId, MAX_OPEN_NOTIONAL) != 0 || records.getLong(firmId, MAX_EXECUTED_NOTIONAL) != 0;
    }

    /** {@code limit} is in whole currency units, or 0 for none. */
    private boolean isSumAbove(long limit) {
        boolean isAbove = sum.addProduct(limit, -Messages.PRICE_SCALE).isPositive();
        sum.addProduct(limit, Messages.PRICE_SCALE);
        return isAbove && limit != 0;
    }

    private Int128 addDailySum(Int128 target, int firmId) {
        return records.getInt(firmId, EXECUTED_DAY) != counters.getDay()
                ? target
                : target.addValue(
                        records.getLong(firmId, EXECUTED_NOTIONAL_HIGH),
                        records.getLong(firmId, EXECUTED_NOTIONAL_LOW));
    }

    private Int128 addReserve(Int128 target, int firmId) {
        return target.addValue(
                reserves.getLong(firmId, RESERVED_NOTIONAL_HIGH), reserves.getLong(firmId, RESERVED_NOTIONAL_LOW));
    }

    private void addRestingOrders(int sessionId) {
        for (int order = sessionOrders.getFirstOrder(sessionId);
                order != 0;
                order = sessionOrders.getNextOrder(order)) {
            addOrder(sessionId, order);
        }
    }

    private void addQuantity(int sessionId, int order, int quantity) {
        if (orders.canRest(order)) {
            int firmId = policies.getFirmId(sessionId);
            loadOpenNotional(firmId).addProduct(orders.getPrice(order), quantity);
            records.putLong(firmId, OPEN_NOTIONAL_HIGH, sum.getHigh());
            records.putLong(firmId, OPEN_NOTIONAL_LOW, sum.getLow());
        }
    }

    private Int128 loadOpenNotional(int firmId) {
        return sum.setValue(records.getLong(firmId, OPEN_NOTIONAL_HIGH), records.getLong(firmId, OPEN_NOTIONAL_LOW));
    }
}
