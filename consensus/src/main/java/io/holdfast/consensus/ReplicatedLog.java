package io.holdfast.consensus;

import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.Agent;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.link.LinkHandler;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A log that commits an entry once a majority has fsynced it. Every method runs on one event loop. The log
 * dials the matchers that it must; the owner listens and routes each accepted matcher link to this handler.
 */
public interface ReplicatedLog extends Agent, LinkHandler {
    int MAX_ENTRY_LENGTH = 256 * 1024;
    int NO_NODE = -1;

    /** A forced recovery raises the term by more than this, and a log that is so many terms behind may precede one. */
    long MIN_RECOVERY_TERM_STEP = 1_000_000;

    long NO_TIME = 0;

    /** The highest term that a gateway may report. Terms that rise from there cannot overflow. */
    long MAX_TERM = 1L << 62;

    /**
     * Appends one entry, stamped with the {@linkplain #getAgreedTimeNs agreed time}. Returns false if this replica is
     * not elected, is handing over, has no agreed time, or has too many uncommitted bytes.
     */
    boolean propose(DirectBuffer buffer, int offset, int length);

    Role getRole();

    long getTerm();

    /** Returns the leader's matcher index, or {@link #NO_NODE}. */
    int getLeaderIndex();

    /** Returns the last entry of this replica's log, which after a successful {@link #propose} is the proposed one. */
    long getLastIndex();

    long getCommitIndex();

    /** Returns the term of the entry at {@link #getCommitIndex}. */
    long getCommitTerm();

    long getAppliedIndex();

    /** Returns the last entry that this replica has fsynced. */
    long getDurableIndex();

    /** Returns for how long this replica's oldest unfinished log write has waited, or 0 if there is none. */
    long getWriteAgeNs();

    /** Returns the latest epoch time that a majority's clocks have reached, or {@link #NO_TIME} if it is unknown. */
    long getAgreedTimeNs();

    /** Tells the other members of a clock step that the log may lack, until the next call. */
    default void announceClockStep(SkippedInterval step) {}

    /** Returns the latest step that another member announces, or {@link SkippedInterval#NONE}. */
    default SkippedInterval findPeerClockStep() {
        return SkippedInterval.NONE;
    }

    /** Returns how far this replica's wall clock is ahead of the agreed time, or 0 if that is unknown. */
    long getClockSkewNs();

    /** Returns a sentence that names the nodes or the command without which this replica cannot serve, or null. */
    @Nullable
    String findWaitReason();

    /** Hands leadership to {@code targetIndex}, or for {@link #NO_NODE} to the best follower. */
    boolean transferLeadership(int targetIndex);

    /** Reports how many gateways this replica reaches both ways. A leader yields to a follower that reaches more. */
    void setReachableClientCount(int clientCount);

    /** Reports the longest round trip to a reachable gateway, which is part of this replica's cost as a leader. */
    default void setClientDelayNs(long delayNs) {}

    /** Returns the silence after which this replica now suspects a leader, or 0 if the implementation does not tell. */
    default long getFailureTimeoutNs() {
        return 0;
    }

    /** Returns the recent round trip to {@code member}, or the age of an unanswered message if that is more. */
    default long getRoundTripNs(int member) {
        return 0;
    }

    /** Returns how often this replica has handed over, or voted to replace a running leader, for {@code reason}. */
    default long getTransferCount(TransferReason reason) {
        return 0;
    }

    /** Returns how many elections for {@code cause} this replica has won. */
    default long getLeaderChangeCount(ElectionCause cause) {
        return 0;
    }

    default boolean isWritingSnapshot() {
        return false;
    }

    /** Sets who learns of each handover that this replica starts, and of each election that it wins. */
    default void setLeaderChangeListener(Consumer<LeaderChange> listener) {}

    /** Returns the last entry that a quorum has applied, as far as this leader knows. Only reachable members that serve count. */
    default long getQuorumAppliedIndex() {
        return getAppliedIndex();
    }

