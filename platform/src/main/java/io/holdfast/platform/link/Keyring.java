package io.holdfast.platform.link;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Authenticator.RefusedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The HMAC keys of one process: one for each peer's credential, and the shared secret if the cluster still has one. It is
 * immutable, and all key agreement happens in its constructor, so a handshake costs only hashes. See journal/decisions/credentials.md.
 */
public final class Keyring {
    static final String ALGORITHM = "HmacSHA256";

    private static final String NO_PUBLIC_KEY = X25519Keys.formatKey(new byte[X25519Keys.KEY_LENGTH]);

    /** The key of the links to the holder of {@code credential}. */
    record PeerKey(Credential credential, SecretKeySpec key) {}

    private final @Nullable PeerKey sharedKey;
    private final String publicKey;
    private final List<Credential> credentials;
    private final Map<String, PeerKey> keysByPublicKey = new HashMap<>();

    /** Without {@code privateKey}, only {@code sharedSecret} authenticates. Never call it on an event loop. */
    public Keyring(byte @Nullable [] sharedSecret, @Nullable String privateKey, List<Credential> credentials) {
        this.credentials = List.copyOf(credentials);
        sharedKey = sharedSecret == null
                ? null
                : new PeerKey(Credential.SHARED_SECRET, new SecretKeySpec(sharedSecret, ALGORITHM));
        publicKey = privateKey == null ? NO_PUBLIC_KEY : X25519Keys.derivePublicKey(privateKey);
        if (privateKey != null) {
            for (Credential credential : credentials) {
                byte[] secret = X25519Keys.deriveSecret(privateKey, credential.publicKey());
                keysByPublicKey.put(
                        credential.publicKey(), new PeerKey(credential, new SecretKeySpec(secret, ALGORITHM)));
            }
        }
    }

    public static Keyring ofSharedSecret(byte[] secret) {
        return new Keyring(secret, null, List.of());
    }

    public List<Credential> listCredentials() {
        return credentials;
    }

    /** Returns nothing if this process has no private key, or one that is not listed. */
    public Optional<Credential> findOwnCredential() {
        return Optional.ofNullable(keysByPublicKey.get(publicKey)).map(PeerKey::credential);
    }

    public boolean acceptsSharedSecret() {
        return sharedKey != null;
    }

    byte[] getPublicKey() {
        return X25519Keys.parseKey(publicKey);
    }

    boolean acceptsCredential(Credential credential) {
        return credential.equals(Credential.SHARED_SECRET) ? acceptsSharedSecret() : credentials.contains(credential);
    }

    /** Both ends select the same key: that of their credentials if both have one, and otherwise the shared secret. */
    PeerKey selectKey(NodeId peer, byte[] peerPublicKey) throws RefusedException {
        String peerKeyText = X25519Keys.formatKey(peerPublicKey);
        if (publicKey.equals(NO_PUBLIC_KEY) || peerKeyText.equals(NO_PUBLIC_KEY)) {
            if (sharedKey == null) {
                throw new RefusedException(
                        "authentication failed: " + peer + " has no credential, and this process no shared secret");
            }
            return sharedKey;
        }
        PeerKey key = keysByPublicKey.get(peerKeyText);
        if (key == null) {
            throw new RefusedException(
                    "authentication failed: the public key of " + peer + " is not listed: " + peerKeyText);
        }
        if (!key.credential().canActAs(peer)) {
            throw new RefusedException("authentication failed: " + peer + " presents the credential of "
                    + key.credential().name());
        }
        return key;
    }
}
