package io.holdfast.node;

import io.holdfast.config.ConfigException;
import io.holdfast.config.Secret;
import io.holdfast.config.file.KeyFiles;
import io.holdfast.control.Polling;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Keyring;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a node's key files on a thread of its own, so that no event loop reads a file or computes a key agreement. */
final class KeyReloader implements Supplier<Keyring> {
    private static final Logger LOG = LoggerFactory.getLogger(KeyReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final KeyFiles files;
    private final NodeId nodeId;
    private volatile Keyring keyring;
    private KeyFiles.Content loadedContent;
    private KeyFiles.Content lastContent;
    private @Nullable String lastFailure;

    KeyReloader(KeyFiles files, NodeId nodeId) {
        this.files = files;
        this.nodeId = nodeId;
        loadedContent = files.readContent(nodeId);
        lastContent = loadedContent;
        keyring = files.openKeyring(nodeId).get();
    }

    static KeyReloader startReloading(KeyFiles files, NodeId nodeId) {
        KeyReloader reloader = new KeyReloader(files, nodeId);
        Thread.ofPlatform().name("key-reloader").daemon().start(() -> {
            while (true) {
                Polling.sleepFor(POLL_INTERVAL);
                reloader.pollFiles();
            }
        });
        return reloader;
    }

    @Override
    public Keyring get() {
        return keyring;
    }

    /** A file that is half copied would revoke credentials, so new content counts only once two polls agree. */
    void pollFiles() {
        String previousFailure = lastFailure;
        lastFailure = null;
        try {
            KeyFiles.Content previousContent = lastContent;
            lastContent = readUsableContent();
            if (!lastContent.equals(loadedContent) && lastContent.equals(previousContent)) {
                keyring = files.createKeyring(lastContent);
                loadedContent = lastContent;
                LOG.info(
                        "reloaded the keys: credentials={} own_key_listed={} shared_secret={}",
                        lastContent.credentials().size(),
                        keyring.findOwnCredential().isPresent(),
                        keyring.acceptsSharedSecret());
            }
        } catch (ConfigException | UncheckedIOException e) {
            lastFailure = "the earlier keys stay in use: " + e.getMessage();
        }
        if (lastFailure != null && !lastFailure.equals(previousFailure)) {
            LOG.warn("{}", lastFailure);
        }
    }

    /** The peers would refuse each new link with a private key that credentials.csv does not list yet. */
    private KeyFiles.Content readUsableContent() {
        KeyFiles.Content content = files.readContent(nodeId, this::keepPrivateKey);
        try {
            if (!Objects.equals(content.privateKey(), loadedContent.privateKey())) {
                files.requireListedKey(nodeId, content);
            }
            return content;
        } catch (ConfigException e) {
            return new KeyFiles.Content(content.sharedSecret(), keepPrivateKey(e), content.credentials());
        }
    }

    /** A fault in the node's own key file must not keep revoked credentials valid. */
    private Secret keepPrivateKey(ConfigException failure) {
        Secret privateKey = loadedContent.privateKey();
        if (privateKey == null) {
            throw failure;
        }
        lastFailure = "the earlier private key stays in use: " + failure.getMessage();
        return privateKey;
    }
}
