package io.holdfast.matcher.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.Metrics;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.SkippedInterval;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import java.util.HashMap;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class EntryProposerTest {
    private static final int MAX_ENTRY_LENGTH = 1024;
    private static final int ITEM_LENGTH = 100;
    private static final int ENGINE_ENTRY_LENGTH = 12;

    private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[ITEM_LENGTH]);
    private final StubLog log = new StubLog();
    private final Map<Long, Long> indexesByEntryNumber = new HashMap<>();
    private long nowNs;
    private int releasedBytes;
    private int activeVersion = ClusterVersion.V4;
    private final EntryProposer proposer = new EntryProposer(
            log.toLog(),
            new ClockStepDetector(() -> nowNs, () -> nowNs, () -> SkippedInterval.NONE, _ -> {}, _ -> {}),
            MAX_ENTRY_LENGTH,
            indexesByEntryNumber::put,
            byteCount -> releasedBytes += byteCount,
            new Metrics());

    @Test
    void keepsGatewayBacklogOutOfTheLogOnlyWhileTheEngineIsBehind() {
        proposer.onRoleChanged(Role.LEADER);
        addCommands(200);
        proposeAll();
        assertThat(log.entryLengths).hasSize(20);
        assertThat(releasedBytes).isEqualTo(200 * ITEM_LENGTH);

        log.commitIndex = 20;
        addCommands(1);
        proposer.onProposal(log.term, 7, bytes, 0, ENGINE_ENTRY_LENGTH);
        proposeAll();
        assertThat(log.entryLengths).hasSize(21).endsWith(ENGINE_ENTRY_LENGTH);
        assertThat(indexesByEntryNumber).isEqualTo(Map.of(7L, 21L));

        log.appliedIndex = 15;
        proposeAll();
        assertThat(log.entryLengths).hasSize(22).endsWith(ITEM_LENGTH);
    }

    @Test
    void keepsTheLagOfSlowerFollowersShortAndLeavesThemMostOfTheirRate() {
        proposer.onRoleChanged(Role.LEADER);
        log.quorumAppliedIndex = 0;
        long maxLagEntryCount = 0;

        // One entry arrives in each millisecond. The followers apply half as many, and say so every 50 ms.
        for (int timeMs = 1; timeMs <= 10_000; timeMs++) {
            proposeFlow(1, 1_000_000);
            if (timeMs % 50 == 0) {
                log.quorumAppliedIndex = Math.min(log.quorumAppliedIndex + 25, log.appliedIndex);
                maxLagEntryCount = Math.max(maxLagEntryCount, log.appliedIndex - log.quorumAppliedIndex);
            }
        }

        assertThat(maxLagEntryCount).as("what the followers apply in 0.7 s").isLessThan(350);
        assertThat(log.entryLengths).hasSizeGreaterThan(4500);
    }

    @Test
    void limitsTheLagOfFollowersThatApplyAFullEntrySlowerThanTheLongestPause() {
        proposer.onRoleChanged(Role.LEADER);
        log.quorumAppliedIndex = 0;
        int addedBytes = 0;
        int maxLagBytes = 0;
        int appliedBytes = 0;
        int creditBytes = 0;

        // 20 full entries are offered in each second within a window of 2, and the followers apply 4.
        for (int timeMs = 1; timeMs <= 20_000; timeMs++, nowNs += 1_000_000) {
            if (timeMs % 5 == 0 && addedBytes - releasedBytes < 2 * MAX_ENTRY_LENGTH) {
                addCommands(1);
                addedBytes += ITEM_LENGTH;
            }
            proposer.proposeEntries(/* isVersionServed= */ true, activeVersion, nowNs);
            log.commitIndex = log.entryLengths.size();
            log.appliedIndex = log.commitIndex;
            creditBytes = Math.min(creditBytes + 4, releasedBytes - appliedBytes);
            while (log.quorumAppliedIndex < log.appliedIndex
                    && log.entryLengths.get((int) log.quorumAppliedIndex) <= creditBytes) {
                int length = log.entryLengths.get((int) log.quorumAppliedIndex++);
                creditBytes -= length;
                appliedBytes += length;
            }
            maxLagBytes = Math.max(maxLagBytes, releasedBytes - appliedBytes);
        }

        assertThat(maxLagBytes).isLessThan(12 * MAX_ENTRY_LENGTH);
        assertThat(appliedBytes).isGreaterThan(70_000);
    }

    @Test
    void doesNotWaitForFollowersWhoseEnginesHang() {
        proposer.onRoleChanged(Role.LEADER);
        log.quorumAppliedIndex = 0;

        proposeFlow(2000, 1_000_000);

        assertThat(log.entryLengths).hasSize(2000);
    }

    @Test
    void doesNotTakeThePauseOfFastFollowersForTheirRate() {
        proposer.onRoleChanged(Role.LEADER);
        log.quorumAppliedIndex = 0;
        proposeFlow(1000, 1_000_000);

        // The followers now apply twice as many entries as arrive.
        for (int statusCount = 0; statusCount < 10; statusCount++) {
            log.quorumAppliedIndex += 100;
            int entryCount = log.entryLengths.size();
            proposeFlow(50, 1_000_000);

            assertThat(log.entryLengths).hasSize(entryCount + 50);
        }
    }

    @Test
    void compressesTheEntriesBehindABacklog() {
        proposer.onRoleChanged(Role.LEADER);
        addCommands(200);
        proposeAll();

        assertThat(log.entryLengths).hasSize(20);
        assertThat(log.entryLengths.subList(0, 5)).containsOnly(10 * ITEM_LENGTH);
        assertThat(log.entryLengths.subList(5, 20)).allMatch(length -> length < ITEM_LENGTH);
        assertThat(releasedBytes).isEqualTo(200 * ITEM_LENGTH);
    }

    @Test
    void compressesAHighFlowFromItsSecondWindowUntilItEnds() {
        proposer.onRoleChanged(Role.LEADER);

        proposeFlow(100, 2_000_000);
        assertThat(log.entryLengths.subList(0, 50)).containsOnly(10 * ITEM_LENGTH);
        assertThat(log.entryLengths.subList(50, 100)).allMatch(length -> length < ITEM_LENGTH);

        proposeFlow(30, 10_000_000);
        assertThat(log.entryLengths.subList(110, 130)).containsOnly(10 * ITEM_LENGTH);
    }

    @Test
    void proposesWhatItGatheredAsCandidate() {
        log.isAccepting = false;
        proposer.onRoleChanged(Role.CANDIDATE);
        addCommands(3);
        proposeAll();

        log.isAccepting = true;
        proposer.onRoleChanged(Role.LEADER);
        proposeAll();

        assertThat(log.entryLengths).containsExactly(3 * ITEM_LENGTH);
    }

    @Test
    void dropsCommandsAndProposalsOfAnEarlierLeadership() {
        proposer.onRoleChanged(Role.LEADER);
        addCommands(2);
        proposer.onProposal(log.term, 1, bytes, 0, ENGINE_ENTRY_LENGTH);
        proposer.onRoleChanged(Role.FOLLOWER);
        addCommands(1);

        log.term++;
        proposer.onRoleChanged(Role.LEADER);
        proposer.onProposal(log.term - 1, 2, bytes, 0, ENGINE_ENTRY_LENGTH);
        proposeAll();

        assertThat(log.entryLengths).isEmpty();
        assertThat(releasedBytes).isEqualTo(3 * ITEM_LENGTH);
    }

    @Test
    void gathersCommandsThatCloselyFollowAnUncommittedEntry() {
        proposer.onRoleChanged(Role.LEADER);
        for (int i = 0; i < 3; i++) {
            addCommands(1);
            proposer.proposeEntries(/* isVersionServed= */ true, activeVersion, nowNs);
        }
        assertThat(log.entryLengths).containsExactly(ITEM_LENGTH);

        proposer.proposeEntries(/* isVersionServed= */ true, activeVersion, proposer.getWakeUpNs(nowNs));

        assertThat(log.entryLengths).containsExactly(ITEM_LENGTH, 2 * ITEM_LENGTH);
    }

    private void addCommands(int commandCount) {
        for (int i = 0; i < commandCount; i++) {
            proposer.addGatewayCommand(bytes, 0, ITEM_LENGTH - Messages.LENGTH_PREFIX_SIZE);
        }
    }

    /** Proposes full entries, each of which is applied before the next. */
    private void proposeFlow(int entryCount, long intervalNs) {
        for (int i = 0; i < entryCount; i++) {
            addCommands(10);
            proposer.proposeEntries(/* isVersionServed= */ true, activeVersion, nowNs);
            log.commitIndex = log.entryLengths.size();
            log.appliedIndex = log.commitIndex;
            nowNs += intervalNs;
        }
    }

    private void proposeAll() {
        do {
            nowNs += 1_000_000;
        } while (proposer.proposeEntries(/* isVersionServed= */ true, activeVersion, nowNs) > 0);
    }
}
