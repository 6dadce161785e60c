package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class DeliveryTrackerTest {
    @Test
    void countsReportsAsDeliveredOnlyAfterBrokerHasResponded() {
        DeliveryTracker tracker = new DeliveryTracker(
                new LogonGrant(1, 1, 1, 5, 9, 0, 5, false, 1, new BitSet(), false, 1, 0, 0, false, 0, 0, 0, 0, 0, 1),
                100,
                /* needsConfirmation= */ false);
        tracker.onWritten(9, 0);
        assertThat(tracker.getDeliveredReportIndex()).isEqualTo(5);

        tracker.onBrokerMessage();

        assertThat(tracker.getDeliveredReportIndex()).isEqualTo(9);
    }
}
