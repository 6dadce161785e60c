package io.holdfast.gateway.admission;

/** The kinds of message that draw on a session's {@link FloodGuard}, each with the rate that it may keep up for ever. */
enum Waste {
    RATE_LIMIT_REFUSAL(100, "Flooding: too many requests above the rate limit"),
    RESTRICTED_ANSWER(100, "Flooding: too many requests near the storage limit"),
    ANSWER_AT_STORAGE_LIMIT(2, "Flooding: too many requests at the storage limit"),
    SESSION_REPLY(100, "Flooding: too many invalid or session-level messages"),
    LOGON(25, "Flooding: too many Logons"),

    /** A busy session has hundreds of these a second in normal trading, from cancels that cross a fill. */
    REFUSAL(2_500, "Flooding: too many refused requests"),

    GARBLED_INPUT(2_500, "Flooding: too much garbled input");

    final long costNs;
    final String logoutText;

    Waste(int countPerSecond, String logoutText) {
        costNs = 1_000_000_000L / countPerSecond;
        this.logoutText = logoutText;
    }
}
