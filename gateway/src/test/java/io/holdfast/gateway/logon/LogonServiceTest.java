package io.holdfast.gateway.logon;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.NoOperationDecoder;
import io.holdfast.protocol.sbe.QuerySessionDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import org.junit.jupiter.api.Test;

class LogonServiceTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void answersOnlyAfterTheCommitAndWithTheClustersNumbers() {
        BrokerConnection broker = fixture.connectBroker(0).setNextSeqNum(10).sendLogon("108=30");
        LogonDecoder logon = fixture.takeLogon();
        assertThat(logon.inboundSeqNum()).isEqualTo(10);
        broker.expectSilence(100);

        fixture.answerLogon(logon, state -> state.replySeqNum(40).nextInboundSeqNum(8));

        broker.expectMessage("35=A|34=40");
        broker.expectMessage("35=2|34=41|7=8");
    }

    @Test
    void submitsNothingForAWrongPasswordOrAnUnknownSession() {
        BrokerConnection broker = fixture.connectBroker(0);
        broker.sendMessage("A", "98=0|108=30|141=Y|553=S0|554=wrong");
        broker.expectDisconnect();
        fixture.connectBroker(9).sendLogon("108=30").expectDisconnect();

        assertThat(fixture.log.listRequests(LogonDecoder::new)).isEmpty();
    }

    @Test
    void closesAConnectionWhoseFirstMessageIsNoLogon() {
        BrokerConnection broker = fixture.connectBroker(0);
        broker.sendOrder("X");

        broker.expectDisconnect();
    }

    @Test
    void closesAConnectionThatSendsNothing() {
        BrokerConnection broker = fixture.connectBroker(0);
        broker.expectSilence(GatewaySettings.DEFAULT.logonTimeout().toMillis() - 100);

        broker.expectDisconnect();
    }

    @Test
    void waitsForAnElection() {
        fixture.loseMajority();
        BrokerConnection broker = fixture.connectBroker(0).sendLogon("108=30");
        broker.expectSilence(1500);

        fixture.electLeader(1);
        fixture.answerLogon(fixture.takeLogon(), _ -> {});

        broker.expectMessage("35=A|34=1");
    }

    @Test
    void abandonsALogonThatNoMajorityCommits() {
        fixture.getLeader().setCommitsOnReceipt(false);
        BrokerConnection broker = fixture.connectBroker(0).sendLogon("108=30|141=Y");
        broker.expectSilence(1900);
        broker.expectDisconnect();

        fixture.electLeader(1);
        fixture.waitForItem(() -> fixture.log.listRequests(NoOperationDecoder::new), 0);

        assertThat(fixture.log.listRequests(LogonDecoder::new)).isEmpty();
    }

    @Test
    void asksTheNextLeaderForAnOutcomeThatWasLost() {
        BrokerConnection broker = fixture.connectBroker(1).sendLogon("108=30");
        LogonDecoder logon = fixture.takeLogon();
        fixture.getLeader().node.powerOff();

        ScriptedMatcher leader = fixture.electLeader(1);

        assertThat(fixture.waitForItem(() -> leader.listMessages(QuerySessionDecoder::new), 0)
                        .sessionId())
                .isEqualTo(1);
        fixture.answerLogon(logon, _ -> {});
        broker.expectMessage("35=A|34=1");
    }

    @Test
    void closesTheEpochOfAConnectionThatHasGone() {
        BrokerConnection broker = fixture.connectBroker(0).sendLogon("108=30");
        LogonDecoder logon = fixture.takeLogon();
        broker.closeConnection();
        fixture.runFor(20);

        fixture.answerLogon(logon, _ -> {});

        SequenceRecordDecoder record =
                fixture.waitForItem(() -> fixture.log.listRequests(SequenceRecordDecoder::new), 0);
        assertThat(record.sessionEpoch()).isEqualTo(1);
        assertThat(record.closesSession()).isEqualTo(Flag.TRUE);
    }

    @Test
    void refusesASecondConnectionAndKeepsTheFirst() {
        BrokerConnection first = fixture.logOn(0);

        fixture.connectBroker(0).sendLogon("108=30|141=Y").expectDisconnect();

        first.sendMessage("1", "112=alive");
        first.expectMessage("35=0|34=2|112=alive");
    }

    @Test
    void resetsALoggedOnSessionThroughANewEpoch() {
        BrokerConnection broker = fixture.logOn(0);

        broker.setNextSeqNum(1).sendLogon("108=30|141=Y");
        LogonDecoder logon = fixture.takeLogon();
        fixture.answerLogon(logon, _ -> {});

        assertThat(logon.reset()).isEqualTo(Flag.TRUE);
        broker.expectMessage("35=A|34=1|141=Y");
    }

    @Test
    void closesALoggedOnSessionWhoseResetHasAWrongPassword() {
        BrokerConnection broker = fixture.logOn(0);

        broker.setNextSeqNum(1).sendMessage("A", "98=0|108=30|141=Y|553=S0|554=wrong");

        broker.expectDisconnect();
        assertThat(fixture.log.listRequests(LogonDecoder::new)).hasSize(1);
    }

    @Test
    void refusesALogonWhoseSessionIsDisabledBeforeTheOutcomeArrives() {
        BrokerConnection broker = fixture.connectBroker(0).sendLogon("108=30");
        LogonDecoder logon = fixture.takeLogon();

        fixture.disableSession(0);
        fixture.answerLogon(logon, _ -> {});

        broker.expectDisconnect();
    }

    @Test
    void releasesTheMessagesAheadOfAGapAtAReset() {
        BrokerConnection broker = fixture.logOn(0);

        for (int resetCount = 0; resetCount < 10; resetCount++) {
            broker.setNextSeqNum(5);
            for (int messageCount = 0; messageCount < 50; messageCount++) {
                broker.sendMessage("0", "112=" + "x".repeat(4000));
            }
            broker.expectMessage("35=2");
            broker.setNextSeqNum(1).sendLogon("108=30|141=Y");
            fixture.answerLogon(fixture.takeLogon(), _ -> {});
            broker.expectMessage("35=A|34=1");
        }
        fixture.runFor(5000);

        assertThat(fixture.getGateway().getMetrics().bufferBytes.getValue()).isLessThan(100_000);
    }

    @Test
    void logsSessionsOutAndRefusesLogonsWhileStopping() {
        BrokerConnection broker = fixture.logOn(0);

        fixture.gatewayNode.execute(() -> fixture.getGateway().requestShutdown(() -> {}));

        broker.expectMessage("35=5|34=2");
        assertThat(fixture.getGateway().getMetrics().registry.isServing()).isFalse();
        fixture.connectBroker(1).sendLogon("108=30").expectDisconnect();
        assertThat(fixture.log.listRequests(LogonDecoder::new)).hasSize(1);
    }
}
