package io.holdfast.config;

import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The validity of each certificate that one node presents, by the name of its table in cluster.toml. */
public record Certificates(Map<String, Validity> validities) {
    public static final List<String> TABLE_NAMES = List.of("link_tls", "fix_tls");

    /** The period in which every certificate of the chains in {@code keyStore} is valid. */
    public record Validity(Path keyStore, Instant notBefore, Instant notAfter) {
        public Optional<String> findProblem(Instant now) {
            if (now.isBefore(notBefore)) {
                return Optional.of("certificate is not valid before " + notBefore);
            }
            return now.isAfter(notAfter) ? Optional.of("certificate expired at " + notAfter) : Optional.empty();
        }
    }

    /** Reads the key stores, which blocks. */
    public static Certificates readCertificates(ClusterConfig config, NodeId nodeId) {
        Certificates certificates = new Certificates(new LinkedHashMap<>());
        certificates.addCertificate("link_tls", config.linkTls());
        certificates.addCertificate("fix_tls", nodeId.kind() == NodeId.Kind.MATCHER ? null : config.fixTls());
        return certificates;
    }

    /** Throws a {@link ConfigException} unless every certificate is valid at {@code now}. */
    public void requireValidity(Instant now) {
        for (Validity validity : validities.values()) {
            validity.findProblem(now).ifPresent(problem -> {
                throw new ConfigException(validity.keyStore(), "its " + problem);
            });
        }
    }

    /** Describes the first certificate that is not valid at the time of {@code clock}. */
    public Optional<String> findProblem(Clock clock) {
        return validities.entrySet().stream()
                .flatMap(entry -> entry.getValue().findProblem(Instant.EPOCH.plusNanos(clock.getEpochNanos())).stream()
                        .map(problem -> "its " + entry.getKey() + " " + problem))
                .findFirst();
    }

    public Optional<Instant> findExpiryTime(String tableName) {
        return Optional.ofNullable(validities.get(tableName)).map(Validity::notAfter);
    }

    private void addCertificate(String tableName, @Nullable TlsSettings settings) {
        if (settings != null) {
            validities.put(tableName, settings.readValidity());
        }
    }
}
