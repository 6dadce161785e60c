package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.LogonStep;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NumberedRunDecoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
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

        assertThat(archiveRuns(copy)).singleElement().matches(run -> run.firstSeqNum() == 2 && run.reportCount() == 3);
    }

    @Test
    void storesNewNumberOfNoticeThatResetRepeats() {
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
        trader.close(0, 0);

        byte[] logon = TestMessages.encodeLogon(
                trader.sessionId, fixture.log.size(), 1, fixture.log.size(), /* isReset= */ true);
        new LogonEncoder()
                .wrap(new UnsafeBuffer(logon), Messages.HEADER_LENGTH)
                .step(LogonStep.OPEN)
                .directoryVersion(fixture.engine.getSessions().getDirectoryVersion());
        fixture.applyRequests(EngineFixture.PRIMARY, logon);
        trader.sendWatermark(0, 0);

        List<NumberedRunDecoder> runs = archiveRuns(trader);
        assertThat(runs).extracting(NumberedRunDecoder::possResend).containsExactly(Flag.FALSE, Flag.TRUE);
        assertThat(runs.getLast().firstReportIndex() + runs.getLast().reportCount())
                .isEqualTo(runs.getFirst().firstReportIndex());
    }

    private List<NumberedRunDecoder> archiveRuns(TestSession session) {
        fixture.applyCommands(TestMessages.encodeCloseDay(0));
        fixture.finishBackgroundWork();
        List<NumberedRunDecoder> runs = new ArrayList<>();
        ItemDecoder decoder = new ItemDecoder((message, _) -> {
            if (Messages.getTemplateId(message, 0) == NumberedRunDecoder.TEMPLATE_ID) {
                runs.add(new NumberedRunDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder()));
            }
        });
        assertThat(BlockAddress.readAllBlocks(
                        fixture.engine.getArchive().getDays().getDayId(0), this::encodeBlock, decoder::decodeBlock))
                .isTrue();
        return runs.stream().filter(run -> run.sessionId() == session.sessionId).toList();
    }

    private Optional<ArchiveBlock> encodeBlock(BlockAddress address) {
        CompletableFuture<Optional<ArchiveBlock>> block = new CompletableFuture<>();
        fixture.engine.getArchive().encodeBlock(address, block::complete);
        return fixture.waitFor(block);
    }
}
