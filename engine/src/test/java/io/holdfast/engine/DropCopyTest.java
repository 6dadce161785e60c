package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Flag;
import org.junit.jupiter.api.Test;

class DropCopyTest {
    @Test
    void resendsCopiesOfTimeWhileDisabled() {
        EngineFixture fixture = new EngineFixture(1);
        TestSession trader = fixture.addSession("F");
        TestSession copy = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        trader.logOn(PRIMARY);
        trader.sendOrders(1);

        fixture.applyOperatorCommand(encodeDropCopy(Flag.FALSE));
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        fixture.applyOperatorCommand(TestMessages.encodeCancelFirmOrders("F"));
        fixture.finishBackgroundWork();
        fixture.applyOperatorCommand(encodeDropCopy(Flag.TRUE));
        copy.logOn(PRIMARY);

        assertThat(copy.readStoredReports()).hasSize(2).isEqualTo(trader.getReports());
        assertThat(copy.resendAll()).containsExactly("1=1", "2=2");
    }

    @Test
    void skipsDisabledDropCopyOnlyUnderVersion1() {
        EngineFixture fixture = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V1);
        TestSession trader = fixture.addSession("F");
        fixture.applyOperatorCommand(encodeDropCopy(Flag.FALSE));
        trader.logOn(PRIMARY);

        trader.sendOrders(1);
        assertThat(fixture.engine.getReports().getLastReportIndex(1)).isZero();

        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V2));
        trader.sendOrders(1);
        assertThat(fixture.engine.getReports().getLastReportIndex(1)).isOne();
    }

    private static byte[] encodeDropCopy(Flag enabled) {
        return TestMessages.encodeSession(
                "S1", "F", definition -> definition.dropCopy(Flag.TRUE).enabled(enabled));
    }
}
