package io.holdfast.loadgen.check;

/** The ways in which a venue can break a promise, each with the promise that it breaks. */
public enum ViolationKind {
    /** An answer does not know an accepted order by a ClOrdID of its chain. */
    ORDER_LOST("P1"),
    /** A request has two definitive outcomes. */
    DUPLICATE_OUTCOME("P2"),
    /** A reused ClOrdID was not refused as specified, or a fresh one was refused as reused. */
    WRONG_DUPLICATE_HANDLING("P2"),
    DUPLICATE_EXEC_ID("P2"),
    /** A report repeats with PossResend=Y, but without a move, a lost disk or a reset, or with another body. */
    ILLEGAL_REPEAT("P2"),
    /** A request that reached the venue has no outcome. */
    REQUEST_LOST("P3"),
    /** No outcome follows a pending notice, or a held cancel of an open order is rejected without a cause. */
    HELD_CANCEL_LOST("P3"),
    RESPONSE_TIMEOUT("P3"),
    /** A request executed in spite of its BusinessMessageReject, or a cancel got one. */
    FALSE_BUSINESS_REJECT("P3"),
    /** A pending notice disagrees with the last report, or follows the outcome. */
    WRONG_PENDING_NOTICE("P3"),
    UNFILLED_GAP("P4"),
    SEQUENCE_NUMBER_REUSED("P4"),
    /** A report arrived before the acknowledgement or after the last report of its order. */
    REPORT_OUT_OF_ORDER("P4"),
    /** A request took effect before an earlier one of its session, or without seeing it. */
    REQUEST_OUT_OF_ORDER("P4"),
    /** A report names the wrong request, order, symbol or side. */
    REPORT_MISMATCH("P4"),
    /** OrderQty, CumQty, LeavesQty, AvgPx or OrdStatus does not follow from the earlier reports. */
    WRONG_ARITHMETIC("P4"),
    LOGON_NUMBER_TOO_LOW("P5"),
    RESENT_BODY_DIFFERS("P5"),
    /** A resend skipped an application message. */
    REPORT_GAP_FILLED("P5"),
    /** A status answer disagrees with the reports before it. */
    STATUS_MISMATCH("P5"),
    /** A session could not log on, drain or complete a resend. */
    SESSION_TIMED_OUT("P5"),
    LIMIT_PRICE_EXCEEDED("matching"),
    /** An immediate order rested, a fill-or-kill order was filled in part, or a day order was filled after its close. */
    TIME_IN_FORCE_IGNORED("matching"),
    /** A fill passed over a better or earlier order, was not at the resting order's price, or came from a crossed book. */
    PRIORITY_IGNORED("matching"),
    /** A post-only order removed liquidity, a fill took hidden quantity before its refill, or less than MinQty traded. */
    ORDER_TERMS_IGNORED("matching"),
    /** An uncross has several prices, or another price or volume than the rules give. */
    WRONG_UNCROSS("matching"),
    /** A trade does not have one buyer and one seller at the same symbol, price and quantity. */
    TRADE_MISMATCH("matching"),
    /** An order was accepted or filled outside the opening hours, or refused for them within them. */
    TRADING_HOURS_IGNORED("controls"),
    /** A TradingSessionStatus disagrees with the calendar, is missing, or went to a session that is not configured for it. */
    WRONG_SESSION_STATUS("controls"),
    PRICE_BAND_EXCEEDED("controls"),
    FIRM_LIMIT_EXCEEDED("controls"),
    /** An order of a blocked firm was accepted, or stayed open. */
    KILL_SWITCH_IGNORED("controls"),
    /** A report or its drop copy does not have the regulatory fields of its order. */
    WRONG_REGULATORY_FIELDS("controls"),
    /** A market data message contradicts the earlier ones, crosses a book, or fills an order out of turn. */
    FEED_INCONSISTENT("market data"),
    /** Two subscribers got different messages under one number. */
    FEEDS_DIFFER("market data"),
    /** A feed's books are not those of the brokers' reports. */
    FEED_BOOK_MISMATCH("market data"),
    /** A feed's trades are not those of the brokers' reports. */
    FEED_TRADE_MISMATCH("market data"),
    /** A subscriber found no current learner at the end of the run. */
    FEED_TIMED_OUT("market data"),
    UNEXPECTED_CANCEL("interface"),
    /** An order survived a mass cancel or a cancel-on-disconnect. */
    MISSING_CANCEL("interface"),
    DROP_COPY_INCOMPLETE("interface"),
    /** The engine numbers its reports in match order. */
    DROP_COPY_OUT_OF_ORDER("interface"),
    /** A fill does not show in its OrdStatus(39) that a cancel or replace with a pending notice is unanswered. */
    PENDING_STATUS_MISSING("interface"),
    /** TransactTime(60) lies before its request was sent or after its report arrived. */
    WRONG_TRANSACT_TIME("interface"),
    TEXT_TOO_LONG("interface"),
    /** Garbled bytes, a session-level Reject or an unknown message. */
    PROTOCOL_ERROR("interface");

    private final String promise;

    ViolationKind(String promise) {
        this.promise = promise;
    }

    public String getPromise() {
        return promise;
    }
}
