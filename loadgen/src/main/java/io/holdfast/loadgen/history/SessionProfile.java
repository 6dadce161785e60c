package io.holdfast.loadgen.history;

/**
 * What the checker must know about a session.
 *
 * @param selfTradePrevention the venue may cancel this session's orders to prevent a self-trade
 * @param delaysItself the broker reads slowly or asks for large resends, so no time limit applies to its responses
 * @param hasCancelRateLimit the venue may refuse a cancel for its rate, unless it is held
 * @param venueWide it is a drop copy of every firm
 */
public record SessionProfile(
        String name,
        String firm,
        boolean dropCopy,
        boolean cancelOnDisconnect,
        boolean selfTradePrevention,
        boolean delaysItself,
        boolean hasCancelRateLimit,
        boolean venueWide) {}
