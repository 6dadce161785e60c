package io.holdfast.gateway.session;

import io.holdfast.gateway.journal.RecordStream;
import java.util.ArrayDeque;

/**
 * One session's untransmitted runs of out-of-turn rejects. A request must follow the runs that refuse an earlier one, because it
 * raises the inbound number past them. It passes the others, so that a continuing flood does not hold it for ever.
 */
final class RefusalBarriers {
    private record Run(long firstSeqNum, long endPosition) {}

    private final RecordStream records;

    /** Both fields ascend. */
    private final ArrayDeque<Run> runs = new ArrayDeque<>();

    RefusalBarriers(RecordStream records) {
        this.records = records;
    }

    /** The stream's last records refuse {@code firstSeqNum} and some later requests. */
    void addRun(long firstSeqNum) {
        removeTransmittedRuns();
        while (!runs.isEmpty() && runs.getLast().firstSeqNum >= firstSeqNum) {
            runs.removeLast();
        }
        runs.add(new Run(firstSeqNum, records.getEndPosition()));
    }

    boolean isRequestBlocked(long seqNum) {
        removeTransmittedRuns();
        return !runs.isEmpty() && runs.getFirst().firstSeqNum < seqNum;
    }

    private void removeTransmittedRuns() {
        while (!runs.isEmpty() && records.isBarrierPassed(runs.getFirst().endPosition)) {
            runs.removeFirst();
        }
    }
}
