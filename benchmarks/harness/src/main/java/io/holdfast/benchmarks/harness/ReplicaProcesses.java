package io.holdfast.benchmarks.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The replica JVMs of one run. They inherit this JVM's options and class path, and end with it. */
final class ReplicaProcesses implements AutoCloseable {
    private final List<Process> processes = new CopyOnWriteArrayList<>();
    private final Thread shutdownHook = new Thread(this::killAll);

    ReplicaProcesses(EchoEngine engine, ClusterLayout layout) throws IOException {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        for (int index = 0; index < layout.replicaCount(); index++) {
            processes.add(startReplica(engine, new ReplicaLaunch(layout, index)));
        }
    }

    /** Sends {@code signalName} and returns without waiting, so that the load is not interrupted. */
    void sendSignal(int replicaIndex, String signalName) {
        String command =
                "kill -" + signalName + " " + processes.get(replicaIndex).pid();
        Runnable sender = () -> {
            try {
                new ProcessBuilder("sh", "-c", command).inheritIO().start();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        new Thread(sender, "signal-sender").start();
    }

    @Override
    public void close() {
        killAll();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void killAll() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    private static Process startReplica(EchoEngine engine, ReplicaLaunch launch) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(engine.getReplicaCommand());
        command.addAll(launch.formatArguments());
        Files.createDirectories(launch.getDirectory());
        Path logFile = launch.layout().directory().resolve("replica-" + launch.replicaIndex() + ".log");
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }
}
