package io.holdfast.consensus.raft;

import io.holdfast.platform.NodeId;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the gateways have reported: the highest commit that any has seen, and the terms that each has fenced. */
final class ClientWitnesses {
    private static final long UNREGISTERED = -1;

    private final LogPosition position = new LogPosition();
    private final LogPosition report = new LogPosition();
    private final long[] fenceTerms;

    ClientWitnesses(int clientCount) {
        fenceTerms = new long[clientCount];
        Arrays.fill(fenceTerms, UNREGISTERED);
    }

    /** A process that has not registered can raise the position, but cannot tell what its predecessor saw. */
    void onReport(int clientIndex, long term, long index, long fenceTerm, boolean isRegistered) {
        if (clientIndex >= 0 && clientIndex < fenceTerms.length) {
            position.raiseTo(report.set(term, index));
            fenceTerms[clientIndex] = isRegistered ? fenceTerm : UNREGISTERED;
        }
    }

    LogPosition getPosition() {
        return position;
    }

    boolean areAllRegistered() {
        return haveAllFenced(0);
    }

    /** Tells whether {@link #getPosition} covers every commit below {@code term} that any gateway will ever accept. */
    boolean haveAllFenced(long term) {
        for (long fenceTerm : fenceTerms) {
            if (fenceTerm < term) {
                return false;
            }
        }
        return fenceTerms.length > 0;
    }

    /** Returns the names of the gateways that keep {@link #haveAllFenced} false, separated by commas. */
    String formatUnfenced(long term) {
        return IntStream.range(0, fenceTerms.length)
                .filter(clientIndex -> fenceTerms[clientIndex] < term)
                .mapToObj(clientIndex -> NodeId.ofGateway(clientIndex).toString())
                .collect(Collectors.joining(", "));
    }
}
