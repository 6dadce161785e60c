package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.BACKUP;
import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.InboundTimeEncoder;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.LogonResolution;
import io.holdfast.protocol.sbe.LogonSeriesEncoder;
import io.holdfast.protocol.sbe.LogonStep;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.ResolveLogonEncoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Logons that were committed under cluster version 4. */
class LegacyLogonTest {
    private static final int SEED_COUNT = 40;
    private static final int STEP_COUNT = 500;

    /** What this test computes with the engine of release 0.3.0. */
    private static final long RELEASED_CHECKSUM = 3_607_305_057L;

    private final CRC32C checksum = new CRC32C();
    private final Set<LogonOutcome> outcomes = EnumSet.noneOf(LogonOutcome.class);

    @Test
    void replaysRandomLogonsWithTheResultsOfTheRelease() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            EngineFixture fixture = new EngineFixture(seed, EngineConfig.forSimulation(), ClusterVersion.V4);
            Flag resetsAtEndOfDay = Messages.toFlag(seed % 2 == 0);
            TestSession session = fixture.addSession(
                    "F",
                    definition -> definition.resetAtEndOfDay(resetsAtEndOfDay).cancelOnDisconnect(Flag.TRUE));
            SplittableRandom random = new SplittableRandom(seed);
            for (int step = 0; step < STEP_COUNT; step++) {
                applyRandomStep(fixture, session, random);
                addState(session.getState(PRIMARY));
                addState(session.getState(BACKUP));
            }
        }

        assertThat(outcomes)
                .contains(
                        LogonOutcome.ACCEPTED,
                        LogonOutcome.REFUSED_INVALID,
                        LogonOutcome.REFUSED_STALE,
                        LogonOutcome.REFUSED_RESET_DUE,
                        LogonOutcome.REFUSAL_PENDING,
                        LogonOutcome.HANDOVER_PENDING);
        assertThat(checksum.getValue()).isEqualTo(RELEASED_CHECKSUM);
    }

    @Test
    void numbersTheReplyAboveALogoutFromBeforeTheUpgrade() {
        EngineFixture fixture = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V4);
        TestSession session = fixture.addSession("F");
        session.logOn(PRIMARY);
        session.sendOrders(2);
        fixture.applyRequests(
                BACKUP,
                encodeLogon(logon ->
                        logon.logonId(99).inboundSeqNum(1).sendingTimeNs(99).step(LogonStep.CHECK)));
        long logoutSeqNum = session.getState(BACKUP).replySeqNum();
        session.close(2, 2);
        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.LATEST));

        SessionStateDecoder state = session.logOn(PRIMARY);

        assertThat(logoutSeqNum).isGreaterThan(EngineFixture.LEASE);
        assertThat(state.replySeqNum()).isEqualTo(logoutSeqNum + 1);
        assertThat(state.replyReportIndex()).isZero();
        assertThat(state.possResendReportIndex()).isEqualTo(2);
    }

    private void addState(SessionStateDecoder state) {
        outcomes.add(state.logonOutcome());
        byte[] releasedFields = new byte[SessionStateDecoder.resetRevocableEncodingOffset() + 1];
        state.buffer().getBytes(state.offset(), releasedFields);
        checksum.update(releasedFields);
    }

    private static void applyRandomStep(EngineFixture fixture, TestSession session, SplittableRandom random) {
        int clientId = random.nextInt(2);
        SessionStateDecoder state = session.getState(clientId);
        int ownerId = Math.max(0, state.ownerClientId());
        long timeNs = (long) fixture.log.size() - random.nextInt(4);
        long seqNum = random.nextInt(3) == 0 ? random.nextInt(1, 6) : state.nextInboundSeqNum();
        switch (random.nextInt(24)) {
            case 0 -> fixture.restartClient(clientId, random.nextInt(2));
            case 1 ->
                fixture.applyCommands(TestMessages.encodeClientLost(
                        clientId, fixture.engine.getSessions().getClientEpoch(clientId)));
            case 2 ->
                fixture.applyCommands(TestMessages.encodeCloseDay(EngineFixture.getTimestampNs(fixture.log.size())));
            case 3 ->
                fixture.applyOperatorCommand(
                        TestMessages.encodeSetNumbers(0, random.nextInt(3), 20L * random.nextInt(3)));
            case 4 -> fixture.applyRequests(clientId, TestMessages.encodeJournalMark(1));
            case 5 ->
                fixture.applyRequests(
                        clientId,
                        TestMessages.encodeMessage(buffer -> new LogonSeriesEncoder()
                                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                                .firstSeqNum(1)
                                .firstTimeNs(timeNs)
                                .lastSeqNum(seqNum)
                                .limit()));
            case 6 ->
                fixture.applyRequests(
                        ownerId,
                        TestMessages.encodeMessage(buffer -> new InboundTimeEncoder()
                                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                                .sessionEpoch(session.getEpoch())
                                .sendingTimeNs(timeNs)
                                .limit()));
            case 7, 8, 9 ->
                fixture.applyRequests(
                        ownerId,
                        TestMessages.encodeOrder(
                                0, session.getEpoch(), seqNum, RequestType.NEW_ORDER, TestSession.BUY, 1));
            case 10, 11, 12 ->
                fixture.applyRequests(
                        ownerId,
                        TestMessages.encodeRecord(
                                0,
                                session.getEpoch(),
                                record -> record.seqNum(state.nextOutboundSeqNum())
                                        .reportIndex(state.lastReportIndex())
                                        .deliveredReportIndex(random.nextLong(state.lastReportIndex() + 1))
                                        .closesSession(Messages.toFlag(random.nextBoolean())),
                                random.nextBoolean()
                                        ? new byte[0]
                                        : TestMessages.encodeBusinessReject(state.nextOutboundSeqNum())));
            case 13, 14, 15, 16 -> {
                LogonResolution resolution = LogonResolution.get((short) random.nextInt(4));
                fixture.applyRequests(
                        clientId,
                        TestMessages.encodeMessage(buffer -> new ResolveLogonEncoder()
                                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                                .logonId(state.logonId())
                                .resolution(resolution)
                                .limit()));
            }
            default ->
                fixture.applyRequests(
                        clientId,
                        encodeLogon(logon -> logon.logonId(fixture.log.size())
                                .inboundSeqNum(seqNum)
                                .sendingTimeNs(timeNs)
                                .reset(Messages.toFlag(random.nextInt(8) == 0))
                                .invalid(Messages.toFlag(random.nextInt(4) == 0))
                                .awaitsHandover(Messages.toFlag(random.nextBoolean()))
                                .step(random.nextInt(4) == 0 ? LogonStep.CHECK : LogonStep.OPEN)));
        }
    }

    private static byte[] encodeLogon(UnaryOperator<LogonEncoder> setFields) {
        return TestMessages.encodeMessage(buffer -> setFields
                .apply(new LogonEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder()))
                .directoryVersion(Long.MAX_VALUE)
                .limit());
    }
}
