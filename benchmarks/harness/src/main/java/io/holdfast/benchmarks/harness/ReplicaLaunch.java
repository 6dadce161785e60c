package io.holdfast.benchmarks.harness;

import java.nio.file.Path;
import java.util.List;

/** The last four command-line arguments of a replica process. */
public record ReplicaLaunch(ClusterLayout layout, int replicaIndex) {
    public static ReplicaLaunch parseArguments(String[] arguments) {
        int first = arguments.length - 4;
        var layout = new ClusterLayout(
                Path.of(arguments[first]),
                Integer.parseInt(arguments[first + 1]),
                Integer.parseInt(arguments[first + 2]));
        return new ReplicaLaunch(layout, Integer.parseInt(arguments[first + 3]));
    }

    List<String> formatArguments() {
        return List.of(
                layout.directory().toString(),
                Integer.toString(layout.basePort()),
                Integer.toString(layout.replicaCount()),
                Integer.toString(replicaIndex));
    }

    public Path getDirectory() {
        return layout.getNodeDirectory(replicaIndex);
    }
}
