package io.holdfast.node.local;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.TextFiles;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.platform.NodeId;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The process, pid file, log and data directory of one node in a cluster's {@code directory}, a real path. A process
 * counts as the node only if its arguments name the data directory, so a stale or reused process ID is never signalled.
 */
record NodeProcess(Path directory, String name) {
    static final String PID_SUFFIX = ".pid";

    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(10);
    private static final String STOPPED_STATE = "State:\tT";
    private static final Duration ARGUMENTS_TIMEOUT = Duration.ofSeconds(2);

    Path getDataDirectory() {
        return directory.resolve(name);
    }

    Path getLogFile() {
        return directory.resolve(name + ".log");
    }

    void startProcess(NodeId node, List<String> extraOptions) {
        List<String> arguments = new ArrayList<>(List.of(node.kind().name().toLowerCase(Locale.ROOT)));
        arguments.addAll(extraOptions);
        arguments.addAll(List.of(
                "--config",
                directory.resolve(ClusterFile.FILE_NAME).toString(),
                "--id",
                String.valueOf(node.index()),
                "--data-dir",
                getDataDirectory().toString()));
        ProcessBuilder builder = Launcher.createDetachedProcess(arguments)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        try {
            TextFiles.writeText(getPidFile(), builder.start().pid() + "\n", TextFiles.Access.EVERYONE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + name + ": " + e.getMessage(), e);
        }
    }

    Optional<ProcessHandle> findProcess() {
        return readPid().flatMap(ProcessHandle::of).filter(this::isNodeProcess);
    }

    boolean isRunningUnpaused() {
        return findProcess()
                .filter(process -> !readStatus(process).contains(STOPPED_STATE))
                .isPresent();
    }

    /** Sends SIGSTOP, which is asynchronous, and returns once every thread has stopped. */
    static void pauseProcess(ProcessHandle process) {
        Signal.STOP.sendTo(process);
        if (!Polling.waitUntil(() -> hasExited(process) || areAllThreadsStopped(process), SIGNAL_TIMEOUT)) {
            throw new CommandException("process " + process.pid() + " did not stop after SIGSTOP");
        }
    }

    /** Asks the node to shut down, also if it is paused, and returns its process. */
    Optional<ProcessHandle> requestShutdown() {
        Optional<ProcessHandle> process = findProcess();
        process.ifPresent(ProcessHandle::destroy);
        process.ifPresent(Signal.CONT::sendTo);
        return process;
    }

    /** Kills {@code process} unless it exits within {@code timeout}, and returns once its files and ports are free. */
    static void awaitExit(ProcessHandle process, Duration timeout) {
        if (!Polling.waitUntil(() -> hasExited(process), timeout)) {
            process.destroyForcibly();
            if (!Polling.waitUntil(() -> hasExited(process), SIGNAL_TIMEOUT)) {
                throw new CommandException("process " + process.pid() + " did not exit after SIGKILL");
            }
        }
    }

    void deletePidFile() {
        try {
            Files.deleteIfExists(getPidFile());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + getPidFile(), e);
        }
    }

    /** Returns the last log line that is not part of a stack trace. */
    String readLastLogLine() {
        try (Stream<String> lines = Files.lines(getLogFile(), StandardCharsets.ISO_8859_1)) {
            return lines.filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .reduce("the log is empty", (_, line) -> line);
        } catch (IOException e) {
            return "the log cannot be read";
        }
    }

    private Path getPidFile() {
        return directory.resolve(name + PID_SUFFIX);
    }

    private Optional<Long> readPid() {
        try {
            return Optional.of(Long.parseLong(Files.readString(getPidFile()).strip()))
                    .filter(pid -> pid > 0);
        } catch (NoSuchFileException | CharacterCodingException | NumberFormatException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + getPidFile() + ": " + e, e);
        }
    }

    /** A process shows no arguments for a moment while it execs, and from the start of its exit. */
    private boolean isNodeProcess(ProcessHandle process) {
        String commandLine = Polling.pollUntil(
                () -> process.info().commandLine().orElse(""),
                line -> line.contains(" ") || hasExited(process),
                ARGUMENTS_TIMEOUT);
        return commandLine.endsWith("--data-dir " + getDataDirectory());
    }

    /** A detached process stays a zombie where the container's first process reaps none, and the JDK calls that alive. */
    private static boolean hasExited(ProcessHandle process) {
        String status = readStatus(process);
        return !process.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    }

    /** Returns true also if the system has no /proc. */
    private static boolean areAllThreadsStopped(ProcessHandle process) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            return threads.map(NodeProcess::readStatus)
                    .allMatch(status -> status.isEmpty() || status.contains(STOPPED_STATE));
        } catch (IOException e) {
            return true;
        }
    }

    private static String readStatus(ProcessHandle process) {
        return readStatus(Path.of("/proc/" + process.pid()));
    }

    /** Returns an empty string if the process or thread is gone, or the system has no /proc. */
    private static String readStatus(Path procDirectory) {
        try {
            return Files.readString(procDirectory.resolve("status"), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            return "";
        }
    }
}
