package io.holdfast.consensus.recovery;

import io.holdfast.consensus.LogPosition;
import io.holdfast.platform.NodeId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the gateways have reported: the highest commit that any has seen, and the terms that each has fenced. */
public final class ClientWitnesses {
    private static final long UNREGISTERED = -1;

    private final LogPosition position = new LogPosition();
    private final LogPosition report = new LogPosition();
    private long[] fenceTerms = new long[0];
    private BitSet retiredIds = new BitSet();

    public ClientWitnesses(int clientCount) {
        setClients(clientCount, retiredIds);
    }

    /** The count never falls, because a gateway that was once known may have seen a commit. */
    public void setClients(int idCount, BitSet newRetiredIds) {
        int knownCount = fenceTerms.length;
        fenceTerms = Arrays.copyOf(fenceTerms, Math.max(knownCount, idCount));
        Arrays.fill(fenceTerms, knownCount, fenceTerms.length, UNREGISTERED);
        retiredIds = newRetiredIds;
    }

    /** A process that has not registered can raise the position, but cannot tell what its predecessor saw. */
    public void onReport(int clientIndex, long term, long index, long fenceTerm, boolean isRegistered) {
        if (clientIndex >= 0 && clientIndex < fenceTerms.length) {
            position.raiseTo(report.set(term, index));
            fenceTerms[clientIndex] = isRegistered ? fenceTerm : UNREGISTERED;
        }
    }

    public LogPosition getPosition() {
        return position;
    }

    boolean areAllRegistered() {
        return haveAllFenced(0);
    }

    /** Tells whether {@link #getPosition} covers every commit below {@code term} that any gateway will ever accept. */
    boolean haveAllFenced(long term) {
        for (int clientIndex = 0; clientIndex < fenceTerms.length; clientIndex++) {
            if (isUnfenced(clientIndex, term)) {
                return false;
            }
        }
        return retiredIds.nextClearBit(0) < fenceTerms.length;
    }

    /** Returns the names of the gateways that keep {@link #haveAllFenced} false, separated by commas. */
    String formatUnfenced(long term) {
        return IntStream.range(0, fenceTerms.length)
                .filter(clientIndex -> isUnfenced(clientIndex, term))
                .mapToObj(clientIndex -> NodeId.ofGateway(clientIndex).toString())
                .collect(Collectors.joining(", "));
    }

    private boolean isUnfenced(int clientIndex, long term) {
        return fenceTerms[clientIndex] < term && !retiredIds.get(clientIndex);
    }
}
