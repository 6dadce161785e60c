package io.holdfast.systemtests.conformance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.SharedCluster;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
@EnabledIfSystemProperty(
        named = AcceptanceDefinitionsTest.DIRECTORY_PROPERTY,
        matches = ".+",
        disabledReason = "pass -Dholdfast.acceptanceDirectory=DIR, the absolute path of the QuickFIX/J definitions")
class AcceptanceDefinitionsTest {
    static final String DIRECTORY_PROPERTY = "holdfast.acceptanceDirectory";

    @TestFactory
    Stream<DynamicTest> passesDefinition(TestCluster cluster) throws IOException {
        Path directory = Path.of(System.getProperty(DIRECTORY_PROPERTY));
        List<Path> files;
        try (Stream<Path> paths = Files.walk(directory)) {
            files = paths.filter(path -> path.toString().endsWith(".def"))
                    .sorted()
                    .toList();
        }
        assertThat(files).as("definitions in %s", directory).isNotEmpty();
        return DynamicTest.stream(
                files.stream(), file -> directory.relativize(file).toString(), file -> {
                    try (DefinitionRunner runner = new DefinitionRunner(cluster)) {
                        runner.runDefinition(Files.readAllLines(file, ISO_8859_1));
                    } catch (AssertionError e) {
                        throw new AssertionError(file + ": " + e.getMessage(), e);
                    }
                });
    }
}
