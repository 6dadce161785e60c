package io.holdfast.platform;

import java.util.function.Consumer;

/**
 * A further event loop of a node. It shares the node's clock and disk, and has its own sockets and workers.
 *
 * @param agentSetter takes the loop's agent, once and before the parent loop runs
 */
public record ChildLoop(Environment environment, Consumer<Agent> agentSetter) {
    public void setAgent(Agent agent) {
        agentSetter.accept(agent);
    }
}
