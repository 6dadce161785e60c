package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Flag;
import java.util.List;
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

    @Test
    void copiesEveryFirmOnceInMatchOrderWithoutStoringMore() {
        EngineFixture fixture = new EngineFixture(1);
        List<TestSession> traders = List.of(fixture.addSession("F"), fixture.addSession("G"));
        TestSession copy = fixture.addSession(
                "F", definition -> definition.dropCopy(Flag.TRUE).venueWide(Flag.TRUE));
        traders.forEach(trader -> trader.logOn(PRIMARY));
        traders.forEach(trader -> trader.sendOrders(1));
        long storeBytes = fixture.engine.getVenue().getCounters().storeBytes();

        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        traders.getLast().sendOrders(1);
        copy.logOn(PRIMARY);

        assertThat(copy.readStoredReports())
                .isEqualTo(traders.stream()
                        .flatMap(trader -> trader.getReports().stream())
                        .toList());
        assertThat(copy.resendAll()).containsExactly("1=1", "2=2", "3=3");
        assertThat(fixture.engine.getVenue().getCounters().storeBytes()).isLessThanOrEqualTo(storeBytes * 3 / 2);
    }

    private static byte[] encodeDropCopy(Flag enabled) {
        return TestMessages.encodeSession(
                "S1", "F", definition -> definition.dropCopy(Flag.TRUE).enabled(enabled));
    }
}
