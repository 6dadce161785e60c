package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.control.operator.StoredMessage;
import java.util.ArrayList;
import java.util.List;

/** Finds where a printed trail may differ from what the broker has received. */
final class TrailCheck {
    /** The default of the releases before cluster version 4, which is below the current one. */
    private static final long VERSION_3_SEQUENCE_LEASE = 1 << 22;

    private static final int MAX_NAMED_COUNT = 20;

    private final List<TrailAmender> amenders = new ArrayList<>();
    private final List<String> uncertainSeqNums = new ArrayList<>();
    private final List<String> otherDoubts = new ArrayList<>();
    private long unnamedCount;

    /** Of the last numbered message if that has no run index, as before cluster version 4, and otherwise 0. */
    private long lastUnindexedSeqNum;

    void addAmender(TrailAmender amender) {
        amenders.add(amender);
    }

    void addDoubt(String description) {
        otherDoubts.add(description);
    }

    /** Takes every message in order. Before cluster version 4, a skipped lease is the only record of a takeover. */
    void addMessage(StoredMessage message) {
        if (message.seqNum() == 0) {
            return;
        }
        if (lastUnindexedSeqNum != 0 && message.seqNum() - lastUnindexedSeqNum >= VERSION_3_SEQUENCE_LEASE) {
            addDoubt("a gateway may have sent messages from 34=" + (lastUnindexedSeqNum + 1) + " on without a record");
        }
        lastUnindexedSeqNum = message.runIndex() < 0 ? message.seqNum() : 0;
    }

    void addPrintedMessage(StoredMessage message) {
        if (amenders.stream().noneMatch(amender -> amender.isInDoubt(message))) {
            return;
        }
        if (uncertainSeqNums.size() < MAX_NAMED_COUNT) {
            uncertainSeqNums.add(Long.toString(message.seqNum()));
        } else {
            unnamedCount++;
        }
    }

    /** Fails the command, after its output, if a message may be missing or may not have gone out. */
    void requireExactTrail() {
        List<String> doubts = new ArrayList<>(
                amenders.stream().flatMap(TrailAmender::describeGaps).toList());
        if (!uncertainSeqNums.isEmpty()) {
            doubts.add("the broker may not have got 34=" + String.join(", ", uncertainSeqNums)
                    + (unnamedCount == 0 ? "" : " and " + unnamedCount + " more")
                    + " under the first number printed for each");
        }
        doubts.addAll(otherDoubts);
        if (!doubts.isEmpty()) {
            throw new CommandException("the trail is in doubt: " + String.join("; ", doubts));
        }
    }
}
