package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RecordDataLossEncoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import io.holdfast.testsupport.KnownIssue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DataLossRecoveryTest {
    private static final long RECOVERY_TIME_NS = TimeUnit.SECONDS.toNanos(1_800_000_000);

    private final EngineFixture fixture = new EngineFixture(1);

    @Test
    void keepsFirstAndLatestLossTimeOfOneSuspension() {
        recordLoss(100);
        recordLoss(200);

        assertThat(fixture.engine.getVenue().getDataLossTimeNs()).isEqualTo(100);
        assertThat(fixture.engine.getVenue().getLatestDataLossTimeNs()).isEqualTo(200);
    }

    @Test
    void acceptsNoRecordOfTheLostHistory() {
        TestSession session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(3);

        recordLoss(100);
        assertThat(fixture.engine.getSessions().getClientIncarnation(EngineFixture.PRIMARY))
                .isZero();
        fixture.restartClient(EngineFixture.PRIMARY, /* journalMark= */ Long.MAX_VALUE);
        session.sendWatermark(3, 3);

        SessionStateDecoder state = session.logOn(EngineFixture.PRIMARY, /* isReset= */ true);
        assertThat(state.replyReportIndex()).isZero();
    }

    @Test
    void marksUndeliveredReportsOfLoggedOutSessionAsPossibleRepeats() {
        TestSession session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(3);
        session.close(1, 1);

        recordLoss(100);
        fixture.restartClient(EngineFixture.PRIMARY, /* journalMark= */ 0);

        assertThat(session.logOn(EngineFixture.PRIMARY, /* isReset= */ true).possResendReportIndex())
                .isEqualTo(3);
    }

    @Test
    void repeatsNoSessionEpochOfAnEarlierRestoreOfTheSameState() {
        String description = "the epoch, which is part of each pending notice's ExecID";
        int lastEpoch = logOnAfterRestore(RECOVERY_TIME_NS, 100);
        int nextEpoch = logOnAfterRestore(RECOVERY_TIME_NS + TimeUnit.SECONDS.toNanos(60), 1);

        KnownIssue.expectFailure(
                description, () -> assertThat(nextEpoch).as(description).isGreaterThan(lastEpoch));
    }

    /** Returns the epoch of the last Logon. */
    private static int logOnAfterRestore(long recoveryTimeNs, int logonCount) {
        EngineFixture restored = new EngineFixture(1);
        TestSession session = restored.addSession("F");
        restored.applyCommands(TestMessages.encodeMessage(buffer -> new RecordDataLossEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .recoveryTimeNs(recoveryTimeNs)
                .limit()));
        restored.restartClient(EngineFixture.PRIMARY, /* journalMark= */ 0);
        for (int count = 0; count < logonCount; count++) {
            session.logOn(EngineFixture.PRIMARY);
        }
        return session.getEpoch();
    }

    private void recordLoss(long lastEntryTimeNs) {
        fixture.applyCommands(TestMessages.encodeMessage(buffer -> new RecordDataLossEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .lastEntryTimeNs(lastEntryTimeNs)
                .limit()));
    }
}
