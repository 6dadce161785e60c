package io.holdfast.benchmarks.harness;

import java.util.List;

/** A replicated echo service under test. */
public interface EchoEngine {
    String getName();

    /** Returns the main class of a replica, followed by the arguments that precede {@link ReplicaLaunch}'s. */
    List<String> getReplicaCommand();

    EchoClient connectClient(ClusterLayout layout, EchoClient.Listener listener);
}
