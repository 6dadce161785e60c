package io.holdfast.engine.matching.controls;

import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.order.SessionOrders;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FirmInfoEncoder;

/**
 * What applies to all sessions of a firm together: the kill switch and the limit on open notional. The open notional is
 * the sum of price times open quantity over the orders that can rest. It has 128 bits, and is kept only while the firm has
 * a limit. Each session's flags repeat both settings, so the orders of other firms never read this table.
 */
public final class Firms {
    private static final int RECORD_SIZE = 64;
    private static final int MAX_OPEN_NOTIONAL = 0;
    private static final int OPEN_NOTIONAL_LOW = 8;
    private static final int OPEN_NOTIONAL_HIGH = 16;
    private static final int IS_BLOCKED = 24;

    private final RecordTable records;
    private final SessionPolicies policies;
    private final Orders orders;
    private final SessionOrders sessionOrders;
    private final Int128 sum = new Int128();

    public Firms(StateMemory memory, SessionPolicies policies, Orders orders, SessionOrders sessionOrders) {
        this.records = new RecordTable(memory, "matching.firms", RECORD_SIZE);
        this.policies = policies;
        this.orders = orders;
        this.sessionOrders = sessionOrders;
    }

    public void setBlocked(int firmId, boolean isBlocked) {
        records.putInt(firmId, IS_BLOCKED, isBlocked ? 1 : 0);
        policies.forEachSession(firmId, this::updateSessionFlags);
    }

    /** {@code limit} is in whole currency units, or 0 for none. A firm's first limit takes a pass over its orders. */
    public void setMaxOpenNotional(int firmId, long limit) {
        boolean needsCount = limit != 0 && records.getLong(firmId, MAX_OPEN_NOTIONAL) == 0;
        records.putLong(firmId, MAX_OPEN_NOTIONAL, limit);
        policies.forEachSession(firmId, this::updateSessionFlags);
        if (limit == 0) {
            records.putLong(firmId, OPEN_NOTIONAL_LOW, 0);
            records.putLong(firmId, OPEN_NOTIONAL_HIGH, 0);
        } else if (needsCount) {
            policies.forEachSession(firmId, this::addRestingOrders);
        }
    }

    /** Must follow each definition of the session. */
    public void updateSessionFlags(int sessionId) {
        int firmId = policies.getFirmId(sessionId);
        policies.setFirmFlags(
                sessionId, records.getInt(firmId, IS_BLOCKED) != 0, records.getLong(firmId, MAX_OPEN_NOTIONAL) != 0);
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

    public void addFill(int sessionId, int order, int quantity) {
        if (policies.hasFirmLimit(sessionId)) {
            addQuantity(sessionId, order, -quantity);
        }
    }

    /**
     * Tells whether the terms of {@code request} would raise the firm's open notional, and to above its limit.
     *
     * @param replacedOrder the order that gets those terms, or 0 for a new one
     */
    public boolean exceedsLimit(Request request, int replacedOrder) {
        if (!policies.hasFirmLimit(request.sessionId)) {
            return false;
        }
        int firmId = policies.getFirmId(request.sessionId);
        sum.setValue(0, 0).addProduct(request.price, request.quantity);
        if (replacedOrder != 0) {
            sum.addProduct(request.price, -orders.getFilledQuantity(replacedOrder))
                    .addProduct(orders.getPrice(replacedOrder), -orders.getLeavesQuantity(replacedOrder));
        }
        return sum.isPositive()
                && sum.addValue(records.getLong(firmId, OPEN_NOTIONAL_HIGH), records.getLong(firmId, OPEN_NOTIONAL_LOW))
                        .addProduct(records.getLong(firmId, MAX_OPEN_NOTIONAL), -Messages.PRICE_SCALE)
                        .isPositive();
    }

    /** Encodes the fixed fields into an {@code encoder} that is already wrapped. */
    public void encodeFirm(int firmId, FirmInfoEncoder encoder) {
        encoder.blocked(Messages.toFlag(records.getInt(firmId, IS_BLOCKED) != 0))
                .maxOpenNotional(records.getLong(firmId, MAX_OPEN_NOTIONAL))
                .openNotional(loadOpenNotional(firmId).divideRoundingUp(Messages.PRICE_SCALE));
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
