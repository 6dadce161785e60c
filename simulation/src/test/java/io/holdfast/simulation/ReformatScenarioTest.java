package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster is formatted again with the same configuration, and one node that was down returns with its old data. */
class ReformatScenarioTest {
    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final RunReport report = new RunReport(simulator, false);
    private final Long2LongHashMap entryHashes = new Long2LongHashMap(0);
    private final List<MatcherMember> matchers = IntStream.range(0, 3)
            .mapToObj(index -> new MatcherMember(index, plan, simulator, report, entryHashes))
            .toList();
    private final List<GatewayMember> gateways = IntStream.range(0, 2)
            .mapToObj(index -> new GatewayMember(index, plan, simulator, report))
            .toList();
    private final List<ClusterMember> members =
            Stream.<ClusterMember>concat(matchers.stream(), gateways.stream()).toList();
    private final MatcherMember oldMatcher = matchers.getLast();

    @ParameterizedTest
    @CsvSource({"0, false", "3, false", "0, true", "3, true"})
    void neitherCountsNorElectsMatcherWithOldData(int restartCount, boolean isLegacyCluster) {
        if (isLegacyCluster) {
            members.forEach(this::writeFirstVersionIdentity);
        }
        runCluster(restartCount);
        startWithConfirmedDisks(formatAllExcept(oldMatcher));
        matchers.get(0).node.kill();
        simulator.runFor(SECOND_NS);
        MatcherMember remaining = matchers.get(1);
        long term = remaining.getLog().getTerm();

        startOldMatcher();

        assertThat(matchers).noneMatch(matcher -> matcher.hasState(NodeState.LEADER));
        assertThat(remaining.node.getStopReason()).isEmpty();
        assertThat(remaining.getLog().getTerm()).isEqualTo(term);
        startAndWait(listAllExcept(oldMatcher));
        assertStopsAsForeign(oldMatcher);
    }

    @Test
    void startsNewClusterAlthoughMatcherWithOldDataRunsFirst() {
        runCluster(3);
        List<ClusterMember> formatted = formatAllExcept(oldMatcher);
        matchers.get(0).startIfStopped();
        gateways.forEach(ClusterMember::startIfStopped);
        startOldMatcher();

        startWithConfirmedDisks(formatted);

        assertThat(matchers.get(0).getLog().getTerm())
                .isLessThan(oldMatcher.getLog().getTerm());
        assertStopsAsForeign(oldMatcher);
    }

    @Test
    void bindsNoReplacementToMatcherWithOldData() {
        runCluster(3);
        List<ClusterMember> formatted = formatAllExcept(oldMatcher);
        startWithConfirmedDisks(formatted);
        matchers.forEach(matcher -> matcher.node.kill());
        matchers.get(0).node.getDisk().wipe();
        matchers.get(0).startIfStopped();
        startOldMatcher();

        matchers.get(1).startIfStopped();
        simulator.runFor(3 * SECOND_NS);

        assertThat(matchers).noneMatch(MatcherMember::isServing);
        assertThat(formatted).allMatch(member -> member.node.isRunning());
    }

    @Test
    void ignoresGatewayWithOldData() {
        startAndWait(members);
        matchers.forEach(matcher -> matcher.node.kill());
        startAndWait(members);
        matchers.forEach(matcher -> matcher.node.kill());
        // The gateways store the last commit, which the new cluster's logs lack.
        simulator.runFor(2 * SECOND_NS);
        GatewayMember oldGateway = gateways.getFirst();
        List<ClusterMember> formatted = formatAllExcept(oldGateway);
        oldGateway.startIfStopped();

        startAndWait(formatted);

        assertStopsAsForeign(oldGateway);
    }

