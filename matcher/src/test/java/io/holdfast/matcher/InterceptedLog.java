package io.holdfast.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Transport;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.Messages;
import java.lang.reflect.Proxy;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Creates Raft logs, and lets a test call their state machines as a faulty log or engine would. */
final class InterceptedLog implements LogFactory {
    private final StateMachine[] stateMachines = new StateMachine[TestCluster.MATCHER_COUNT];
    private final ReplicatedLog[] logs = new ReplicatedLog[TestCluster.MATCHER_COUNT];

    /** Added to the timestamp of each entry in the processes that start from now on. */
    long timestampShiftNs;

    @Override
    public ReplicatedLog createLog(
            RaftConfig config, Environment environment, Transport transport, StateMachine stateMachine) {
        logs[config.selfIndex()] = new RaftLog(config, environment, transport, stateMachine);
        return logs[config.selfIndex()];
    }

    @Override
    public StateMachine decorateReplica(int index, StateMachine replica) {
        stateMachines[index] = replica;
        long shiftNs = timestampShiftNs;
        return shiftNs == 0
                ? replica
                : (StateMachine) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {StateMachine.class}, (_, method, arguments) -> {
                            if (method.getName().equals("applyEntry")) {
                                arguments[2] = (long) arguments[2] + shiftNs;
                            }
                            return method.invoke(replica, arguments);
                        });
    }

    ReplicatedLog getLog(int matcherIndex) {
        return logs[matcherIndex];
    }

    /** Tells one replica's state machine of a role in its current term, which the log itself does not take. */
    void reportRole(int matcherIndex, Role role) {
        stateMachines[matcherIndex].onRoleChanged(role, logs[matcherIndex].getTerm());
    }

    /** Applies {@code command} on one replica alone, under the index of its last entry, so that it diverges. */
    void applyLocally(int matcherIndex, DirectBuffer command) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Messages.LENGTH_PREFIX_SIZE + command.capacity()]);
        Messages.putItem(entry, 0, command, 0, command.capacity());
        ReplicatedLog log = logs[matcherIndex];
        assertThat(stateMachines[matcherIndex].applyEntry(
                        log.getAppliedIndex(), log.getTerm(), SimulatedNode.START_EPOCH_NS, entry, 0, entry.capacity()))
                .isTrue();
    }
}
