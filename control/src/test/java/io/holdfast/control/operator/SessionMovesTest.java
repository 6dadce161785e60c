package io.holdfast.control.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import java.util.Iterator;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionMovesTest {
    private static final NodeId GATEWAY = NodeId.ofGateway(0);

    @Test
    void waitsUntilTheDrainingGatewayHasNoSession() {
        Iterator<NodeStatus> samples =
                List.of(createStatus(1, Flag.TRUE), createStatus(0, Flag.TRUE)).iterator();

        SessionMoves.waitUntilDrained(GATEWAY, samples::next);

        assertThat(samples).isExhausted();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void failsOnceTheDrainIsUndone(int sessionCount) {
        Iterator<NodeStatus> samples = List.of(createStatus(1, Flag.TRUE), createStatus(sessionCount, Flag.FALSE))
                .iterator();

        assertThatThrownBy(() -> SessionMoves.waitUntilDrained(GATEWAY, samples::next))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("gateway-0 is no longer draining");
    }

    private static NodeStatus createStatus(int sessionCount, Flag draining) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[512]);
        new NodeStatusEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .state(NodeState.READY)
                .sessionCount(sessionCount)
                .draining(draining);
        return NodeStatus.decodeMessage(GATEWAY, message);
    }
}
