package io.holdfast.consensus.recovery;

import io.holdfast.platform.Membership;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * An exhaustive model of elections, commits, the recovery gate, one stale disk and two replacements whose predecessors never stop.
 * A step is one process's exchange with any set of others, so every partition is covered. A log is the term of its last entry.
 * journal/decisions/fencing.md lists what is abstracted.
 */
final class FencingModel {
    static final String LOST_ENTRY = "a leader lacks a confirmed entry";
    static final String TWO_LEADERS = "a term has two leaders";
    static final String FENCED_VOTER = "a fenced process is part of a quorum";

    private static final int REPLACEMENT_COUNT = 2;

    /** What a mutation of the model can turn off. */
    enum Rule {
        /** A node refuses a matcher that it knows to be replaced. */
        REFUSE_REPLACED_PEER,
        /** Matchers pass on all generations that they know. */
        EXCHANGE_GENERATIONS,
        /** A gateway refuses a matcher that knows fewer generations than it does. */
        GATEWAY_REFUSES_OUTDATED_MATCHER,
        /** The command succeeds only if a gateway, or more than a bare majority, has stored the generation. */
        COMMAND_NEEDS_GATEWAY_OR_SPARE,
        /** A restarted matcher needs a quorum without itself, or the gateway. */
        GATE_ASSUMES_STALE_DISK,
        /** The promise of replace-matcher is an invariant, beside the two of Raft. */
        CHECK_COMMAND_PROMISE
    }

    /** The first replacement is that of slot 0. */
    record Bounds(int slotCount, int secondReplacedSlot, int electionCount, int commitCount) {}

    private enum Gate {
        EMPTY,
        EMPTY_WITH_EVIDENCE,
        STALE,
        STALE_WITH_EVIDENCE,
        OPEN
    }

    /** Bit {@code n} of {@code knownSet} stands for the generation of replacement {@code n}. */
    private record Voter(Gate gate, int term, int log, int requiredLog, int knownSet, boolean isLeader) {
        Voter learnGenerations(int newKnownSet) {
            return new Voter(gate, term, log, requiredLog, knownSet | newKnownSet, isLeader);
        }

        boolean hasEvidence() {
            return gate != Gate.EMPTY && gate != Gate.STALE;
        }

        boolean isIntact() {
            return gate != Gate.EMPTY && gate != Gate.EMPTY_WITH_EVIDENCE;
        }

        @SuppressWarnings("EnumOrdinal")
        int encodeBits() {
            return (gate.ordinal() << 26)
                    | (term << 20)
                    | (log << 14)
                    | (requiredLog << 8)
                    | (knownSet << 4)
                    | (isLeader ? 1 : 0);
        }
    }

    private static final class State {
        /** The original process of each slot, and then the replacements. */
        Voter[] voters;

        int electedTermSet;
        int commitCount;
        int confirmedLog;
        int gatewayFenceTerm;
        int gatewayKnownSet;
        boolean hasStaleDisk;

        @Nullable
        State previous;

        State(Voter[] voters) {
            this.voters = voters;
        }

        State copyState() {
            State copy = new State(voters.clone());
            copy.electedTermSet = electedTermSet;
            copy.commitCount = commitCount;
            copy.confirmedLog = confirmedLog;
            copy.gatewayFenceTerm = gatewayFenceTerm;
            copy.gatewayKnownSet = gatewayKnownSet;
            copy.hasStaleDisk = hasStaleDisk;

            copy.previous = this;
            return copy;
        }

        String formatTrace() {
            return (previous == null ? "" : previous.formatTrace()) + "\n" + Arrays.toString(voters) + " confirmedLog="
                    + confirmedLog + " gatewayFenceTerm=" + gatewayFenceTerm + " gatewayKnownSet=" + gatewayKnownSet;
        }
    }

    private final Bounds bounds;
    private final Set<Rule> rules;
    private final Membership membership;
    /** Every set of processes that covers a quorum of the slots, each once, by ascending highest process. */
    private final List<int[]> quorums;

    private final LongHashSet fingerprints = new LongHashSet();

    FencingModel(Bounds bounds, Set<Rule> rules) {
        this.bounds = bounds;
        this.rules = rules;
        membership = new Membership(bounds.slotCount());
        quorums = IntStream.range(1, 1 << (bounds.slotCount() + REPLACEMENT_COUNT))
                .mapToObj(processSet ->
                        BitSet.valueOf(new long[] {processSet}).stream().toArray())
                .filter(members -> Integer.bitCount(toSlotSet(members)) == members.length
                        && membership.isQuorum(toSlotSet(members)))
                .toList();
    }

