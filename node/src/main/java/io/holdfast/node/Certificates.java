package io.holdfast.node;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ConfigException;
import io.holdfast.config.Metrics;
import io.holdfast.config.TlsSettings;
import io.holdfast.platform.NodeId;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** When each certificate that one node presents expires, by the name of its table in cluster.toml. */
record Certificates(Map<String, Instant> expiryTimes) {
    /** Throws a {@link ConfigException} if one has expired at {@code now}. */
    static Certificates readCertificates(ClusterConfig config, NodeId nodeId, Instant now) {
        Certificates certificates = new Certificates(new LinkedHashMap<>());
        certificates.addCertificate("link_tls", config.linkTls(), now);
        certificates.addCertificate("fix_tls", nodeId.kind() == NodeId.Kind.GATEWAY ? config.fixTls() : null, now);
        return certificates;
    }

    void addMetrics(Metrics metrics) {
        for (String tableName : List.of("link_tls", "fix_tls")) {
            metrics.addGauge(
                            "certificate_expiry_timestamp_seconds",
                            "When a certificate of this process expires, or 0 if it has none.",
                            "store",
                            tableName)
                    .setValue(expiryTimes.getOrDefault(tableName, Instant.EPOCH).getEpochSecond());
        }
    }

    private void addCertificate(String tableName, @Nullable TlsSettings settings, Instant now) {
        if (settings != null) {
            Instant expiryTime = settings.readExpiryTime();
            if (expiryTime.isBefore(now)) {
                throw new ConfigException(settings.keyStore(), "its certificate expired at " + expiryTime);
            }
            expiryTimes.put(tableName, expiryTime);
        }
    }
}
