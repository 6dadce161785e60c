package io.holdfast.records;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.CommitDelayEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.Optional;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

class DelayIndexTest {
    private final DelayIndex index = new DelayIndex();

    @Test
    void boundsCommitByTheLongestDelayAndTheLastCommit() {
        addCommitDelay(1000, 1200, 1230, 70);

        assertThat(findCommitTimeMs(1000, 1)).contains(1070L);
        assertThat(findCommitTimeMs(1200, 1)).contains(1230L);
        assertThat(findCommitTimeMs(999, 1)).isEmpty();
        assertThat(findCommitTimeMs(1201, 1)).isEmpty();
        assertThat(findCommitTimeMs(1000, 0)).isEmpty();
    }

    @Test
    void takesTheLatestBoundOfOverlappingRecords() {
        addCommitDelay(1000, 1200, 1230, 70);
        addCommitDelay(1300, 1400, 1500, 100);
        addCommitDelay(1100, 1150, 3000, 1900);

        assertThat(findCommitTimeMs(1050, 1)).contains(1120L);
        assertThat(findCommitTimeMs(1100, 1)).contains(3000L);
    }

    private Optional<Long> findCommitTimeMs(long receivedMs, int gatewayIndex) {
        return index.findCommitTimeNs(Receipt.packReceipt(MILLISECONDS.toNanos(receivedMs), gatewayIndex))
                .map(timeNs -> timeNs / MILLISECONDS.toNanos(1));
    }

    private void addCommitDelay(long firstReceivedMs, long lastReceivedMs, long lastCommitMs, long maxDelayMs) {
        index.addCommitDelay(new CommitDelayEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .gatewayIndex(1)
                .firstReceivedTimeNs(MILLISECONDS.toNanos(firstReceivedMs))
                .lastReceivedTimeNs(MILLISECONDS.toNanos(lastReceivedMs))
                .lastCommitTimeNs(MILLISECONDS.toNanos(lastCommitMs))
                .maxDelayNs(MILLISECONDS.toNanos(maxDelayMs))
                .buffer());
    }
}
