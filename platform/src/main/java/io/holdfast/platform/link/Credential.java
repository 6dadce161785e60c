package io.holdfast.platform.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.holdfast.platform.NodeId;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The public half of one node's or operator's key.
 *
 * @param publicKey in the form of {@link X25519Keys}
 */
public record Credential(String name, Role role, String publicKey) {
    /** Stands for every holder of the shared secret of an earlier release, who may act as any node or operator. */
    public static final Credential SHARED_SECRET = new Credential("shared-secret", Role.OPERATOR, "");

    /** What the holder of the private key may do. */
    public enum Role {
        /** Act as the one node that {@code name} names. */
        NODE,
        OPERATOR,
        READ_ONLY
    }

    /** Returns a value that tells two lists apart, whatever their order. */
    public static long computeFingerprint(List<Credential> credentials) {
        CRC32C crc = new CRC32C();
        credentials.stream()
                .map(credential -> String.join(",", credential.publicKey, credential.name, credential.role.name()))
                .sorted()
                .forEach(row -> crc.update(row.getBytes(UTF_8)));
        return crc.getValue();
    }

    boolean canActAs(NodeId id) {
        return id.kind() == NodeId.Kind.OPERATOR ? role != Role.NODE : role == Role.NODE && name.equals(id.toString());
    }
}
