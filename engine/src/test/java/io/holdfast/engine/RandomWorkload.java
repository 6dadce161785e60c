package io.holdfast.engine;

import static io.holdfast.engine.TestMessages.encodeCloseDay;
import static io.holdfast.engine.TestMessages.encodeTick;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.Flag;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded trading, records, Logons and day closes on a few sessions. */
final class RandomWorkload {
    final List<TestSession> sessions;
    private final EngineFixture fixture;
    private final SplittableRandom random;

    RandomWorkload(EngineFixture fixture, long seed) {
        this.fixture = fixture;
        this.random = new SplittableRandom(seed);
        this.sessions = List.of(
                fixture.addSession("F", definition -> definition.cancelOnDisconnect(Flag.TRUE)),
                fixture.addSession("G", definition -> definition.resetAtEndOfDay(Flag.TRUE)),
                fixture.addSession("G"),
                fixture.addSession("G", definition -> definition.dropCopy(Flag.TRUE)));
        sessions.forEach(session -> session.logOn(EngineFixture.PRIMARY));
    }

    void runSteps(int stepCount) {
        for (int i = 0; i < stepCount; i++) {
            TestSession session = sessions.get(random.nextInt(sessions.size()));
            int reportCount = session.getReports().size();
            switch (random.nextInt(24)) {
                case 0 -> session.logOn(random.nextInt(2), random.nextInt(4) == 0);
                case 1 -> fixture.applyCommands(random.nextInt(4) == 0 ? encodeCloseDay(0) : encodeTick());
                case 2, 3, 4 -> fixture.applyCommands(encodeTick());
                case 5, 6, 7 -> {
                    int deliveredIndex = random.nextInt(reportCount + 1);
                    session.sendRecord(record -> record.reportIndex(reportCount)
                            .deliveredReportIndex(deliveredIndex)
                            .confirmedReportIndex(deliveredIndex * 3L / 4));
                }
                case 8 ->
                    session.sendBusinessReject(
                            fixture.engine
                                    .getSessions()
                                    .getSessionSummary(session.sessionId)
                                    .nextOutboundSeqNum(),
                            reportCount);
                default ->
                    session.sendOrders(
                            random.nextInt(1, 20),
                            random.nextBoolean() ? TestSession.BUY : TestSession.SELL,
                            random.nextInt(1, 6));
            }
            fixture.runFor(random.nextInt(300_000));
        }
    }

    /** Returns all that a gateway can observe, after checking every stored report. */
    List<Object> observeState() {
        List<Object> state = new ArrayList<>(List.of(
                fixture.engine.getChecksum(),
                fixture.engine.getVenue().getCounters().storeBytes()));
        for (TestSession session : sessions) {
            assertThat(session.readStoredReports()).isEqualTo(getRetainedReports(session));
            state.addAll(List.of(session.getState(EngineFixture.PRIMARY).toString(), session.resendAll()));
        }
        return state;
    }

    List<ByteBuffer> getRetainedReports(TestSession session) {
        int firstIndex = (int) fixture.engine.getReports().getFirstReportIndex(session.sessionId);
        return session.getReports().subList(firstIndex - 1, session.getReports().size());
    }
}
