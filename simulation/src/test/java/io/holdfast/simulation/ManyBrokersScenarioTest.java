package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Every node runs, and 600 sessions do the same at once, as after a gateway's loss. All times are simulated. */
class ManyBrokersScenarioTest {
    private static final int SESSION_COUNT = 600;
    private static final int OUTSTANDING_COUNT = 9;

    private final ManyBrokersVenue venue = new ManyBrokersVenue(SESSION_COUNT, UnaryOperator.identity());
    private final Map<String, Long> sentTimesNs = new HashMap<>();
    private int requestCount;

    /** The storm takes over twice a Logon's timeout. */
    @Test
    void acceptsEveryLogonOfAStormOnSlowDisks() {
        venue.cluster.matchers.forEach(matcher -> matcher.node.getDisk().setExtraLatencyNs(100 * MILLISECOND_NS));
        long startNs = venue.simulator.getNowNs();

        assertThat(venue.logOnAll()).isEqualTo(SESSION_COUNT);
        assertThat(venue.simulator.getNowNs() - startNs).isGreaterThan(3 * SECOND_NS);
    }

    /** The matchers need 1 s for all outstanding requests, and further time for the sessions' records. */
    @Test
    void givesEachOfNineOutstandingStatusRequestsOnlyItsAnswer() {
        assertThat(venue.logOnAll()).isEqualTo(SESSION_COUNT);
        venue.simulator.runFor(2 * SECOND_NS);
        venue.cluster.matchers.forEach(
                matcher -> matcher.setUniformApplyCost(1e9 / (SESSION_COUNT * OUTSTANDING_COUNT)));
        venue.brokers.forEach(ScriptedBroker::takeMessages);
        venue.brokers.forEach(broker -> sendStatusRequests(broker, OUTSTANDING_COUNT));

        for (int step = 0; step < 300; step++) {
            venue.simulator.runFor(20 * MILLISECOND_NS);
            for (ScriptedBroker broker : venue.brokers) {
                int answerCount = readAnswers(broker);
                sendStatusRequests(broker, step < 200 ? answerCount : 0);
            }
        }

        assertThat(sentTimesNs).isEmpty();
        assertThat(requestCount).isGreaterThan(3 * SESSION_COUNT * OUTSTANDING_COUNT);
    }

    private void sendStatusRequests(ScriptedBroker broker, int count) {
        for (int index = 0; index < count; index++) {
            String requestId = Integer.toString(++requestCount);
            sentTimesNs.put(requestId, venue.simulator.getNowNs());
            broker.queueMessage("H", "11=X|55=SYM0|54=1|790=" + requestId);
        }
        if (count > 0) {
            broker.flushOutput();
        }
    }

    private int readAnswers(ScriptedBroker broker) {
        int answerCount = 0;
        for (String message : broker.takeMessages()) {
            assertThat(message).doesNotContain("|35=j|");
            if (message.contains("|150=I|")) {
                assertThat(sentTimesNs.remove(SessionVenue.getField(message, 790)))
                        .isGreaterThan(venue.simulator.getNowNs() - 2 * SECOND_NS);
                answerCount++;
            }
        }
        return answerCount;
    }
}
