package io.holdfast.engine;

import static io.holdfast.engine.TestMessages.encodeCloseDay;
import static io.holdfast.engine.TestMessages.encodeItems;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.engine.archive.SealedDay;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Each trading day here has two delivered reports: an order's acknowledgement and its expiry. */
class ReportRetentionTest {
    private EngineFixture fixture;
    private TestSession session;

    @Test
    void keepsDayUntilFirstCloseAfterRetentionTime() {
        startVenue(ClusterVersion.V2);
        for (int hour : new int[] {0, 0, 0, 1, 24, 48, 72, 95}) {
            assertThat(tradeAndClose(hour)).isEqualTo(1);
        }
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        assertThat(tradeAndClose(96)).as("the expiry after the third close").isEqualTo(6);
        assertThat(tradeAndClose(97)).isEqualTo(8);
    }

    @Test
    void keepsClosingDayHoweverLongItWas() {
        startVenue(ClusterVersion.V2);
        tradeAndClose(0);

        assertThat(tradeAndClose(500)).isEqualTo(2);
        assertThat(tradeAndClose(500)).isEqualTo(2);
    }

    @Test
    void appliesChangedRetentionAtNextClose() {
        startVenue(ClusterVersion.V2);
        tradeAndClose(0);
        setRetentionHours(0);
        assertThat(tradeAndClose(0)).isEqualTo(2);

        setRetentionHours(96);
        assertThat(tradeAndClose(1)).isEqualTo(2);
    }

    @Test
    void reclaimsAtSecondCloseUnderVersionOne() {
        startVenue(ClusterVersion.V1);

        assertThat(tradeAndClose(0)).isEqualTo(1);
        assertThat(tradeAndClose(0)).isEqualTo(2);
    }

    @Test
    void keepsUndeliveredLocalMessagesOnlyFromVersionThree() {
        startVenue(ClusterVersion.V2);
        setRetentionHours(0);
        session.sendBusinessReject(2, 0);
        closeDay();
        session.sendBusinessReject(3, 0);
        closeDay();
        assertThat(session.resendAll()).containsExactly("3=local");

        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V3));
        assertThat(session.resendAll()).containsExactly("3=local");
        closeDay();
        closeDay();

        assertThat(session.resendAll()).containsExactly("3=local");
    }

    @Test
    void archivesDayThatVersionOneClosedUnderItsOwnDate() {
        startVenue(ClusterVersion.V1);
        tradeAndClose(1);
        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V2));
        tradeAndClose(25);

        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V4));

        ClosedDays days = fixture.engine.getArchive().getDays();
        assertThat(days.getClosedCount()).isEqualTo(2);
        assertThat(days.getDate(0, ZoneOffset.UTC).plusDays(1)).isEqualTo(days.getDate(1, ZoneOffset.UTC));
        assertThat(days.getSealedDay(1).range().start())
                .isPositive()
                .isEqualTo(days.getSealedDay(0).closePosition());
    }

    @Test
    void archivesExpiriesOfVersion2WithTheirOwnDay() {
        startVenue(ClusterVersion.V2);
        tradeAndClose(1);
        tradeAndClose(25);

        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V4));

        ClosedDays days = fixture.engine.getArchive().getDays();
        assertThat(days.getSealedDay(0).range().end())
                .isEqualTo(days.getSealedDay(1).previousEndPosition())
                .isEqualTo(days.getSealedDay(1).closePosition())
                .isLessThan(days.getSealedDay(1).range().end());
    }

    @Test
    void endsImportedDayAtItsCloseAfterActivationOfVersion3() {
        startVenue(ClusterVersion.V2);
        tradeAndClose(1);

        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V3));

        SealedDay day = fixture.engine.getArchive().getDays().getSealedDay(0);
        // Release 0fc5799f has written such files, so the reader takes their expiries from the next one.
        assertThat(day.range().end()).isEqualTo(day.closePosition());
    }

    @Test
    void replaysActivationByEarlierReleaseWithoutTheCloseOfVersionOne() {
        startVenue(ClusterVersion.V1);
        tradeAndClose(1);
        byte[] activation = TestMessages.encodeActivation(ClusterVersion.V3);
        new MessageHeaderEncoder().wrap(new UnsafeBuffer(activation), 0).version(ClusterVersion.V3);
        fixture.applyCommands(activation);
        tradeAndClose(25);

        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V4));

        assertThat(fixture.engine.getArchive().getDays().getClosedCount()).isEqualTo(1);
    }

    private void closeDay() {
        fixture.applyCommands(encodeCloseDay(0));
        fixture.finishBackgroundWork();
    }

    private void startVenue(int clusterVersion) {
        fixture = new EngineFixture(1, EngineConfig.forSimulation(), clusterVersion);
        session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        setRetentionHours(96);
    }

    private void setRetentionHours(int hours) {
        byte[] command = TestMessages.encodeVenue(EngineFixture.LEASE);
        new DefineVenueEncoder()
                .wrapAndApplyHeader(new UnsafeBuffer(command), 0, new MessageHeaderEncoder())
                .reportRetentionNs(TimeUnit.HOURS.toNanos(hours));
        fixture.applyCommands(command);
    }

    /** Returns the index of the first report that the close has kept. */
    private long tradeAndClose(int hour) {
        session.sendOrders(1);
        fixture.log.add(encodeItems(encodeCloseDay(0)));
        UnsafeBuffer entry = new UnsafeBuffer(fixture.log.getLast());
        long timestampNs = EngineFixture.getTimestampNs(fixture.log.size()) + TimeUnit.HOURS.toNanos(hour);
        assertThat(fixture.engine.applyEntry(fixture.log.size(), timestampNs, entry, 0, entry.capacity()))
                .isTrue();
        fixture.finishBackgroundWork();
        session.sendWatermark(session.getReports().size(), session.getReports().size());
        return fixture.engine.getReports().getFirstReportIndex(session.sessionId);
    }
}
