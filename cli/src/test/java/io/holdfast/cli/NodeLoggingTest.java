package io.holdfast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.control.ClassLocator;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.MatcherNode;
import io.holdfast.platform.Environment;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

/** SLF4J gives a substitute logger to a thread that asks while another initializes it, and may never connect that logger. */
class NodeLoggingTest {
    @Test
    void givesEveryPreloadedClassALogbackLogger(@TempDir Path directory) throws IOException {
        assumeTrue(
                ClassLocator.findFile(MatcherNode.class).toString().endsWith(".jar"),
                "only the jars of Maven's package phase are preloaded");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-Djava.util.concurrent.ForkJoinPool.common.parallelism=4",
                        "--class-path=" + System.getProperty("java.class.path"),
                        LoggerPrinter.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(output.lines().filter(line -> line.startsWith("logger ")))
                .isNotEmpty()
                .allMatch(line -> line.endsWith(" ch.qos.logback.classic.Logger"));
    }

    /** Starts a matcher, which preloads its classes and then fails on its data directory, and prints each logger's type. */
    static final class LoggerPrinter {
        private LoggerPrinter() {}

        public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
            String configFile = arguments[0] + "/cluster.toml";
            HoldfastCommand.runCommand("init", "--dir", arguments[0]);
            HoldfastCommand.runCommand("matcher", "--id=0", "--config", configFile, "--data-dir", configFile);
            for (Class<?> member : List.of(Environment.class, RaftLog.class, Engine.class, MatcherNode.class)) {
                try (JarFile jar = new JarFile(ClassLocator.findFile(member).toFile())) {
                    for (String name : jar.stream().map(JarEntry::getName).toList()) {
                        if (name.endsWith(".class")) {
                            printLoggers(
                                    Class.forName(name.replace(".class", "").replace('/', '.')));
                        }
                    }
                }
            }
        }

        private static void printLoggers(Class<?> type) throws IllegalAccessException {
            for (Field field : type.getDeclaredFields()) {
                if (field.getType() == Logger.class && Modifier.isStatic(field.getModifiers())) {
                    field.setAccessible(true);
                    System.out.println("logger " + type.getName() + " "
                            + field.get(null).getClass().getName());
                }
            }
        }
    }
}
