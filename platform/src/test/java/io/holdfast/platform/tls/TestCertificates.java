package io.holdfast.platform.tls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** TLS contexts that trust one self-signed certificate, which the JDK's keytool generates once per JVM. */
public final class TestCertificates {
    private static final String PASSWORD = "test-password";
    private static final KeyStore KEY_STORE = generateKeyStore();

    private TestCertificates() {}

    /** Returns a context that also presents the certificate. */
    public static SSLContext createTrustedContext(String protocol) {
        return createContext(protocol, true);
    }

    public static SSLContext createAnonymousContext() {
        return createContext("TLSv1.3", false);
    }

    private static SSLContext createContext(String protocol, boolean hasKey) {
        try {
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(KEY_STORE, PASSWORD.toCharArray());
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(KEY_STORE);
            SSLContext context = SSLContext.getInstance(protocol);
            context.init(hasKey ? keys.getKeyManagers() : new KeyManager[0], trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create a " + protocol + " context", e);
        }
    }

    private static KeyStore generateKeyStore() {
        try {
            Path directory = Files.createTempDirectory("holdfast-tls");
            Path file = directory.resolve("test.p12");
            List<String> command = new ArrayList<>();
            command.add(
                    Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
            command.addAll(List.of("-genkeypair", "-keyalg", "RSA", "-keysize", "2048", "-dname", "CN=test"));
            command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
            new ProcessBuilder(command).start().waitFor();
            KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
            Files.delete(file);
            Files.delete(directory);
            return store;
        } catch (IOException | GeneralSecurityException | InterruptedException e) {
            throw new IllegalStateException("cannot generate a key store", e);
        }
    }
}
