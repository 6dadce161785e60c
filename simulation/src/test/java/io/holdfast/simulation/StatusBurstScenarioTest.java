package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.testsupport.KnownIssue;
import java.util.HashSet;
import java.util.List;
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

        // At least as many as in the burst that takes less than a second.
        assertThat(venue.broker.listMessages("150=I")).hasSizeGreaterThanOrEqualTo(1000);
    }

    /** Two firms send one and a half times the capacity, so the last requests wait for about a second. */
    @Test
    void refusesNoStatusRequestThatCanBeAnsweredInTimeWhileNoOrderIsShed() {
        ScriptedBroker other = venue.getSeller();
        other.tryLogOn(SessionVenue.PRIMARY, 1, "141=Y");
        venue.runForMs(100);

        sendForTwoSeconds("", /* countPerStep= */ 15, venue.broker, other);

        assertThat(venue.broker.listMessages("150=I").size()
                        + other.listMessages("150=I").size())
                .isEqualTo(2 * 200 * 15);
    }

    /** One window of requests takes the engines over 2 s, and they apply several entries a second. */
    @Test
    void givesAStatusRequestThatTheMatchersHaveNoRejectBeforeItsAnswer() {
        assertThat(countRepeatedResponses("H", "11=X|55=SYM0|54=1")).isZero();
    }

    /** The responses keep the order of their requests, and an order needs its pending notice within 2 s. */
    @Test
    void givesAStatusRequestOneResponseAlthoughAnOrderWaitsBehindIt() {
        int repeatedCount = countRepeatedResponses("D", "11=LAST|55=SYM0|54=1|38=1|40=2|44=1");

        KnownIssue.expectFailure(
                "the second responses",
                () -> assertThat(repeatedCount).as("the second responses").isZero());
    }

    private int countRepeatedResponses(String lastMsgType, String lastFields) {
        venue.cluster.matchers.forEach(matcher -> matcher.setUniformApplyCost(350_000));
        for (int step = 0; step < 10; step++) {
            for (int index = 0; index < 650; index++) {
                venue.broker.queueMessage("H", "11=X|55=SYM0|54=1|790=" + venue.broker.getNextSeqNum());
            }
            venue.broker.flushOutput();
            venue.runForMs(2);
        }
        venue.broker.sendMessage(lastMsgType, lastFields);
        venue.runForMs(4000);
        List<String> references = Stream.concat(
                        venue.broker.listMessages("150=I").stream(), venue.broker.listMessages("380=4").stream())
                .flatMap(response -> REQUEST_REFERENCE.matcher(response).results())
                .map(reference -> reference.group(1))
                .toList();
        assertThat(Set.copyOf(references)).hasSizeGreaterThanOrEqualTo(10 * 650);
        return references.size() - Set.copyOf(references).size();
    }

    /** A leader also delivers the reports, so its engine is slower than its followers', and a successor's would be too. */
    @Test
    void keepsTheLeaderThroughABurstAtAnIdleVenue() {
        venue.cluster.matchers.forEach(matcher -> matcher.setApplyCost(400_000));
        MatcherMember leader = venue.cluster.findLeader().orElseThrow();
        long term = leader.getLog().getTerm();

        for (int step = 0; step < 10; step++) {
            for (int index = 0; index < 100; index++) {
                venue.broker.queueMessage("H", "11=X|55=SYM0|54=1");
            }
            venue.broker.flushOutput();
            venue.runForMs(1);
        }
        venue.runForMs(1000);

        assertThat(venue.broker.listMessages("150=I")).hasSize(1000);
        assertThat(leader.getLog().getTerm()).isEqualTo(term);
    }

    @Test
    void shedsNoStatusRequestThatMayBeARepeat() {
        sendForTwoSeconds("97=Y|", /* countPerStep= */ 60, venue.broker);

        assertThat(venue.cluster.gateways.getFirst().getCounter("gateway_shed_requests"))
                .isZero();
    }

    /** The matchers apply 20 requests in each step of 10 ms. */
    private void sendForTwoSeconds(String headerFields, int countPerStep, ScriptedBroker... brokers) {
        venue.cluster.matchers.forEach(matcher -> matcher.setApplyCost(500_000));
        for (int step = 0; step < 200; step++) {
            for (ScriptedBroker broker : brokers) {
                for (int index = 0; index < countPerStep; index++) {
                    broker.queueMessage("H", headerFields + "11=X|55=SYM0|54=1");
                }
                broker.flushOutput();
            }
            venue.runForMs(10);
        }
        venue.runForMs(2000);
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
