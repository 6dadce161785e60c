package io.holdfast.cli.records;

import io.holdfast.engine.session.SessionNumbering;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.UnclosedEpochDecoder;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The last UnclosedEpoch of each epoch of one session: the numbers under which its trail may lack messages. */
final class UnclosedEpochs {
    private final Map<Integer, UnclosedEpochDecoder> recordsByEpoch = new TreeMap<>();

    /** The epochs that have numbered messages after a seal. A later date has those, so the seal's record stands. */
    private final Set<Integer> continuedEpochs = new HashSet<>();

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

    boolean awaitsAnyRecord() {
        return recordsByEpoch.keySet().stream().anyMatch(this::awaitsRecords);
    }

    Stream<String> describeGaps() {
        return recordsByEpoch.values().stream()
                .filter(record -> record.firstSeqNum() < record.endSeqNum())
                .map(UnclosedEpochs::describeGap);
    }

    private static String describeGap(UnclosedEpochDecoder record) {
        String messages = record.endSeqNum() == SessionNumbering.MAX_SEQ_NUM
                ? "messages from 34=" + record.firstSeqNum() + " on"
                : "reports as 34=" + record.firstSeqNum() + " to " + (record.endSeqNum() - 1);
        String holder = record.storedAtSeal() == Flag.TRUE ? "its journal or a later date" : "its journal";
        return NodeId.ofGateway(record.gatewayIndex()) + " may have sent " + messages
                + (record.awaitsRecords() == Flag.TRUE ? " that only " + holder + " has" : " without a record");
    }
}
