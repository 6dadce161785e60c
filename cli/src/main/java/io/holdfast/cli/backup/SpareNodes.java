package io.holdfast.cli.backup;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.CommandException;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** Starts and wipes the spare nodes of a standby. */
sealed interface SpareNodes {
    /** Does nothing for a node that runs, and does not wait. */
    void startNode(NodeId node);

    /** Stops the node, and empties its data directory. */
    void wipeNode(NodeId node);

    /** Processes on this machine, as those of {@code holdfast local}. */
    record Local(LocalCluster cluster) implements SpareNodes {
        @Override
        public void startNode(NodeId node) {
            cluster.startNode(node);
        }

        @Override
        public void wipeNode(NodeId node) {
            cluster.wipeNode(node);
        }
    }

    /** The operator's own program, which gets the action, the node's kind, its ID and its host. */
    record Script(Path path, ClusterConfig config) implements SpareNodes {
        @Override
        public void startNode(NodeId node) {
            runScript("start", node);
        }

        @Override
        public void wipeNode(NodeId node) {
            runScript("wipe", node);
        }

        private void runScript(String action, NodeId node) {
            List<String> command = List.of(
                    path.toAbsolutePath().toString(),
                    action,
                    node.kind().name().toLowerCase(Locale.ROOT),
                    Integer.toString(node.index()),
                    config.getOperatorAddress(node).getHostString());
            try {
                int exitCode = new ProcessBuilder(command)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start()
                        .onExit()
                        .join()
                        .exitValue();
                if (exitCode != 0) {
                    throw new CommandException("'" + String.join(" ", command) + "' has exited with " + exitCode);
                }
            } catch (IOException e) {
                throw new CommandException("cannot run " + path + ": " + e.getMessage());
            }
        }
    }
}
