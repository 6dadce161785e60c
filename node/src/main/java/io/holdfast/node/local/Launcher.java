package io.holdfast.node.local;

import io.holdfast.control.ClassLocator;
import io.holdfast.control.CommandException;
import io.holdfast.platform.FileStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Starts {@code holdfast} commands through bin/holdfast, which chooses the JVM options, on this JVM's JDK and classes. */
public final class Launcher {
    private static final Path SCRIPT_PATH = Path.of("bin", "holdfast");

    private Launcher() {}

    /** Returns a process whose ID becomes the JVM's, because the script execs it. */
    public static ProcessBuilder createProcess(List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(findScript().toString()));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("HOLDFAST_CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    /** Like {@link #createProcess}, in a session of its own, so that Ctrl-C or a closed terminal does not reach it. */
    public static ProcessBuilder createDetachedProcess(List<String> arguments) {
        return detachProcess(createProcess(arguments));
    }

    /** Makes {@code builder} start its process in a session of its own. */
    public static ProcessBuilder detachProcess(ProcessBuilder builder) {
        builder.command()
                .addFirst(Stream.of("/usr/bin/setsid", "/bin/setsid")
                        .filter(path -> Files.isExecutable(Path.of(path)))
                        .findFirst()
                        .orElse("nohup"));
        return builder;
    }

    /** The classes lie below the directory that holds bin/, both in a checkout and in the release archive. */
    private static Path findScript() {
        Path classesPath = ClassLocator.findFile(Launcher.class);
        for (Path directory = classesPath; directory != null; directory = directory.getParent()) {
            if (FileStatus.isRegularFile(directory.resolve(SCRIPT_PATH))) {
                return directory.resolve(SCRIPT_PATH);
            }
        }
        throw new CommandException("no directory above " + classesPath + " holds " + SCRIPT_PATH);
    }
}
