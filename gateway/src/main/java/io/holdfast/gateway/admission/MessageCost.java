package io.holdfast.gateway.admission;

/** The kinds of message that draw on a {@link MessageAllowance}, each with the rate that it may keep up for ever. */
enum MessageCost {
    RATE_LIMIT_REFUSAL(100),
    RESTRICTED_ANSWER(100),
    ANSWER_AT_STORAGE_LIMIT(2),
    SESSION_REPLY(100),
    LOGON(25),
    /** A busy session has hundreds of these a second in normal trading, from cancels that cross a fill. */
    REFUSAL(2_500),
    GARBLED_INPUT(2_500);

    final long durationNs;

    MessageCost(int countPerSecond) {
        durationNs = 1_000_000_000L / countPerSecond;
    }
}
