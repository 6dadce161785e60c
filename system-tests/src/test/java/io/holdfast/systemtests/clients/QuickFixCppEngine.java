package io.holdfast.systemtests.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.TestSession;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A QuickFIX C++ initiator in a child process, which quickfix_client.cpp connects to its standard streams. */
final class QuickFixCppEngine extends StockEngine {
    private static final String SOURCE_FILE = "quickfix_client.cpp";
    private static final String EXECUTABLE_FILE = "quickfix_client";

    /** Debian's package has no dictionaries. QuickFIX/J's are in the same format. */
    private static final List<String> DICTIONARY_FILES =
            List.of("FIX42.xml", "FIX44.xml", "FIXT11.xml", "FIX50SP2.xml");

    private final Process process;

    /** Starts the client that {@link #compileClient} has built in {@code directory}. */
    QuickFixCppEngine(Path directory, TestSession session, InetSocketAddress address) throws IOException {
        Path settingsPath =
                Files.writeString(directory.resolve(session.senderCompId() + ".cfg"), formatSettings(session, address));
        process = new ProcessBuilder(
                        directory.resolve(EXECUTABLE_FILE).toString(), settingsPath.toString(), session.password())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        Thread.ofPlatform()
                .daemon()
                .start(() -> process.inputReader(ISO_8859_1).lines().forEach(this::onOutputLine));
    }

    static boolean isLibraryInstalled() throws IOException, InterruptedException {
        return new ProcessBuilder("/bin/sh", "-c", "echo '#include <quickfix/Application.h>' | g++ -E -x c++ -")
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }

    static void compileClient(Path directory) throws IOException, InterruptedException {
        copyResource(SOURCE_FILE, directory);
        for (String name : DICTIONARY_FILES) {
            copyResource(name, directory);
        }
        // The library's headers have dynamic exception specifications, which C++17 removed.
        Process compiler = new ProcessBuilder(
                        "g++", "-std=c++14", "-w", "-pthread", "-o", EXECUTABLE_FILE, SOURCE_FILE, "-lquickfix")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
        assertThat(compiler.waitFor()).as(output).isZero();
    }

    @Override
    public void sendMessage(String fields) {
        try {
            process.getOutputStream().write((fields + "\n").getBytes(ISO_8859_1));
            process.getOutputStream().flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        process.toHandle().destroyForcibly();
    }

    private void onOutputLine(String line) {
        String[] eventAndText = line.split(" ", 2);
        switch (eventAndText[0]) {
            case "logon" -> onLogonState(true);
            case "logout" -> onLogonState(false);
            case "session" -> onSessionMessage(eventAndText[1]);
            case "application" -> onApplicationMessage(eventAndText[1]);
            default -> System.err.println(EXECUTABLE_FILE + ": " + line);
        }
    }

    private static void copyResource(String name, Path directory) throws IOException {
        try (InputStream resource = QuickFixCppEngine.class.getResourceAsStream("/" + name)) {
            Files.copy(resource, directory.resolve(name));
        }
    }
}
