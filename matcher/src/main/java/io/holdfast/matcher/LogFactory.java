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
}
