package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeCloseDay;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.engine.store.StoreConfig;
import io.holdfast.platform.FileExtent;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsEncoder;
import io.holdfast.protocol.sbe.RequestType;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares a venue whose broker confirms its reports, so that their locators leave the state, with one whose broker does not. */
class ReportIndexTest {
    /** The smallest whose leaves have the production length. */
    private static final int SEGMENT_SIZE = 256 * 1024;

    private Venue confirming = new Venue(ClusterVersion.LATEST, /* confirmsReports= */ true);
    private Venue silent = new Venue(ClusterVersion.LATEST, /* confirmsReports= */ false);

    @Test
    void keepsLessThanOneBytePerConfirmedReportAndResendsAll() {
        List.of(confirming, silent).forEach(venue -> venue.sendOrders(10_000));

        assertThat(countSavedBytes()).isGreaterThan(7 * 10_000);
        assertThat(confirming.fixture.restoreAndScrub(confirming.fixture.takeSnapshot()))
                .isTrue();
        assertSameMessages(10_000);
    }

    @Test
    void movesTheIndexOfAVersion4ImageAsTheStreamGrows() {
        confirming = new Venue(ClusterVersion.V4, /* confirmsReports= */ true);
        silent = new Venue(ClusterVersion.V4, /* confirmsReports= */ false);
        List.of(confirming, silent).forEach(venue -> venue.sendOrders(6000));
        assertThat(countSavedBytes()).isZero();

        for (Venue venue : List.of(confirming, silent)) {
            assertThat(venue.fixture.restoreSnapshot(venue.fixture.takeSnapshot()))
                    .isTrue();
            venue.fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V5));
            venue.sendOrders(3000);
        }

        assertThat(countSavedBytes()).isGreaterThan(7 * 9000);
        assertSameMessages(9000);
    }

    @Test
    void answersNotYetWhileALeafIsUnreadable() {
        confirming.session.sendOrders(4000);
        confirming.sendOrders(4000);
        confirming.fixture.finishCompression();
        List<FileExtent> snapshot = confirming.fixture.takeSnapshot();
        // The first segment has the requested reports, and the third their leaf.
        confirming.fixture.node.getDisk().removeFiles(snapshot.get(3).path());
        assertThat(SegmentFormat.parseSegmentIndex(snapshot.get(3).path())).isEqualTo(2);

        assertThat(confirming.session.fetchResend(1, 2, 5).status()).isEqualTo(FetchStatus.NOT_YET);
        assertThat(confirming.fixture.engine.getStorageCounters().reports().getUnrepairedCount())
                .isOne();
    }

    @Test
    void reclaimsExactlyTheReportsOfTheExpiredDay() {
        for (Venue venue : List.of(confirming, silent)) {
            for (int day = 0; day < 2; day++) {
                venue.sendOrders(3030);
                venue.fixture.applyCommands(encodeCloseDay(0));
                venue.fixture.finishBackgroundWork();
            }
            assertThat(venue.fixture.restoreAndScrub(venue.fixture.takeSnapshot()))
                    .isTrue();
        }

        assertThat(confirming.fixture.engine.getReports().getFirstReportIndex(0))
                .isEqualTo(3031);
        assertThat(countSavedBytes()).isGreaterThan(7 * 5000);
        List<String> unconfirmedMessages = silent.session.resendAll();
        assertThat(unconfirmedMessages).hasSize(3 * 3030);
        assertThat(confirming.session.resendAll()).isEqualTo(unconfirmedMessages.subList(3030, 3 * 3030));
        assertThat(silent.session.readStoredReports())
                .endsWith(confirming.session.readStoredReports().toArray(ByteBuffer[]::new));
    }

    @Test
    void purgesTheStatusAnswersBetweenStoredLocators() {
        for (Venue venue : List.of(confirming, silent)) {
            for (int round = 0; round < 40; round++) {
                venue.fixture.applyRequests(
                        PRIMARY, venue.session.createRequest(RequestType.STATUS, TestSession.BUY, 1));
                venue.sendOrders(round * 3 + 1);
            }
            venue.fixture.applyCommands(TestMessages.encodeSession("S0", "F", session -> session.enabled(Flag.FALSE)));
            byte[] purge = TestMessages.encodeMessage(buffer -> new PurgeFirmReportsEncoder()
                    .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                    .firm("F")
                    .limit());
            assertThat(venue.fixture.applyOperatorCommand(purge)).isEqualTo(CommandOutcome.OK);
            venue.fixture.finishBackgroundWork();
        }

        assertThat(countSavedBytes()).isGreaterThan(7 * 1400);
        assertThat(confirming.session.resendAll()).hasSize(2380).isEqualTo(silent.session.resendAll());
    }

    private long countSavedBytes() {
        return silent.fixture.engine.getSessions().estimateMemoryBytes(0)
                - confirming.fixture.engine.getSessions().estimateMemoryBytes(0);
    }

    private void assertSameMessages(int expectedResendCount) {
        assertThat(confirming.session.resendAll()).hasSize(expectedResendCount).isEqualTo(silent.session.resendAll());
        assertThat(confirming.session.readStoredReports()).isEqualTo(silent.session.readStoredReports());
    }

    private static final class Venue {
        final EngineFixture fixture;
        final TestSession session;
        final boolean confirmsReports;

        Venue(int clusterVersion, boolean confirmsReports) {
            EngineConfig base = EngineConfig.forSimulation();
            StoreConfig store = new StoreConfig(SEGMENT_SIZE, base.store().tailSize(), SEGMENT_SIZE, SEGMENT_SIZE / 16);
            this.confirmsReports = confirmsReports;
            fixture = new EngineFixture(
                    1,
                    new EngineConfig(base.allocatorFactory(), store, base.snapshot(), 600, 180, false),
                    clusterVersion);
            session = fixture.addSession("F");
            session.logOn(PRIMARY);
        }

        void sendOrders(int orderCount) {
            for (int sentCount = 0; sentCount < orderCount; sentCount += 100) {
                session.sendOrders(Math.min(100, orderCount - sentCount));
                long reportIndex = fixture.engine.getReports().getLastReportIndex(session.sessionId);
                session.sendRecord(record -> record.reportIndex(reportIndex)
                        .deliveredReportIndex(reportIndex)
                        .confirmedReportIndex(confirmsReports ? reportIndex : 0));
            }
        }
    }
}