    /** Returns the count of distinct states, or throws AssertionError with the violated invariant. */
    int exploreStates() {
        visitState(new State(IntStream.range(0, bounds.slotCount())
                .mapToObj(_ -> createVoter(Gate.OPEN, 0))
                .toArray(Voter[]::new)));
        return fingerprints.size();
    }

    private void visitState(State state) {
        if (!fingerprints.add(computeFingerprint(state))) {
            return;
        }
        for (int[] members : quorums) {
            if (members[members.length - 1] >= state.voters.length) {
                break;
            }
            replaceMatcher(state, members);
            for (int process : members) {
                gatherEvidence(state, process, members);
                electLeader(state, process, members);
                commitEntry(state, process, members);
            }
        }
        for (int process = 0; process < state.voters.length && !state.hasStaleDisk; process++) {
            restoreStaleDisk(state, process);
        }
    }

    /** The command reaches a quorum of the other slots, at their current addresses, and may reach the gateway. */
    private void replaceMatcher(State state, int[] reached) {
        int replacement = state.voters.length;
        int generationBit = 1 << (replacement - bounds.slotCount());
        if (replacement == bounds.slotCount() + REPLACEMENT_COUNT
                || Arrays.stream(reached)
                        .anyMatch(member ->
                                getSlot(member) == getSlot(replacement) || isReplaced(member, generationBit - 1))) {
            return;
        }
        State next = state.copyState();
        next.voters = Arrays.copyOf(state.voters, replacement + 1);
        next.voters[replacement] = createVoter(Gate.EMPTY, generationBit);
        for (int member : reached) {
            next.voters[member] = next.voters[member].learnGenerations(generationBit);
        }
        if (!rules.contains(Rule.COMMAND_NEEDS_GATEWAY_OR_SPARE) || membership.isQuorumWithout(toSlotSet(reached), 1)) {
            visitState(next);
        }
        next.gatewayKnownSet |= generationBit;
        visitState(next);
    }

    /** The oldest possible image, under an outdated cluster.toml.  */
    private void restoreStaleDisk(State state, int process) {
        State next = state.copyState();
        next.voters[process] =
                createVoter(Gate.STALE, process < bounds.slotCount() ? 0 : 1 << (process - bounds.slotCount()));
        next.hasStaleDisk = true;

        visitState(next);
    }

    private void gatherEvidence(State state, int process, int[] members) {
        State next = state.voters[process].hasEvidence() ? null : openLinks(state, process, members);
        if (next == null) {
            return;
        }
        int intactSet = 0;
        int restartedCount = 0;
        int term = 0;
        int requiredLog = 0;
        for (int member : members) {
            Voter voter = next.voters[member];
            intactSet |= voter.isIntact() ? Membership.toSet(getSlot(member)) : 0;
            restartedCount += voter.isIntact() && voter.gate() != Gate.OPEN ? 1 : 0;
            term = Math.max(term, voter.term());
            requiredLog = Math.max(requiredLog, voter.log());
        }
        if (!membership.isQuorumWithout(intactSet, rules.contains(Rule.GATE_ASSUMES_STALE_DISK) ? restartedCount : 0)) {
            if (!membership.isQuorum(intactSet) || !tryLinkGateway(next, process)) {
                return;
            }
            term = Math.max(term, bounds.electionCount() + next.gatewayFenceTerm + 1);
            next.gatewayFenceTerm = term;
            requiredLog = Math.max(requiredLog, next.confirmedLog);
        }
        Voter own = next.voters[process];
        next.voters[process] = new Voter(
                own.isIntact() ? Gate.STALE_WITH_EVIDENCE : Gate.EMPTY_WITH_EVIDENCE,
                term,
                own.log(),
                requiredLog,
                own.knownSet(),
                /* isLeader= */ false);
        visitState(next);
    }

    private void electLeader(State state, int candidate, int[] members) {
        Voter own = state.voters[candidate];
        if (Integer.bitCount(state.electedTermSet) == bounds.electionCount()) {
            return;
        }
        int term = 0;
        for (int member : members) {
            Voter voter = state.voters[member];
            if (!voter.hasEvidence() || Math.max(voter.log(), voter.requiredLog()) > own.log()) {
                return;
            }
            term = Math.max(term, voter.term() + 1);
        }
        State next = openLinks(state, candidate, members);
        if (next == null) {
            return;
        }
        checkPromise(state, members);
        checkInvariant(next, term <= state.confirmedLog || own.log() >= state.confirmedLog, LOST_ENTRY);
        checkInvariant(next, (state.electedTermSet & (1 << term)) == 0, TWO_LEADERS);
        next.electedTermSet |= 1 << term;
        for (int member : members) {
            Voter voter = next.voters[member];
            next.voters[member] = new Voter(
                    voter.gate(), term, voter.log(), voter.requiredLog(), voter.knownSet(), member == candidate);
        }
        visitState(next);
    }

