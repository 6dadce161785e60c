package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A matcher returns with the previous release after the cluster has activated the next version. */
class UpgradeScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldReleaseStopsAndChangesNoData(boolean isActivationInSnapshot) {
        ScriptedVenue venue = new ScriptedVenue(isActivationInSnapshot, ReleaseChanges.NEXT_VERSION);
        venue.enterOrders(100);
        venue.simulator.runFor(SECOND_NS);
        ClusterMember member = venue.cluster.matchers.getLast();
        member.node.kill();
        Map<String, String> files = ScriptedVenue.readFiles(member);

        member.setMaxClusterVersion(ClusterVersion.LATEST);
        member.node.start();
        venue.simulator.runFor(SECOND_NS);

        assertThat(member.node.getStopReason().orElseThrow()).containsPattern(StopCause.OLD_RELEASE.messagePattern);
        Map<String, String> filesAfter = ScriptedVenue.readFiles(member);
        assertThat(files.keySet()).allMatch(path -> files.get(path).equals(filesAfter.get(path)), "is unchanged");
        member.setMaxClusterVersion(ReleaseChanges.NEXT_VERSION);
        member.node.start();
        venue.cluster.waitUntilLive();
        venue.assertNothingLost();
    }
}
