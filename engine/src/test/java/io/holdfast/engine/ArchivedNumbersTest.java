package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.engine.session.SequenceRuns;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NumberedRunDecoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import io.holdfast.protocol.sbe.ResendBatchDecoder;
import io.holdfast.protocol.sbe.ResendItemDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The NumberedRuns from which an archived audit takes its numbers. The Logon reply has number 1. */
class ArchivedNumbersTest {
    private final EngineFixture fixture = new EngineFixture(1);
    private final TestSession trader = fixture.addSession("F");

    @Test
    void storesLastRunOfRetiredDropCopy() {
        TestSession copy = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        trader.logOn(EngineFixture.PRIMARY);
        copy.logOn(EngineFixture.PRIMARY);
        trader.sendOrders(3);
        copy.close(3, 3);

        assertThat(fixture.applyOperatorCommand(TestMessages.encodeSession("S1", "G", _ -> {})))
                .isEqualTo(CommandOutcome.OK);

        assertThat(archiveRuns(fixture, copy))
                .singleElement()
                .matches(run -> run.firstSeqNum() == 2 && run.reportCount() == 3);
    }

    @Test
    void storesNewNumberOfNoticeThatResetRepeats() {
        recordNotice();
        trader.resetWithoutDelivery();

        List<NumberedRunDecoder> runs = archiveRuns(fixture, trader);
        assertThat(runs).extracting(NumberedRunDecoder::possResend).containsExactly(Flag.FALSE, Flag.TRUE);
        assertThat(runs.getLast().firstReportIndex() + runs.getLast().reportCount())
                .isEqualTo(runs.getFirst().firstReportIndex());
    }

    @Test
    void keepsPossResendOfNoticeInLiveTrailAfterSecondReset() {
        recordNotice();
        trader.resetWithoutDelivery();
        trader.resetWithoutDelivery();

        CompletableFuture<List<Flag>> possResendFlags = new CompletableFuture<>();
        fixture.engine
                .getReports()
                .fetchTrail(trader.sessionId, SequenceRuns.FIRST_TRAIL_CURSOR, (buffer, offset, _) -> {
                    UnsafeBuffer items = new UnsafeBuffer();
                    new ResendBatchDecoder()
                            .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                            .wrapItems(items);
                    possResendFlags.complete(Messages.splitItems(items).stream()
                            .map(item -> new ResendItemDecoder()
                                    .wrapAndApplyHeader(item, 0, new MessageHeaderDecoder())
                                    .possResend())
                            .toList());
                });
        assertThat(fixture.waitFor(possResendFlags)).containsExactly(Flag.FALSE, Flag.TRUE, Flag.TRUE);
    }

    private void recordNotice() {
        trader.logOn(EngineFixture.PRIMARY);
        byte[] notice = TestMessages.encodeMessage(buffer -> new PendingNoticeEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .clOrdId("A")
                .origClOrdId("")
                .symbol("")
                .account("")
                .attributes("")
                .limit());
        fixture.applyRequests(
                EngineFixture.PRIMARY,
                TestMessages.encodeRecord(trader.sessionId, trader.getEpoch(), record -> record.seqNum(2), notice));
    }

    @Test
    void storesPendingStatusFromVersion4() {
        assertThat(archivePendingStatus(ClusterVersion.V4)).isEqualTo((byte) '6');
        // A replay must store the bytes that version 3 stored.
        assertThat(archivePendingStatus(ClusterVersion.V3)).isZero();
    }

    /** Archives one report that was sent with 39=6, and returns the pendingStatus of its run. */
    private static byte archivePendingStatus(int clusterVersion) {
        EngineFixture fixture = new EngineFixture(1, EngineConfig.forSimulation(), clusterVersion);
        TestSession trader = fixture.addSession("F");
        trader.logOn(EngineFixture.PRIMARY);
        trader.sendOrders(1);
        trader.sendRecord(record -> record.reportIndex(1).pendingStatus((byte) '6'));
        return archiveRuns(fixture, trader).getFirst().pendingStatus();
    }

    private static List<NumberedRunDecoder> archiveRuns(EngineFixture fixture, TestSession session) {
        fixture.applyCommands(TestMessages.encodeCloseDay(0));
        fixture.finishBackgroundWork();
        List<NumberedRunDecoder> runs = new ArrayList<>();
        ItemDecoder decoder = new ItemDecoder((message, _) -> {
            if (Messages.getTemplateId(message, 0) == NumberedRunDecoder.TEMPLATE_ID) {
                runs.add(new NumberedRunDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder()));
            }
        });
        assertThat(BlockAddress.readAllBlocks(
                        fixture.engine.getArchive().getDays().getDayId(0),
                        address -> encodeBlock(fixture, address),
                        decoder::decodeBlock))
                .isTrue();
        return runs.stream().filter(run -> run.sessionId() == session.sessionId).toList();
    }

    static Optional<ArchiveBlock> encodeBlock(EngineFixture fixture, BlockAddress address) {
        CompletableFuture<Optional<ArchiveBlock>> block = new CompletableFuture<>();
        fixture.engine.getArchive().encodeBlock(address, block::complete);
        return fixture.waitFor(block);
    }
}
