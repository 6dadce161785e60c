package io.holdfast.loadgen.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.check.Violation;
import io.holdfast.loadgen.check.ViolationKind;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SubscriberRecordTest {
    private final SubscriberRecord subscriber = new SubscriberRecord("subscriber", () -> Phase.DONE);

    @Test
    void reportsATimeoutUntilAHeartbeatFollowsAQuietSecond() {
        subscriber.onMarketData(0);
        subscriber.onHeartbeat(TimeUnit.MILLISECONDS.toNanos(999));
        assertThat(findViolations()).containsExactly(ViolationKind.FEED_TIMED_OUT);

        subscriber.onHeartbeat(TimeUnit.SECONDS.toNanos(1));
        assertThat(findViolations()).isEmpty();

        subscriber.onDisconnected();
        assertThat(findViolations()).containsExactly(ViolationKind.FEED_TIMED_OUT);
    }

    private List<ViolationKind> findViolations() {
        FeedRecording feeds =
                new FeedRecording(List.of(), List.of(subscriber), List.of(), List.of(), List.of(), List.of(), 0);
        return HistoryChecker.checkFeedsAlone(feeds).stream()
                .map(Violation::kind)
                .toList();
    }
}
