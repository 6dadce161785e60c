package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.operator.StoredMessage;
import io.holdfast.engine.session.SessionNumbering;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.LateRunEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.UnclosedEpochEncoder;
import io.holdfast.protocol.sbe.UnsentRangeEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A line is "seqNum=reportIndex". */
class TrailAmenderTest {
    private static final DirectBuffer BODY = new UnsafeBuffer(new byte[0]);

    private final TrailAmender amender = new TrailAmender();

    @Test
    void insertsLateRunsByEpochWithoutTheirUnsentNumbers() {
        addLateRun(/* epoch= */ 2, /* nextRunIndex= */ 2, 103, 4, 1);
        addLateRun(/* epoch= */ 1, /* nextRunIndex= */ 1, 3, 2, 1);
        addLateRun(/* epoch= */ 1, /* nextRunIndex= */ 1, 4, 3, 0);
        addLateRun(/* epoch= */ 1, /* nextRunIndex= */ 1, 5, 3, 1);
        addAmendment(beginUnsentRange(5, 6).lateEpoch(1).buffer());

        assertThat(readLines(
                        createMessage(2, 1, 0),
                        createMessage(101, 2, 1),
                        createMessage(102, 3, 1),
                        new StoredMessage(0, 4, false, BODY),
                        new StoredMessage(0, 5, false, BODY)))
                .containsExactly("2=1", "3=2", "4=0", "101=2", "102=3", "103=4", "0=5");
    }

    @Test
    void doubtsRepeatedResponseUnlessItsFirstNumberWasUnsent() {
        StoredMessage repeat = new StoredMessage(2, 0, /* isPossResend= */ true, 1, BODY);
        StoredMessage unsent = createMessage(0, 0, 0);
        assertThat(readLines(unsent, repeat)).containsExactly("2=0");
        assertThat(amender.isInDoubt(repeat)).isFalse();

        assertThat(readLines(createMessage(4, 0, 0), repeat)).containsExactly("4=0", "2=0");
        assertThat(amender.isInDoubt(repeat)).isTrue();
    }

    @Test
    void namesLateRunOnlyIfNoReportCanBeMatchedToIt() {
        addLateRun(/* epoch= */ 1, /* nextRunIndex= */ 0, 2, 1, 1);
        assertThat(amender.describeGaps()).isEmpty();

        amender.markUnindexedReports();

        assertThat(amender.describeGaps()).singleElement().asString().contains("from 34=2 on");
    }

    @Test
    void doubtsLateResponsesOnlyWithinTheirUnclosedEpoch() {
        addLateRun(/* epoch= */ 1, /* nextRunIndex= */ 0, 2, 1, 0);
        addAmendment(beginUnclosedEpoch(2).endSeqNum(3).buffer());
        addLateRun(/* epoch= */ 2, /* nextRunIndex= */ 0, 102, 1, 0);
        addAmendment(beginUnclosedEpoch(103).sessionEpoch(2).endSeqNum(103).buffer());
        List<String> lines = new ArrayList<>();

        amender.readMessages(_ -> {}, message -> lines.add(message.seqNum() + " " + amender.isInDoubt(message)));

        assertThat(lines).containsExactly("2 true", "102 false");
        assertThat(amender.describeGaps()).isEmpty();
    }

    @Test
    void ignoresUnclosedEpochOfPreviousDaysSeal() {
        amender.addAmendment(encodeUnclosedEpoch(2, /* isStoredAtSeal= */ true), 0, /* isOfDay= */ true);

        assertThat(amender.describeGaps()).isEmpty();
    }

    @Test
    void keepsDoubtOfSealIfEpochNumberedMessagesBeforeItsTakeover() {
        addSealAndTakeover(/* takeoverSeqNum= */ 5);

        assertThat(amender.describeGaps()).singleElement().asString().contains("34=2 on", "a later date");
        assertThat(amender.awaitsAmendments()).isFalse();
    }

    @Test
    void endsDoubtOfSealIfLateRunsContinueItsNumber() {
        addSealAndTakeover(/* takeoverSeqNum= */ 2);

        assertThat(amender.describeGaps()).isEmpty();
    }

    /** The seal is at 34=2. The takeover and the gateway's closing record follow on the next date. */
    private void addSealAndTakeover(long takeoverSeqNum) {
        amender.addAmendment(encodeUnclosedEpoch(2, /* isStoredAtSeal= */ true), 0, /* isOfDay= */ false);
        amender.markSealed();
        amender.addAmendment(encodeUnclosedEpoch(takeoverSeqNum, /* isStoredAtSeal= */ false), 0, /* isOfDay= */ false);
        amender.addAmendment(beginUnclosedEpoch(6).endSeqNum(6).buffer(), 0, /* isOfDay= */ false);
    }

    private static DirectBuffer encodeUnclosedEpoch(long firstSeqNum, boolean isStoredAtSeal) {
        return beginUnclosedEpoch(firstSeqNum)
                .endSeqNum(SessionNumbering.MAX_SEQ_NUM)
                .awaitsRecords(Messages.toFlag(true))
                .storedAtSeal(Messages.toFlag(isStoredAtSeal))
                .buffer();
    }

    private static UnclosedEpochEncoder beginUnclosedEpoch(long firstSeqNum) {
        return new UnclosedEpochEncoder()
                .wrapAndApplyHeader(new UnsafeBuffer(new byte[128]), 0, new MessageHeaderEncoder())
                .sessionEpoch(1)
                .firstSeqNum(firstSeqNum);
    }

    @Test
    void passesReportWithoutNumberOnlyIfNoneOfItsNumbersWasSent() {
        addAmendment(beginUnsentRange(2, 6).firstRunIndex(1).endRunIndex(3).buffer());

        assertThat(readLines(
                        createMessage(2, 1, 0),
                        createMessage(2, 1, 1),
                        createMessage(3, 2, 1),
                        createMessage(4, 3, 1),
                        createMessage(5, 0, 2),
                        createMessage(2, 2, 3),
                        createMessage(0, 4, 4),
                        new StoredMessage(0, 5, false, BODY)))
                .containsExactly("2=1", "2=2", "0=3", "0=4", "0=5");
    }

    private List<String> readLines(StoredMessage... history) {
        List<String> lines = new ArrayList<>();
        amender.readMessages(
                List.of(history)::forEach, message -> lines.add(message.seqNum() + "=" + message.reportIndex()));
        return lines;
    }

    private void addLateRun(int epoch, int nextRunIndex, long firstSeqNum, long firstReportIndex, long reportCount) {
        addAmendment(new LateRunEncoder()
                .wrapAndApplyHeader(new UnsafeBuffer(new byte[64]), 0, new MessageHeaderEncoder())
                .sessionEpoch(epoch)
                .nextRunIndex(nextRunIndex)
                .firstSeqNum(firstSeqNum)
                .firstReportIndex(firstReportIndex)
                .reportCount(reportCount)
                .buffer());
    }

    private void addAmendment(DirectBuffer message) {
        amender.addAmendment(message, /* sessionId= */ 0, /* isOfDay= */ true);
    }

    private static UnsentRangeEncoder beginUnsentRange(long firstSeqNum, long endSeqNum) {
        return new UnsentRangeEncoder()
                .wrapAndApplyHeader(new UnsafeBuffer(new byte[64]), 0, new MessageHeaderEncoder())
                .firstSeqNum(firstSeqNum)
                .endSeqNum(endSeqNum);
    }

    private static StoredMessage createMessage(long seqNum, long reportIndex, int runIndex) {
        return new StoredMessage(seqNum, reportIndex, /* isPossResend= */ false, runIndex, BODY);
    }
}
