package io.holdfast.config.file;

import io.holdfast.platform.link.Credential;
import io.holdfast.platform.link.X25519Keys;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads and writes credentials.csv. A name has several rows while its key is replaced, and the last is the newest. */
public final class CredentialsFile {
    public static final int MAX_NAME_LENGTH = 32;

    static final String FILE_NAME = "credentials.csv";

    private static final CsvFormat FORMAT =
            new CsvFormat(List.of("public_key", "name", "role"), List.of(), TextFiles.Access.EVERYONE);
    private static final Pattern NAME_PATTERN = Pattern.compile("[a-z0-9][a-z0-9._@-]*");
    private static final Pattern NODE_PATTERN = Pattern.compile("(matcher|gateway|learner)-[0-9]+");
    private static final Map<String, Credential.Role> ROLES = Map.of(
            "node", Credential.Role.NODE, "operator", Credential.Role.OPERATOR, "read-only", Credential.Role.READ_ONLY);

    private CredentialsFile() {}

    public static boolean isNodeName(String name) {
        return NODE_PATTERN.matcher(name).matches();
    }

    public static String formatRole(Credential.Role role) {
        return role.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    static List<Credential> readCredentials(Path file) {
        Map<String, Credential.Role> rolesByName = new HashMap<>();
        Set<String> publicKeys = new HashSet<>();
        return FORMAT.readRows(file, row -> {
            Credential credential = parseRow(row);
            Credential.Role firstRole = rolesByName.computeIfAbsent(credential.name(), _ -> credential.role());
            if (firstRole != credential.role()) {
                throw row.createValueError(
                        "role", formatRole(firstRole) + ", as in the earlier row of " + credential.name());
            }
            if (!publicKeys.add(credential.publicKey())) {
                throw row.createError("public_key", "public_key is already in an earlier row");
            }
            return credential;
        });
    }

    static void writeCredentials(Path file, List<Credential> credentials) {
        FORMAT.writeRows(
                file,
                credentials.stream()
                        .map(credential -> FORMAT.createRow(
                                credential.publicKey(), credential.name(), formatRole(credential.role())))
                        .toList());
    }

    /** Throws {@link IllegalArgumentException} for values that the file could not hold. */
    static Credential parseArguments(String publicKey, String name, String role) {
        return FORMAT.parseArguments(FORMAT.createRow(publicKey, name, role), CredentialsFile::parseRow);
    }

    private static Credential parseRow(Fields row) {
        String name = row.getName("name", MAX_NAME_LENGTH).toLowerCase(Locale.ROOT);
        if (!NAME_PATTERN.matcher(name).matches() || name.equals(Credential.SHARED_SECRET.name())) {
            throw row.createValueError(
                    "name",
                    "letters, digits and . _ @ -, starting with a letter or digit, other than "
                            + Credential.SHARED_SECRET.name());
        }
        Credential.Role role = ROLES.get(row.getText("role").toLowerCase(Locale.ROOT));
        if (role == null || isNodeName(name) != (role == Credential.Role.NODE)) {
            throw row.createValueError("role", (isNodeName(name) ? "node" : "operator or read-only") + " for " + name);
        }
        String publicKey = row.getText("public_key").toLowerCase(Locale.ROOT);
        if (!X25519Keys.isKey(publicKey)) {
            throw row.createValueError("public_key", "x25519: and 64 hexadecimal digits");
        }
        return new Credential(name, role, publicKey);
    }
}
