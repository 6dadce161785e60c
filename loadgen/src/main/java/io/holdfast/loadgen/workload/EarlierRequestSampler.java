package io.holdfast.loadgen.workload;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.Outcome;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntArrayList;

/** Draws earlier requests of a session, most often those that an outage has left pending or refused. */
final class EarlierRequestSampler {
    private static final int MAX_DRAW_COUNT = 8;
    private static final int RECENT_COUNT = 64;

    private final RandomGenerator random;
    private final Event request = new Event();

    EarlierRequestSampler(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the index of a limit order or of a cancel or replace of one, or 0 if it finds none. */
    int drawRequest(Trader trader) {
        for (int drawCount = 0; drawCount < MAX_DRAW_COUNT; drawCount++) {
            int index = !trader.lateRequests().isEmpty() && random.nextBoolean()
                    ? drawLateRequest(trader)
                    : drawIndex(trader.history().getEventCount());
            if (trader.history().getEvent(index, request).getType().isOrderRequest()
                    && request.getOrdType() == Codes.LIMIT) {
                return request.getOrigClOrdId() != 0 && random.nextBoolean() ? request.getOrigClOrdId() : index;
            }
        }
        return 0;
    }

    /**
     * Returns the index of a request that was accepted or got a BusinessMessageReject, and that is the only one with its
     * ClOrdID. Returns 0 if it finds none.
     */
    int drawReusableRequest(Trader trader) {
        for (int drawCount = 0; drawCount < MAX_DRAW_COUNT; drawCount++) {
            int index = drawRequest(trader);
            Outcome outcome = trader.history().getEvent(index, request).getOutcome();
            if ((outcome == Outcome.ACCEPTED || outcome == Outcome.BUSINESS_REJECTED)
                    && request.getLink() == 0
                    && !request.reusesClOrdId()) {
                return index;
            }
        }
        return 0;
    }

    /** Prefers a request that is still pending after the session has gone on without it. */
    private int drawLateRequest(Trader trader) {
        IntArrayList lateRequests = trader.lateRequests();
        for (int drawCount = 0; drawCount < MAX_DRAW_COUNT; drawCount++) {
            trader.history().getEvent(lateRequests.getInt(drawIndex(lateRequests.size())), request);
            if (request.getOutcome() == Outcome.UNANSWERED && request.hasFlag(Event.GAP_FILLED)) {
                break;
            }
        }
        return request.getIndex();
    }

    /** Half of the draws are among the last {@link #RECENT_COUNT} indexes below {@code size}. */
    private int drawIndex(int size) {
        return random.nextInt(random.nextBoolean() ? Math.max(0, size - RECENT_COUNT) : 0, size);
    }
}
