package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.EnumTables;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.matching.report.StatusSubscriptions;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests for the state of the venue and its instruments, and tells the subscribers of each change. That is
 * done in the background, in passes over the sessions, and each message has the state at the time of its writing.
 */
final class StatusPublisher {
    private static final int CHANGE_COUNT = 0;

    // The current pass covers the changes from PASS_START up to PASS_END. Later ones share the next pass.
    private static final int PASS_START = 4;
    private static final int PASS_END = 8;
    private static final int NEXT_SESSION = 12;
    private static final int NEXT_CHANGE = 16;

    /** An int for each change: the instrument's index, and in the low byte the RequestType. */
    private static final int CHANGES = 20;

    /** Passing this many sessions or changes without a report counts as one step. */
    private static final int VISITS_PER_STEP = 16;

    /** The change of every trading instrument's status at an open or close. */
    private static final int HOURS_CHANGE = RequestType.SECURITY_STATUS.value();

    private final RegionView queue;
    private final MatchingState state;
    private final StatusSubscriptions subscriptions;
    private final RequestValidator validator;
    private final SweepScheduler sweeps;
    private final ReportWriter reports;
    private final Request subscription = new Request();

    StatusPublisher(
            StateMemory memory,
            MatchingState state,
            RequestValidator validator,
            SweepScheduler sweeps,
            ReportWriter reports) {
        this.queue = new RegionView(memory, "matching.statusChanges");
        this.state = state;
        this.subscriptions = state.subscriptions;
        this.validator = validator;
        this.sweeps = sweeps;
        this.reports = reports;
    }

    /** Every request gets the current state, also one that ends a subscription. */
    void handleRequest(Request request) {
        Instrument instrument = request.instrument;
        int instrumentIndex = instrument == null ? 0 : instrument.index();
        Reason reason = validator.validateMarketRequest(request);
        if (reason != Reason.NONE) {
            reports.refuseMarketRequest(request, reason);
            return;
        }
        if (request.side == MarketStatus.SUBSCRIBE) {
            subscriptions.addSubscription(request, instrumentIndex);
        } else if (request.side == MarketStatus.UNSUBSCRIBE) {
            subscriptions.removeSubscription(request, instrumentIndex);
        }
        if (request.type == RequestType.SECURITY_LIST && instrument == null) {
            sweeps.startMassStatus(request, 0);
        } else {
            reportStatus(request, instrumentIndex);
        }
    }

    /** Unless {@code hasNewState}, only the time of the next open or close has changed. */
    void onVenueOpenedOrClosed(boolean hasNewState) {
        addChange(RequestType.TRADING_SESSION_STATUS, 0);
        if (hasNewState && state.rules.publishesHoursInSecurityStatus()) {
            addChange(RequestType.SECURITY_STATUS, 0);
        }
    }

    /** {@code previous} is null for a new instrument. */
    void onInstrumentDefined(@Nullable Instrument previous, Instrument current) {
        if (!current.isDelisted() && (previous == null || previous.isDelisted() || !previous.isListedLike(current))) {
            addChange(RequestType.SECURITY_LIST, current.index());
        }
        if ((previous == null ? MarketStatus.OPEN : previous.getMarketStatus(/* isVenueOpen= */ true))
                != current.getMarketStatus(/* isVenueOpen= */ true)) {
            addChange(RequestType.SECURITY_STATUS, current.index());
        }
    }

    boolean hasWork() {
        return queue.getInt(CHANGE_COUNT) != 0;
    }

    boolean mayHaveWork(int sessionId) {
        return hasWork() && subscriptions.mayBeSubscribed(sessionId);
    }

    void publishChanges(int maxStepCount) {
        for (int visitCount = 0; visitCount < maxStepCount * VISITS_PER_STEP && hasWork(); ) {
            int sessionId = queue.getInt(NEXT_SESSION);
            int changeIndex = queue.getInt(NEXT_CHANGE);
            int reportCount = 0;
            if (queue.getInt(PASS_END) == 0 || !state.policies.isDefined(sessionId)) {
                startNextPass();
            } else if (changeIndex == queue.getInt(PASS_END) || !subscriptions.mayBeSubscribed(sessionId)) {
                moveToSession(sessionId + 1);
            } else {
                queue.putInt(NEXT_CHANGE, changeIndex + 1);
                int change = queue.getInt(toAddress(changeIndex));
                if (change == HOURS_CHANGE) {
                    reportCount = reportHoursChange(sessionId);
                } else if (reportChange(sessionId, change)) {
                    reportCount = 1;
                }
            }
            visitCount += Math.max(1, reportCount * VISITS_PER_STEP);
        }
    }

    private void addChange(RequestType type, int instrumentIndex) {
        if (subscriptions.hasHadSubscriber()) {
            int changeCount = queue.getInt(CHANGE_COUNT);
            queue.putInt(toAddress(changeCount), instrumentIndex << Byte.SIZE | type.value());
            queue.putInt(CHANGE_COUNT, changeCount + 1);
        }
    }

    private void startNextPass() {
        if (queue.getInt(PASS_END) == queue.getInt(CHANGE_COUNT)) {
            queue.putInt(CHANGE_COUNT, 0);
            queue.putInt(PASS_END, 0);
        }
        queue.putInt(PASS_START, queue.getInt(PASS_END));
        queue.putInt(PASS_END, queue.getInt(CHANGE_COUNT));
        moveToSession(0);
    }

    private void moveToSession(int sessionId) {
        queue.putInt(NEXT_SESSION, sessionId);
        queue.putInt(NEXT_CHANGE, queue.getInt(PASS_START));
    }

    /** Returns how many subscriptions it has visited. A session that is only configured has the TradingSessionStatus instead. */
    private int reportHoursChange(int sessionId) {
        MutableInteger subscriptionCount = new MutableInteger();
        subscriptions.forEachSubscribedInstrument(sessionId, RequestType.SECURITY_STATUS, instrumentIndex -> {
            subscriptionCount.increment();
            Instrument instrument = state.instruments.getInstrument(instrumentIndex);
            if (!instrument.halted() && !instrument.isInAuction()) {
                reportChange(sessionId, instrumentIndex << Byte.SIZE | RequestType.SECURITY_STATUS.value());
            }
        });
        return subscriptionCount.get();
    }

    /** Returns whether the session is subscribed to {@code change}. */
    private boolean reportChange(int sessionId, int change) {
        int instrumentIndex = change >>> Byte.SIZE;
        subscription.sessionId = sessionId;
        subscription.type = EnumTables.getRequestType(change & 0xFF);
        boolean isSubscribed = subscriptions.loadSubscription(subscription, instrumentIndex)
                || (subscription.type == RequestType.SECURITY_LIST && subscriptions.loadSubscription(subscription, 0));
        if (isSubscribed) {
            reportStatus(subscription, instrumentIndex);
        }
        return isSubscribed;
    }

    private void reportStatus(Request request, int instrumentIndex) {
        switch (request.type) {
            case SECURITY_STATUS ->
                reports.reportSecurityStatus(request, state.instruments.getInstrument(instrumentIndex));
            case SECURITY_LIST ->
                reports.reportListedInstrument(request, state.instruments.getInstrument(instrumentIndex), 1, true);
            default -> reports.reportTradingSession(request);
        }
    }

    private static long toAddress(int changeIndex) {
        return CHANGES + (long) changeIndex * Integer.BYTES;
    }
}
