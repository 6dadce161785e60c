package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The broker does not read while its orders are committed, and reads again after the start of an outage. */
class PausedReportsScenarioTest {
    private static final List<String> CL_ORD_IDS =
            IntStream.range(0, 6000).mapToObj(index -> "O" + index).toList();

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final ScriptedBroker broker = venue.broker;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsTheReportsFromTheOnlyRunningMatcher(boolean isFormerLeaderRunning) {
        commitOrdersWithoutReading();
        var leader = venue.cluster.findLeader().orElseThrow();
        var runningMatcher = venue.cluster.matchers.stream()
                .filter(matcher -> matcher.equals(leader) == isFormerLeaderRunning)
                .findFirst()
                .orElseThrow();
        venue.cluster.matchers.stream()
                .filter(matcher -> !matcher.equals(runningMatcher))
                .forEach(matcher -> matcher.node.pause());

        resumeReading();
        assertThat(listAcknowledgedClOrdIds()).isEqualTo(CL_ORD_IDS);

        venue.endFaults();
        venue.runForMs(2000);
        assertThat(venue.requestOrdStatus()).isEqualTo("0");
        assertThat(listAcknowledgedClOrdIds()).isEqualTo(CL_ORD_IDS);
    }

    @Test
    void respondsWhileNoMatcherRuns() {
        commitOrdersWithoutReading();
        venue.pauseMatchers();

        resumeReading();
        KnownIssue.expectFailure(
                "the last order's responses",
                () -> assertThat(broker.listMessages("11=" + CL_ORD_IDS.getLast()))
                        .as("the last order's responses")
                        .isNotEmpty());

        venue.endFaults();
        venue.runForMs(2000);
        assertThat(listAcknowledgedClOrdIds()).isEqualTo(CL_ORD_IDS);
    }

    private void commitOrdersWithoutReading() {
        broker.takeMessages();
        broker.setReadEnabled(false);
        CL_ORD_IDS.forEach(clOrdId -> broker.sendMessage("D", "11=" + clOrdId + "|55=SYM0|54=1|38=1|40=2|44=4"));
        venue.runForMs(2000);
    }

    private void resumeReading() {
        venue.runForMs(1000);
        broker.setReadEnabled(true);
        venue.runForMs(2000);
    }

    private List<String> listAcknowledgedClOrdIds() {
        return broker.listMessages("150=0").stream()
                .map(message -> SessionVenue.getField(message, 11))
                .toList();
    }
}
