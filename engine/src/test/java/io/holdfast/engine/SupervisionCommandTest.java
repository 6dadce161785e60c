package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CancelOrdersEncoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseEncoder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SupervisionCommandTest {
    private final EngineFixture fixture = new EngineFixture(3);

    @BeforeEach
    void activateVersion() {
        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V5));
    }

    @Test
    void repeatedCommandGetsItsFirstResultAndSparesLaterOrders() {
        TestSession session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(3);
        byte[] command = TestMessages.encodeOperatorCommand(encodeCancel("F", ""), 77);

        fixture.applyCommands(command);
        session.sendOrders(1);
        fixture.applyCommands(command);

        assertThat(fixture.listener.lastOutcome).isEqualTo(CommandOutcome.OK);
        assertThat(fixture.listener.lastAffectedCount).isEqualTo(3);
        assertThat(fixture.listener.changes).containsExactly("3 orders: open -> cancelled");

        fixture.applyCommands(TestMessages.encodeOperatorCommand(encodeCancel("F", ""), 78));
        assertThat(fixture.listener.lastAffectedCount).isEqualTo(1);
    }

    @Test
    void refusesCancelWithoutFilterOrWithUnknownName() {
        fixture.addSession("F");

        assertThat(fixture.applyOperatorCommand(encodeCancel("", ""))).isEqualTo(CommandOutcome.INVALID);
        assertThat(fixture.applyOperatorCommand(encodeCancel("G", ""))).isEqualTo(CommandOutcome.NOT_FOUND);
        assertThat(fixture.applyOperatorCommand(encodeCancel("F", "NONE"))).isEqualTo(CommandOutcome.NOT_FOUND);
    }

    @Test
    void setsPhaseOfAllOrNoneAndRecordsThePreviousOne() {
        IntStream.range(0, 300).forEach(index -> fixture.applyCommands(TestMessages.encodeInstrument("I" + index)));

        assertThat(fixture.applyOperatorCommand(encodePhase(InstrumentPhase.HALTED, "I1\tNONE")))
                .isEqualTo(CommandOutcome.NOT_FOUND);
        fixture.applyOperatorCommand(encodePhase(InstrumentPhase.HALTED, "I1\tI2\tI1"));
        assertThat(fixture.listener.changes).last().isEqualTo("I1 I2: continuous -> halted");

        fixture.applyOperatorCommand(encodePhase(InstrumentPhase.HALTED, ""));
        assertThat(fixture.listener.lastAffectedCount).isEqualTo(299);
        assertThat(fixture.listener.changes.getLast())
                .startsWith("SYM I0 I3 ")
                .endsWith(" and 279 more: continuous -> halted");
    }

    private static byte[] encodeCancel(String firm, String symbol) {
        return TestMessages.encodeMessage(buffer -> new CancelOrdersEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .orderId(0)
                .firm(firm)
                .senderCompId("")
                .symbol(symbol)
                .reason("test")
                .limit());
    }

    private static byte[] encodePhase(InstrumentPhase phase, String symbols) {
        return TestMessages.encodeMessage(buffer -> new SetInstrumentPhaseEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .phase(phase)
                .durationNs(0)
                .symbols(symbols)
                .reason("")
                .limit());
    }
}