    @Test
    void appliesNoHeldCancelThatAGatewayWithOldDataHasCopiedToANewOne() {
        String order = "11=X|55=SYM0|54=1|38=100|40=2|44=5";
        ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));
        startAndWait(members);
        broker.logOn(true);
        broker.sendMessage("D", order);
        simulator.runFor(SECOND_NS);
        List<ClusterMember> formatted = listAllExcept(gateways.getFirst());
        formatted.forEach(member -> member.node.kill());
        formatted.forEach(ClusterMember::formatDisk);
        entryHashes.clear();
        GatewayMember holder = gateways.getLast();
        holder.startIfStopped();
        broker.sendMessage("F", "11=OLD-CANCEL|41=X|55=SYM0|54=1");
        simulator.runFor(3 * SECOND_NS);
        broker.disconnect();
        gateways.forEach(gateway -> gateway.node.kill());
        assertThat(ScriptedVenue.readFiles(holder).values()).anyMatch(content -> content.contains("OLD-CANCEL"));
        gateways.getFirst().formatDisk();
        startAndWait(listAllExcept(holder));
        broker.logOn(true);
        broker.sendMessage("D", order);
        simulator.runFor(SECOND_NS);

        startAndWait(members);
        simulator.runFor(SECOND_NS);
        broker.sendMessage("H", "11=X|55=SYM0|54=1");
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("11=OLD-CANCEL")).isEmpty();
        assertThat(broker.listMessages("150=I")).singleElement().asString().contains("|37=1|", "|39=0|");
    }

    @Test
    void admitsOneFormattedMatcherToRunningCluster() {
        startAndWait(members);
        oldMatcher.node.kill();
        oldMatcher.formatDisk();

        runCluster(1);

        assertThat(matchers).allMatch(MatcherMember::isServing);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void bindsReplacementsAfterForcedRecovery(int survivorCount) {
        startAndWait(members);
        members.forEach(member -> member.node.kill());
        members.stream()
                .skip(survivorCount)
                .forEach(member -> member.node.getDisk().wipe());
        entryHashes.clear();
        members.forEach(ClusterMember::startIfStopped);
        simulator.runFor(SECOND_NS);

        matchers.forEach(matcher -> matcher.getLog().forceRecovery(0));

        runCluster(1);
        assertThat(gateways).allMatch(gateway -> gateway.hasState(NodeState.READY));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void keepsGatewaysWhenEveryMatcherHasLostItsIdentity(int emptyGatewayCount) {
        startAndWait(members);
        members.forEach(member -> member.node.kill());
        matchers.forEach(matcher -> matcher.node.getDisk().removeFiles(DataDirectory.IDENTITY_FILE));
        gateways.stream()
                .limit(emptyGatewayCount)
                .forEach(gateway -> gateway.node.getDisk().wipe());
        startAndWait(List.copyOf(matchers));
        simulator.runFor(10 * SECOND_NS);

        runCluster(1);

        assertThat(gateways).allMatch(gateway -> gateway.hasState(NodeState.READY));
    }

    @Test
    void ignoresGatewayWithOldDataAfterForcedRecoveryFromFormattedDisk() {
        startAndWait(members);
        GatewayMember oldGateway = gateways.getFirst();
        formatAllExcept(oldGateway);
        matchers.stream().skip(1).forEach(matcher -> matcher.node.getDisk().wipe());
        matchers.forEach(ClusterMember::startIfStopped);
        simulator.runFor(SECOND_NS);
        matchers.forEach(matcher -> matcher.getLog().forceRecovery(0));
        startAndWait(List.copyOf(matchers));

        oldGateway.startIfStopped();

        assertStopsAsForeign(oldGateway);
    }

    /** Each restart of all nodes raises the term. */
    private void runCluster(int restartCount) {
        startAndWait(members);
        for (int count = 0; count < restartCount; count++) {
            members.forEach(member -> member.node.kill());
            startAndWait(members);
        }
    }

    private List<ClusterMember> formatAllExcept(ClusterMember excluded) {
        members.forEach(member -> member.node.kill());
        List<ClusterMember> formatted = listAllExcept(excluded);
        formatted.forEach(ClusterMember::formatDisk);
        entryHashes.clear();
        return formatted;
    }

    private List<ClusterMember> listAllExcept(ClusterMember excluded) {
        return members.stream().filter(member -> !member.equals(excluded)).toList();
    }

    /** Its replay of the old log must not be compared with the entries of the new one. */
    private void startOldMatcher() {
        entryHashes.clear();
        oldMatcher.startIfStopped();
        simulator.runFor(3 * SECOND_NS);
        entryHashes.clear();
    }

    /** Also follows the advice, and checks that the node then joins. */
    private void assertStopsAsForeign(ClusterMember member) {
        waitUntil(() -> !member.node.isRunning());
        assertThat(member.node.getStopReason().orElseThrow()).contains("another `holdfast format`", "empty");
        member.node.getDisk().wipe();
        startAndWait(members);
    }

    private void writeFirstVersionIdentity(ClusterMember member) {
        member.node.getDisk().removeFiles(DataDirectory.IDENTITY_FILE);
        String text = "format_version=1\ncluster_id=%s\nnode=%s\norigin=FORMATTED\n"
                .formatted(plan.config().clusterId(), member.id);
        try (DiskFile file = member.node.getDisk().openFile(DataDirectory.IDENTITY_FILE)) {
            file.write(ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)), 0);
        }
    }

    /** The first start of a new cluster with a bare majority needs {@code confirm-disks}. */
    private void startWithConfirmedDisks(List<ClusterMember> formatted) {
        formatted.forEach(ClusterMember::startIfStopped);
        matchers.stream()
                .filter(formatted::contains)
                .forEach(matcher -> matcher.getLog().confirmDisk());
        startAndWait(formatted);
    }

    private void startAndWait(List<ClusterMember> started) {
        started.forEach(ClusterMember::startIfStopped);
        simulator.runFor(SECOND_NS);
        waitUntil(() -> started.stream()
                .allMatch(member -> member instanceof MatcherMember matcher
                        ? matcher.isServing()
                        : member.hasState(NodeState.READY)));
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(simulator.runUntil(condition, 10 * SECOND_NS))
                .as(members::toString)
                .isTrue();
    }
}
