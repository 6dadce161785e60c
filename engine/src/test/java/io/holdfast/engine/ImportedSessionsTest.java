package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ArchivedSessionDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The session definitions in the archive file of a day that cluster version 2 closed. */
class ImportedSessionsTest {
    private final EngineFixture fixture = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V2);

    @Test
    void archivesAnImportedDayWithTheFirmAtTheUpgrade() {
        TestSession trader = fixture.addSession("F");
        trader.logOn(EngineFixture.PRIMARY);
        trader.sendOrders(1);
        trader.close(1, 1);
        fixture.applyCommands(TestMessages.encodeCloseDay(0));
        fixture.finishBackgroundWork();
        assertThat(fixture.applyOperatorCommand(TestMessages.encodeSession("S0", "G", _ -> {})))
                .isEqualTo(CommandOutcome.OK);

        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V4));

        List<String> firms = listArchivedFirms();
        assertThat(firms).containsExactly("G");
    }

    private List<String> listArchivedFirms() {
        List<String> firms = new ArrayList<>();
        ItemDecoder decoder = new ItemDecoder((message, _) -> {
            if (Messages.getTemplateId(message, 0) == ArchivedSessionDecoder.TEMPLATE_ID) {
                ArchivedSessionDecoder session =
                        new ArchivedSessionDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
                session.skipSenderCompId();
                session.skipTargetCompId();
                firms.add(session.firm());
            }
        });
        BlockAddress.readAllBlocks(
                fixture.engine.getArchive().getDays().getDayId(0),
                address -> ArchivedNumbersTest.encodeBlock(fixture, address),
                decoder::decodeBlock);
        return firms;
    }
}
