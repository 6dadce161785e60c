package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyFilesTest {
    private static final NodeId MATCHER = NodeId.ofMatcher(0);
    private static final String KEY = "x25519:" + "ab".repeat(32);

    private KeyFiles files;

    @BeforeEach
    void generateFiles(@TempDir Path directory) {
        files = new KeyFiles(directory.resolve("credentials.csv"), directory.resolve("cluster.secret"), null);
        files.generateCredentials(List.of(MATCHER));
    }

    @Test
    void readsFileAsSpreadsheetSavesIt() throws IOException {
        List<Credential> expected = files.readCredentials();
        Files.writeString(
                files.credentialsPath(),
                "\uFEFF"
                        + Files.readString(files.credentialsPath())
                                .toUpperCase(Locale.ROOT)
                                .replace("\n", " \r\n\r\n"));

        assertThat(files.readCredentials()).hasSize(2).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "KEY,bob,root|role is 'root'; expected operator or read-only for bob",
                "KEY,gateway-0,operator|role is 'operator'; expected node for gateway-0",
                "KEY,admin,read-only|role is 'read-only'; expected operator, as in the earlier row of admin",
                "KEY,../bob,operator|name is '../bob'; expected letters",
                "x25519:12,bob,operator|public_key is 'x25519:12'; expected x25519: and 64"
            })
    void namesLineAndCauseOfInvalidRow(String row, String expectedCause) throws IOException {
        Files.writeString(files.credentialsPath(), row.replace("KEY", KEY), StandardOpenOption.APPEND);

        assertThatThrownBy(() -> files.openKeyring(MATCHER))
                .hasMessageContaining("credentials.csv:4: " + expectedCause);
    }

    @Test
    void needsOnlyTheOwnPrivateKey() throws IOException {
        Files.delete(files.getPrivateKeyPath("admin"));

        assertThat(files.openKeyring(MATCHER)
                        .get()
                        .findOwnCredential()
                        .orElseThrow()
                        .name())
                .isEqualTo("matcher-0");
        assertThatThrownBy(() -> files.openKeyring(NodeId.OPERATOR))
                .hasMessageEndingWith("private-admin.key: no such file");
    }

    @Test
    void refusesPrivateKeyOfAnotherName() throws IOException {
        Files.copy(
                files.getPrivateKeyPath("admin"),
                files.getPrivateKeyPath("matcher-0"),
                StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> files.openKeyring(MATCHER))
                .hasMessageContainingAll("private-matcher-0.key:1: ", "does not list this key for matcher-0");
    }
}
