package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.testsupport.KnownIssue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The broker has HeartBtInt=1. */
class KeepAliveSenderTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final BrokerConnection broker = fixture.logOn(0, 1);

    @Test
    void resendsTheLastReportWhileNoRecordBecomesDurable() {
        fixture.getLeader().sendReport(1, "X", _ -> {});
        fixture.getLeader().sendReport(2, "8=FIX", _ -> {});
        broker.expectMessage("34=2");
        Map<String, String> original = broker.expectMessage("34=3|43=");
        stallAllDisks();

        for (int count = 0; count < 3; count++) {
            broker.sendMessage("0", "");
            Map<String, String> duplicate = new HashMap<>(broker.expectMessage("34=3|43=Y|122=" + original.get("52")));
            duplicate.keySet().removeAll(Set.of("43", "122"));
            List.of("9", "52", "10").forEach(tag -> duplicate.put(tag, original.get(tag)));
            assertThat(duplicate).isEqualTo(original);
        }

        fixture.gatewayNode.getDisk().getFaults().releaseOperations();
        broker.expectMessage("35=0|34=4|43=");
    }

    @Test
    void gapFillsTheLastMessageIfItWasASessionMessage() {
        broker.expectMessage("35=0|34=2");
        broker.sendMessage("0", "");
        stallAllDisks();

        broker.expectMessage("35=4|34=2|43=Y|123=Y|36=3");
    }

    @Test
    void sendsOnlyHeartbeatsInAnOutageWithAHealthyDisk() {
        fixture.loseMajority();
        for (int seqNum = 2; seqNum < 12; seqNum++) {
            broker.sendMessage("0", "");
            broker.expectMessage("35=0|43=|34=" + seqNum);
        }
    }

    @Test
    void answersATestRequestWithASequenceResetToTheExpectedNumber() {
        stallAllDisks();
        broker.expectMessage("35=4|34=1|123=Y|36=2");

        broker.sendMessage("1", "112=T");

        broker.expectMessage("35=4|34=1|43=Y|123=|36=2");
    }

    @Test
    void sendsNoSequenceResetBetweenTheChunksOfAResend() {
        broker.expectMessage("35=0|34=2");
        broker.sendMessage("2", "7=9|16=9");
        broker.expectMessage("35=3|34=3");
        stallAllDisks();
        broker.expectMessage("35=4|34=3|123=Y");

        broker.sendMessage("1", "112=T");

        broker.expectMessage("35=4|34=3|123=Y");
    }

    @Test
    void sendsNewHeartbeatsWhileNoRecordBecomesDurable() {
        stallAllDisks();

        KnownIssue.expectFailure("tag 43", () -> broker.expectMessage("43="));
    }

    @Test
    void stopsAfterSixSecondsSoThatTheBrokerCanMove() {
        stallAllDisks();
        for (int count = 0; count < 6; count++) {
            broker.sendMessage("0", "");
            broker.expectMessage("35=4|34=1|43=Y");
        }

        for (int count = 0; count < 3; count++) {
            broker.sendMessage("0", "");
            broker.expectSilence(1000);
        }
    }

    private void stallAllDisks() {
        fixture.getLeader().setCommitsOnReceipt(false);
        fixture.gatewayNode.getDisk().getFaults().hangOperations("journal");
    }
}
