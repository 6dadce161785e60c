package io.holdfast.node.local;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ConfigException;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.config.file.TextFiles;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.node.NodeCommands;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * The nodes of one directory's cluster.toml, as processes on this machine. They outlive this object: {@link #close}
 * only releases its operator links, and {@link #stopAll} or {@link #killAll} ends them.
 */
public final class LocalCluster implements AutoCloseable {
    private static final String FORMAT_MARKER_FILE = "local.formatted";
    private static final String UNFORMATTED_MARKER_FILE = "local.unformatted";
    private static final String LOCK_FILE = "local.lock";
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    /** Counts from the start of the wait, so that a follower's long replay does not hide that the cluster serves. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

    private final Path directory;
    private final ClusterFile clusterFile;
    private OperatorClient client;
    private Function<NodeId, List<String>> extraOptions = _ -> List.of();

    public LocalCluster(Path directory) {
        this.clusterFile = ClusterFile.readFile(directory.resolve(ClusterFile.FILE_NAME));
        this.directory = resolveRealPath(directory);
        this.client = new OperatorClient(clusterFile.config());
    }

    /** Writes the files of a new cluster into {@code directory}, and starts nothing. */
    public static LocalCluster createCluster(Path directory, ClusterPlan plan) {
        ClusterGenerator.generateCluster(directory, plan);
        return new LocalCluster(directory);
    }

    /**
     * Stops each node that has a pid file in {@code directory}, whatever cluster.toml says by now, and returns how many
     * were running. The gateways go first, because they need a leader to log their sessions out cleanly.
     */
    public static int stopAll(Path directory) {
        Path realDirectory = resolveRealPath(directory);
        return stopProcesses(listProcesses(realDirectory, "gateway-"))
                + stopProcesses(listProcesses(realDirectory, "learner-"))
                + stopProcesses(listProcesses(realDirectory, "matcher-"));
    }

    public ClusterFile getClusterFile() {
        return clusterFile;
    }

    /** Returns the configuration without sessions and instruments. */
    public ClusterConfig getConfig() {
        return clusterFile.config();
    }

    public OperatorClient getClient() {
        return client;
    }

    /** Replaces the client by one that uses the current key files. */
    public void reopenClient() {
        client.close();
        client = new OperatorClient(clusterFile.config());
    }

    public Path getDataDirectory(NodeId node) {
        return getProcess(node).getDataDirectory();
    }

    public Path getLogFile(NodeId node) {
        return getProcess(node).getLogFile();
    }

    public Optional<ProcessHandle> findProcess(NodeId node) {
        return getProcess(node).findProcess();
    }

    public ClusterStatus getStatus() {
        return client.getStatus(OperatorClient.STATUS_TIMEOUT);
    }

    /** Adds {@code extraOptions} to the command line of each node that starts from now on. */
    public void setExtraOptions(Function<NodeId, List<String>> extraOptions) {
        this.extraOptions = extraOptions;
    }

    /** Starts every node that is neither running nor retired, and does not wait. The first call formats the data directories. */
    public void startAll() {
        startNodes(getConfig().listNodes().stream()
                .filter(node -> !getConfig().isRetiredMatcher(node))
                .toList());
    }

    /** Like {@link #startAll}, but starts only {@code nodes}. */
    public void startNodes(List<NodeId> nodes) {
        runLocked(() -> {
            formatOnce();
            nodes.forEach(this::startIfStopped);
            return true;
        });
    }

    /** Starts {@code node} on whatever its data directory holds, and does not wait. Returns false if it was running. */
    public boolean startNode(NodeId node) {
        return runLocked(() -> {
            if (!FileStatus.isPresent(directory.resolve(FORMAT_MARKER_FILE))
                    && getConfig().listNodes().stream()
                            .map(this::getDataDirectory)
                            .noneMatch(FileStatus::isPresent)) {
                TextFiles.writeText(
                        directory.resolve(UNFORMATTED_MARKER_FILE),
                        "'holdfast local start' ran before the first 'holdfast local up', when no node had data.\n",
                        TextFiles.Access.EVERYONE);
            }
            return startIfStopped(node);
        });
    }

    /**
     * Waits until orders can be accepted, and then a bounded time for the remaining matchers, so that the cluster can
     * lose its leader right away. Fails early if nodes that it needs have exited.
     */
    public ClusterStatus waitUntilReady(Duration timeout) {
        long startNs = System.nanoTime();
        Supplier<ClusterStatus> source = () -> checkProcesses(getStatus());
        ClusterStatus status = Polling.pollUntil(source, ClusterStatus::canAcceptOrders, timeout);
        if (status.canAcceptOrders()) {
            Polling.pollUntil(
                    source,
                    sample -> !hasStartingNode(sample),
                    CATCH_UP_TIMEOUT.minusNanos(System.nanoTime() - startNs));
            status = Polling.pollUntil(source, ClusterStatus::canAcceptOrders, timeout);
        }
        if (!status.canAcceptOrders()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "the cluster is not ready after " + timeout.toSeconds() + " s: " + status.describeProblems()
                            + "; see the logs in " + directory);
        }
        return status;
    }

    /** Stops the nodes with SIGTERM, and with SIGKILL after a timeout. */
    public void stopAll() {
        stopAll(directory);
    }

    public void stopNode(NodeId node) {
        stopProcesses(List.of(getProcess(node)));
    }

    /** Sends SIGKILL to every node at once, and waits for their exit. */
    public void killAll() {
        List<ProcessHandle> processes = getConfig().listNodes().stream()
                .flatMap(node -> findProcess(node).stream())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> NodeProcess.awaitExit(process, Duration.ZERO));
    }

    /** Sends SIGKILL, and waits for the exit. */
    public void killNode(NodeId node) {
        findProcess(node).ifPresent(process -> NodeProcess.awaitExit(process, Duration.ZERO));
    }

    /** Sends SIGSTOP, and waits until it has taken effect. */
    public void pauseNode(NodeId node) {
        findProcess(node).ifPresent(NodeProcess::pauseProcess);
    }

    public void resumeNode(NodeId node) {
        findProcess(node).ifPresent(Signal.CONT::sendTo);
    }

    /** Kills {@code node} and deletes its data directory, so that it next starts as a replacement. */
    public void wipeNode(NodeId node) {
        killNode(node);
        IoUtil.delete(getDataDirectory(node).toFile(), false);
    }

    @Override
    public void close() {
        client.close();
    }

    private NodeProcess getProcess(NodeId node) {
        return new NodeProcess(directory, node.toString());
    }

    private boolean startIfStopped(NodeId node) {
        boolean isStopped = findProcess(node).isEmpty();
        if (isStopped) {
            getProcess(node).startProcess(node, extraOptions.apply(node));
        }
        return isStopped;
    }

    /** Formatting a directory that once held data would let its node vote without that data, so any doubt skips it. */
    private void formatOnce() {
        Path marker = directory.resolve(FORMAT_MARKER_FILE);
        if (FileStatus.isPresent(marker)) {
            return;
        }
        List<NodeId> nodes = getConfig().listNodes();
        Path unformattedMarker = directory.resolve(UNFORMATTED_MARKER_FILE);
        if (FileStatus.isPresent(unformattedMarker) && !hasBoundNode()) {
            stopAll();
            // A node may have joined a cluster before it stopped.
            if (!hasBoundNode()) {
                // These replacements started without data, and have found no cluster to get any from.
                nodes.forEach(this::wipeNode);
            }
        }
        IoUtil.deleteIfExists(unformattedMarker.toFile());
        if (nodes.stream()
                .noneMatch(node -> FileStatus.isPresent(getDataDirectory(node).resolve(DataDirectory.IDENTITY_FILE)))) {
            nodes.forEach(node -> NodeCommands.formatDirectory(getConfig(), node, getDataDirectory(node)));
        }
        TextFiles.writeText(
                marker, "While this file exists, 'holdfast local up' formats nothing.\n", TextFiles.Access.EVERYONE);
    }

    private boolean hasBoundNode() {
        return getConfig().listNodes().stream().map(this::getDataDirectory).anyMatch(DataDirectory::isBoundToCluster);
    }

    /** Throws if a gateway, or so many matchers that no majority is left, have exited. */
    private ClusterStatus checkProcesses(ClusterStatus status) {
        List<NodeStatus> exitedNodes = status.nodes().stream()
                .filter(node -> node.isMatcher() || node.isGateway())
                .filter(node -> node.state() == null && findProcess(node.node()).isEmpty())
                .toList();
        long exitedMatcherCount =
                exitedNodes.stream().filter(NodeStatus::isMatcher).count();
        if (exitedNodes.size() > exitedMatcherCount
                || exitedMatcherCount
                        >= Membership.getQuorumSize(getConfig().matchers().size())) {
            NodeProcess process = getProcess(exitedNodes.getLast().node());
            throw new CommandException(process.name() + " has exited; " + process.getLogFile() + " ends with: "
                    + process.readLastLogLine());
        }
        return status;
    }

    private boolean hasStartingNode(ClusterStatus status) {
        return status.nodes().stream()
                .anyMatch(node -> !node.isServing() && getProcess(node.node()).isRunningUnpaused());
    }

    /** Keeps two commands from starting the same node twice. Closing the channel releases the lock. */
    private synchronized boolean runLocked(BooleanSupplier action) {
        Path lockFile = directory.resolve(LOCK_FILE);
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            return action.getAsBoolean();
        } catch (IOException e) {
            throw new ConfigException(lockFile, e);
        }
    }

    private static int stopProcesses(List<NodeProcess> nodes) {
        List<ProcessHandle> processes = new ArrayList<>();
        nodes.forEach(node -> node.requestShutdown().ifPresent(processes::add));
        processes.forEach(process -> NodeProcess.awaitExit(process, STOP_TIMEOUT));
        nodes.forEach(NodeProcess::deletePidFile);
        return processes.size();
    }

    private static List<NodeProcess> listProcesses(Path directory, String namePrefix) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith(namePrefix) && name.endsWith(NodeProcess.PID_SUFFIX))
                    .map(name -> new NodeProcess(directory, name.replace(NodeProcess.PID_SUFFIX, "")))
                    .toList();
        } catch (IOException e) {
            throw new ConfigException(directory, e);
        }
    }

    private static Path resolveRealPath(Path directory) {
        try {
            return directory.toRealPath();
        } catch (IOException e) {
            throw new ConfigException(directory, e);
        }
    }
}
