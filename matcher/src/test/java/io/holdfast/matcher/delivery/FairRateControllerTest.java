package io.holdfast.matcher.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairRateControllerTest {
    private static final int STEPS_PER_SECOND = 1000;
    private static final long STEP_NS = 1_000_000L;

    private static final int FIRM_COUNT = 1000;

    private final Map<Integer, Integer> spreadsBySession = new HashMap<>();

    /** Session n belongs to firm n % 1000, and is at gateway n / 2000. */
    private final FairRateController controller = new FairRateController(
            new FirmLoads(
                    FirmLoads.SHORT_INTERVAL_MIN_COUNT,
                    sessionId -> sessionId % FIRM_COUNT,
                    sessionId -> sessionId / FIRM_COUNT / 2,
                    spreadsBySession::put),
            0);

    private long nowNs;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "one firm alone gets the usable capacity, 400000, 0, 1, 300000",
        "a fast leader grants more, 2000000, 175000, 1, 1325000",
        "beside half of the peak flow it gets more than the other half, 400000, 87000, 1, 213000",
        "beside the peak flow it gets what is left, 400000, 175000, 1, 125000",
        "that limit is in force before the firm starts, 400000, 175000, 0, 125000",
        "a slow leader grants less, 100000, 20000, 1, 55000",
        "several heavy firms share what is left, 400000, 60000, 3, 80000",
        "many heavy firms may use the whole leader, 400000, 0, 8, 45000",
        "many light firms that saturate the leader are not held back, 400000, 500000, 0, 40000"
    })
    void convergesToTheFairRate(String description, int capacity, int otherRate, int greedyCount, int expectedRate) {
        runLoad(capacity, otherRate, greedyCount, 3 * STEPS_PER_SECOND);

        assertThat(controller.getFirmWorkRate()).as(description).isCloseTo(expectedRate, withinPercentage(5));
    }

    @Test
    void lowersTheRateWhileAnEntryWaitsForTheDisk() {
        runLoad(400_000, 0, 1, STEPS_PER_SECOND);
        for (int step = 0; step < STEPS_PER_SECOND; step++) {
            controller.finishIteration(true, nowNs + step * STEP_NS);
        }

        assertThat(controller.getFirmWorkRate()).isEqualTo(FairRateController.MIN_RATE);
    }

    @Test
    void keepsHalfOfThePeakFlowThroughOneLongStall() {
        runLoad(400_000, 0, 1, STEPS_PER_SECOND);
        controller.countReport(0, true);
        controller.finishIteration(true, nowNs);
        controller.finishIteration(false, nowNs + 200 * STEP_NS);

        assertThat(controller.getFirmWorkRate()).isGreaterThan(100_000);
    }

    @Test
    void leavesAFastEngineUnusedWhileOtherStagesStall() {
        for (int count = 0; count < 30; count++) {
            runLoad(2_000_000, 150_000, 1, 50);
            nowNs += 3 * STEP_NS;
        }

        assertThat(controller.getFirmWorkRate()).isBetween(90_000, 110_000);
    }

    @Test
    void publishesTheSpreadOfAFirmOverGatewaysAndNotOverSessions() {
        Map.of(0, 100, 1000, 100, 2000, 200, 4000, 100, 1, 100, 1001, 100)
                .forEach((sessionId, count) ->
                        IntStream.range(0, count).forEach(_ -> controller.countRequest(sessionId)));
        controller.finishIteration(false, 25 * STEP_NS);

        assertThat(spreadsBySession).isEqualTo(Map.of(0, 250));
    }

    /** Each step has one busy iteration and one idle one. Rates are in reports per second. */
    private void runLoad(int capacity, int otherRate, int greedyCount, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            long rate = Math.min(capacity, otherRate + greedyCount * controller.getFirmWorkRate());
            for (int index = 0; index < rate / STEPS_PER_SECOND; index++) {
                controller.countReport(index < otherRate / STEPS_PER_SECOND ? index : index % greedyCount, true);
            }
            controller.finishIteration(false, nowNs);
            controller.finishIteration(false, nowNs + STEP_NS * rate / capacity);
            nowNs += STEP_NS;
        }
    }
}
