package io.holdfast.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two gateways fill their windows at one leader, whose apply backlog is the time for all that they have in flight. */
class AdmissionWindowTest {
    private static final long REQUEST_NS = 20_000;
    private static final long SECOND_NS = 1_000_000_000L;

    private final AdmissionWindow window = new AdmissionWindow();
    private final AdmissionWindow otherWindow = new AdmissionWindow();
    private long nowNs;

    @Test
    void growsFromTheMinimumForWaitingRecordsBesideAGatewayThatIsAsUrgent() {
        otherWindow.setUrgentWaitNs(2 * SECOND_NS);
        shrinkToMinimum();
        window.setRecordWaitNs(2 * SECOND_NS);

        runRounds(200, /* hasOnlyRecords= */ true);

        assertThat(findLimit(window::hasCapacity)).isGreaterThan(10 * AdmissionWindow.MIN_REQUEST_COUNT);
    }

    @Test
    void keepsItsShareWhileAnOverdueLightFirmNarrowsTheRecordsWindow() {
        otherWindow.setUrgentWaitNs(2 * SECOND_NS);
        shrinkToMinimum();
        window.setRecordWaitNs(2 * SECOND_NS);
        window.setLightFirmOverdue(true);

        runRounds(200, /* hasOnlyRecords= */ true);

        assertThat(findLimit(window::hasCapacity)).isGreaterThan(10 * AdmissionWindow.MIN_REQUEST_COUNT);
    }

    @Test
    void leavesTheOtherGatewayItsShareDuringAFlood() {
        window.setUrgentWaitNs(2 * SECOND_NS);
        window.setFlooded(true);

        runRounds(200, /* hasOnlyRecords= */ true);

        assertThat(findLimit(otherWindow::hasCapacity)).isGreaterThan(findLimit(window::hasCapacity));
    }

    private void shrinkToMinimum() {
        runRounds(200, /* hasOnlyRecords= */ false);
        assertThat(findLimit(window::hasCapacity)).isEqualTo(AdmissionWindow.MIN_REQUEST_COUNT);
    }

    private void runRounds(int roundCount, boolean hasOnlyRecords) {
        for (int round = 0; round < roundCount; round++) {
            int requestCount = hasOnlyRecords ? 0 : findLimit(window::hasCapacity);
            int recordCount = hasOnlyRecords ? findLimit(window::hasRecordCapacity) : 0;
            int otherCount = findLimit(otherWindow::hasCapacity);
            long backlogNs = REQUEST_NS * (requestCount + recordCount + otherCount);
            nowNs += backlogNs;
            window.updateLimit(backlogNs, requestCount, recordCount, 0, 0, nowNs);
            otherWindow.updateLimit(backlogNs, otherCount, 0, 0, 0, nowNs);
        }
    }

    /** A gateway has at most 8,192 slots. */
    private static int findLimit(IntPredicate hasCapacity) {
        return (int) IntStream.range(0, 8192).takeWhile(hasCapacity).count();
    }
}