    /** Returns the set of the members that follow this leader, have caught up and can write, itself included, or 0. */
    default int getHealthySet() {
        return 0;
    }

    /** Tells whether the latest leader has designated this member to follow it. */
    default boolean isSuccessor() {
        return false;
    }

    /** Replaces the gateways that the recovery gate waits for by those below {@code idCount} that are not retired. */
    default void setClients(int idCount, BitSet retiredIds) {}

    /** Reports for how long the state machine has waited for one read. A replica whose disk is stalled does not lead. */
    default void setReadStallNs(long stallNs) {}

    /** Reports the recent part of the time in which the state machine had an entry to apply. */
    default void setUtilizationPercent(int percent) {}

    /**
     * Reports the highest committed entry that a gateway has seen, for the recovery gate.
     *
     * @param fenceTerm the gateway accepts no further commit of a lower term
     * @param isRegistered whether the entry is at or after the registration of the gateway's current process
     */
    void onClientWitness(int clientIndex, long term, long index, long fenceTerm, boolean isRegistered);

    /**
     * Tells whether a committed entry may be confirmed to a client that is no gateway. One old disk cannot lose it once a
     * gateway has seen it, or more than a bare majority holds it.
     */
    default boolean isConfirmable(long index) {
        return true;
    }

    /** Returns the handler of the learners' links. It throws MalformedMessageException, at which the owner closes the link. */
    default LinkHandler getLearnerHandler() {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " serves no learners");
    }

    /** Takes an operator's statement that this replica's disk was not restored. It holds until the process ends. */
    default void confirmDisk() {}

    /**
     * Opens the recovery gate on an operator's command, which accepts the loss of entries that only absent disks hold.
     * A log that a member has reported to this process is given up only by a second call.
     *
     * @param reachedSet the members that the command has reached, whose logs this replica learns before it votes
     */
    void forceRecovery(int reachedSet);

    /**
     * Moves a recovering replica, or a leader that reaches no gateway, to {@code minTerm} unless it is there already. A
     * leader steps down for that, so its successor must be asked to {@link #recordDataLoss}.
     */
    default void raiseRecoveryTerm(long minTerm) {}

    /** The members that get the same positive {@code commandId} record one loss. */
    default void forceRecovery(int reachedSet, long commandId) {
        forceRecovery(reachedSet);
    }

    /**
     * Appends {@link StateMachine#createDataLossEntry} on a leader that old disks have elected without being forced. It does
     * nothing while a gateway is reachable, or if this term has that entry already.
     *
     * @param lastClientEntryTimeNs that of the last entry that a gateway caused, or 0 if none follows the snapshot. The later
     *     entries may have been written after the disks were restored.
     */
    default void recordDataLoss(long lastClientEntryTimeNs) {}

    /** Makes a snapshot due now instead of at the next size threshold. */
    void requestSnapshot();

    /** Asks {@code member} for a later snapshot, because the state lacks data for its next entry that no peer supplies. */
    default void requestStateReplacement(int member) {}

    /** Tells whether this member restores a snapshot, and knows of no member that has recovered. */
    default boolean isClusterRestarting() {
        return false;
    }

    /**
     * Returns the current snapshot if it reaches {@code minIndex}, and otherwise requests one. While the calls repeat, its
     * files stay as they do for a member's download.
     */
    default Optional<Snapshot> leaseSnapshot(long minIndex) {
        return Optional.empty();
    }

    /** Returns a sentence that names a damaged file which no peer has repaired yet, or null. */
    default @Nullable String getDamage() {
        return null;
    }

    /** Returns the counts of checked, damaged and repaired log data. */
    default ScrubCounters getScrubCounters() {
        return new ScrubCounters();
    }

    /** Starts to report durations, if this implementation measures them. */
    default void setTimers(LogTimers timers) {}
}
