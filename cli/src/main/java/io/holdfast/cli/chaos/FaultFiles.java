package io.holdfast.cli.chaos;

import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.platform.NodeId;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/** The {@link MachineFaults} of every node of a cluster. Create it before the nodes start. */
final class FaultFiles {
    private final Path directory;

    FaultFiles(TemporaryCluster cluster) {
        directory = cluster.getDirectory().toAbsolutePath();
        cluster.getNodes().getConfig().listNodes().forEach(node -> MachineFaults.NONE.writeFile(getPath(node)));
        cluster.getNodes()
                .setExtraOptions(
                        node -> List.of(FaultFileOption.NAME, getPath(node).toString()));
    }

    MachineFaults readFaults(NodeId node) {
        return MachineFaults.readFile(getPath(node));
    }

    void updateFaults(NodeId node, UnaryOperator<MachineFaults> change) {
        change.apply(readFaults(node)).writeFile(getPath(node));
    }

    private Path getPath(NodeId node) {
        return directory.resolve(node + ".faults");
    }
}
