package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The broker does not read while its orders are committed, and reads again after a fault. */
class PausedReportsScenarioTest {
    private static final List<String> CL_ORD_IDS =
            IntStream.range(0, 6000).mapToObj(index -> "O" + index).toList();

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final ScriptedBroker broker = venue.broker;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsTheReportsFromTheOnlyRunningMatcher(boolean isFormerLeaderRunning) {
        commitOrdersWithoutReading(broker);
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsTheReportsOfTwoSessionsBesideALaggingMatcher(boolean isSellerFirst) {
        var leader = venue.cluster.findLeader().orElseThrow().node;
        var followers = venue.cluster.matchers.stream()
                .map(matcher -> matcher.node)
                .filter(node -> !node.equals(leader))
                .toList();
        venue.simulator.getNetwork().partition(leader, followers.getFirst());
        venue.simulator.getNetwork().partition(followers.getLast(), followers.getFirst());
        ScriptedBroker seller = venue.getSeller();
        // The seller's backup is the broker's primary.
        seller.tryLogOn(SessionVenue.BACKUP, 1, "141=Y");
        venue.runForMs(1000);
        commitOrdersWithoutReading(seller);
        commitOrdersWithoutReading(broker);
        (isSellerFirst ? seller : broker).setReadEnabled(true);
        venue.runForMs(500);
        followers.getLast().kill();

        venue.runForMs(1100);
        seller.setReadEnabled(true);
        broker.setReadEnabled(true);
        venue.runForMs(2000);
        assertThat(listAcknowledgedClOrdIds()).isEqualTo(CL_ORD_IDS);
        assertThat(seller.listMessages("150=0")).hasSameSizeAs(CL_ORD_IDS);
    }

    @Test
    void respondsWhileNoMatcherRuns() {
        commitOrdersWithoutReading(broker);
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

    @Test
    void sendsNoLateResponseDuringAnElectionOf200Ms() {
        commitOrdersWithoutReading(broker);
        var leader = venue.cluster.findLeader().orElseThrow().node;
        int requestCount = 1600;
        for (int index = 0; index < requestCount; index++) {
            if (index == 1300) {
                venue.pauseMatchers();
                leader.kill();
            } else if (index == 1500) {
                venue.cluster.repairAll();
            }
            broker.sendMessage("D", "11=N" + index + "|55=SYM0|54=1|38=1|40=2|44=4");
            broker.sendMessage("H", "11=N" + index + "|55=SYM0|54=1");
            venue.runForMs(1);
        }

        resumeReading();
        assertThat(broker.listMessages("150=A")).isEmpty();
        assertThat(broker.listMessages("35=j")).isEmpty();
        assertThat(broker.listMessages("150=I")).hasSize(requestCount);
    }

    private void commitOrdersWithoutReading(ScriptedBroker sender) {
        sender.takeMessages();
        sender.setReadEnabled(false);
        CL_ORD_IDS.forEach(clOrdId -> sender.sendMessage("D", "11=" + clOrdId + "|55=SYM0|54=1|38=1|40=2|44=4"));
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
