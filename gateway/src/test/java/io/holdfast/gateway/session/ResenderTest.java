package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.fixture.SbeMessages;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.sbe.FetchResendDecoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.ResendBatchEncoder;
import io.holdfast.protocol.sbe.ResendItemEncoder;
import io.holdfast.protocol.sbe.SubscribeDecoder;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The venue has sent its Logon as 1, a report as 2, Heartbeats as 3 and 4, and a report as 5. */
class ResenderTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final BrokerConnection broker = fixture.logOn(0);
    private long lastFetchId;

    @BeforeEach
    void sendHistory() {
        fixture.getLeader().sendReport(1, "X1", _ -> {});
        broker.expectMessage("35=8|34=2");
        for (int seqNum = 3; seqNum <= 4; seqNum++) {
            broker.sendMessage("1", "112=test");
            broker.expectMessage("35=0|34=" + seqNum);
        }
        fixture.getLeader().sendReport(2, "X2", _ -> {});
        broker.expectMessage("35=8|34=5");
    }

    @Test
    void resendsReportsAndFillsOneGapAcrossBatches() {
        broker.sendMessage("2", "7=1|16=0");

        answerFetch(expectFetch(1, 5), 4, encodeItem(2, 1));
        broker.expectMessage("35=4|34=1|43=Y|123=Y|36=2");
        assertThat(broker.expectMessage("35=8|34=2|43=Y|97=|11=X1|17=1")).containsKey("122");
        answerFetch(expectFetch(4, 5), 6, encodeItem(5, 2));
        broker.expectMessage("35=4|34=3|123=Y|36=5");
        broker.expectMessage("35=8|34=5|43=Y|11=X2|17=2");
        broker.expectSilence(100);
    }

    @Test
    void servesSeveralRequestsInOrderAndEndsEachGapFillWithItsRange() {
        broker.sendMessage("2", "7=3|16=3");
        broker.sendMessage("2", "7=2|16=2");

        answerFetch(expectFetch(3, 3), 4);
        answerFetch(expectFetch(2, 2), 3, encodeItem(2, 1));

        broker.expectMessage("35=4|34=3|36=4");
        broker.expectMessage("35=8|34=2|43=Y");
    }

    @Test
    void servesIdenticalOpenEndedRequestsOnce() {
        broker.sendMessage("2", "7=5|16=0");
        long fetchId = expectFetch(5, 5);
        fixture.getLeader().sendReport(3, "X3", _ -> {});
        for (int count = 0; count < 100; count++) {
            broker.sendMessage("2", "7=5|16=0");
        }
        broker.expectSilence(100);
        answerFetch(fetchId, 6, encodeItem(5, 2));

        broker.expectMessage("34=5|43=Y");
        broker.expectMessage("34=6|43=|11=X3");
        broker.expectSilence(100);
        assertThat(listNewFetches()).isEmpty();
    }

    @Test
    void servesARepeatedRequestInFullOnceItsFirstMessagesWereResent() {
        broker.sendMessage("2", "7=2|16=0");
        answerFetch(expectFetch(2, 5), 3, encodeItem(2, 1));
        broker.expectMessage("34=2|43=Y");
        long fetchId = expectFetch(3, 5);
        broker.sendMessage("2", "7=2|16=0");
        fixture.runFor(20);
        answerFetch(fetchId, 6, encodeItem(5, 2));

        expectFetch(2, 5);
    }

    @Test
    void mergesWaitingRequestsAndEndsAGapFillAtTheLaterBegin() {
        broker.sendMessage("2", "7=1|16=1");
        long fetchId = expectFetch(1, 1);
        broker.sendMessage("2", "7=4|16=0");
        broker.sendMessage("2", "7=3|16=0");
        fixture.runFor(20);
        answerFetch(fetchId, 2);
        answerFetch(expectFetch(3, 5), 6, encodeItem(5, 2));

        broker.expectMessage("35=4|34=1|36=2");
        broker.expectMessage("35=4|34=3|36=4");
        broker.expectMessage("35=4|34=4|36=5");
        broker.expectMessage("34=5|43=Y");
        broker.expectSilence(100);
        assertThat(listNewFetches()).isEmpty();
    }

    @Test
    void keepsNewReportsBehindTheResend() {
        broker.sendMessage("2", "7=5|16=0");
        long fetchId = expectFetch(5, 5);
        fixture.getLeader().sendReport(3, "X3", _ -> {});
        broker.expectSilence(300);

        answerFetch(fetchId, 6, encodeItem(5, 2));

        broker.expectMessage("34=5|43=Y");
        broker.expectMessage("34=6|43=|11=X3");
    }

    @Test
    void repeatsAnUnansweredFetchAndLetsNewReportsPass() {
        broker.sendMessage("2", "7=5|16=0");
        long timedOutFetchId = expectFetch(5, 5);
        fixture.getLeader().sendReport(3, "X3", _ -> {});
        broker.expectMessage("34=6|11=X3");

        long fetchId = expectFetch(5, 5);
        answerFetch(timedOutFetchId, 6, encodeItem(5, 2));
        answerFetch(fetchId, 6, encodeItem(5, 2));

        broker.expectMessage("34=5|43=Y");
        broker.expectSilence(100);
    }

    @Test
    void avoidsEveryFollowerThatHasTimedOut() {
        broker.sendMessage("2", "7=1|16=0");
        expectFetch(1, 5);
        expectFetch(1, 5);

        answerFetch(expectFetch(1, 5), 4, encodeItem(2, 1));
        expectFetch(4, 5);

        assertThat(fixture.getLeader().listMessages(FetchResendDecoder::new)).hasSize(2);
    }

    @Test
    void asksTheLeaderIfOneFollowerTimesOutAndTheOtherLags() {
        broker.sendMessage("2", "7=1|16=0");
        expectFetch(1, 5);

        refuseFetch(expectFetch(1, 5), FetchStatus.NOT_YET);
        expectFetch(1, 5);

        assertThat(fixture.getLeader().listMessages(FetchResendDecoder::new)).hasSize(1);
    }

    @Test
    void asksTheLeaderIfEveryFollowerRefusesAfterAFailedRead() {
        broker.sendMessage("2", "7=1|16=0");
        for (int refusalCount = 0; refusalCount < 2; refusalCount++) {
            long fetchId = expectFetch(1, 5);
            fixture.runFor(10);
            refuseFetch(fetchId, FetchStatus.NOT_YET);
        }

        expectFetch(1, 5);

        assertThat(fixture.getLeader().listMessages(FetchResendDecoder::new)).hasSize(1);
    }

    @Test
    void neverFillsAGapForAReplicaThatLags() {
        broker.sendMessage("2", "7=5|16=0");

        refuseFetch(expectFetch(5, 5), FetchStatus.NOT_YET);
        answerFetch(expectFetch(5, 5), 6, encodeItem(5, 2));

        broker.expectMessage("35=8|34=5|43=Y");
    }

    @Test
    void sendsNoDropCopyBeforeItHasTheDefinitionOfItsSession() {
        fixture.getLeader().sendReport(3, "COPY", report -> report.sessionId(2));
        broker.expectSilence(200);

        fixture.defineSession(2, GatewayFixture.createSession(2));
        fixture.runFor(100);
        assertThat(fixture.getLeader()
                        .listMessages(SubscribeDecoder::new)
                        .getLast()
                        .nextReportIndex())
                .isEqualTo(3);
        fixture.getLeader().sendReport(3, "COPY", report -> report.sessionId(2));
        broker.expectMessage("34=6|11=COPY|115=S2");
    }

    @Test
    void resendsNoDropCopyBeforeItHasTheDefinitionOfItsSession() {
        UnsafeBuffer copy = ScriptedMatcher.encodeReport(2, "COPY", report -> report.sessionId(2));
        UnsafeBuffer copyItem = SbeMessages.encodeMessage(
                new ResendItemEncoder(), item -> item.seqNum(5).reportIndex(2).putMessage(copy, 0, copy.capacity()));
        broker.sendMessage("2", "7=2|16=0");
        answerFetch(expectFetch(2, 5), 6, encodeItem(2, 1), copyItem);
        broker.expectMessage("34=2|43=Y");

        long fetchId = expectFetch(5, 5);
        fixture.defineSession(2, GatewayFixture.createSession(2));
        answerFetch(fetchId, 6, copyItem);
        broker.expectMessage("35=4|34=3|36=5");
        broker.expectMessage("34=5|43=Y|11=COPY|115=S2");
    }

    @Test
    void disconnectsWhenTheSessionHasMoved() {
        broker.sendMessage("2", "7=5|16=0");

        refuseFetch(expectFetch(5, 5), FetchStatus.STALE_EPOCH);

        broker.expectDisconnect();
    }

    @Test
    void stopsFetchingAfterADisconnect() {
        broker.sendMessage("2", "7=1|16=0");
        long fetchId = expectFetch(1, 5);
        broker.closeConnection();
        fixture.runFor(20);

        answerFetch(fetchId, 3, encodeItem(2, 1));
        fixture.runFor(2000);

        assertThat(listNewFetches()).isEmpty();
    }

    @Test
    void endsWhenTheSessionIsDisabled() {
        broker.sendMessage("2", "7=1|16=0");
        expectFetch(1, 5);

        fixture.disableSession(0);

        broker.expectDisconnect();
    }

    private List<FetchResendDecoder> listNewFetches() {
        return fixture.matchers.stream()
                .flatMap(matcher -> matcher.listMessages(FetchResendDecoder::new).stream())
                .filter(fetch -> fetch.fetchId() > lastFetchId)
                .toList();
    }

    private long expectFetch(long fromSeqNum, long toSeqNum) {
        FetchResendDecoder fetch = fixture.waitForItem(this::listNewFetches, 0);
        assertThat(List.of(fetch.fromSeqNum(), fetch.toSeqNum())).containsExactly(fromSeqNum, toSeqNum);
        lastFetchId = fetch.fetchId();
        return lastFetchId;
    }

    private void answerFetch(long fetchId, long nextSeqNum, UnsafeBuffer... items) {
        ByteQueue payload = new ByteQueue(1024);
        Arrays.stream(items).forEach(item -> payload.appendFrame(item, 0, item.capacity()));
        fixture.getLeader()
                .sendMessage(
                        new ResendBatchEncoder(),
                        batch -> batch.fetchId(fetchId)
                                .nextSeqNum(nextSeqNum)
                                .putItems(payload.getBuffer(), 0, payload.getSize()));
    }

    private void refuseFetch(long fetchId, FetchStatus status) {
        fixture.getLeader()
                .sendMessage(
                        new ResendBatchEncoder(),
                        batch -> batch.fetchId(fetchId).status(status));
    }

    private static UnsafeBuffer encodeItem(long seqNum, long reportIndex) {
        UnsafeBuffer report = ScriptedMatcher.encodeReport(reportIndex, "X" + reportIndex, _ -> {});
        return SbeMessages.encodeMessage(
                new ResendItemEncoder(),
                item -> item.seqNum(seqNum).reportIndex(reportIndex).putMessage(report, 0, report.capacity()));
    }
}
