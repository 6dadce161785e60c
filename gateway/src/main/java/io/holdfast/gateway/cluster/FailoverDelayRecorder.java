package io.holdfast.gateway.cluster;

import io.holdfast.platform.Clock;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FailoverDelayEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Submits one FailoverDelay after each failover that delayed a request. A request that the old leader committed has no
 * mark in the log, although its answer waited for the new one.
 */
final class FailoverDelayRecorder {
    private static final long NO_FAILOVER = Long.MAX_VALUE;

    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + FailoverDelayEncoder.BLOCK_LENGTH]);
    private final FailoverDelayEncoder encoder =
            new FailoverDelayEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final Clock clock;
    private final InFlightRequests inFlight;
    private long firstReceivedNs = NO_FAILOVER;
    private long lastUndelayedNumber;
    private long lastInDoubtNumber;

    FailoverDelayRecorder(int gatewayIndex, Clock clock, InFlightRequests inFlight) {
        this.clock = clock;
        this.inFlight = inFlight;
        encoder.gatewayIndex(gatewayIndex);
    }

    /** {@code oldestReceivedNs} is the epoch time from which the failover delays what was received. */
    void onRepoint(long oldestReceivedNs) {
        if (firstReceivedNs == NO_FAILOVER) {
            lastUndelayedNumber = inFlight.getCommittedNumber();
        }
        firstReceivedNs = Math.min(firstReceivedNs, oldestReceivedNs);
        lastInDoubtNumber = inFlight.getLastNumber();
    }

    boolean isSettled() {
        return firstReceivedNs != NO_FAILOVER && inFlight.getCommittedNumber() >= lastInDoubtNumber;
    }

    /** Returns the message to submit, or null if no request was in flight. */
    @Nullable
    DirectBuffer endFailover(long term) {
        encoder.firstReceivedTimeNs(firstReceivedNs)
                .endTimeNs(clock.getEpochNanos())
                .term(term);
        firstReceivedNs = NO_FAILOVER;
        return inFlight.getLastNumber() > lastUndelayedNumber ? message : null;
    }
}
