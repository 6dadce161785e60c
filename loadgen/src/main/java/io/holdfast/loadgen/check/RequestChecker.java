package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.IntHashSet;

/** Checks that each request of one session has exactly one outcome, in order, and a first response in time. */
final class RequestChecker {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long NO_MESSAGE = Long.MIN_VALUE;

    private final SessionHistory history;
    private final List<Fault> faults;
    private final long responseTimeoutNs;
    private final GatewayRecords records;
    private final VenueEvents venueEvents;
    private final Findings findings;
    private final Event request = new Event();

    // By the event index of the request.
    private final Outcome[] outcomes;
    private final long[] firstResponseNs;
    private final IntHashSet pendingIndexes = new IntHashSet();

    private int lastAnsweredIndex;
    private int lastExecutedIndex;
    private int lastUnrecoveredIndex;

    RequestChecker(
            SessionHistory history,
            List<Fault> faults,
            GatewayRecords records,
            CheckOptions options,
            Findings findings) {
        this.history = history;
        this.faults = faults;
        this.responseTimeoutNs = options.responseTimeout().toNanos();
        this.records = records;
        this.venueEvents = options.events();
        this.findings = findings;
        this.outcomes = new Outcome[history.getEventCount()];
        this.firstResponseNs = new long[history.getEventCount()];
        Arrays.fill(outcomes, Outcome.UNANSWERED);
        Arrays.fill(firstResponseNs, NEVER);
    }

    /** Takes the next application message that responds to a request. */
    void checkResponse(Event response) {
        int index = response.getLink();
        history.getEvent(index, request);
        recordArrival(response);
        Outcome outcome = response.getReportedOutcome();
        if (outcome == Outcome.UNANSWERED) {
            pendingIndexes.add(index);
            checkPendingNotice(response);
            return;
        }
        pendingIndexes.remove(index);
        if (outcomes[index] != Outcome.UNANSWERED) {
            checkSecondOutcome(response, outcome);
        } else {
            outcomes[index] = outcome;
            checkFirstOutcome(response, outcome);
        }
    }

    /** Takes the time at which {@code response} reached the broker's socket, and not its outcome. */
    void recordArrival(Event response) {
        firstResponseNs[response.getLink()] = Math.min(firstResponseNs[response.getLink()], response.getTimeNs());
    }

    /** Checks the requests that got no outcome or a late response, once all responses are in. {@code mayLackNotice} takes the index of a request. */
    void checkCompleteness(IntPredicate mayLackNotice) {
        // These describe the rest of the connection of the event at index.
        int connectionEndIndex = history.getEventCount();
        long lastReceivedNs = NO_MESSAGE;
        boolean hasResendRequest = false;
        for (int index = history.getEventCount() - 1; index > 0; index--) {
            EventType type = history.getEvent(index, request).getType();
            if (type == EventType.DISCONNECTED) {
                connectionEndIndex = index;
                lastReceivedNs = NO_MESSAGE;
                hasResendRequest = false;
            } else if (type.isReceived()) {
                lastReceivedNs = Math.max(lastReceivedNs, request.getTimeNs());
                hasResendRequest |= type == EventType.RESEND_REQUEST;
            } else if (type.isRequest()) {
                findings.incrementCounter(Counter.REQUESTS);
                checkOutcomeExists();
                checkResponseTime(connectionEndIndex, lastReceivedNs, hasResendRequest, mayLackNotice);
            }
        }
    }

    private void checkPendingNotice(Event notice) {
        findings.incrementCounter(Counter.PENDING_NOTICES);
        Outcome outcome = outcomes[request.getIndex()];
        boolean isResendOfRefusal = outcome == Outcome.BUSINESS_REJECTED && mayBeAskedForAgain(notice);
        if (outcome != Outcome.UNANSWERED && !isResendOfRefusal) {
            findings.addViolation(ViolationKind.WRONG_PENDING_NOTICE, notice, "follows the outcome of " + request);
        }
    }

    private void checkFirstOutcome(Event response, Outcome outcome) {
        EventType type = request.getType();
        if (outcome == Outcome.BUSINESS_REJECTED) {
            findings.incrementCounter(Counter.BUSINESS_REJECTS);
            if (request.getLink() != 0) {
                findings.incrementCounter(Counter.REUSES_AFTER_BUSINESS_REJECT);
            }
            if (type == EventType.CANCEL) {
                findings.addViolation(ViolationKind.FALSE_BUSINESS_REJECT, response, "gives up on " + request);
            } else if (request.getIndex() < lastAnsweredIndex
                    && !isMassStatusInOutage(response)
                    && !mayFollowLaterOutcomes(response)) {
                findings.addViolation(
                        ViolationKind.REQUEST_OUT_OF_ORDER, response, "follows the answer to #" + lastAnsweredIndex);
            }
        } else {
            checkOrderOfOutcome(response, outcome);
        }
    }

    /** A mass status request waits for its turn while later ones are answered. If an outage then begins, it needs a response. */
    private boolean isMassStatusInOutage(Event reject) {
        return request.getType() == EventType.MASS_STATUS
                && records.getFaultsAt(reject.getIndex())
                        .mayLackLeader(records.getInterval(lastAnsweredIndex, reject.getIndex()));
    }

