package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every node is healthy, and a broker sends a burst of status requests through links that carry a few thousand a second. */
class StatusBurstScenarioTest {
    private static final Pattern REQUEST_REFERENCE = Pattern.compile("\\|(?:790|45)=(\\d+)");

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);

    @Test
    void answersABurstThatTakesLessThanASecond() {
        sendBurst(1000);

        assertThat(venue.broker.listMessages("380=4")).isEmpty();
        assertThat(venue.broker.listMessages("150=I")).hasSize(1000);
    }

    @Test
    void respondsToEveryRequestOfABurstThatTakesMoreThanASecond() {
        sendBurst(20_000);

        assertThat(venue.broker.listMessages("150=I")).isNotEmpty();
    }

    /** Checks that each request gets its answer or 380=4. */
    private void sendBurst(int requestCount) {
        LinkConditions conditions = LinkConditions.IDEAL.withBitsPerSecond(10_000_000);
        venue.simulator.getNetwork().setAllLinkConditions(conditions);
        Set<String> unansweredSeqNums = new HashSet<>();
        for (int index = 0; index < requestCount; index++) {
            String seqNum = Integer.toString(venue.broker.getNextSeqNum());
            unansweredSeqNums.add(seqNum);
            venue.broker.queueMessage("H", "11=X|55=SYM0|54=1|790=" + seqNum);
        }

        venue.broker.flushOutput();
        venue.runForMs(10_000);

        Stream.concat(venue.broker.listMessages("150=I").stream(), venue.broker.listMessages("380=4").stream())
                .flatMap(response -> REQUEST_REFERENCE.matcher(response).results())
                .forEach(reference -> unansweredSeqNums.remove(reference.group(1)));
        assertThat(unansweredSeqNums).isEmpty();
    }
}
