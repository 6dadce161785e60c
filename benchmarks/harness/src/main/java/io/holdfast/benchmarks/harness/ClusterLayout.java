package io.holdfast.benchmarks.harness;

import java.nio.file.Path;

/** Ports and directories of a cluster on the loopback interface. */
public record ClusterLayout(Path directory, int basePort, int replicaCount) {
    public static final String HOST = "127.0.0.1";
    private static final int PORTS_PER_NODE = 10;

    /** Returns one of a node's ten ports. The client's {@code nodeIndex} is {@code replicaCount}. */
    public int getPort(int nodeIndex, int portOffset) {
        return basePort + nodeIndex * PORTS_PER_NODE + portOffset;
    }

    public String getEndpoint(int nodeIndex, int portOffset) {
        return HOST + ":" + getPort(nodeIndex, portOffset);
    }

    public Path getNodeDirectory(int nodeIndex) {
        return directory.resolve("node-" + nodeIndex);
    }
}
