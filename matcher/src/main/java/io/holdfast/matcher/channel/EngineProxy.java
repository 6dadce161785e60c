package io.holdfast.matcher.channel;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.ring.MessageRing;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The engine as the consensus loop sees it. Each call becomes a message, and none waits for the engine loop. */
public final class EngineProxy implements StateMachine {
    /** A follower's engine blocks between batches of entries, so that the leader's threads get the cores. */
    private static final long FOLLOWER_WAKE_UP_INTERVAL_NS = 500_000;

    /** Receives events on the consensus loop. */
    public interface Listener {
        void onRoleChanged(Role role);

        void onProposal(long term, long entryNumber, DirectBuffer buffer, int offset, int length);
    }

    private final UnsafeBuffer pair = new UnsafeBuffer(new byte[LogChannel.PAIR_LENGTH]);
    private final UnsafeBuffer entryHeader = new UnsafeBuffer(new byte[LogChannel.ENTRY_HEADER_LENGTH]);
    private final Environment environment;
    private final EntryCodec codec = new EntryCodec();
    private final LogChannel channel;
    private final MessageRing.Reader reader;
    private final int maxQueuedBytes;

    // Only the tasks that run on the engine loop use these.
    private final EntryQueue entries;
    private final StateMachine target;

    private @Nullable Listener listener;
    private Role role = Role.RECOVERING;
    private long minRecoveryTimeNs;
    private long sentCount;
    private long sentBytes;
    private long finishedCount;
    private long finishedBytes;
    private long sentCommitIndex;
    private long nextWakeUpNs = Long.MIN_VALUE;

    EngineProxy(
            Environment environment, LogChannel channel, int maxQueuedBytes, EntryQueue entries, StateMachine target) {
        this.environment = environment;
        this.channel = channel;
        this.maxQueuedBytes = maxQueuedBytes;
        this.entries = entries;
        this.target = target;
        reader = channel.toLog.createReader((_, buffer, offset, length) -> onProposal(buffer, offset, length));
    }

    /** Call it once, before the log runs. */
    public void attachLog(ReplicatedLog log, Listener newListener) {
        channel.setLog(log);
        listener = newListener;
    }

    /** Reads the engine's progress, proposals and callbacks, and returns the work done. */
    public int readEvents() {
        finishedCount = Math.max(finishedCount, channel.finishedEntryCount.get());
        finishedBytes = channel.finishedEntryBytes.get();
        return reader.readMessages();
    }

    /** Sends what has changed in the log, and wakes the engine loop if that is due. */
    public void flush(long nowNs) {
        sendCommitIfChanged();
        long awaitedIndex = channel.awaitedIndex;
        if (awaitedIndex > channel.confirmableIndex && channel.getLog().isConfirmable(awaitedIndex)) {
            channel.confirmableIndex = awaitedIndex;
            channel.toEngine.requestWakeUp();
        }
        if (!channel.toEngine.needsFlush()) {
            return;
        }
        if (role == Role.FOLLOWER && nowNs < nextWakeUpNs && !channel.toEngine.isFull()) {
            environment.requestWakeUp(nextWakeUpNs);
        } else {
            nextWakeUpNs = nowNs + FOLLOWER_WAKE_UP_INTERVAL_NS;
            channel.toEngine.flush();
        }
    }

    public void publishStatus(LogStatus status) {
        if (status.leaderIndex() != channel.status.leaderIndex()) {
            channel.toEngine.requestWakeUp();
        }
        channel.status = status;
    }

    public void confirmProposal(long entryNumber, long index) {
        sendPair(LogChannel.PROPOSED_TYPE, entryNumber, index);
    }

    public boolean isVersionServed() {
        return channel.isVersionServed;
    }

    public int getActiveVersion() {
        return channel.activeVersion;
    }

    /** Returns the total time for which the engine has had an entry to apply. */
    public long getBusyNs() {
        return channel.busyNs.get();
    }

    public long getReadStallNs() {
        return channel.readStallNs;
    }

    @Override
    public boolean hasCapacity() {
        return sentBytes - finishedBytes < maxQueuedBytes;
    }

