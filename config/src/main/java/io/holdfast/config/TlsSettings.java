package io.holdfast.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** PKCS12 stores for TLS, both under one password. Without {@code trustStore}, the key store's certificates are trusted. */
public record TlsSettings(Path keyStore, @Nullable Path trustStore, Secret password) {
    /** Reads the key store, which blocks. */
    public Certificates.Validity readValidity() {
        try {
            KeyStore store = loadStore(keyStore);
            List<Instant> startTimes = new ArrayList<>();
            List<Instant> expiryTimes = new ArrayList<>();
            for (String alias : Collections.list(store.aliases())) {
                for (Certificate certificate :
                        Objects.requireNonNullElse(store.getCertificateChain(alias), new Certificate[0])) {
                    startTimes.add(
                            ((X509Certificate) certificate).getNotBefore().toInstant());
                    expiryTimes.add(
                            ((X509Certificate) certificate).getNotAfter().toInstant());
                }
            }
            if (startTimes.isEmpty()) {
                throw new ConfigException(keyStore, "holds no private key with a certificate");
            }
            return new Certificates.Validity(keyStore, Collections.max(startTimes), Collections.min(expiryTimes));
        } catch (GeneralSecurityException e) {
            throw new ConfigException(keyStore, "cannot be used for TLS: " + e.getMessage());
        }
    }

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
