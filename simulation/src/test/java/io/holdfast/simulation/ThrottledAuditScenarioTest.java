package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.loadgen.options.AuditSettings;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThrottledAuditScenarioTest {
    /** The requests above its rate limit that a session may send before the gateway reads it more slowly. */
    private static final int ALLOWED_REFUSAL_COUNT = 10_000;

    @Test
    void getsEveryResponseInTimeWhenAuditExhaustsAllowance() {
        SessionDefinition session = ClusterPlan.createSession(
                0,
                FixVersion.FIX_4_4,
                /* dropCopy= */ false,
                /* cancelOnDisconnect= */ false,
                /* resetAtEndOfDay= */ false,
                SelfTradePolicy.ALLOW,
                new SessionLimits(20, 40, 30, 0, 0));
        ClusterConfig config = ClusterPlan.createConfig(1, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                .withDefinitions(List.of(session), ClusterPlan.createInstruments(1));
        ClusterPlan plan = Scenarios.createPlan(config);
        LoadOptions load = LoadOptions.builder(plan.createVenue())
                .setRate(4000)
                .setRestingOrderCount(0)
                .setWarmUp(Duration.ZERO)
                .setDuration(Duration.ofSeconds(2))
                .setAudit(AuditSettings.COMPLETE)
                .build();
        Simulation simulation = new Simulation(1, plan, load, false);

        simulation.runWithFaults(() -> {});

        assertThat(simulation.report.getFailures()).isEmpty();
        assertThat(simulation.report.getCount("metric gateway_throttled_requests"))
                .isGreaterThan(ALLOWED_REFUSAL_COUNT + 1000);
    }
}
