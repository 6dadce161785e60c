package io.holdfast.loadgen.options;

import java.time.Duration;

/**
 * How the brokers' FIX engines are configured.
 *
 * @param useBackup try the other address after a failed Logon or a silent connection
 * @param failBackDelay how long a session stays at its backup before it tries its primary; zero for ever
 * @param nextExpectedRatio the part of the sessions that log on with NextExpectedMsgSeqNum(789)
 * @param gapFillRatio the probability that a broker gap-fills the requests that the venue asks for again
 */
public record SessionSettings(
        int heartbeatSeconds,
        boolean useBackup,
        Duration failBackDelay,
        double nextExpectedRatio,
        double gapFillRatio,
        EngineQuirks quirks) {
    public static final SessionSettings DEFAULT = new SessionSettings(30, true, Duration.ZERO, 0.25, 0.25);

    public SessionSettings {
        Ranges.checkRange("heartbeatSeconds", heartbeatSeconds, 1, 120);
        Ranges.checkRange("nextExpectedRatio", nextExpectedRatio, 0, 1);
        Ranges.checkRange("gapFillRatio", gapFillRatio, 0, 1);
    }

    public SessionSettings(
            int heartbeatSeconds,
            boolean useBackup,
            Duration failBackDelay,
            double nextExpectedRatio,
            double gapFillRatio) {
        this(heartbeatSeconds, useBackup, failBackDelay, nextExpectedRatio, gapFillRatio, EngineQuirks.NONE);
    }

    public SessionSettings withQuirks(EngineQuirks newQuirks) {
        return new SessionSettings(
                heartbeatSeconds, useBackup, failBackDelay, nextExpectedRatio, gapFillRatio, newQuirks);
    }

    public SessionSettings withoutBackup() {
        return new SessionSettings(heartbeatSeconds, false, failBackDelay, nextExpectedRatio, gapFillRatio, quirks);
    }

    /** Returns the settings of brokers that resend their requests, as stock engines do. */
    public SessionSettings withoutGapFills() {
        return new SessionSettings(heartbeatSeconds, useBackup, failBackDelay, nextExpectedRatio, 0, quirks);
    }

    public SessionSettings withHeartbeatSeconds(int seconds) {
        return new SessionSettings(seconds, useBackup, failBackDelay, nextExpectedRatio, gapFillRatio, quirks);
    }
}
