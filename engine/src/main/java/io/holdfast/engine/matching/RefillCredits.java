package io.holdfast.engine.matching;

import io.holdfast.engine.matching.bulk.WorkCredits;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;

/**
 * Bounds the trades of one firm's incoming orders that complete neither of their orders, which only icebergs cause. The storage reserve
 * covers any other trade. See journal/decisions/refill-credits.md.
 */
final class RefillCredits {
    static final int BURST_REFILL_COUNT = 10_000;
    static final int MAX_OVERDRAFT_COUNT = 20_000;
    static final long REFILL_INTERVAL_NS = 100_000;

    /** Bounds the work of {@link #mayPassRefill}. */
    private static final int MAX_VISITED_MAKERS = 64;

    private final WorkCredits credits;
    private final MatchingState state;

    RefillCredits(StateMemory memory, MatchingState state) {
        this.credits = new WorkCredits(memory, "matching.refillCredits", REFILL_INTERVAL_NS, state.rules);
        this.state = state;
    }

    /** Returns false if the charge is an overdraft. */
    boolean chargeRefill(int firmId, long timestampNs) {
        if (!state.rules.limitsRefillRate()) {
            return true;
        }
        credits.chargeWork(firmId, 1, timestampNs);
        return credits.getCredit(firmId, BURST_REFILL_COUNT, timestampNs) >= 0;
    }

    /** Returns the reason to refuse an otherwise valid request that would match {@code leavesQuantity} at once, or NONE. */
    Reason validateTaker(Request request, Instrument instrument, long leavesQuantity, long timestampNs) {
        int firmId = state.policies.getFirmId(request.sessionId);
        return credits.mayLackCredit(firmId, timestampNs)
                        && credits.getCredit(firmId, BURST_REFILL_COUNT, timestampNs) <= -MAX_OVERDRAFT_COUNT
                        && !instrument.isInAuction()
                        && mayPassRefill(request, instrument, leavesQuantity)
                ? Reason.REFILL_LIMIT
                : Reason.NONE;
    }

    private boolean mayPassRefill(Request request, Instrument instrument, long leavesQuantity) {
        boolean isMakerBuy = request.side != FixCodes.BUY;
        int book = instrument.getBook(isMakerBuy);
        long maxKey = request.orderType == OrderType.MARKET
                ? Long.MAX_VALUE
                : instrument.toLevelKey(isMakerBuy, request.price);
        int firmId = state.policies.getFirmId(request.sessionId);
        long remainingQuantity = leavesQuantity;
        int maker = state.books.getFirstOrder(book, maxKey);
        for (int visitCount = 0; maker != 0 && remainingQuantity > 0; visitCount++) {
            int visibleQuantity = state.orders.getVisibleQuantity(maker);
            if (visitCount == MAX_VISITED_MAKERS
                    || (remainingQuantity > visibleQuantity && state.orders.getHiddenQuantity(maker) != 0)) {
                return true;
            }
            // The taker may pass a cancelled order, or one of its own firm, without a trade.
            if (!state.isCancelled(maker) && state.policies.getFirmId(state.orders.getSessionId(maker)) != firmId) {
                remainingQuantity -= visibleQuantity;
            }
            maker = state.books.getNextOrder(book, maxKey, maker);
        }
        return false;
    }
}
