package io.holdfast.simulation;

import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.matcher.replica.ChecksumGuard;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/** Sits between a matcher's log and its engine, and checks that all replicas apply the same entry at each index. */
final class ObservedStateMachine implements StateMachine {
    private final StateMachine target;
    private final Long2LongHashMap entryHashes;
    private final ApplyCost cost;
    private boolean isLeader;
    private boolean isStalled;
    private long checkpointIndex;

    /** {@code entryHashes} is shared by all processes of a cluster, and has 0 as its missing value. */
    ObservedStateMachine(StateMachine target, Long2LongHashMap entryHashes, ApplyCost cost) {
        this.cost = cost;
        this.target = target;
        this.entryHashes = entryHashes;
    }

    /** While stalled, committed entries pile up unapplied. */
    void setStalled(boolean isStalled) {
        this.isStalled = isStalled;
    }

    /** Returns the last applied entry at which the replicas compare their report checksums. */
    long getCheckpointIndex() {
        return checkpointIndex;
    }

    @Override
    public boolean applyEntry(long index, long term, long timestampNs, DirectBuffer buffer, int offset, int length) {
        if (isStalled
                || !cost.pollEntry(index, buffer, offset, length, isLeader)
                || !target.applyEntry(index, term, timestampNs, buffer, offset, length)) {
            return false;
        }
        long hash = computeHash(31 * term + timestampNs, buffer, offset, length) | 1;
        long firstHash = entryHashes.put(index, hash);
        if (firstHash != 0 && firstHash != hash) {
            throw new AssertionError(
                    "entry " + index + " of term " + term + " differs from the one that was applied first");
        }
        if (ChecksumGuard.isCheckpoint(buffer, offset, length)) {
            checkpointIndex = index;
        }
        return true;
    }

    @Override
    public boolean hasCapacity() {
        return target.hasCapacity();
    }

    @Override
    public void onRoleChanged(Role role, long term) {
        isLeader = role == Role.LEADER;
        target.onRoleChanged(role, term);
    }

    @Override
    public void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        target.startSnapshot(index, onDurable);
    }

    @Override
    public void retainSnapshot(List<FileExtent> snapshot) {
        target.retainSnapshot(snapshot);
    }

    @Override
    public void discardState(Runnable onDiscarded) {
        target.discardState(onDiscarded);
    }

    @Override
    public void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded) {
        target.loadSnapshot(snapshot, onLoaded);
    }

    @Override
    public void prepareDownload(List<FileExtent> snapshot, Consumer<List<FileExtent>> onPrepared) {
        target.prepareDownload(snapshot, onPrepared);
    }

    @Override
    public void verifySnapshot(
            List<FileExtent> snapshot, List<String> stagedPaths, Consumer<SnapshotCheck> onVerified) {
        target.verifySnapshot(snapshot, stagedPaths, onVerified);
    }

    private static long computeHash(long seed, DirectBuffer buffer, int offset, int length) {
        long hash = seed;
        int position = 0;
        for (; position + Long.BYTES <= length; position += Long.BYTES) {
            hash = Long.rotateLeft(hash, 23) * 1_000_003 + buffer.getLong(offset + position);
        }
        for (; position < length; position++) {
            hash = hash * 1_000_003 + buffer.getByte(offset + position);
        }
        return hash << 1;
    }
}
