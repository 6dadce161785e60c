package io.holdfast.testbed.chaos;

import io.holdfast.control.Polling;
import io.holdfast.node.fault.FaultFileOption;
import io.holdfast.node.fault.MachineFaults;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;

/** The {@link MachineFaults} of every node of a cluster. Create it before the nodes start. */
public final class FaultFiles {
    /** Within this time every node has polled its file. */
    private static final Duration START_DELAY = FaultFileOption.POLL_INTERVAL.multipliedBy(3);

    private final Path directory;

    public FaultFiles(TemporaryCluster cluster) {
        directory = cluster.getDirectory().toAbsolutePath();
        cluster.getNodes().getConfig().listNodes().forEach(node -> MachineFaults.NONE.writeFile(getPath(node)));
        cluster.getNodes()
                .setExtraOptions(
                        node -> List.of(FaultFileOption.NAME, getPath(node).toString()));
    }

    /** Replaces the faults of all {@code nodes} at the same time, waits until that time, and returns it. */
    public Instant replaceFaults(List<NodeId> nodes, MachineFaults faults) {
        Instant startTime = Instant.now().plus(START_DELAY);
        replaceFaultsAt(startTime, nodes, faults);
        return startTime;
    }

    /** Replaces the faults of {@code nodes} at {@code startTime}, and waits until then. */
    public void replaceFaultsAt(Instant startTime, List<NodeId> nodes, MachineFaults faults) {
        MachineFaults scheduledFaults =
                faults.withStartEpochNs(Instant.EPOCH.until(startTime).toNanos());
        nodes.forEach(node -> scheduledFaults.writeFile(getPath(node)));
        Polling.sleepUntil(startTime);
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
