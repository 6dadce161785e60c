package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeCancelFirmOrders;
import static io.holdfast.engine.TestMessages.encodeRegistration;
import static io.holdfast.engine.TestMessages.encodeSession;
import static io.holdfast.engine.TestMessages.encodeVenue;
import static io.holdfast.engine.TestMessages.encodeVerifyChecksum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SessionDefinitionDecoder;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CommandTest {
    private final EngineFixture fixture = new EngineFixture(3);
    private final Engine engine = fixture.engine;

    @Test
    void keepsOperatorChangeUntilFileRowChanges() {
        fixture.addSession("F", definition -> definition.fileFingerprint(5));
        fixture.addSession("F");
        fixture.applyOperatorCommand(encodeSession("S0", "G", _ -> {}));
        fixture.applyCommands(encodeSession("S0", "F", definition -> definition.fileFingerprint(5)));

        assertThat(engine.getSessions().getSessionSummary(0).firm()).isEqualTo("G");
        assertThat(engine.getSessions().getDirectoryVersion()).isEqualTo(3);
        assertThat(List.of(0, 2, 3))
                .map(engine.getSessions()::findSessionChangedAfter)
                .containsExactly(1, 0, -1);
        assertThat(getDefinition(0)).isEqualTo(encodeSession("S0", "G", definition -> definition.fileFingerprint(5)));

        fixture.applyCommands(encodeSession("S0", "F", definition -> definition.fileFingerprint(6)));
        assertThat(engine.getSessions().getSessionSummary(0).firm()).isEqualTo("F");
    }

    @Test
    void copiesOrderReportsToOwnFirmsDropCopiesOnly() {
        TestSession buyer = fixture.addSession("F");
        TestSession seller = fixture.addSession("G");
        TestSession copy = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        TestSession movedCopy = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        fixture.applyCommands(encodeSession("S3", "G", definition -> definition.dropCopy(Flag.TRUE)));
        buyer.logOn(PRIMARY);
        seller.logOn(PRIMARY);
        buyer.sendOrders(1);
        seller.sendOrders(1, TestSession.SELL, 1);
        fixture.applyRequests(PRIMARY, buyer.createRequest(RequestType.STATUS, TestSession.BUY, 0));
        copy.logOn(PRIMARY);

        assertThat(buyer.getReports()).hasSize(3);
        assertThat(copy.getReports()).isEqualTo(buyer.getReports().subList(0, 2));
        assertThat(movedCopy.readStoredReports()).hasSize(2).isEqualTo(seller.getReports());
        assertThat(copy.resendAll()).containsExactly("1=1", "2=2");
        assertThat(engine.getVenue().getCounters().reportCount()).isEqualTo(5);
    }

    @Test
    void cancelsOrdersOfKnownFirm() {
        TestSession session = fixture.addSession("F");
        session.logOn(PRIMARY);
        session.sendOrders(1);

        assertThat(fixture.applyOperatorCommand(encodeCancelFirmOrders("X"))).isEqualTo(CommandOutcome.NOT_FOUND);
        assertThat(fixture.applyOperatorCommand(encodeCancelFirmOrders("F"))).isEqualTo(CommandOutcome.OK);
        fixture.finishBackgroundWork();
        assertThat(fixture.listener.getReasons(0)).containsExactly(Reason.NONE, Reason.OPERATOR);
    }

    @Test
    void refusesInvalidOperatorCommands() {
        assertThat(List.of(encodeRegistration(PRIMARY, 9, 9), new byte[3]))
                .map(TestMessages::encodeOperatorCommand)
                .noneMatch(command -> MessageValidator.isValidCommand(new UnsafeBuffer(command), 0, command.length));
        assertThat(List.of(encodeSession("", "F", _ -> {}), encodeVenue(0)))
                .map(fixture::applyOperatorCommand)
                .containsOnly(CommandOutcome.INVALID);
    }

    @Test
    void comparesChecksumOfEarlierEntry() {
        TestSession session = fixture.addSession("F");
        session.logOn(PRIMARY);
        session.sendOrders(1);
        long index = engine.getAppliedIndex();
        long checksum = engine.getChecksum();
        session.sendOrders(1);

        fixture.applyCommands(encodeVerifyChecksum(index, checksum));
        assertThat(fixture.listener.events).isEmpty();
        fixture.applyCommands(encodeVerifyChecksum(index + 1, checksum));
        assertThat(fixture.listener.events).containsExactly("mismatch " + (index + 1));
    }

    private byte[] getDefinition(int sessionId) {
        MutableDirectBuffer buffer = new ExpandableArrayBuffer();
        engine.getSessions().encodeSessionDefinition(sessionId, buffer, 0);
        SessionDefinitionDecoder decoder =
                new SessionDefinitionDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
        byte[] definition = new byte[decoder.definitionLength()];
        decoder.getDefinition(definition, 0, definition.length);
        return definition;
    }
}
