package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.SessionsFile;
import java.util.List;
import java.util.random.RandomGenerator;

/** In half of the seeds every session accepts the MiFID II fields, so the brokers send them and check each echo. */
record MifidFeature(RandomGenerator random) implements MarketFeature {
    @Override
    public ClusterPlan configureCluster(ClusterPlan plan) {
        if (random.nextBoolean()) {
            return plan;
        }
        ClusterConfig config = plan.config();
        List<SessionDefinition> sessions = config.sessions().stream()
                .map(session -> SessionsFile.replaceColumn(session, "mifid_fields", "true"))
                .toList();
        return new ClusterPlan(
                config.withDefinitions(sessions, config.instruments()),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }
}
