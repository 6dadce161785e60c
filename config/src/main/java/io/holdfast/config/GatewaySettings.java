package io.holdfast.config;

import java.time.Duration;
import java.util.List;

/**
 * Limits that every gateway applies to broker connections.
 *
 * @param logonTimeout how long a new connection may take to send its Logon
 * @param maxPendingLogons how many connections may be open without a Logon
 * @param maxFailedLogonsPerMinute how many Logons of one session from one remote host may fail in a minute
 * @param sendingTimeTolerance how far SendingTime(52) may differ from the gateway's clock
 * @param slowReaderTimeout how long a broker's socket may accept nothing while output waits
 * @param regulatoryTags the tags that are kept with an order beside the default ones
 * @param isolationTimeout how long a gateway that is cut off keeps its sessions without a leader, or zero for no limit
 */
public record GatewaySettings(
        Duration logonTimeout,
        int maxPendingLogons,
        int maxFailedLogonsPerMinute,
        Duration sendingTimeTolerance,
        Duration slowReaderTimeout,
        List<Integer> regulatoryTags,
        Duration isolationTimeout) {
    public static final GatewaySettings DEFAULT = new GatewaySettings(
            Duration.ofSeconds(10),
            4096,
            600,
            Duration.ofSeconds(120),
            Duration.ofSeconds(10),
            List.of(),
            Duration.ofSeconds(5));

    public GatewaySettings withIsolationTimeout(Duration timeout) {
        return new GatewaySettings(
                logonTimeout,
                maxPendingLogons,
                maxFailedLogonsPerMinute,
                sendingTimeTolerance,
                slowReaderTimeout,
                regulatoryTags,
                timeout);
    }
}
