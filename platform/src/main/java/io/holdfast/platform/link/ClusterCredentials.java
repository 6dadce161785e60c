package io.holdfast.platform.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a process needs to open links in one cluster.
 *
 * @param secret the HMAC key that all nodes and operators share
 * @param sslContext if not null, links use TLS, and both ends must present a certificate that it trusts
 */
@SuppressWarnings("ArrayRecordComponent") // The secret is never compared.
public record ClusterCredentials(
        String clusterId, byte[] secret, @Nullable SSLContext sslContext) {
    static final int MAX_CLUSTER_ID_BYTES = 64;

    public ClusterCredentials {
        int length = clusterId.getBytes(UTF_8).length;
        if (length == 0 || length > MAX_CLUSTER_ID_BYTES) {
            throw new IllegalArgumentException(
                    "clusterId has " + length + " bytes, expected 1 to " + MAX_CLUSTER_ID_BYTES);
        }
        if (secret.length == 0) {
            throw new IllegalArgumentException("secret is empty");
        }
    }

    /** Creates credentials for links without TLS. */
    public ClusterCredentials(String clusterId, byte[] secret) {
        this(clusterId, secret, null);
    }

    @Override
    public String toString() {
        return "ClusterCredentials[clusterId=" + clusterId + ", tls=" + (sslContext != null) + "]";
    }
}
