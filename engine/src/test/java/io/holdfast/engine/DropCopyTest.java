package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.Flag;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({"FALSE, G, FALSE, CONFLICT", "TRUE, F, FALSE, CONFLICT", "FALSE, G, TRUE, OK", "TRUE, G, TRUE, OK"})
    void keepsItsCopiesWithinItsScope(
            Flag wasVenueWide, String newFirm, Flag isVenueWide, CommandOutcome expectedOutcome) {
        EngineFixture fixture = new EngineFixture(1);
        TestSession trader = fixture.addSession("F");
        TestSession copy = fixture.addSession(
                "F", definition -> definition.dropCopy(Flag.TRUE).venueWide(wasVenueWide));
        trader.logOn(PRIMARY);
        trader.sendOrders(1);

        assertThat(fixture.applyOperatorCommand(TestMessages.encodeSession(
                        "S1",
                        newFirm,
                        definition -> definition.dropCopy(Flag.TRUE).venueWide(isVenueWide))))
                .isEqualTo(expectedOutcome);
        assertThat(copy.readStoredReports()).isEqualTo(trader.getReports());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardsItsCopiesWhenItIsRetired(boolean isReset) {
        EngineFixture fixture = new EngineFixture(1);
        TestSession trader = fixture.addSession("F");
        TestSession copy = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        trader.logOn(PRIMARY);
        copy.logOn(PRIMARY);
        trader.sendOrders(3);
        byte[] tradingSession = TestMessages.encodeSession("S1", "G", _ -> {});
        assertThat(fixture.applyOperatorCommand(tradingSession)).isEqualTo(CommandOutcome.CONFLICT);

        copy.close(2, 1);
        assertThat(fixture.applyOperatorCommand(tradingSession)).isEqualTo(CommandOutcome.OK);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        assertThat(copy.logOn(PRIMARY, isReset).replyReportIndex()).isEqualTo(3);
        assertThat(copy.resendAll()).isEmpty();
        fixture.applyCommands(TestMessages.encodeCloseDay(0));
        fixture.finishBackgroundWork();
        copy.sendOrders(1);
        fixture.applyCommands(TestMessages.encodeCloseDay(0));
        fixture.finishBackgroundWork();
        assertThat(fixture.engine.getReports().getFirstReportIndex(copy.sessionId))
                .isEqualTo(4);
        assertThat(fixture.engine.getReports().getFirstReportIndex(trader.sessionId))
                .isOne();
    }

    @Test
    void resendsOnlyItsOwnReportsAfterItsRetirement() {
        EngineFixture fixture = new EngineFixture(1);
        TestSession trader = fixture.addSession("F");
        TestSession formerTrader = fixture.addSession("F");
        trader.logOn(PRIMARY);
        formerTrader.logOn(PRIMARY);
        formerTrader.sendOrders(1);
        trader.sendOrders(1, TestSession.SELL, 1);
        closeDay(fixture);
        assertThat(fixture.applyOperatorCommand(encodeDropCopy(Flag.TRUE))).isEqualTo(CommandOutcome.OK);
        trader.sendOrders(2);
        formerTrader.close(3, 3);

        assertThat(fixture.applyOperatorCommand(TestMessages.encodeSession("S1", "F", _ -> {})))
                .isEqualTo(CommandOutcome.OK);

        formerTrader.logOn(PRIMARY);
        assertThat(formerTrader.resendAll()).containsExactly("2=1", "3=2");
    }

    @Test
    void resendsItsOwnReportsFromBetweenTwoRetirements() {
        EngineFixture fixture = new EngineFixture(1);
        TestSession trader = fixture.addSession("F");
        TestSession session = fixture.addSession("F");
        trader.logOn(PRIMARY);
        for (int reportCount = 3; reportCount <= 9; reportCount += 3) {
            session.logOn(PRIMARY);
            session.sendOrders(1);
            trader.sendOrders(1, TestSession.SELL, 1);
            closeDay(fixture);
            assertThat(fixture.applyOperatorCommand(encodeDropCopy(Flag.TRUE))).isEqualTo(CommandOutcome.OK);
            trader.sendOrders(1, TestSession.SELL, 2);
            session.close(reportCount, reportCount);
            assertThat(fixture.applyOperatorCommand(TestMessages.encodeSession("S1", "F", _ -> {})))
                    .isEqualTo(CommandOutcome.OK);
        }
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        session.logOn(PRIMARY);

        assertThat(session.resendAll()).containsExactly("2=1", "3=2", "6=4", "7=5", "10=7", "11=8");
    }

    @Test
    void discardsNoUndeliveredReportOfItsOwnOrders() {
        EngineFixture fixture = new EngineFixture(1);
        TestSession trader = fixture.addSession("F");
        TestSession formerTrader = fixture.addSession("F");
        trader.logOn(PRIMARY);
        formerTrader.logOn(PRIMARY);
        formerTrader.sendOrders(1);
        formerTrader.close(1, 1);
        trader.sendOrders(1, TestSession.SELL, 1);
        closeDay(fixture);
        assertThat(fixture.applyOperatorCommand(encodeDropCopy(Flag.TRUE))).isEqualTo(CommandOutcome.OK);
        trader.sendOrders(1);

        assertThat(fixture.applyOperatorCommand(TestMessages.encodeSession("S1", "F", _ -> {})))
                .isEqualTo(CommandOutcome.CONFLICT);
        assertThat(formerTrader.readStoredReports()).hasSize(3);
    }

    @Test
    void keepsItsCopiesInAReplayOfVersion3() {
        EngineFixture fixture = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V3);
        TestSession trader = fixture.addSession("F");
        TestSession copy = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        trader.logOn(PRIMARY);
        trader.sendOrders(1);

        assertThat(fixture.applyOperatorCommand(TestMessages.encodeSession("S1", "G", _ -> {})))
                .isEqualTo(CommandOutcome.OK);
        assertThat(copy.readStoredReports()).hasSize(1);
    }

    /** Retains every report. */
    private static void closeDay(EngineFixture fixture) {
        byte[] venue = TestMessages.encodeVenue(EngineFixture.LEASE);
        new DefineVenueEncoder()
                .wrap(new UnsafeBuffer(venue), Messages.HEADER_LENGTH)
                .reportRetentionNs(Long.MAX_VALUE);
        fixture.applyCommands(venue, TestMessages.encodeCloseDay(0));
        fixture.finishBackgroundWork();
    }

    private static byte[] encodeDropCopy(Flag enabled) {
        return TestMessages.encodeSession(
                "S1", "F", definition -> definition.dropCopy(Flag.TRUE).enabled(enabled));
    }

    @Test
    void tradesOnlyCopyGetsOnlyFillsAlsoAfterRestore() {
        EngineFixture fixture = new EngineFixture(1);
        TestSession trader = fixture.addSession("F");
        TestSession copy = fixture.addSession(
                "F", definition -> definition.dropCopy(Flag.TRUE).tradesOnly(Flag.TRUE));
        trader.logOn(PRIMARY);
        trader.sendOrders(2);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        trader.sendOrders(1, TestSession.SELL, 1);

        assertThat(copy.readStoredReports()).isEqualTo(trader.getReports().subList(3, 5));
    }
}
