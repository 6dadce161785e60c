package io.holdfast.cli.records;

import io.holdfast.engine.session.SessionNumbering;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.UnclosedEpochDecoder;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The last UnclosedEpoch of each epoch of one session: the numbers under which its trail may lack messages. */
final class UnclosedEpochs {
    private final Map<Integer, UnclosedEpochDecoder> recordsByEpoch = new TreeMap<>();

    void addRecord(UnclosedEpochDecoder record) {
        recordsByEpoch.put(record.sessionEpoch(), record);
    }

    boolean awaitsRecords(int epoch) {
        UnclosedEpochDecoder record = recordsByEpoch.get(epoch);
        return record != null && record.awaitsRecords() == Flag.TRUE;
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
        return NodeId.ofGateway(record.gatewayIndex()) + " may have sent " + messages
                + (record.awaitsRecords() == Flag.TRUE ? " that only its journal has" : " without a record");
    }
}
