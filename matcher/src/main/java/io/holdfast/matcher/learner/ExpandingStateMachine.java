package io.holdfast.matcher.learner;

import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.matcher.channel.EntryCodec;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Decompresses the log's entries for a learner's replica. */
final class ExpandingStateMachine implements StateMachine {
    private final StateMachine replica;
    private final EntryCodec codec = new EntryCodec();

    /** The commands of the entry that the replica has begun, or null. */
    private @Nullable DirectBuffer unfinishedEntry;

    ExpandingStateMachine(StateMachine replica) {
        this.replica = replica;
    }

    @Override
    public boolean applyEntry(long index, long term, long timestampNs, DirectBuffer buffer, int offset, int length) {
        DirectBuffer entry = unfinishedEntry != null && EntryCodec.isCompressed(buffer, offset, length)
                ? unfinishedEntry
                : codec.expandEntry(buffer, offset, length);
        boolean isFinished = replica.applyEntry(index, term, timestampNs, entry, 0, entry.capacity());
        unfinishedEntry = isFinished ? null : entry;
        return isFinished;
    }

    /** A compressed entry is rare, and its preview would decompress it twice. */
    @Override
    public boolean previewEntry(long index, DirectBuffer buffer, int offset, int length) {
        return !EntryCodec.isCompressed(buffer, offset, length) && replica.previewEntry(index, buffer, offset, length);
    }

    @Override
    public boolean hasCapacity() {
        return replica.hasCapacity();
    }

    @Override
    public void onRoleChanged(Role role, long term) {
        replica.onRoleChanged(role, term);
    }

    @Override
    public void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        replica.startSnapshot(index, onDurable);
    }

    @Override
    public void retainSnapshot(List<FileExtent> snapshot) {
        replica.retainSnapshot(snapshot);
    }

    @Override
    public void discardState(Runnable onDiscarded) {
        unfinishedEntry = null;
        replica.discardState(onDiscarded);
    }

    @Override
    public void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded) {
        unfinishedEntry = null;
        replica.loadSnapshot(snapshot, onLoaded);
    }

    @Override
    public void prepareDownload(List<FileExtent> snapshot, Consumer<List<FileExtent>> onPrepared) {
        replica.prepareDownload(snapshot, onPrepared);
    }

    @Override
    public void verifySnapshot(
            List<FileExtent> snapshot, List<String> stagedPaths, Consumer<SnapshotCheck> onVerified) {
        replica.verifySnapshot(snapshot, stagedPaths, onVerified);
    }
}
