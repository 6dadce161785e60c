package io.holdfast.loadgen.history;

/** How a request ended, as its broker saw it. The ordinal is stored. */
public enum Outcome {
    UNANSWERED,
    ACCEPTED,
    /** A definitive refusal: ExecType 8 or an OrderCancelReject. */
    REJECTED,
    /** A BusinessMessageReject, which is no acknowledgement. */
    BUSINESS_REJECTED
}
