package io.holdfast.matcher;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Transport;

/** Creates a matcher's replicated log. */
@FunctionalInterface
public interface LogFactory {
    ReplicatedLog createLog(RaftConfig config, Environment environment, Transport transport, StateMachine stateMachine);

    /** Returns what the engine loop of matcher {@code index} calls in place of {@code replica}, so that a test can observe it. */
    default StateMachine decorateReplica(int index, StateMachine replica) {
        return replica;
    }
}
