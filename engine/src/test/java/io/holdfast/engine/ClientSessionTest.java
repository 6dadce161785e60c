package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.BACKUP;
import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeBatch;
import static io.holdfast.engine.TestMessages.encodeClientLost;
import static io.holdfast.engine.TestMessages.encodeRegistration;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSessionTest {
    private final EngineFixture fixture = new EngineFixture(2);
    private final TestSession session = fixture.addSession("F", definition -> definition.cancelOnDisconnect(Flag.TRUE));

    @BeforeEach
    void logOn() {
        session.logOn(PRIMARY);
    }

    @Test
    void appliesEachRequestNumberOnceAndInOrder() {
        byte[] second = createOrder();
        byte[] third = createOrder();
        fixture.applyCommands(encodeBatch(PRIMARY, 1, 3, third));
        assertThat(session.getReports()).isEmpty();
        fixture.applyCommands(encodeBatch(PRIMARY, 1, 2, second), encodeBatch(PRIMARY, 1, 2, createOrder(), third));

        assertThat(session.getReports()).hasSize(2);
        assertThat(session.getState(PRIMARY).nextInboundSeqNum()).isEqualTo(4);
        assertThat(fixture.engine.getSessions().getLastRequestNumber(PRIMARY)).isEqualTo(3);
    }

    @Test
    void ignoresSecondCopyOfInboundNumber() {
        byte[] order = createOrder();
        fixture.applyRequests(PRIMARY, order, order);

        assertThat(session.getReports()).hasSize(1);
    }

    @Test
    void raisesEpochOnlyForNewIncarnation() {
        fixture.applyCommands(encodeRegistration(PRIMARY, 1, 1));
        assertThat(fixture.engine.getSessions().getLastRequestNumber(PRIMARY)).isEqualTo(1);
        fixture.restartClient(PRIMARY, 1);
        fixture.applyCommands(encodeBatch(PRIMARY, 1, 1, createOrder()));

        assertThat(fixture.engine.getSessions().getClientEpoch(PRIMARY)).isEqualTo(2);
        assertThat(fixture.engine.getSessions().getLastRequestNumber(PRIMARY)).isZero();
        assertThat(session.getReports()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"close", "takeover", "restart", "lost"})
    void cancelsOrdersOnDisconnect(String cause) {
        session.sendOrders(1);
        switch (cause) {
            case "close" -> session.close(1, 1);
            case "takeover" -> session.logOn(BACKUP);
            case "restart" -> fixture.restartClient(PRIMARY, 1);
            default -> fixture.applyCommands(encodeClientLost(PRIMARY, 1));
        }
        fixture.finishBackgroundWork();

        assertThat(fixture.listener.getReasons(0)).containsExactly(Reason.NONE, Reason.DISCONNECT);
    }

    @Test
    void cancelsOrderThatFollowsClosingRecord() {
        session.close(0, 0);
        session.sendOrders(1);
        fixture.finishBackgroundWork();

        assertThat(fixture.listener.getReasons(0)).containsExactly(Reason.NONE, Reason.DISCONNECT);
    }

    @Test
    void keepsOrdersAcrossLeaderChangeAndOtherClientsLoss() {
        session.sendOrders(1);
        fixture.applyCommands();
        fixture.applyCommands(
                encodeRegistration(PRIMARY, 1, 1), encodeClientLost(PRIMARY, 2), encodeClientLost(BACKUP, 1));
        fixture.finishBackgroundWork();

        assertThat(fixture.engine.getVenue().getCounters().restingOrderCount()).isEqualTo(1);
        assertThat(fixture.engine.getSessions().countLoggedOnSessions()).isEqualTo(1);
    }

    private byte[] createOrder() {
        return session.createRequest(RequestType.NEW_ORDER, TestSession.BUY, 1);
    }
}
