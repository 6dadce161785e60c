package io.holdfast.config.file;

import io.holdfast.config.ConfigException;
import io.holdfast.config.KeySource;
import io.holdfast.config.Secret;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import io.holdfast.platform.link.Keyring;
import io.holdfast.platform.link.X25519Keys;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files that authenticate links: credentials.csv, the private keys beside it, and the shared secret of a cluster that
 * an earlier release created. A process uses those that are present, and reads only its own private key.
 *
 * @param operatorName whose key a command uses; if null, the first operator in credentials.csv whose key is present
 */
public record KeyFiles(
        Path credentialsPath, Path secretPath, @Nullable String operatorName) implements KeySource {
    /** The operator that a new credentials.csv has. */
    public static final String FIRST_OPERATOR = "admin";

    private static final int MIN_SECRET_LENGTH = 32;

    /** What one process has read. */
    public record Content(
            @Nullable Secret sharedSecret, @Nullable Secret privateKey, List<Credential> credentials) {}

    public KeyFiles withOperator(@Nullable String name) {
        return new KeyFiles(credentialsPath, secretPath, name == null ? null : name.toLowerCase(Locale.ROOT));
    }

    public Path getPrivateKeyPath(String name) {
        return credentialsPath.resolveSibling("private-" + name + ".key");
    }

    /** Returns no rows if the file is absent. */
    public List<Credential> readCredentials() {
        return FileStatus.isPresent(credentialsPath) ? CredentialsFile.readCredentials(credentialsPath) : List.of();
    }

    public void writeCredentials(List<Credential> credentials) {
        CredentialsFile.writeCredentials(credentialsPath, credentials);
    }

    /** Generates the keys of {@code nodes} and of {@link #FIRST_OPERATOR}, and a credentials.csv with only those. */
    public void generateCredentials(List<NodeId> nodes) {
        List<Credential> credentials = new ArrayList<>();
        nodes.forEach(node -> credentials.add(generateKey(node.toString(), "node")));
        credentials.add(generateKey(FIRST_OPERATOR, "operator"));
        writeCredentials(credentials);
    }

    /** Replaces the private key file of {@code name}, and appends its credential. Earlier keys stay valid. */
    public void addCredential(String name, String role) {
        List<Credential> credentials = new ArrayList<>(readCredentials());
        credentials.add(generateKey(name, role));
        writeCredentials(credentials);
    }

    /** Reads the files once. The private key must be one of {@code localId}. */
    @Override
    public Supplier<Keyring> openKeyring(NodeId localId) {
        Content content = readContent(localId);
        requireListedKey(localId, content);
        Keyring keyring = createKeyring(content);
        return () -> keyring;
    }

    /** Throws if {@code content} has a private key that is none of {@code localId}. */
    public void requireListedKey(NodeId localId, Content content) {
        String name = selectName(localId, content.credentials());
        if (content.privateKey() != null
                && createKeyring(content)
                        .findOwnCredential()
                        .filter(own -> own.name().equals(name))
                        .isEmpty()) {
            throw new ConfigException(
                    getPrivateKeyPath(name), 1, credentialsPath + " does not list this key for " + name);
        }
    }

    /** Returns the public key for the private key file of {@code name}, if that file is present. */
    public Optional<String> findPublicKey(String name) {
        return Optional.of(getPrivateKeyPath(name))
                .filter(FileStatus::isPresent)
                .map(keyPath ->
                        X25519Keys.derivePublicKey(readPrivateKey(keyPath).text()));
    }

    public Content readContent(NodeId localId) {
        return readContent(localId, failure -> {
            throw failure;
        });
    }

    /** {@code onKeyFailure} returns the private key to use if its file is unreadable or invalid, or throws. */
    public Content readContent(NodeId localId, Function<ConfigException, Secret> onKeyFailure) {
        Secret sharedSecret = FileStatus.isPresent(secretPath) ? readSharedSecret() : null;
        List<Credential> credentials =
                sharedSecret == null ? CredentialsFile.readCredentials(credentialsPath) : readCredentials();
        Path keyPath = getPrivateKeyPath(selectName(localId, credentials));
        if (sharedSecret != null && operatorName == null && (credentials.isEmpty() || !FileStatus.isPresent(keyPath))) {
            return new Content(sharedSecret, null, List.of());
        }
        try {
            return new Content(sharedSecret, readPrivateKey(keyPath), credentials);
        } catch (ConfigException e) {
            return new Content(sharedSecret, onKeyFailure.apply(e), credentials);
        }
    }

    private static Secret readPrivateKey(Path keyPath) {
        Secret privateKey = TextFiles.readSecret(keyPath);
        if (!X25519Keys.isKey(privateKey.text())) {
            throw new ConfigException(keyPath, 1, "is no private key; expected x25519: and 64 hexadecimal digits");
        }
        return privateKey;
    }

    public Keyring createKeyring(Content content) {
        try {
            return new Keyring(
                    content.sharedSecret() == null
                            ? null
                            : content.sharedSecret().toBytes(),
                    content.privateKey() == null ? null : content.privateKey().text(),
                    content.credentials());
        } catch (IllegalArgumentException e) {
            throw new ConfigException(credentialsPath, String.valueOf(e.getMessage()));
        }
    }

    private String selectName(NodeId localId, List<Credential> credentials) {
        if (localId.kind() != NodeId.Kind.OPERATOR) {
            return localId.toString();
        }
        return operatorName != null
                ? operatorName
                : credentials.stream()
                        .filter(credential -> credential.role() != Credential.Role.NODE)
                        .map(Credential::name)
                        .filter(name -> FileStatus.isPresent(getPrivateKeyPath(name)))
                        .findFirst()
                        .orElse(FIRST_OPERATOR);
    }

    private Credential generateKey(String name, String role) {
        String privateKey = X25519Keys.generatePrivateKey(new SecureRandom());
        Credential credential = CredentialsFile.parseArguments(X25519Keys.derivePublicKey(privateKey), name, role);
        TextFiles.writeText(getPrivateKeyPath(credential.name()), privateKey + "\n", TextFiles.Access.OWNER);
        return credential;
    }

    private Secret readSharedSecret() {
        Secret secret = TextFiles.readSecret(secretPath);
        if (secret.text().length() < MIN_SECRET_LENGTH) {
            throw new ConfigException(secretPath, 1, "the secret is shorter than " + MIN_SECRET_LENGTH + " characters");
        }
        return secret;
    }
}