    /** The gateway may or may not see the commit, and only then confirms it to a broker. */
    private void commitEntry(State state, int leader, int[] members) {
        int term = state.voters[leader].term();
        if (!state.voters[leader].isLeader()
                || state.commitCount == bounds.commitCount()
                || Arrays.stream(members)
                        .anyMatch(
                                member -> !state.voters[member].hasEvidence() || state.voters[member].term() > term)) {
            return;
        }
        State next = openLinks(state, leader, members);
        if (next == null) {
            return;
        }
        checkPromise(state, members);
        next.commitCount++;
        for (int member : members) {
            next.voters[member] = new Voter(Gate.OPEN, term, term, 0, next.voters[member].knownSet(), member == leader);
        }
        visitState(next);
        if (term >= next.gatewayFenceTerm && tryLinkGateway(next, leader)) {
            checkInvariant(next, state.electedTermSet >> (term + 1) == 0, LOST_ENTRY);
            next.confirmedLog = term;
            visitState(next);
        }
    }

    /** Returns null if a link is refused or closed. A member learns only what {@code process} knew beforehand. */
    private @Nullable State openLinks(State state, int process, int[] members) {
        State next = state.copyState();
        for (int member : rules.contains(Rule.EXCHANGE_GENERATIONS) ? members : new int[0]) {
            next.voters[member] = next.voters[member].learnGenerations(state.voters[process].knownSet());
            next.voters[process] = next.voters[process].learnGenerations(state.voters[member].knownSet());
        }
        for (int member : members) {
            if (isRefused(member, next.voters[process].knownSet())
                    || isRefused(process, next.voters[member].knownSet())) {
                return null;
            }
        }
        return next;
    }

    private boolean tryLinkGateway(State state, int process) {
        int knownSet = state.voters[process].knownSet();
        if (isRefused(process, state.gatewayKnownSet)
                || (rules.contains(Rule.GATEWAY_REFUSES_OUTDATED_MATCHER)
                        && (state.gatewayKnownSet & ~knownSet) != 0)) {
            return false;
        }
        state.gatewayKnownSet |= knownSet;
        return true;
    }

    private boolean isRefused(int process, int knownSet) {
        return rules.contains(Rule.REFUSE_REPLACED_PEER) && isReplaced(process, knownSet);
    }

    private boolean isReplaced(int process, int knownSet) {
        for (int index = 0; index < REPLACEMENT_COUNT; index++) {
            int replacement = bounds.slotCount() + index;
            if ((knownSet & (1 << index)) != 0 && replacement > process && getSlot(replacement) == getSlot(process)) {
                return true;
            }
        }
        return false;
    }

    private void checkPromise(State state, int[] quorum) {
        for (int member : quorum) {
            checkInvariant(
                    state,
                    !rules.contains(Rule.CHECK_COMMAND_PROMISE)
                            || !isReplaced(member, (1 << (state.voters.length - bounds.slotCount())) - 1),
                    FENCED_VOTER);
        }
    }

    private int getSlot(int process) {
        return process < bounds.slotCount() ? process : (process - bounds.slotCount()) * bounds.secondReplacedSlot();
    }

    private int toSlotSet(int[] members) {
        int slotSet = 0;
        for (int member : members) {
            slotSet |= Membership.toSet(getSlot(member));
        }
        return slotSet;
    }

    /** The slots that are never replaced are symmetric, so their order does not count. */
    private long computeFingerprint(State state) {
        int[] values = Arrays.stream(state.voters).mapToInt(Voter::encodeBits).toArray();
        Arrays.sort(values, bounds.secondReplacedSlot() + 1, bounds.slotCount());
        long fingerprint = ((long) state.electedTermSet << 32)
                | (state.commitCount << 24)
                | (state.confirmedLog << 16)
                | (state.gatewayFenceTerm << 8)
                | (state.gatewayKnownSet << 4)
                | (state.hasStaleDisk ? 1 : 0);
        for (int value : values) {
            fingerprint = new SplittableRandom(fingerprint).nextLong() + value;
        }
        return fingerprint;
    }

    private static Voter createVoter(Gate gate, int knownSet) {
        return new Voter(gate, 0, 0, 0, knownSet, /* isLeader= */ false);
    }

    private static void checkInvariant(State state, boolean holds, String violation) {
        if (!holds) {
            throw new AssertionError(violation + " after these states:" + state.formatTrace());
        }
    }
}