    private void checkOrderOfOutcome(Event response, Outcome outcome) {
        int index = request.getIndex();
        boolean isExecution = outcome == Outcome.ACCEPTED
                && (response.getExecType() == Codes.NEW || response.getExecType() == Codes.REPLACED);
        // A mass status request runs in steps, so later requests may overtake its answer.
        if (index < lastAnsweredIndex && request.getType() != EventType.MASS_STATUS) {
            if (isExecution || !mayFollowLaterOutcomes(response)) {
                findings.addViolation(
                        ViolationKind.REQUEST_OUT_OF_ORDER, response, "follows the answer to #" + lastAnsweredIndex);
            } else if (request.getType() == EventType.CANCEL) {
                findings.incrementCounter(Counter.OVERTAKEN_CANCELS);
            }
        }
        if (isExecution) {
            lastExecutedIndex = Math.max(lastExecutedIndex, index);
        }
        // Only a request of an earlier connection has a copy, and no query has one.
        if (records.isOneConnection(index, response.getIndex())
                || !request.hasFlag(Event.GAP_FILLED | Event.POSS_DUP)
                || request.getType() == EventType.STATUS
                || request.getType() == EventType.MASS_STATUS) {
            lastUnrecoveredIndex = Math.max(lastUnrecoveredIndex, index);
        }
        lastAnsweredIndex = Math.max(lastAnsweredIndex, index);
    }

    /** Takes the outcome of a cancel, or one that has no effect: a refusal or a status answer. */
    private boolean mayFollowLaterOutcomes(Event response) {
        int index = request.getIndex();
        // The copies of later held requests are applied before the Logon reply, and so before the broker's resend.
        boolean followsOnlyCopies = request.getType() != EventType.CANCEL
                && request.getType() != EventType.MASS_CANCEL
                && request.hasFlag(Event.POSS_DUP)
                && index > Math.max(lastExecutedIndex, lastUnrecoveredIndex);
        return followsOnlyCopies
                || (request.getType() != EventType.STATUS && records.mayMissCopiesAtLogon(index, response.getIndex()));
    }

    private void checkSecondOutcome(Event response, Outcome outcome) {
        EventType type = request.getType();
        Outcome first = outcomes[request.getIndex()];
        if (first != Outcome.BUSINESS_REJECTED && outcome != Outcome.BUSINESS_REJECTED) {
            if (type != EventType.MASS_STATUS) {
                findings.addViolation(ViolationKind.DUPLICATE_OUTCOME, response, "answers " + request + " again");
            }
            return;
        }
        if (type == EventType.STATUS || type == EventType.MASS_STATUS) {
            // A query gets the BusinessMessageReject even if a matcher has seen it, so its answer may still follow.
            return;
        }
        boolean hasExecuted = type.isOrderRequest() && (first == Outcome.ACCEPTED || outcome == Outcome.ACCEPTED);
        if (hasExecuted || first != Outcome.BUSINESS_REJECTED || !mayBeAskedForAgain(response)) {
            findings.addViolation(
                    ViolationKind.FALSE_BUSINESS_REJECT, response, request + " was " + first + " and " + outcome);
        }
    }

    /** A gateway that takes over asks for a request whose BusinessMessageReject never reached the log. */
    private boolean mayBeAskedForAgain(Event response) {
        return request.hasFlag(Event.POSS_DUP) && records.mayMissResponse(request.getIndex(), response.getIndex());
    }

    private void checkOutcomeExists() {
        int index = request.getIndex();
        boolean isUnanswered = outcomes[index] == Outcome.UNANSWERED;
        if (isUnanswered && !request.hasFlag(Event.GAP_FILLED) && !records.mayLoseRequestBeforeReset(index)) {
            findings.addViolation(ViolationKind.REQUEST_LOST, request, "has no outcome");
        } else if (pendingIndexes.contains(index) && !records.mayLoseAllCopies(index)) {
            findings.addViolation(ViolationKind.HELD_CANCEL_LOST, request, "has a pending notice and no outcome");
        } else if (isUnanswered) {
            findings.incrementCounter(Counter.ABANDONED_REQUESTS);
        }
    }

    /**
     * Without a response on its connection, a request is timed until the last message on it, which proves that the gateway
     * still ran. The close proves nothing, because it may come long after a power loss.
     */
    private void checkResponseTime(
            int connectionEndIndex, long lastReceivedNs, boolean hasResendRequest, IntPredicate mayLackNotice) {
        long writtenNs = request.getWrittenNs();
        long responseNs = firstResponseNs[request.getIndex()];
        long waitEndNs = Math.min(responseNs, lastReceivedNs);
        boolean isUnanswered = responseNs > lastReceivedNs;
        boolean isWithdrawn = isUnanswered && hasResendRequest && request.hasFlag(Event.GAP_FILLED);
        if (writtenNs == 0 || waitEndNs == NO_MESSAGE || isWithdrawn) {
            return;
        }
        long repeatNs = records.findRepeatedResendRequestNs(request.getIndex());
        long waitNs = waitEndNs - (repeatNs == 0 ? writtenNs : Math.min(repeatNs, waitEndNs));
        if (waitNs > responseTimeoutNs
                && !venueEvents.mayDelayResponses(history.getProfile(), new Interval(writtenNs, waitEndNs))
                && (records.hasLocalResponse(request.getIndex(), connectionEndIndex)
                        || !mayLackNotice.test(request.getIndex()))
                && !overlapsGatewayOutage(records.getFaultsAt(connectionEndIndex), writtenNs, waitEndNs)) {
            String description = isUnanswered ? "no response on its connection in " : "first response after ";
            findings.addViolation(ViolationKind.RESPONSE_TIMEOUT, request, description + waitNs / 1_000_000 + " ms");
        }
    }

    /** Returns true if an outage of {@code gateway} delayed the response, and the response came in time after that outage. */
    private boolean overlapsGatewayOutage(GatewayFaults gateway, long writtenNs, long responseNs) {
        return faults.stream()
                .anyMatch(fault -> fault.gatewayOutageNs() > 0
                        && gateway.mayBeTargetOf(fault)
                        && fault.timeNs() < responseNs
                        && responseNs - Math.max(writtenNs, fault.timeNs() + fault.gatewayOutageNs())
                                <= responseTimeoutNs);
    }
}
