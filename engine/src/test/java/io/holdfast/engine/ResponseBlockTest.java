package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The session's Logon reply has 34=1, and its first report 34=2. */
class ResponseBlockTest {
    private final EngineFixture fixture = new EngineFixture(1);
    private final TestSession session = fixture.addSession("F");

    @BeforeEach
    void sendFirstOrder() {
        session.logOn(PRIMARY);
        session.sendOrders(1);
    }

    @Test
    void resendsEachRejectOfSeveralBlocksUnderItsOwnNumber() {
        session.sendBusinessRejects(3, 100, 1);
        session.sendBusinessRejects(101, 200, 1);
        session.sendOrders(1);
        session.sendWatermark(2, 0);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        assertThat(session.resendAll())
                .hasSize(200)
                .startsWith("2=1")
                .containsSequence(LongStream.rangeClosed(3, 200)
                        .mapToObj(seqNum -> seqNum + "=local")
                        .toList())
                .endsWith("201=2");
    }

    @Test
    void ignoresABlockThatAJournalReplays() {
        session.sendBusinessRejects(3, 5, 1);
        session.sendBusinessRejects(3, 5, 1);
        session.sendBusinessReject(6, 1);

        assertThat(session.resendAll()).containsExactly("2=1", "3=local", "4=local", "5=local", "6=local");
    }

    @Test
    void repeatsOnlyTheUndeliveredRejectsOfABlockAfterEachRenumbering() {
        session.sendBusinessRejects(3, 7, 1);

        renumberUndelivered(/* deliveredSeqNum= */ 4, /* nextSeqNum= */ 2);
        assertThat(session.resendAll()).containsExactly("2=local 5*", "3=local 6*", "4=local 7*");

        renumberUndelivered(/* deliveredSeqNum= */ 2, /* nextSeqNum= */ 1);
        assertThat(session.resendAll()).containsExactly("1=local 6*", "2=local 7*");
    }

    private void renumberUndelivered(long deliveredSeqNum, long nextSeqNum) {
        session.sendRecord(record -> record.reportIndex(1)
                .deliveredReportIndex(1)
                .confirmedReportIndex(1)
                .deliveredSeqNum(deliveredSeqNum)
                .confirmedSeqNum(deliveredSeqNum));
        session.close(1, 1);
        fixture.applyOperatorCommand(TestMessages.encodeSetNumbers(session.sessionId, 0, nextSeqNum));
        session.logOn(PRIMARY);
    }

    @Test
    void keepsABlockAcrossClosesUntilItsLastRejectIsDelivered() {
        session.sendBusinessRejects(3, 5, 1);
        session.sendRecord(record -> record.reportIndex(1)
                .deliveredReportIndex(1)
                .confirmedReportIndex(1)
                .deliveredSeqNum(4)
                .confirmedSeqNum(4));

        for (int count = 0; count < 3; count++) {
            fixture.applyOperatorCommand(TestMessages.encodeCloseDay(0));
            fixture.finishBackgroundWork();
        }

        assertThat(session.resendAll()).contains("5=local");
    }
}
