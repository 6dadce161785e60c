package io.holdfast.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.protocol.sbe.CommitPositionEncoder;
import io.holdfast.protocol.sbe.GatewayStatusDecoder;
import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessFileTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final DiskFaults faults = fixture.gatewayNode.getDisk().getFaults();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsCommitAfterOutageWithDiskThatFailedBefore(boolean isHung) {
        if (isHung) {
            faults.hangOperations("", DiskOperation.values());
        } else {
            faults.failOperations(DiskFaults.PERSISTENT, "", DiskOperation.SYNC);
        }
        fixture.runFor(7000);

        fixture.loseMajority();
        fixture.runFor(1000);
        fixture.electLeader(1);

        assertThat(sendCommit()).isTrue();
    }

    @Test
    void takesOwnPauseForNoOutage() {
        fixture.gatewayNode.pause();
        fixture.getLeader().node.pause();
        fixture.runFor(1000);
        faults.hangOperations("", DiskOperation.values());
        fixture.gatewayNode.resume();
        fixture.runFor(300);
        fixture.getLeader().node.resume();

        assertThat(sendCommit()).isTrue();
    }

    @Test
    void acceptsCommitOnceFailedDeletionSucceeds() {
        failDiskDuringOutage();

        faults.clearFailures();
        fixture.runFor(500);

        assertThat(sendCommit()).isTrue();
        fixture.gatewayNode.powerOff();
        assertThat(fixture.gatewayNode.getDisk().listAllFiles()).noneMatch(name -> name.startsWith("witness-"));
    }

    @Test
    void stopsWhenDeletionKeepsFailing() {
        failDiskDuringOutage();

        fixture.runFor(6000);

        assertThat(fixture.gatewayNode.getStopReason().orElseThrow()).contains("witness-", "cannot be deleted");
    }

    @Test
    void resumesAfterOutageDuringWhichItsDiskFailed() {
        failDiskDuringOutage();

        fixture.runFor(6000);

        KnownIssue.expectFailure(
                "cannot be deleted",
                () -> assertThat(fixture.gatewayNode.getStopReason()).isEmpty());
    }

    private void failDiskDuringOutage() {
        fixture.loseMajority();
        fixture.runFor(1000);
        faults.failOperations(DiskFaults.PERSISTENT, "", DiskOperation.WRITE, DiskOperation.SYNC);
        fixture.electLeader(1);
        assertThat(sendCommit()).isFalse();
    }

    /** Returns whether the gateway has accepted the commit. */
    private boolean sendCommit() {
        fixture.getLeader()
                .sendMessage(
                        new CommitPositionEncoder(),
                        position -> position.term(2).index(7));
        fixture.runFor(200);
        return fixture.getLeader()
                        .listMessages(GatewayStatusDecoder::new)
                        .getLast()
                        .witnessedIndex()
                == 7;
    }
}
