package io.holdfast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.stream.Stream;

/** The exit code and output of one command that ran in this process. */
record CommandResult(int exitCode, String output, String error) {
    static CommandResult runCommand(Object... arguments) {
        PrintStream originalOutput = System.out;
        PrintStream originalError = System.err;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ByteArrayOutputStream error = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, UTF_8));
        System.setErr(new PrintStream(error, true, UTF_8));
        try {
            int exitCode = HoldfastCommand.runCommand(
                    Stream.of(arguments).map(Object::toString).toArray(String[]::new));
            return new CommandResult(exitCode, output.toString(UTF_8), error.toString(UTF_8));
        } finally {
            System.setOut(originalOutput);
            System.setErr(originalError);
        }
    }

    CommandResult assertSuccess() {
        assertThat(exitCode).as(error).isZero();
        return this;
    }

    void assertFailure(int expectedExitCode, String expectedText) {
        assertThat(error).startsWith("holdfast: ").contains(expectedText).hasLineCount(1);
        assertThat(exitCode).isEqualTo(expectedExitCode);
    }

    JsonNode parseJson() {
        try {
            return new ObjectMapper().readTree(assertSuccess().output);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
