package io.holdfast.gateway.cluster;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.CommitDelayEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Summarizes the requests with a slow commit in one CommitDelay for each interval. A report cannot hold that wait, because its
 * time is that of its log entry, which precedes the commit.
 */
final class CommitDelayRecorder {
    private static final long MIN_DELAY_NS = 20_000_000L;
    private static final long INTERVAL_NS = 250_000_000L;

    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + CommitDelayEncoder.BLOCK_LENGTH]);
    private final CommitDelayEncoder encoder =
            new CommitDelayEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private long firstReceivedNs;
    private long lastReceivedNs;
    private long lastCommitNs;
    private long dueNs;

    /** It is 0 while no request waits to be recorded. */
    private long maxDelayNs;

    CommitDelayRecorder(int gatewayIndex) {
        encoder.gatewayIndex(gatewayIndex);
    }

    void onCommitted(long receipt, long epochNs, long nowNs) {
        long receivedNs = Receipt.getTimeNs(receipt);
        if (receipt == Receipt.NONE || epochNs - receivedNs < MIN_DELAY_NS) {
            return;
        }
        if (maxDelayNs == 0) {
            firstReceivedNs = receivedNs;
            lastReceivedNs = receivedNs;
            dueNs = nowNs + INTERVAL_NS;
        }
        firstReceivedNs = Math.min(firstReceivedNs, receivedNs);
        lastReceivedNs = Math.max(lastReceivedNs, receivedNs);
        maxDelayNs = Math.max(maxDelayNs, epochNs - receivedNs);
        lastCommitNs = epochNs;
    }

    boolean isRecordDue(long nowNs) {
        return maxDelayNs != 0 && nowNs - dueNs >= 0;
    }

    /** Returns the message to submit. */
    DirectBuffer endInterval() {
        encoder.firstReceivedTimeNs(firstReceivedNs)
                .lastReceivedTimeNs(lastReceivedNs)
                .lastCommitTimeNs(lastCommitNs)
                .maxDelayNs(maxDelayNs);
        maxDelayNs = 0;
        return message;
    }
}
