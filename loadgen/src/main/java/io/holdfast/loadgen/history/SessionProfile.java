package io.holdfast.loadgen.history;

/**
 * What the checker must know about a session.
 *
 * @param selfTradePrevention the venue may cancel this session's orders to prevent a self-trade
 * @param delaysItself the broker reads slowly or asks for large resends, so the latency figures omit it
 * @param hasCancelRateLimit the venue may refuse a cancel for its rate, unless it is held
 * @param venueWide it is a drop copy of every firm
 * @param readsSlowly the time at which it reads a response says nothing of the time at which the venue sent it
 */
public record SessionProfile(
        String name,
        String firm,
        boolean dropCopy,
        boolean cancelOnDisconnect,
        boolean selfTradePrevention,
        boolean delaysItself,
        boolean hasCancelRateLimit,
        boolean venueWide,
        boolean readsSlowly) {}
