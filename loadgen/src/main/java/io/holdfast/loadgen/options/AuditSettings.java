package io.holdfast.loadgen.options;

import java.time.Duration;

/**
 * What the brokers ask for after the load, to give the checker evidence.
 *
 * @param statusSampleRatio the part of the orders that get a status request; those without an outcome always do
 * @param resendMessageCount how many of its last messages each session asks for again
 * @param minFullResendShare a session with at least this part of the flow asks for all of its messages instead
 * @param progressTimeout how long any phase outside the load waits for a venue that makes no progress
 */
public record AuditSettings(
        double statusSampleRatio, int resendMessageCount, double minFullResendShare, Duration progressTimeout) {
    public static final AuditSettings DEFAULT = new AuditSettings(0.05, 100, Duration.ofSeconds(30));

    /** Asks for the status of every order and for every message. */
    public static final AuditSettings COMPLETE = new AuditSettings(1, Integer.MAX_VALUE, DEFAULT.progressTimeout());

    public AuditSettings {
        Ranges.checkRange("statusSampleRatio", statusSampleRatio, 0, 1);
        Ranges.checkRange("resendMessageCount", resendMessageCount, 0, Integer.MAX_VALUE);
    }

    public AuditSettings(double statusSampleRatio, int resendMessageCount, Duration progressTimeout) {
        this(statusSampleRatio, resendMessageCount, Double.POSITIVE_INFINITY, progressTimeout);
    }

    public int getResendMessageCount(double flowShare) {
        return flowShare >= minFullResendShare ? Integer.MAX_VALUE : resendMessageCount;
    }
}
