package io.holdfast.loadgen.broker;

import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionHistory;

/**
 * Numbers and encodes what one broker sends. The history is both its send queue and its resend store, so a venue that
 * stops reading never makes the generator drop or postpone a request.
 */
final class OutboundStream {
    private final SessionPlan plan;
    private final SessionHistory history;
    private final GroupContext context;
    private final SessionHeader header;
    private int nextSeqNum = 1;
    private int unsettledCount;

    /** The first event that may be an unsent message, and how many of those there are. */
    private int sendIndex;

    private int unsentCount;
    private int testResponseIndex;
    private String testRequestId = "";

    // The resend in progress covers the events from resendIndex to sendIndex, and no number above resendEndSeqNum.
    private boolean isResending;
    private int resendIndex;
    private int resendEndSeqNum;
    private boolean skipsRequests;

    OutboundStream(SessionPlan plan, SessionHistory history, GroupContext context) {
        this.plan = plan;
        this.history = history;
        this.context = context;
        this.header = new SessionHeader(
                plan.version(), plan.entry().senderCompId(), plan.entry().targetCompId());
    }

    /** Returns how many requests wait for an outcome that the venue owes. */
    int getUnsettledCount() {
        return unsettledCount;
    }

    boolean hasOutput() {
        return unsentCount > 0 || isResending;
    }

    /** Leaves the unsent messages to the venue's ResendRequest. */
    void endConnection() {
        unsentCount = 0;
        isResending = false;
    }

    void resetNumbers() {
        nextSeqNum = 1;
    }

    Event appendMessage(EventType type, long timeNs) {
        Event message = history.appendEvent(type, timeNs, context.appendedEvent);
        message.setSeqNum(nextSeqNum++);
        if (unsentCount++ == 0 && !isResending) {
            sendIndex = message.getIndex();
        }
        if (type.isRequest()) {
            message.setClOrdId(message.getIndex());
            unsettledCount++;
            context.metrics.onRequestSent();
        }
        return message;
    }

    /** Makes {@code heartbeat} the answer to a TestRequest. */
    void setTestResponse(Event heartbeat, String requestId) {
        testResponseIndex = heartbeat.getIndex();
        testRequestId = requestId;
    }

    /** Stops waiting for {@code request}. Call it before its outcome or its GAP_FILLED flag is set. */
    void settleRequest(Event request) {
        if (request.getOutcome() == Outcome.UNANSWERED && !request.hasFlag(Event.GAP_FILLED)) {
            unsettledCount--;
            context.metrics.onRequestSettled();
        }
    }

    /** Stops waiting for the requests that crossed the venue's Logout, which it cannot ask for after a reset. */
    void abandonUnsettledRequests() {
        for (int index = history.getEventCount() - 1; index > 0 && unsettledCount > 0; index--) {
            Event event = history.getEvent(index, context.scannedEvent);
            if (event.getType().isRequest()) {
                if (event.getOutcome() != Outcome.UNANSWERED) {
                    // The venue has read this request, so it owes an answer to every earlier one.
                    return;
                }
                skipMessage(event);
            }
        }
    }

    /** Starts to resend {@code beginSeqNum} through {@code endSeqNum}, where 0 means all that was sent. */
    void startResend(int beginSeqNum, int endSeqNum, boolean gapFillsRequests) {
        Event event = context.scannedEvent;
        int index = sendIndex;
        for (int earlier = sendIndex - 1; earlier > 0; earlier--) {
            if (history.getEvent(earlier, event).getType().isSent()) {
                if (event.getSeqNum() < beginSeqNum) {
                    break;
                }
                index = earlier;
                if (event.getSeqNum() == Math.max(1, beginSeqNum)) {
                    break;
                }
            }
        }
        int lastSeqNum = endSeqNum == 0 ? Integer.MAX_VALUE : endSeqNum;
        resendIndex = isResending ? Math.min(resendIndex, index) : index;
        resendEndSeqNum = isResending ? Math.max(resendEndSeqNum, lastSeqNum) : lastSeqNum;
        skipsRequests = gapFillsRequests;
        isResending = true;
    }

    /** Fills the encoder's batch, first with the rest of a resend and then with new messages. */
    void encodeBatch(MessageEncoder encoder) {
        encoder.clearBatch();
        if (isResending) {
            encodeResend(encoder);
        }
        Event event = context.scannedEvent;
        while (!isResending && unsentCount > 0 && encoder.hasCapacity()) {
            if (history.getEvent(sendIndex++, event).getType().isSent()) {
                unsentCount--;
                if (event.getIndex() == testResponseIndex) {
                    encoder.encodeTestResponse(header, event, testRequestId);
                } else {
                    encoder.encodeMessage(header, plan, event, false);
                }
            }
        }
    }

    private void encodeResend(MessageEncoder encoder) {
        Event event = context.scannedEvent;
        int gapBegin = 0;
        int gapEnd = 0;
        while (resendIndex < sendIndex && encoder.hasCapacity()) {
            if (!history.getEvent(resendIndex++, event).getType().isSent()) {
                continue;
            }
            if (event.getSeqNum() > resendEndSeqNum) {
                resendIndex = sendIndex;
            } else if (event.getType().isRequest() && !skipsRequests) {
                encodeGapFill(encoder, gapBegin, gapEnd);
                gapBegin = 0;
                event.addFlag(Event.POSS_DUP);
                encoder.encodeMessage(header, plan, event, true);
            } else {
                skipMessage(event);
                gapBegin = gapBegin == 0 ? event.getSeqNum() : gapBegin;
                gapEnd = event.getSeqNum() + 1;
            }
        }
        encodeGapFill(encoder, gapBegin, gapEnd);
        isResending = resendIndex < sendIndex;
    }

    private void skipMessage(Event message) {
        if (message.getType().isRequest()) {
            settleRequest(message);
            message.addFlag(Event.GAP_FILLED);
        }
    }

    private void encodeGapFill(MessageEncoder encoder, int gapBegin, int gapEnd) {
        if (gapBegin != 0) {
            encoder.encodeGapFill(header, gapBegin, gapEnd);
        }
    }
}
