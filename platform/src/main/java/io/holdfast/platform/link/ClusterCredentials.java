package io.holdfast.platform.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a process needs to open links in one cluster.
 *
 * @param keyring returns the current keys, on any thread and without blocking
 * @param matcherCount the size of the cluster, which both ends must share
 * @param minVersion the lowest cluster version that this process supports; the ranges of both ends must overlap
 * @param maxVersion the highest one
 * @param sslContext if not null, links use TLS, and both ends must present a certificate that it trusts
 */
public record ClusterCredentials(
        String clusterId,
        Supplier<Keyring> keyring,
        int matcherCount,
        int minVersion,
        int maxVersion,
        @Nullable SSLContext sslContext) {
    static final int MAX_CLUSTER_ID_BYTES = 64;
    static final int FIRST_VERSION = 1;
    private static final int LAST_VERSION = 0xFFFF;

    public ClusterCredentials {
        int length = clusterId.getBytes(UTF_8).length;
        if (length == 0 || length > MAX_CLUSTER_ID_BYTES) {
            throw new IllegalArgumentException(
                    "clusterId has " + length + " bytes, expected 1 to " + MAX_CLUSTER_ID_BYTES);
        }

        if (minVersion < FIRST_VERSION || minVersion > maxVersion || maxVersion > LAST_VERSION) {
            throw new IllegalArgumentException("minVersion is " + minVersion + " and maxVersion is " + maxVersion
                    + ", expected a range within " + FIRST_VERSION + " to " + LAST_VERSION);
        }
    }

    /** Creates credentials for links without TLS, among processes of one version that have no cluster.toml. */
    public ClusterCredentials(String clusterId, byte[] secret) {
        this(clusterId, secret, 0, FIRST_VERSION, FIRST_VERSION, null);
    }

    /** Creates credentials whose only key is a shared secret. */
    ClusterCredentials(
            String clusterId,
            byte[] secret,
            int matcherCount,
            int minVersion,
            int maxVersion,
            @Nullable SSLContext sslContext) {
        this(
                clusterId,
                Optional.of(Keyring.ofSharedSecret(secret))::orElseThrow,
                matcherCount,
                minVersion,
                maxVersion,
                sslContext);
    }

    @Override
    public String toString() {
        return "ClusterCredentials[clusterId=" + clusterId + ", tls=" + (sslContext != null) + "]";
    }
}
