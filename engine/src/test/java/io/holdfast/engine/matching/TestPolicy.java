package io.holdfast.engine.matching;

import io.holdfast.protocol.sbe.SelfTradePolicy;

/** The definition of a session. A limit of 0 means none. */
public record TestPolicy(
        int firmId,
        boolean isEnabled,
        boolean isDropCopy,
        boolean cancelsOnDisconnect,
        SelfTradePolicy selfTradePolicy,
        int maxOpenOrders,
        long maxQuantity,
        long maxNotional) {

    public static TestPolicy createUnlimited(int firmId, SelfTradePolicy selfTradePolicy) {
        return new TestPolicy(firmId, true, false, true, selfTradePolicy, 0, 0, 0);
    }

    static TestPolicy createLimited(int maxOpenOrders, long maxQuantity, long maxNotional) {
        return new TestPolicy(0, true, false, false, SelfTradePolicy.ALLOW, maxOpenOrders, maxQuantity, maxNotional);
    }
}
