package io.holdfast.records;

import io.holdfast.engine.session.SessionNumbering;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ResponseBlocks;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LateRunDecoder;
import io.holdfast.protocol.sbe.UnclosedEpochDecoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The last UnclosedEpoch of each epoch of one session: the numbers under which its trail may lack messages, or have unsent ones. */
final class UnclosedEpochs {
    private final Map<Integer, UnclosedEpochDecoder> recordsByEpoch = new TreeMap<>();

    /** The epochs that have numbered messages after a seal. A later date has those, so the seal's record stands. */
    private final Set<Integer> continuedEpochs = new HashSet<>();

    /** The number after each epoch's last LateRun. */
    private final Map<Integer, Long> recordedEndSeqNums = new HashMap<>();

    void addLateRun(LateRunDecoder run) {
        recordedEndSeqNums.merge(
                run.sessionEpoch(),
                run.firstSeqNum() + run.reportCount() + listResponses(run).size(),
                Math::max);
    }

    /** Returns the pending notices and rejects of {@code run}. */
    static List<DirectBuffer> listResponses(LateRunDecoder run) {
        if (run.reportCount() > 0) {
            return List.of();
        }
        DirectBuffer body = new UnsafeBuffer();
        run.sbeRewind().wrapBody(body);
        return ResponseBlocks.splitMessages(body);
    }

    /** Tells whether the gateway of {@code run} may have crashed before it wrote the run's first message. */
    boolean mayBeUnsent(LateRunDecoder run) {
        UnclosedEpochDecoder record = recordsByEpoch.get(run.sessionEpoch());
        return record != null && run.firstSeqNum() >= record.firstSeqNum();
    }

    void addRecord(UnclosedEpochDecoder record) {
        UnclosedEpochDecoder previous = recordsByEpoch.get(record.sessionEpoch());
        if (previous != null && previous.storedAtSeal() == Flag.TRUE && record.firstSeqNum() > previous.firstSeqNum()) {
            continuedEpochs.add(record.sessionEpoch());
        } else {
            recordsByEpoch.put(record.sessionEpoch(), record);
        }
    }

    boolean awaitsRecords(int epoch) {
        UnclosedEpochDecoder record = recordsByEpoch.get(epoch);
        return record != null && record.awaitsRecords() == Flag.TRUE && !continuedEpochs.contains(epoch);
    }

    /** Returns the next number at this date's seal of an epoch whose gateway was lost then, unless another has since taken it over. */
    OptionalLong findContinuedSeqNum() {
        return recordsByEpoch.values().stream()
                .filter(record -> record.storedAtSeal() == Flag.TRUE)
                .mapToLong(UnclosedEpochDecoder::firstSeqNum)
                .findFirst();
    }

    boolean awaitsAnyRecord() {
        return recordsByEpoch.keySet().stream().anyMatch(this::awaitsRecords);
    }

    Stream<String> describeGaps() {
        return recordsByEpoch.values().stream()
                .filter(record -> getFirstUnrecordedSeqNum(record) < record.endSeqNum())
                .map(this::describeGap);
    }

    private long getFirstUnrecordedSeqNum(UnclosedEpochDecoder record) {
        return Math.max(record.firstSeqNum(), recordedEndSeqNums.getOrDefault(record.sessionEpoch(), 0L));
    }

    private String describeGap(UnclosedEpochDecoder record) {
        String messages = record.endSeqNum() == SessionNumbering.MAX_SEQ_NUM
                ? "messages from 34=" + getFirstUnrecordedSeqNum(record) + " on"
                : "reports as 34=" + getFirstUnrecordedSeqNum(record) + " to " + (record.endSeqNum() - 1);
        String holder = record.storedAtSeal() == Flag.TRUE ? "its journal or a later date" : "its journal";
        return NodeId.ofGateway(record.gatewayIndex()) + " may have sent " + messages
                + (record.awaitsRecords() == Flag.TRUE ? " that only " + holder + " has" : " without a record");
    }
}