    @Override
    public boolean applyEntry(long index, long term, long timestampNs, DirectBuffer buffer, int offset, int length) {
        sendCommitIfChanged();
        entryHeader.putLong(0, index);
        entryHeader.putLong(Long.BYTES, term);
        entryHeader.putLong(2 * Long.BYTES, timestampNs);
        DirectBuffer entry = codec.expandEntry(buffer, offset, length);
        channel.toEngine.writeMessage(LogChannel.ENTRY_TYPE, entryHeader, entry, 0, entry.capacity());
        sentCount++;
        sentBytes += EntryQueue.computeQueuedBytes(entry.capacity());
        return true;
    }

    @Override
    public DirectBuffer createDataLossEntry(long lastTimestampNs) {
        return DataLossEntry.encodeEntry(
                lastTimestampNs,
                Math.max(minRecoveryTimeNs, environment.getClock().getEpochNanos()));
    }

    /** Keeps a clock that is behind from deriving IDs that an earlier forced recovery has issued. */
    public void setMinRecoveryTimeNs(long timeNs) {
        minRecoveryTimeNs = timeNs;
    }

    @Override
    public long countQueuedEntries() {
        return sentCount - finishedCount;
    }

    @Override
    public void dropQueuedEntries() {
        finishedCount = sentCount;
        sendTask(entries::dropEntries);
    }

    @Override
    public void onRoleChanged(Role newRole, long term) {
        role = newRole;
        Objects.requireNonNull(listener).onRoleChanged(newRole);
        sendTask(() -> entries.onRoleChanged(newRole, term));
    }

    @Override
    public void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        sendTask(() -> entries.requestSnapshot(index, wrapCallback(onDurable)));
    }

    @Override
    public void retainSnapshot(List<FileExtent> snapshot) {
        sendTask(() -> target.retainSnapshot(snapshot));
    }

    @Override
    public void discardState(Runnable onDiscarded) {
        sendTask(() -> target.discardState(() -> channel.toLog.writeTask(onDiscarded)));
    }

    @Override
    public void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded) {
        sendTask(() -> target.loadSnapshot(snapshot, wrapCallback(onLoaded)));
    }

    @Override
    public void prepareDownload(List<FileExtent> snapshot, Consumer<List<FileExtent>> onPrepared) {
        sendTask(() -> {
            entries.cancelSnapshot();
            target.prepareDownload(snapshot, wrapCallback(onPrepared));
        });
    }

    @Override
    public void verifySnapshot(
            List<FileExtent> snapshot, List<String> stagedPaths, Consumer<SnapshotCheck> onVerified) {
        sendTask(() -> target.verifySnapshot(snapshot, stagedPaths, wrapCallback(onVerified)));
    }

    /** Returns a callback for the engine loop that runs {@code callback} on the consensus loop. */
    private <T> Consumer<T> wrapCallback(Consumer<T> callback) {
        return result -> channel.toLog.writeTask(() -> callback.accept(result));
    }

    private void sendTask(Runnable task) {
        sendCommitIfChanged();
        channel.toEngine.writeTask(task);
        channel.toEngine.flush();
    }

    /** A recovering replica shows no state, so it has no commit to announce. */
    private void sendCommitIfChanged() {
        ReplicatedLog log = channel.getLog();
        if (role != Role.RECOVERING && log.getCommitIndex() != sentCommitIndex) {
            sentCommitIndex = log.getCommitIndex();
            sendPair(LogChannel.COMMIT_TYPE, log.getCommitTerm(), sentCommitIndex);
        }
    }

    private void sendPair(int type, long first, long second) {
        pair.putLong(0, first);
        pair.putLong(Long.BYTES, second);
        channel.toEngine.writeMessage(type, pair, MessageRing.NO_BYTES, 0, 0);
    }

    private void onProposal(DirectBuffer buffer, int offset, int length) {
        Objects.requireNonNull(listener)
                .onProposal(
                        buffer.getLong(offset),
                        buffer.getLong(offset + Long.BYTES),
                        buffer,
                        offset + LogChannel.PAIR_LENGTH,
                        length - LogChannel.PAIR_LENGTH);
    }
}
