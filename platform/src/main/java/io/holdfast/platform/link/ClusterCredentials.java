package io.holdfast.platform.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a process needs to open links in one cluster.
 *
 * @param secret the HMAC key that all nodes and operators share
 * @param schemaVersion the version of the messages on the links, which both ends must share
 * @param sslContext if not null, links use TLS, and both ends must present a certificate that it trusts
 */
@SuppressWarnings("ArrayRecordComponent") // The secret is never compared.
public record ClusterCredentials(
        String clusterId,
        byte[] secret,
        int schemaVersion,
        @Nullable SSLContext sslContext) {
    static final int MAX_CLUSTER_ID_BYTES = 64;
    public static final int FIRST_SCHEMA_VERSION = 1;
    private static final int MAX_SCHEMA_VERSION = 0xFFFF;

    public ClusterCredentials {
        int length = clusterId.getBytes(UTF_8).length;
        if (length == 0 || length > MAX_CLUSTER_ID_BYTES) {
            throw new IllegalArgumentException(
                    "clusterId has " + length + " bytes, expected 1 to " + MAX_CLUSTER_ID_BYTES);
        }
        if (secret.length == 0) {
            throw new IllegalArgumentException("secret is empty");
        }
        if (schemaVersion < FIRST_SCHEMA_VERSION || schemaVersion > MAX_SCHEMA_VERSION) {
            throw new IllegalArgumentException("schemaVersion is " + schemaVersion + ", expected "
                    + FIRST_SCHEMA_VERSION + " to " + MAX_SCHEMA_VERSION);
        }
    }

    /** Creates credentials for links without TLS, with the first schema version. */
    public ClusterCredentials(String clusterId, byte[] secret) {
        this(clusterId, secret, FIRST_SCHEMA_VERSION, null);
    }

    @Override
    public String toString() {
        return "ClusterCredentials[clusterId=" + clusterId + ", tls=" + (sslContext != null) + "]";
    }
}
