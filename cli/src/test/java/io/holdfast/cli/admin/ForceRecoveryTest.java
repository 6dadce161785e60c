package io.holdfast.cli.admin;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForceRecoveryTest {
    @Test
    void refusesMatcherThatCannotRecordTheLoss() {
        assertThatThrownBy(() -> checkMatcher(ClusterVersion.V2))
                .hasMessageContaining("matcher-1 supports only cluster version 2");
        assertThatNoException().isThrownBy(() -> checkMatcher(ClusterVersion.V3));
    }

    private static void checkMatcher(int maxVersion) {
        NodeAdminCommands.requireLossRecording(new ClusterStatus(List.of(new NodeStatus(
                NodeId.ofMatcher(1),
                NodeState.RECOVERING,
                null,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                false,
                maxVersion,
                0,
                0,
                0,
                0))));
    }
}
