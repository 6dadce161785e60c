package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.config.file.SitePlan;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.List;

/** Matchers and gateways at the sites a, b and c, 2.5 ms apart. A broker at gateway-0 has the resting day order X, and cancel-on-disconnect. */
final class SiteVenue {
    final Simulator simulator;
    final SimulatedCluster cluster;
    final SimulatedSites sites;
    final ScriptedBroker broker;

    SiteVenue(int gatewayCount) {
        this(gatewayCount, SitePlan.THREE_SITES, GatewaySettings.DEFAULT);
    }

    SiteVenue(int gatewayCount, SitePlan sitePlan, GatewaySettings settings) {
        SessionDefinition session = ClusterPlan.createSession(
                0,
                FixVersion.FIX_4_4,
                /* dropCopy= */ false,
                /* cancelOnDisconnect= */ true,
                /* resetAtEndOfDay= */ false,
                SelfTradePolicy.ALLOW,
                SessionLimits.NONE);
        ClusterPlan plan = Scenarios.createPlan(SimulatedSites.addSites(
                ClusterPlan.createConfig(5, gatewayCount, MatcherSettings.DEFAULT, settings)
                        .withDefinitions(List.of(session), ClusterPlan.createInstruments(1)),
                sitePlan));
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        sites = new SimulatedSites(simulator, cluster, plan.config().createSites());
        broker = new ScriptedBroker(simulator, plan.createBroker(0));
        cluster.repairAll();
        if (!sitePlan.equals(SitePlan.NONE)) {
            sites.setRoundTrip(2_500_000);
        }
        cluster.waitUntilLive();
        logOn(SessionVenue.PRIMARY);
        broker.sendMessage("D", "11=X|55=SYM0|54=1|38=1000|40=2|44=5");
        waitForMessage("150=0");
    }

    void logOn(boolean isAtBackup) {
        broker.tryLogOn(isAtBackup, 1, "141=Y");
        waitForMessage("35=A");
    }

    String waitForMessage(String field) {
        cluster.waitUntil(
                "a message with " + field, () -> !broker.listMessages(field).isEmpty());
        return broker.listMessages(field).getFirst();
    }

    void partitionMembers(List<? extends ClusterMember> side, List<? extends ClusterMember> otherSide) {
        side.forEach(member -> otherSide.forEach(other -> simulator.getNetwork().partition(member.node, other.node)));
    }

    void runForMs(long durationMs) {
        simulator.runFor(durationMs * MILLISECOND_NS);
    }
}
