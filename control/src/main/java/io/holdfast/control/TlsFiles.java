package io.holdfast.control;

import io.holdfast.config.PasswordHash;
import io.holdfast.config.file.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Gives a temporary cluster one self-signed certificate, which its nodes and brokers all trust. */
public final class TlsFiles {
    /** The tables of cluster.toml that turn TLS on. */
    public static final String SETTINGS = """

            [fix_tls]
            key_store = "tls.p12"
            password_file = "tls.password"

            [link_tls]
            key_store = "tls.p12"
            password_file = "tls.password"
            """;

    private static final String KEYTOOL_ARGUMENTS = "-genkeypair -keyalg EC -dname CN=localhost -ext san=ip:127.0.0.1"
            + " -groupname secp256r1 -keystore tls.p12 -storepass:file tls.password";

    private TlsFiles() {}

    public static void writeKeyStore(Path directory) {
        TextFiles.writeText(
                directory.resolve("tls.password"),
                PasswordHash.generatePassword().text(),
                TextFiles.Access.OWNER);
        ProcessBuilder keytool = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        keytool.command().addAll(List.of(KEYTOOL_ARGUMENTS.split(" ")));
        try {
            int exitCode = keytool.directory(directory.toFile())
                    .start()
                    .onExit()
                    .join()
                    .exitValue();
            if (exitCode != 0) {
                throw new CommandException("keytool failed with exit code " + exitCode);
            }
        } catch (IOException e) {
            throw new CommandException("cannot run keytool: " + e.getMessage());
        }
    }
}
