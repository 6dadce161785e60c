package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.MILLISECOND_NS;
import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.StorageSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.BlockFinder;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommandResultDecoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusDecoder;
import io.holdfast.protocol.sbe.QueryNodeEncoder;
import io.holdfast.protocol.sbe.RecordLostDecoder;
import io.holdfast.protocol.sbe.RemoveArchivedDaysEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import io.holdfast.testsupport.KnownIssue;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The report retention is 0, and a lost report stops no matcher. Day 0 has an acknowledgement and an expiry per order. */
class ArchiveTest {
    private static final int ORDER_COUNT = 1000;

    /** Those that overlap the first compressed block, of 1 KiB. */
    private static final int FIRST_BLOCK_REPORT_COUNT = 8;

    private static final String FIRST_SEGMENT = "state/compressed-000000000000.dat";

    private final TestCluster cluster =
            new TestCluster(null, RaftLog::new, new StorageSettings(Duration.ZERO, false, 0, 0));
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final ScriptedClient operator = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, 0));
    private final int epoch = gateway.logOn(0, 1);
    private long commandId;

    @BeforeEach
    void submitOrders() {
        // Cluster version 3 needs a link to every gateway.
        cluster.addRegisteredGateway(1);
        gateway.submitOrders(0, epoch, 2, ORDER_COUNT);
    }

    @Test
    void reclaimsDayOnlyOnceMajorityHasArchivedIt() {
        failArchiveWrites(0);
        failArchiveWrites(1);
        expireFirstDay();

        assertThat(cluster.getNodes())
                .allMatch(node -> node.isRunning() && node.getDisk().hasFile(FIRST_SEGMENT));
        assertThat(removeDays(1)).isEqualTo(CommandOutcome.CONFLICT);

        cluster.getNode(1).getDisk().getFaults().clearFailures();
        waitUntilReclaimed();
        assertThat(List.of(countReports(0, 0), countReports(1, 0))).containsExactly(-1L, 2L * ORDER_COUNT);

        cluster.getNode(0).getDisk().getFaults().clearFailures();
        waitUntilArchivedEverywhere();
    }

    @Test
    void freesDiskIfDayExceedsItsReservedSpace() {
        SimulatedNode node = closeDayWithOnlyReservedSpace();

        for (int step = 0; step < 500; step++) {
            cluster.simulator.runFor(10 * MILLISECOND_NS);
            assertThat(listDayFiles(node)).isEmpty();
        }
        assertThat(node.isRunning()).isTrue();

        node.getDisk().setCapacityBytes(10 * node.getDisk().getUsedBytes());
        waitUntilArchivedEverywhere();
    }

    @Test
    void archivesDayWithinItsReservedSpace() {
        List<String> names = listDayFiles(closeDayWithOnlyReservedSpace());

        KnownIssue.expectFailure(
                "day files", () -> assertThat(names).as("day files").anyMatch(name -> name.endsWith(".day")));
    }

    @Test
    void fillsReplacedDiskFromPeersWithDifferentDamage() {
        expireFirstDay();
        waitUntilReclaimed();

        cluster.getNode(0).powerOff();
        cluster.getNode(0).getDisk().wipe();
        cluster.getNode(1).getDisk().flipBit(findFile(1, 0).orElseThrow().getPath(), 5 * DiskFile.BLOCK_SIZE + 40, 0);
        cluster.getNode(2).getDisk().truncateFile(findFile(2, 0).orElseThrow().getPath(), 9 * DiskFile.BLOCK_SIZE);
        cluster.getNode(0).start();

        waitUntilArchivedEverywhere();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300})
    void survivesPowerLossDuringWrite(int delayMs) {
        closeDay();
        cluster.waitUntil(() -> !listDayFiles(cluster.getNode(0)).isEmpty());
        cluster.simulator.runFor(delayMs * MILLISECOND_NS);

        cluster.getNodes().forEach(SimulatedNode::powerOff);
        cluster.getNodes().forEach(SimulatedNode::start);

        waitUntilArchivedEverywhere();
        assertThat(cluster.getNodes()).allMatch(node -> listDayFiles(node).size() == 1);
    }

    @Test
    void keepsExpiriesWithTheirDayAndLaterOrdersWithTheNext() {
        closeDay();
        gateway.submitOrders(0, epoch, ORDER_COUNT + 2, 7);
        waitUntilArchivedEverywhere();
        closeDay();

        cluster.waitUntil(() -> countReports(0, 1) >= 0);
        assertThat(countReports(0, 1)).isEqualTo(14);
    }

    @Test
    void marksRecordThatEveryMatcherHasLost() {
        cluster.simulator.runFor(SECOND_NS);
        cluster.getNodes().forEach(node -> node.getDisk().flipBit(FIRST_SEGMENT, 200, 0));
        closeDay();

        cluster.waitUntil(() -> countReports(0, 0) >= 0);
        assertThat(countReports(0, 0)).isEqualTo(2 * ORDER_COUNT - FIRST_BLOCK_REPORT_COUNT);
        assertThat(countItems(0, 0, RecordLostDecoder.TEMPLATE_ID)).isEqualTo(1);
    }

    @Test
    void deletesRemovedDayAndNeverWritesItAgain() {
        expireFirstDay();
        waitUntilReclaimed();
        SimulatedDisk.Image oldDisk = cluster.getNode(0).getDisk().captureImage();

        assertThat(removeDays(1)).isEqualTo(CommandOutcome.OK);
        cluster.getNode(0).powerOff();
        cluster.getNode(0).getDisk().restoreImage(oldDisk);
        cluster.getNode(0).start();
        cluster.simulator.runFor(5 * SECOND_NS);

        for (int index = 0; index < TestCluster.MATCHER_COUNT; index++) {
            assertThat(cluster.getNode(index).getDisk().listFiles(ArchiveFile.DIRECTORY))
                    .containsExactly(findFile(index, 1).orElseThrow().getName(), ArchiveFile.OWNER_MARKER_NAME);
        }
    }

    @Test
    void showsReplacedDiskAsRecoveringUntilItHasTheReclaimedDay() {
        expireFirstDay();
        waitUntilReclaimed();
        int follower = cluster.waitForFollower();
        replaceDisk(follower);
        DiskFaults faults = cluster.getNode(follower).getDisk().getFaults();
        faults.hangOperations("archive/", DiskOperation.SYNC);
        cluster.waitUntil(() -> cluster.getMatcher(follower).getMetrics().getNodeState() == NodeState.FOLLOWER);
        cluster.simulator.runFor(5 * SECOND_NS);
        assertThat(queryShownState(follower)).isEqualTo(NodeState.RECOVERING);

        faults.releaseOperations();
        waitUntilShownAsFollower(follower);
        assertThat(countReports(follower, 0)).isEqualTo(2 * ORDER_COUNT);
    }

    @Test
    void showsFollowerAlthoughNoPeerHasTheReclaimedDay() {
        expireFirstDay();
        waitUntilReclaimed();
        String path = findFile(0, 0).orElseThrow().getPath();
        cluster.getNodes().forEach(node -> node.getDisk().deleteFile(path));
        int follower = cluster.waitForFollower();
        replaceDisk(follower);

        waitUntilShownAsFollower(follower);
        assertThat(findFile(follower, 0)).isEmpty();
    }

    @Test
    void copiesDayWithLostBlockToReplacedDisk() {
        expireFirstDay();
        waitUntilReclaimed();
        String path = findFile(0, 0).orElseThrow().getPath();
        cluster.getNodes().forEach(node -> node.getDisk().flipBit(path, 5 * DiskFile.BLOCK_SIZE + 40, 0));
        int follower = cluster.waitForFollower();
        replaceDisk(follower);
        waitUntilShownAsFollower(follower);
        cluster.simulator.runFor(20 * SECOND_NS);

        assertThat(listBlockIndexes(follower))
                .hasSizeGreaterThan(5)
                .isEqualTo(listBlockIndexes((follower + 1) % TestCluster.MATCHER_COUNT));
    }

    @Test
    void copiesDayWithLostEndFromItsOnlyHolderAndRepairsItLater() {
        expireFirstDay();
        waitUntilReclaimed();
        ArchiveFile file = findFile(0, 0).orElseThrow();
        cluster.getNodes().forEach(SimulatedNode::powerOff);
        SimulatedDisk.Image intactDisk = cluster.getNode(0).getDisk().captureImage();
        cluster.getNode(0).getDisk().truncateFile(file.getPath(), 9 * DiskFile.BLOCK_SIZE);
        cluster.getNode(1).getDisk().deleteFile(file.getPath());
        cluster.getNode(2).getDisk().deleteFile(file.getPath());
        cluster.getNodes().forEach(SimulatedNode::start);

        List<Integer> expectedIndexes = listBlockIndexes(0);
        pollUntil(() -> listBlockIndexes(1).equals(expectedIndexes)
                && listBlockIndexes(2).equals(expectedIndexes));
        assertThat(countReports(1, 0)).isEqualTo(-1);

        cluster.getNode(0).powerOff();
        cluster.getNode(0).getDisk().restoreImage(intactDisk);
        cluster.getNode(0).start();
        waitUntilArchivedEverywhere();
    }

    @Test
    void repairsBlockBehindLostBlock() {
        expireFirstDay();
        waitUntilReclaimed();
        String path = findFile(0, 0).orElseThrow().getPath();
        cluster.getNodes().forEach(node -> node.getDisk().flipBit(path, 5 * DiskFile.BLOCK_SIZE + 40, 0));
        List<Integer> expectedIndexes = listBlockIndexes(0);
        cluster.getNode(0).getDisk().flipBit(path, 8 * DiskFile.BLOCK_SIZE + 40, 0);
        assertThat(listBlockIndexes(0)).hasSize(expectedIndexes.size() - 1);
        cluster.getNode(0).powerOff();
        cluster.getNode(0).start();

        pollUntil(() -> listBlockIndexes(0).equals(expectedIndexes));
    }

    @Test
    void keepsFileWhoseUnreadableBlockMayBeTheOnlyCopy() {
        expireFirstDay();
        waitUntilReclaimed();
        String path = findFile(0, 0).orElseThrow().getPath();
        cluster.getNode(0).powerOff();
        cluster.getNode(0).getDisk().markBadBlock(path, 5 * DiskFile.BLOCK_SIZE);
        cluster.getNode(0).getDisk().flipBit(path, 8 * DiskFile.BLOCK_SIZE + 40, 0);
        List.of(1, 2).forEach(index -> cluster.getNode(index).getDisk().flipBit(path, 5 * DiskFile.BLOCK_SIZE + 40, 0));
        cluster.getNode(0).start();

        cluster.simulator.runFor(20 * SECOND_NS);

        assertThat(listBlockIndexes(0)).contains(7, 9).doesNotContain(8);
    }

    /** One of the two zones has another date than UTC, whatever the time of the close. */
    @ParameterizedTest
    @ValueSource(ints = {-13, 13})
    void keepsDateOnReplacedDiskAfterChangeOfTimeZone(int offsetHours) {
        closeDay();
        waitUntilArchivedEverywhere();
        int follower = cluster.waitForFollower();
        Optional<ArchiveFile> expectedFile = findFile(follower, 0);

        cluster.setTradingDay(new TradingDay(LocalTime.of(17, 30), ZoneOffset.ofHours(offsetHours)));
        replaceDisk(follower);

        waitUntilArchivedEverywhere();
        assertThat(findFile(follower, 0)).isEqualTo(expectedFile);
    }

    @Test
    void givesNoEarlierDateAfterWestwardChangeOfTimeZone() {
        for (int offsetHours : new int[] {13, -13}) {
            cluster.setTradingDay(new TradingDay(LocalTime.of(17, 30), ZoneOffset.ofHours(offsetHours)));
            cluster.getNodes().forEach(SimulatedNode::kill);
            cluster.getNodes().forEach(SimulatedNode::start);
            cluster.simulator.runFor(2 * SECOND_NS);
            closeDay();
            cluster.simulator.runFor(3 * SECOND_NS);
        }

        assertThat(findFile(0, 1).orElseThrow().date())
                .isEqualTo(findFile(0, 0).orElseThrow().date());
    }

    private void replaceDisk(int index) {
        int closeCount = operator.getCloseCount(index);
        cluster.getNode(index).kill();
        cluster.waitUntil(() -> operator.getCloseCount(index) > closeCount);
        cluster.getNode(index).getDisk().wipe();
        cluster.getNode(index).start();
    }

    private void waitUntilShownAsFollower(int index) {
        pollUntil(() -> queryShownState(index) == NodeState.FOLLOWER);
    }

    private NodeState queryShownState(int index) {
        operator.getMessages(index, NodeStatusDecoder.TEMPLATE_ID).clear();
        operator.sendMessage(index, TestMessages.encodeMessage(new QueryNodeEncoder(), _ -> {}));
        return operator.waitForMessage(index, new NodeStatusDecoder(), _ -> true)
                .state();
    }

    /** Includes the unfinished files. */
    private static List<String> listDayFiles(SimulatedNode node) {
        return node.getDisk().listFiles(ArchiveFile.DIRECTORY).stream()
                .filter(name -> !name.equals(ArchiveFile.OWNER_MARKER_NAME))
                .toList();
    }

    /** The budget reserves a third of the reports' size, which the padding of the simulation's small blocks exceeds. */
    private SimulatedNode closeDayWithOnlyReservedSpace() {
        SimulatedNode node = cluster.getNode((cluster.waitForLeader() + 1) % TestCluster.MATCHER_COUNT);
        closeDay();
        for (int step = 0; step < 10_000 && listDayFiles(node).isEmpty(); step++) {
            cluster.simulator.runFor(MILLISECOND_NS);
        }
        assertThat(listDayFiles(node)).singleElement().asString().endsWith(".tmp");
        long lastSegmentIndex = node.getDisk().listAllFiles().stream()
                .mapToLong(SegmentFormat::parseSegmentIndex)
                .max()
                .orElseThrow();
        long reportBytes =
                lastSegmentIndex * EngineConfig.forSimulation().store().segmentSize();
        node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + reportBytes / 3);
        cluster.simulator.runFor(SECOND_NS);
        return node;
    }

    private void failArchiveWrites(int index) {
        cluster.getNode(index)
                .getDisk()
                .getFaults()
                .failOperations(DiskFaults.PERSISTENT, "archive/", DiskOperation.SYNC);
    }

    /** Closes the day, marks its reports as confirmed, and closes the next. */
    private void expireFirstDay() {
        closeDay();
        cluster.simulator.runFor(2 * SECOND_NS);
        gateway.submitRequests(List.of(TestMessages.encodeMessage(
                new SequenceRecordEncoder(),
                record -> record.sessionEpoch(epoch)
                        .reportIndex(2 * ORDER_COUNT)
                        .deliveredReportIndex(2 * ORDER_COUNT)
                        .confirmedReportIndex(2 * ORDER_COUNT)
                        .putBody(new byte[0], 0, 0))));
        closeDay();
        cluster.simulator.runFor(3 * SECOND_NS);
    }

    private void closeDay() {
        assertThat(commitCommand(TestMessages.encodeMessage(new CloseDayEncoder(), _ -> {})))
                .isEqualTo(CommandOutcome.OK);
    }

    private CommandOutcome removeDays(int dayCount) {
        return commitCommand(
                TestMessages.encodeMessage(new RemoveArchivedDaysEncoder(), command -> command.dayCount(dayCount)));
    }

    private CommandOutcome commitCommand(UnsafeBuffer command) {
        int leader = cluster.waitForLeader();
        operator.sendMessage(leader, TestMessages.encodeOperatorCommand(++commandId, command));
        return operator.waitForMessage(leader, new CommandResultDecoder(), result -> result.commandId() == commandId)
                .outcome();
    }

    private void waitUntilReclaimed() {
        pollUntil(() ->
                cluster.getNodes().stream().noneMatch(node -> node.getDisk().hasFile(FIRST_SEGMENT)));
    }

    private void waitUntilArchivedEverywhere() {
        pollUntil(() -> IntStream.range(0, TestCluster.MATCHER_COUNT)
                .allMatch(index -> countReports(index, 0) == 2 * ORDER_COUNT));
    }

    private void pollUntil(BooleanSupplier condition) {
        for (int step = 0; step < 200 && !condition.getAsBoolean(); step++) {
            cluster.simulator.runFor(100 * MILLISECOND_NS);
        }
        assertThat(condition.getAsBoolean()).isTrue();
    }

    private Optional<ArchiveFile> findFile(int matcherIndex, int dayNumber) {
        return cluster.getNode(matcherIndex).getDisk().listFiles(ArchiveFile.DIRECTORY).stream()
                .flatMap(name -> ArchiveFile.parseName(name).stream())
                .filter(file -> file.day().dayNumber() == dayNumber)
                .findFirst();
    }

    /** Lists the intact blocks of day 0. */
    private List<Integer> listBlockIndexes(int matcherIndex) {
        ArchiveFile file = findFile(matcherIndex, 0).orElse(null);
        if (file == null) {
            return List.of();
        }
        try (DiskFile opened = cluster.getNode(matcherIndex).getDisk().openDirectFile(file.getPath())) {
            BlockFinder finder = new BlockFinder();
            return IntStream.range(0, (int) (opened.getSize() / DiskFile.BLOCK_SIZE))
                    .filter(index -> finder.findBlock(
                                    opened::read, opened.getSize(), new BlockAddress(file.day(), index, 0))
                            .isPresent())
                    .boxed()
                    .toList();
        }
    }

    private long countReports(int matcherIndex, int dayNumber) {
        return countItems(matcherIndex, dayNumber, ReportDecoder.TEMPLATE_ID);
    }

    /** Returns -1 if the day's file is absent or damaged. */
    private long countItems(int matcherIndex, int dayNumber, int templateId) {
        ArchiveFile file = findFile(matcherIndex, dayNumber).orElse(null);
        if (file == null) {
            return -1;
        }
        AtomicLong count = new AtomicLong();
        ItemDecoder decoder = new ItemDecoder((message, isOfDay) ->
                count.addAndGet(isOfDay && Messages.getTemplateId(message, 0) == templateId ? 1 : 0));
        try (DiskFile opened = cluster.getNode(matcherIndex).getDisk().openDirectFile(file.getPath())) {

            return new BlockFinder().readAllBlocks(opened, file.day(), decoder::decodeBlock) ? count.get() : -1;
        }
    }
}
