package io.holdfast.engine.matching.controls;

import static io.holdfast.engine.matching.order.SessionRecord.FIRM_ID;
import static io.holdfast.engine.matching.order.SessionRecord.FLAGS;
import static io.holdfast.engine.matching.order.SessionRecord.MAX_OPEN_ORDERS;
import static io.holdfast.engine.matching.order.SessionRecord.MAX_ORDER_NOTIONAL;
import static io.holdfast.engine.matching.order.SessionRecord.MAX_ORDER_QUANTITY;
import static io.holdfast.engine.matching.order.SessionRecord.SELF_TRADE_POLICY;

import io.holdfast.engine.matching.order.SessionRecord;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.function.IntConsumer;

/** What each session may do. Session IDs are dense, from 0. A limit of 0 or less means none. */
public final class SessionPolicies extends RecordTable {

    private static final int DEFINED = 1;
    private static final int ENABLED = 2;
    private static final int DROP_COPY = 4;
    private static final int CANCEL_ON_DISCONNECT = 8;
    private static final int FIRM_BLOCKED = 16;
    private static final int HAS_FIRM_LIMIT = 32;

    private int sessionCount;

    public SessionPolicies(StateMemory memory) {
        super(memory, SessionRecord.REGION_NAME, SessionRecord.SIZE);
        while ((getInt(sessionCount, FLAGS) & DEFINED) != 0) {
            sessionCount++;
        }
    }

    public void defineSession(int sessionId, int firmId, DefineSessionDecoder definition) {
        if (sessionId < 0 || sessionId > Math.min(sessionCount, TextPool.MAX_SESSION_ID)) {
            throw new IllegalArgumentException("sessionId must be dense from 0: " + sessionId);
        }
        int flags = DEFINED
                | (definition.enabled() == Flag.TRUE ? ENABLED : 0)
                | (definition.dropCopy() == Flag.TRUE ? DROP_COPY : 0)
                | (definition.cancelOnDisconnect() == Flag.TRUE ? CANCEL_ON_DISCONNECT : 0);
        sessionCount = Math.max(sessionCount, sessionId + 1);
        putInt(sessionId, FLAGS, flags);
        putInt(sessionId, FIRM_ID, firmId);
        putInt(sessionId, SELF_TRADE_POLICY, definition.selfTradePolicyRaw());
        putInt(sessionId, MAX_OPEN_ORDERS, definition.maxOpenOrders());
        putLong(sessionId, MAX_ORDER_QUANTITY, definition.maxOrderQuantity());
        putLong(sessionId, MAX_ORDER_NOTIONAL, definition.maxOrderNotional());
    }

    /** Stores a copy of what {@link Firms} holds. */
    void setFirmFlags(int sessionId, boolean isBlocked, boolean hasLimit) {
        int otherFlags = getInt(sessionId, FLAGS) & ~(FIRM_BLOCKED | HAS_FIRM_LIMIT);
        putInt(sessionId, FLAGS, otherFlags | (isBlocked ? FIRM_BLOCKED : 0) | (hasLimit ? HAS_FIRM_LIMIT : 0));
    }

    public void forEachSession(int firmId, IntConsumer action) {
        for (int sessionId = 0; sessionId < sessionCount; sessionId++) {
            if (getFirmId(sessionId) == firmId) {
                action.accept(sessionId);
            }
        }
    }

    public int getSessionCount() {
        return sessionCount;
    }

    public boolean isDefined(int sessionId) {
        return sessionId >= 0 && sessionId < sessionCount;
    }

    public boolean isEnabled(int sessionId) {
        return hasFlag(sessionId, ENABLED);
    }

    public boolean isDropCopy(int sessionId) {
        return hasFlag(sessionId, DROP_COPY);
    }

    public boolean cancelsOnDisconnect(int sessionId) {
        return hasFlag(sessionId, CANCEL_ON_DISCONNECT);
    }

    public boolean isFirmBlocked(int sessionId) {
        return hasFlag(sessionId, FIRM_BLOCKED);
    }

    public boolean hasFirmLimit(int sessionId) {
        return hasFlag(sessionId, HAS_FIRM_LIMIT);
    }

    public int getFirmId(int sessionId) {
        return getInt(sessionId, FIRM_ID);
    }

    public SelfTradePolicy getSelfTradePolicy(int sessionId) {
        return SelfTradePolicy.get((short) getInt(sessionId, SELF_TRADE_POLICY));
    }

    public boolean isAtOpenOrderLimit(int sessionId, int openOrderCount) {
        int limit = getInt(sessionId, MAX_OPEN_ORDERS);
        return limit > 0 && openOrderCount >= limit;
    }

    public boolean exceedsQuantityLimit(int sessionId, long quantity) {
        long limit = getLong(sessionId, MAX_ORDER_QUANTITY);
        return limit > 0 && quantity > limit;
    }

    /** Compares in 128 bits. {@code price} and {@code quantity} are not negative. */
    public boolean exceedsNotionalLimit(int sessionId, long price, long quantity) {
        long limit = getLong(sessionId, MAX_ORDER_NOTIONAL);
        if (limit <= 0) {
            return false;
        }
        long notionalHigh = Math.multiplyHigh(price, quantity);
        long limitHigh = Math.multiplyHigh(limit, Messages.PRICE_SCALE);
        return notionalHigh != limitHigh
                ? notionalHigh > limitHigh
                : Long.compareUnsigned(price * quantity, limit * Messages.PRICE_SCALE) > 0;
    }

    /** Returns the highest price at which a positive {@code quantity} is within the notional limit. */
    public long computeMaxPrice(int sessionId, int quantity) {
        long limit = getLong(sessionId, MAX_ORDER_NOTIONAL);
        if (limit <= 0 || limit / quantity > Long.MAX_VALUE / Messages.PRICE_SCALE) {
            return Long.MAX_VALUE;
        }
        long price = limit / quantity * Messages.PRICE_SCALE + limit % quantity * Messages.PRICE_SCALE / quantity;
        return price < 0 ? Long.MAX_VALUE : price;
    }

    private boolean hasFlag(int sessionId, int flag) {
        return (getInt(sessionId, FLAGS) & flag) != 0;
    }
}
