package io.holdfast.loadgen.check;

/** What the checker counts over a whole run. Repeats and resent messages count once. */
public enum Counter {
    REQUESTS,
    REPORTS,
    ACCEPTED_ORDERS,
    FILLS,
    /** Orders of this run that are open at its end. */
    OPEN_ORDERS,
    STATUS_ANSWERS,
    LOGONS,
    FAILED_LOGONS,
    /** The failed Logons that got a Logout. */
    REFUSED_LOGONS,
    /** Logouts that the broker did not ask for. */
    LOGOUTS,
    /** Connections that the venue closed or that timed out. */
    DISCONNECTS,
    /** Gaps that a broker asked for. */
    BROKER_RESEND_REQUESTS,
    VENUE_RESEND_REQUESTS,
    RESENT_MESSAGES_COMPARED,
    /** Reports repeated under a new number, with PossResend=Y. */
    REPEATED_REPORTS,
    PENDING_NOTICES,
    BUSINESS_REJECTS,
    ORDER_REJECTS,
    /** Refusals of a ClOrdID that was reused on purpose. */
    DUPLICATE_REJECTS,
    /** Requests that were accepted with a ClOrdID that a close of the day or a BusinessMessageReject had left free. */
    ACCEPTED_REUSES,
    /** Requests whose ClOrdID was used again after their BusinessMessageReject. */
    REUSES_AFTER_BUSINESS_REJECT,
    /** Held cancels whose outcome followed that of a later request, because their copies were unreachable. */
    OVERTAKEN_CANCELS,
    /** Refused cancels and replaces of an order that was not open, which are normal in any run. */
    TOO_LATE_CANCEL_REJECTS,
    OTHER_CANCEL_REJECTS,
    SESSION_REJECTS,
    /** Cancels and expiries of resting orders that no single request asked for. */
    UNSOLICITED_CANCELS,
    /** Requests that the broker gap-filled and that never executed. */
    ABANDONED_REQUESTS,
    /** Reports on orders of earlier runs. */
    FOREIGN_REPORTS,
    /** Reports of an operator's trade cancel, of which each has two. */
    CANCELLED_FILLS,
    /** Auctions with at least one trade. */
    UNCROSSES,
    /** Those of them whose book the reports determine exactly. */
    EXACT_UNCROSSES,
    /** Fills of orders at the opening or at the close. */
    AUCTION_ONLY_FILLS,
    /** Fills of orders that are post-only, or have a MaxFloor or a MinQty. */
    FILLS_WITH_ORDER_TERMS,
    /** Cancels of sells that their firm's daily limit explains. */
    DAILY_LIMIT_CANCELS
}
