package io.holdfast.testbed;

import io.holdfast.admin.FlightLog;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.TlsFiles;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.warmup.WarmUpThread;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.agrona.IoUtil;

/** A new cluster in a directory of its own. Closing it, or the end of this process, removes its processes and data. */
public final class TemporaryCluster implements AutoCloseable {
    /** Bounds a start or a catch-up, including the replay of a long log. */
    public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

    private static final Duration CATCH_UP_POLL_INTERVAL = Duration.ofMillis(100);

    private final Path directory;
    private final LocalCluster nodes;

    /** The nodes are detached, so Ctrl-C reaches only this process. */
    private final Thread shutdownHook = new Thread(this::removeCluster);

    private volatile boolean keepsDirectory;
    private boolean isRemoved;

    /**
     * Writes the cluster's files into a new directory under {@code parentDirectory}, and starts nothing.
     *
     * @param settings tables to append to cluster.toml
     */
    public TemporaryCluster(Path parentDirectory, ClusterPlan plan, String settings, boolean usesTls) {
        try {
            directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "holdfast-");
            Path configFile = ClusterGenerator.generateCluster(directory, plan);
            Files.writeString(configFile, settings + (usesTls ? TlsFiles.SETTINGS : ""), StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a cluster in " + parentDirectory + ": " + e, e);
        }
        if (usesTls) {
            TlsFiles.writeKeyStore(directory);
        }
        nodes = new LocalCluster(directory);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public static Path getDefaultParentDirectory() {
        return Path.of(System.getProperty("java.io.tmpdir"));
    }

    public Path getDirectory() {
        return directory;
    }

    public LocalCluster getNodes() {
        return nodes;
    }

    public List<NodeId> listMatchers() {
        return nodes.getConfig().listNodes(NodeId.Kind.MATCHER);
    }

    public List<NodeId> listGateways() {
        return nodes.getConfig().listNodes(NodeId.Kind.GATEWAY);
    }

    public List<NodeId> listLearners() {
        return nodes.getConfig().listNodes(NodeId.Kind.LEARNER);
    }

    /** Changes sessions.csv, so it must precede the first start. */
    public void enableCancelOnDisconnect() {
        enableSessionColumn("cancel_on_disconnect");
    }

    void enableSessionColumn(String column) {
        Path file = nodes.getClusterFile().sessionsPath();
        SessionsFile.writeSessions(
                file,
                SessionsFile.readSessions(file).stream()
                        .map(session -> SessionsFile.replaceColumn(session, column, "true"))
                        .toList());
    }

    public VenueDescription readVenue() {
        return VenueDescription.readDirectory(directory);
    }

    public ProcessHandle getProcess(NodeId node) {
        return nodes.findProcess(node).orElseThrow(() -> new CommandException(node + " is not running"));
    }

    /** Starts every stopped node and waits until all serve. */
    public void startAll() {
        synchronized (this) {
            checkNotRemoved();
            nodes.startAll();
        }
        nodes.waitUntilReady(RECOVERY_TIMEOUT);
    }

    /** Under load, the warm-up of a new cluster's matchers would last into a measurement. */
    public void waitForMatcherWarmUps() {
        Polling.waitUntil(
                () -> listMatchers().stream()
                        .noneMatch(matcher -> WarmUpThread.isMatcherWarmingUp(nodes.getConfig(), readLog(matcher))),
                RECOVERY_TIMEOUT);
    }

    /** Starts the matchers alone, and does not wait. */
    public synchronized void startMatchers() {
        checkNotRemoved();
        nodes.startNodes(listMatchers());
    }

    /** Starts {@code node} unless it runs, and does not wait. */
    public synchronized void startNode(NodeId node) {
        checkNotRemoved();
        nodes.startNode(node);
    }

    /** Waits until {@code matcher} serves and has applied what the leader had committed one poll earlier. */
    public void waitUntilCaughtUp(NodeId matcher) {
        long startNs = System.nanoTime();
        long targetIndex = Long.MAX_VALUE;
        while (System.nanoTime() - startNs < RECOVERY_TIMEOUT.toNanos()) {
            ClusterStatus status = nodes.getClient().queryMatchers();
            NodeStatus replica = status.nodes().get(matcher.index());
            Optional<NodeStatus> leader = status.findLeader();
            if (replica.isServing() && replica.term() == status.getTerm() && replica.appliedIndex() >= targetIndex) {
                return;
            }
            if (nodes.findProcess(matcher).isEmpty()) {
                throw new CommandException(matcher + " exited while it was catching up");
            }
            targetIndex = leader.map(NodeStatus::commitIndex).orElse(Long.MAX_VALUE);
            Polling.sleepFor(CATCH_UP_POLL_INTERVAL);
        }
        throw new CommandException(matcher + " has not caught up after " + RECOVERY_TIMEOUT.toSeconds() + " s");
    }

    /** Returns what {@code node} has logged in all its starts. */
    public String readLog(NodeId node) {
        return readText(nodes.getLogFile(node));
    }

    /** Returns the samples that the flight recorder of {@code node} has saved, the oldest first. */
    public String readFlightLog(NodeId node) {
        return FlightLog.PATHS.reversed().stream()
                .map(path -> readText(nodes.getDataDirectory(node).resolve(path)))
                .collect(Collectors.joining());
    }

    private static String readText(Path log) {
        try {
            return FileStatus.isPresent(log) ? Files.readString(log, StandardCharsets.ISO_8859_1) : "";
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + log + ": " + e, e);
        }
    }

    /** Returns the regular files below the data directory of {@code node}, sorted. */
    public List<Path> listDataFiles(NodeId node) {
        List<Path> paths = new ArrayList<>();
        try {
            Files.walkFileTree(nodes.getDataDirectory(node), new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
                    paths.add(path);
                    return FileVisitResult.CONTINUE;
                }

                // A running node may have deleted the file since its directory was listed.
                @Override
                public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
                    return e instanceof NoSuchFileException ? FileVisitResult.CONTINUE : super.visitFileFailed(path, e);
                }
            });
            return paths.stream().filter(FileStatus::isRegularFile).sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the files of " + node + ": " + e, e);
        }
    }

    /** Leaves the data and the logs on disk when the processes are removed. */
    public void keepDirectory() {
        keepsDirectory = true;
    }

    @Override
    public void close() {
        removeCluster();
        nodes.close();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    /** The main thread goes on while the shutdown hook runs, and must not start a node after it. */
    private void checkNotRemoved() {
        if (isRemoved) {
            throw new CommandException("interrupted");
        }
    }

    private synchronized void removeCluster() {
        isRemoved = true;
        nodes.killAll();
        if (!keepsDirectory) {
            IoUtil.delete(directory.toFile(), true);
        }
    }
}
