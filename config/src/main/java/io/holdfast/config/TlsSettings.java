package io.holdfast.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** PKCS12 stores for TLS, both under one password. Without {@code trustStore}, the key store's certificates are trusted. */
public record TlsSettings(Path keyStore, @Nullable Path trustStore, Secret password) {
    /** Reads the stores, which blocks. */
    public SSLContext createContext() {
        try {
            KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keyManagers.init(loadStore(keyStore), password.text().toCharArray());
            TrustManagerFactory trustManagers =
                    TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(loadStore(trustStore == null ? keyStore : trustStore));
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new ConfigException(keyStore, "cannot be used for TLS: " + e.getMessage());
        }
    }

    private KeyStore loadStore(Path file) throws GeneralSecurityException {
        try (InputStream input = Files.newInputStream(file)) {
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(input, password.text().toCharArray());
            return store;
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }
}
