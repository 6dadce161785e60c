package io.holdfast.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.file.KeyFiles;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyReloaderTest {
    @Test
    void keepsOwnKeyUntilNewOneIsListed(@TempDir Path directory) {
        KeyFiles files = new KeyFiles(directory.resolve("credentials.csv"), directory.resolve("cluster.secret"), null);
        files.generateCredentials(List.of(NodeId.ofMatcher(0)));
        KeyReloader reloader = new KeyReloader(files, NodeId.ofMatcher(0));
        List<Credential> oldCredentials = files.readCredentials();
        files.addCredential("matcher-0", "node");
        List<Credential> newCredentials = files.readCredentials();

        files.writeCredentials(oldCredentials);
        reloader.pollFiles();
        reloader.pollFiles();
        assertThat(reloader.get().findOwnCredential()).contains(oldCredentials.getFirst());

        files.writeCredentials(newCredentials);
        reloader.pollFiles();
        reloader.pollFiles();
        assertThat(reloader.get().findOwnCredential()).contains(newCredentials.getLast());
    }

    @Test
    void appliesRevocationWhileOwnKeyIsUnreadable(@TempDir Path directory) throws IOException {
        KeyFiles files = new KeyFiles(directory.resolve("credentials.csv"), directory.resolve("cluster.secret"), null);
        files.generateCredentials(List.of(NodeId.ofMatcher(0)));
        KeyReloader reloader = new KeyReloader(files, NodeId.ofMatcher(0));
        List<Credential> remaining = files.readCredentials().subList(0, 1);

        Files.delete(files.getPrivateKeyPath("matcher-0"));
        files.writeCredentials(remaining);
        reloader.pollFiles();
        reloader.pollFiles();

        assertThat(reloader.get().listCredentials()).isEqualTo(remaining);
        assertThat(reloader.get().findOwnCredential()).contains(remaining.getFirst());
    }

    @Test
    void loadsOnlyValidContentThatTwoPollsSee(@TempDir Path directory) throws IOException {
        KeyFiles files = new KeyFiles(directory.resolve("credentials.csv"), directory.resolve("cluster.secret"), null);
        files.generateCredentials(List.of(NodeId.ofMatcher(0)));
        KeyReloader reloader = new KeyReloader(files, NodeId.ofMatcher(0));
        List<Credential> credentials = files.readCredentials();

        files.writeCredentials(credentials.subList(0, 1));
        reloader.pollFiles();
        Files.writeString(files.credentialsPath(), "invalid");
        reloader.pollFiles();
        reloader.pollFiles();
        assertThat(reloader.get().listCredentials()).isEqualTo(credentials);

        files.writeCredentials(credentials);
        files.addCredential("alice", "operator");
        reloader.pollFiles();
        reloader.pollFiles();
        assertThat(reloader.get().listCredentials()).hasSize(3);
    }
}
