package io.holdfast.gateway.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.UnsupportedVersionException;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.protocol.sbe.JournalMarkDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JournalFaultsTest {
    private static final int VERSION_OFFSET = 8;
    private static final int HEADER_LENGTH = 28;

    private final GatewayFixture fixture = new GatewayFixture();
    private final SimulatedDisk disk = fixture.gatewayNode.getDisk();

    @Test
    void answersInAnOutageOnAFullDiskAndTrustsItAgainAfterwards() {
        BrokerConnection broker = fixture.logOn(0);
        disk.setFull(true);
        holdCancels(broker);
        broker.sendMessage("1", "112=alive");
        broker.expectMessage("35=0|112=alive");
        assertThat(fixture.getGateway().getMetrics().journalBypassed.getValue()).isOne();

        fixture.electLeader(1);
        fixture.runFor(1000);

        assertThat(listCommittedCancels()).containsExactly("C1", "C2", "C3");
        assertThat(fixture.getGateway().getMetrics().journalBypassed.getValue()).isZero();
        restartGateway(() -> {});
        assertThat(fixture.log.getJournalMark()).isPositive();
    }

    @Test
    void registersWithoutAMarkAfterSendingWhatItCouldNotJournal() {
        BrokerConnection broker = fixture.logOn(0);
        disk.setFull(true);
        holdCancels(broker);

        restartGateway(() -> {});

        assertThat(fixture.log.getJournalMark()).isZero();
    }

    @Test
    void commitsTheCancelsThatItHeldOnAFullDiskAfterAPowerLoss() {
        BrokerConnection broker = fixture.logOn(0);
        disk.setFull(true);
        holdCancels(broker);

        fixture.gatewayNode.powerOff();
        fixture.gatewayNode.start();
        fixture.runFor(1000);
        restartGateway(() -> {});

        assertThat(listCommittedCancels()).containsExactly("C1", "C2", "C3");
    }

    @Test
    void commitsAMarkAboveTheDisksBeforeItBypassesAFailingDisk() {
        BrokerConnection broker = fixture.logOn(0);
        disk.getFaults().failOperations(DiskFaults.PERSISTENT, JournalFile.PATH);
        fixture.runFor(500);
        long committedMark =
                fixture.log.listRequests(JournalMarkDecoder::new).getLast().mark();
        holdCancels(broker);

        restartGateway(() -> disk.getFaults().clearFailures());

        assertThat(fixture.log.getJournalMark()).isLessThan(committedMark);
    }

    @Test
    void sendsNothingThatARestartCouldNumberAgain() {
        BrokerConnection broker = fixture.logOn(0);
        fixture.loseMajority();
        disk.getFaults().failOperations(DiskFaults.PERSISTENT, JournalFile.PATH);

        broker.sendMessage("1", "112=alive");
        broker.expectSilence(3000);

        fixture.electLeader(1);
        broker.expectMessage("35=0|112=alive");
    }

    @Test
    void respondsInTimeAfterTransientWriteErrorsInAnOutage() {
        BrokerConnection broker = fixture.logOn(0);
        fixture.loseMajority();
        fixture.runFor(1000);
        disk.getFaults().failOperations(8, JournalFile.PATH);
        long startNs = fixture.simulator.getNowNs();

        broker.sendCancel("C1", "X");

        broker.expectMessage("150=6|11=C1");
        assertThat(fixture.simulator.getNowNs() - startNs).isLessThan(2_000_000_000L);
    }

    @Test
    void replacesAnUnreadableHeaderBlock() {
        holdCancels(fixture.logOn(0));
        restartGateway(() -> disk.markBadBlock(JournalFile.PATH, 0));
        fixture.runFor(1000);
        assertThat(listCommittedCancels()).containsExactly("C1", "C2", "C3");

        restartGateway(() -> {});

        assertThat(fixture.log.getJournalMark()).isPositive();
    }

    @Test
    void startsOnAFullDiskWithoutAJournal() {
        fixture.loseMajority();
        restartGateway(() -> {
            disk.removeFiles(JournalFile.PATH);
            disk.setFull(true);
        });

        holdCancels(fixture.logOn(0));

        assertThat(disk.hasFile(JournalFile.PATH)).isFalse();
    }

    @Test
    void leavesHalfOfTheDiskFree() {
        disk.setCapacityBytes(200_000);
        BrokerConnection broker = fixture.logOn(0);
        fixture.loseMajority();

        IntStream.range(0, 1000).forEach(index -> broker.sendCancel("C" + index, "X"));
        IntStream.range(0, 1000).forEach(index -> broker.expectMessage("150=6|11=C" + index));

        assertThat(disk.getFileSize(JournalFile.PATH)).isBetween(10_000L, 100_000L);
    }

    @ParameterizedTest
    @CsvSource({"0, C1 C2 C3", "8, C1 C2 C3", "21, C1 C2 C3", "4101, C1 C2 C3", "4200, C1 C2 C3", "4300, C2 C3"})
    void commitsTheHeldCancelsBehindDamageAndKeepsTheFile(int damagedOffset, String expectedCancels) {
        holdCancels(fixture.logOn(0));
        long fileSize = disk.getFileSize(JournalFile.PATH);

        restartGateway(() -> disk.flipBit(JournalFile.PATH, damagedOffset, 0));
        fixture.runFor(100);

        assertThat(listCommittedCancels()).containsExactly(expectedCancels.split(" ", -1));
        assertThat(fixture.log.listRequests(SequenceRecordDecoder::new)).noneMatch(record -> record.seqNum() != 0);
        assertThat(fixture.log.getJournalMark()).isZero();
        assertThat(disk.getFileSize(JournalFile.DAMAGED_PATH)).isEqualTo(fileSize);
    }

    @Test
    void doesNotTakeAPauseDuringAWriteForAHungDisk() {
        disk.getFaults().hangOperations(JournalFile.PATH);
        fixture.runFor(500);
        fixture.loseMajority();
        fixture.gatewayNode.pause();
        fixture.runFor(10_000);
        fixture.gatewayNode.resume();
        fixture.runFor(20);
        disk.getFaults().releaseOperations();
        fixture.runFor(1000);

        restartGateway(() -> {});

        assertThat(fixture.log.getJournalMark()).isPositive();
    }

    @Test
    void takesAShortFileForDamage() {
        holdCancels(fixture.logOn(0));

        restartGateway(() -> disk.truncateFile(JournalFile.PATH, disk.getFileSize(JournalFile.PATH) - 1));

        assertThat(listCommittedCancels()).containsExactly("C1", "C2");
        assertThat(fixture.log.getJournalMark()).isZero();
    }

    @Test
    void refusesALaterVersionAndChangesNothing() {
        holdCancels(fixture.logOn(0));

        restartGateway(() -> {
            addToVersion(1);
            assertThatThrownBy(() -> JournalRecovery.recoverContent(disk))
                    .isInstanceOf(UnsupportedVersionException.class)
                    .hasMessageContaining("the file journal");
            addToVersion(-1);
        });

        assertThat(listCommittedCancels()).containsExactly("C1", "C2", "C3");
        assertThat(fixture.log.getJournalMark()).isPositive();
    }

    /** Leaves a mark in the first chunk, and each cancel in a chunk of its own. */
    private void holdCancels(BrokerConnection broker) {
        fixture.loseMajority();
        for (String clOrdId : List.of("C1", "C2", "C3")) {
            broker.sendCancel(clOrdId, "X");
            broker.expectMessage("150=6|11=" + clOrdId);
        }
    }

    private void restartGateway(Runnable whileDown) {
        fixture.gatewayNode.powerOff();
        whileDown.run();
        fixture.electLeader(2);
        fixture.startGateway();
    }

    private void addToVersion(int delta) {
        try (DiskFile file = disk.openFile(JournalFile.PATH)) {
            ByteBuffer header = ChunkFile.allocateBuffer(HEADER_LENGTH);
            file.read(header, 0);
            file.write(ChunkFile.putChecksum(header.putInt(VERSION_OFFSET, header.getInt(VERSION_OFFSET) + delta)), 0);
        }
    }

    private List<String> listCommittedCancels() {
        return fixture.log.listHeldRequests().stream()
                .map(OrderRequestDecoder::clOrdId)
                .toList();
    }
}
