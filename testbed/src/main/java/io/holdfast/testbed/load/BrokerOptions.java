package io.holdfast.testbed.load;

import io.holdfast.loadgen.options.AuditSettings;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.RequestMix;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.options.TrafficShape;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how the brokers behave. */
final class BrokerOptions {
    @Option(names = "--heartbeat", paramLabel = "SECONDS", description = "HeartBtInt.")
    private int heartbeatSeconds = SessionSettings.DEFAULT.heartbeatSeconds();

    @Option(names = "--no-backup", description = "Reconnect to the primary address only.")
    private boolean avoidsBackup;

    @Option(
            names = "--fail-back",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Return to the primary after this time; 0 for never.")
    private Duration failBackDelay = SessionSettings.DEFAULT.failBackDelay();

    @Option(names = "--next-expected-ratio", paramLabel = "R", description = "Part of the sessions that send tag 789.")
    private double nextExpectedRatio = SessionSettings.DEFAULT.nextExpectedRatio();

    @Option(
            names = "--gap-fill-ratio",
            paramLabel = "R",
            description = "Probability of gap-filling requests in a resend.")
    private double gapFillRatio = SessionSettings.DEFAULT.gapFillRatio();

    @Option(names = "--burst-factor", paramLabel = "F", description = "Relative rate in 5 ms of every 100 ms.")
    private double burstFactor = TrafficShape.DEFAULT.burstFactor();

    @Option(names = "--hot-session", paramLabel = "R", description = "Extra part of the flow for the busiest session.")
    private double hotSessionShare;

    @Option(names = "--hot-symbol", paramLabel = "R", description = "Extra part of the flow for the busiest symbol.")
    private double hotSymbolShare;

    @Mixin
    private MixOptions mixOptions = new MixOptions(RequestMix.DEFAULT);

    @Option(names = "--slow-readers", paramLabel = "N", description = "Sessions that read about 25 KB/s.")
    private int slowReaderCount;

    @Option(names = "--non-readers", paramLabel = "N", description = "Sessions that do not read during the load.")
    private int nonReaderCount;

    @Option(
            names = "--resend-requesters",
            paramLabel = "N",
            description = "Sessions that keep asking for the whole day.")
    private int resendRequesterCount;

    @Option(names = "--disconnects", paramLabel = "RATE", description = "Deliberate disconnects per second.")
    private double disconnectsPerSecond;

    @Option(
            names = "--resets",
            paramLabel = "RATE",
            description = "Logouts per second that are followed by a Logon with 141=Y.")
    private double resetsPerSecond;

    @Option(names = "--duplicates", paramLabel = "R", description = "Reused ClOrdIDs per order request.")
    private double duplicateRatio;

    @Option(
            names = "--mass-requests",
            paramLabel = "R",
            description = "Mass cancels and mass status requests per order request.")
    private double massRequestRatio;

    @Option(
            names = "--status-sample",
            paramLabel = "R",
            description = "Part of the orders whose final status is requested.")
    private double statusSampleRatio = AuditSettings.DEFAULT.statusSampleRatio();

    @Option(
            names = "--resend-count",
            paramLabel = "N",
            description = "Messages that each session asks for again at the end.")
    private int resendMessageCount = AuditSettings.DEFAULT.resendMessageCount();

    @Option(
            names = "--progress-timeout",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "How long to wait for a silent venue before and after the load.")
    private Duration progressTimeout = AuditSettings.DEFAULT.progressTimeout();

    LoadOptions.Builder applyTo(LoadOptions.Builder builder) {
        return builder.setSessions(new SessionSettings(
                        heartbeatSeconds, !avoidsBackup, failBackDelay, nextExpectedRatio, gapFillRatio))
                .setTraffic(new TrafficShape(burstFactor, hotSessionShare, hotSymbolShare, mixOptions.toMix()))
                .setMisbehavior(new Misbehavior(
                        slowReaderCount,
                        nonReaderCount,
                        resendRequesterCount,
                        disconnectsPerSecond,
                        resetsPerSecond,
                        duplicateRatio,
                        massRequestRatio))
                .setAudit(new AuditSettings(statusSampleRatio, resendMessageCount, progressTimeout));
    }
}
