package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.operator.StoredMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TrailMergerTest {
    private static final DirectBuffer BODY = new UnsafeBuffer(new byte[0]);

    @Test
    void passesEveryNumberingInOrderAndThenTheUnnumberedReports() {
        List<String> lines = new ArrayList<>();
        TrailMerger merger = new TrailMerger(
                List.of(
                        createRun(2, 1, 3),
                        new TrailMerger.LocalMessage(new StoredMessage(4, 0, false, BODY)),
                        createRun(5, 3, 5),
                        createRun(2, 4, 6)),
                message -> lines.add(message.seqNum() + "=" + message.reportIndex()));

        // Report 1 belongs to an earlier date.
        LongStream.rangeClosed(2, 6).forEach(index -> merger.addReport(index, BODY));
        merger.finishTrail();

        assertThat(lines).containsExactly("3=2", "4=0", "5=3", "6=4", "2=4", "3=5", "0=6");
    }

    private static TrailMerger.Run createRun(long firstSeqNum, long firstIndex, long endIndex) {
        return new TrailMerger.Run(firstSeqNum, firstIndex, endIndex, /* isPossResend= */ false, (byte) 0, 0);
    }
}
