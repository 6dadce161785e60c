package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeCloseDay;
import static io.holdfast.engine.TestMessages.encodeVenue;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class EndOfDayTest {
    private final EngineFixture fixture = new EngineFixture(4);

    @Test
    void ignoresScheduledCloseBeforeFirstDay() {
        fixture.applyCommands(encodeCloseDay(EngineFixture.getTimestampNs(0)), encodeVenue(5));

        assertThat(fixture.engine.hasBackgroundWork()).isFalse();
        assertThat(fixture.engine.getLastDayCloseTimeNs()).isEqualTo(EngineFixture.getTimestampNs(1));
        assertThat(fixture.engine.getSequenceLease()).isEqualTo(EngineFixture.LEASE);
    }

    @Test
    void resetsScheduledSessionAtNextLogon() {
        TestSession session = fixture.addSession("F", definition -> definition.resetAtEndOfDay(Flag.TRUE));
        fixture.addSession("F").logOn(PRIMARY);
        session.logOn(PRIMARY);
        session.sendOrders(1);
        fixture.applyCommands(encodeCloseDay(EngineFixture.getTimestampNs(100)));
        assertThat(session.getState(PRIMARY).logoutRequired()).isEqualTo(Flag.TRUE);
        session.close(1, 1);
        fixture.finishBackgroundWork();
        SessionStateDecoder state = session.logOn(PRIMARY);
        session.sendWatermark(2, 2);
        fixture.applyCommands(encodeCloseDay(EngineFixture.getTimestampNs(100)));

        assertThat(state.wasReset()).isEqualTo(Flag.TRUE);
        assertThat(state.logoutRequired()).isEqualTo(Flag.FALSE);
        assertThat(session.resendAll()).containsExactly("2=2");
        assertThat(fixture.listener.getReasons(0)).containsExactly(Reason.NONE, Reason.END_OF_DAY);
        assertThat(fixture.listener.events).containsExactly("logout 0", "reclaimed");
    }

    @Test
    void reclaimsDeliveredReportsAndKeepsUndeliveredOnes() {
        TestSession absent = fixture.addSession("F");
        TestSession busy = fixture.addSession("G");
        absent.logOn(PRIMARY);
        busy.logOn(PRIMARY);
        absent.sendBusinessReject(2, 0);
        trade(absent, 2);
        absent.close(8, 6);
        trade(busy, 1000);
        busy.sendWatermark(4000, 4000);
        fixture.takeSnapshot();
        assertThat(listSegments()).hasSizeGreaterThan(30);

        closeDay();
        assertThat(absent.resendAll()).as("the day that has just closed").hasSize(9);
        closeDay();
        trade(busy, 1);
        busy.sendWatermark(4004, 4004);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        assertThat(listSegments()).hasSizeBetween(2, 3);
        assertThat(absent.resendAll()).containsExactly("9=7", "10=8");
        assertThat(busy.resendAll()).containsExactly("4002=4001", "4003=4002", "4004=4003", "4005=4004");

        absent.logOn(PRIMARY);
        absent.sendWatermark(8, 8);
        closeDay();
        closeDay();
        fixture.takeSnapshot();
        assertThat(listSegments()).hasSize(1);
        assertThat(absent.resendAll()).isEmpty();
    }

    private void closeDay() {
        fixture.applyCommands(encodeCloseDay(0));
        fixture.finishBackgroundWork();
    }

    /** Each trade gives four reports. */
    private static void trade(TestSession session, int tradeCount) {
        session.sendOrders(tradeCount, TestSession.BUY, 1);
        session.sendOrders(tradeCount, TestSession.SELL, 1);
    }

    private List<String> listSegments() {
        return fixture.node.getDisk().listFiles("state").stream()
                .filter(name -> name.startsWith("reports-"))
                .toList();
    }
}
