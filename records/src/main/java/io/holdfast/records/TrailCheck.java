package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.control.operator.StoredMessage;
import java.util.ArrayList;
import java.util.List;

/** Finds where a printed trail may differ from what the broker has received. */
final class TrailCheck {

    private static final int MAX_NAMED_COUNT = 20;

    private final List<TrailAmender> amenders = new ArrayList<>();
    private final List<String> uncertainSeqNums = new ArrayList<>();
    private final List<String> otherDoubts = new ArrayList<>();
    private long unnamedCount;

    void addAmender(TrailAmender amender) {
        amenders.add(amender);
    }

    void addDoubt(String description) {
        otherDoubts.add(description);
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
