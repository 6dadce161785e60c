package io.holdfast.matcher.channel;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.StateMachine;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ring.MessageRing;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongLongConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/** The log as the engine loop sees it. It drives the state machine, and never waits for the consensus loop. */
public final class LogProxy {
    /** In full entries. It lets the engine work ahead, and keeps it busy while the log reads from disk. */
    private static final int MAX_QUEUED_ENTRY_COUNT = 8;

    private final UnsafeBuffer pair = new UnsafeBuffer(new byte[LogChannel.PAIR_LENGTH]);
    private final LogChannel channel;
    private final EntryQueue entries;
    private final EngineProxy engineProxy;
    private final MessageRing.Reader reader;
    private LongLongConsumer proposalListener = (_, _) -> {};
    private long commitTerm;
    private long commitIndex;

    public LogProxy(
            Environment consensusLoop,
            Environment engineLoop,
            int ringBytes,
            int maxEntryLength,
            StateMachine stateMachine) {
        channel = new LogChannel(consensusLoop, engineLoop, ringBytes);
        entries = new EntryQueue(channel, stateMachine, engineLoop.getClock(), ringBytes);
        engineProxy =
                new EngineProxy(consensusLoop, channel, MAX_QUEUED_ENTRY_COUNT * maxEntryLength, entries, stateMachine);
        reader = channel.toEngine.createReader(this::onMessage);
    }

    /** Returns the end that the consensus loop uses. */
    public EngineProxy getEngineProxy() {
        return engineProxy;
    }

    /** {@code listener} gets the entryNumber and the log index of each entry that the log has taken. */
    public void setProposalListener(LongLongConsumer listener) {
        proposalListener = listener;
    }

    /** Queues the committed entries, and handles every other event. Returns the work done. */
    public int readEvents() {
        return reader.readMessages();
    }

    /** Applies queued entries for one bounded step, and returns the work done. */
    public int applyEntries() {
        return entries.applyEntries();
    }

    /** Wakes the consensus loop if it has something new. */
    public void flush() {
        channel.toLog.flush();
    }

    /** The entry waits until the log takes it, and is dropped when the leadership in {@code term} ends. */
    public void proposeEntry(long term, long entryNumber, DirectBuffer buffer, int length) {
        pair.putLong(0, term);
        pair.putLong(Long.BYTES, entryNumber);
        channel.toLog.writeMessage(LogChannel.PROPOSAL_TYPE, pair, buffer, 0, length);
    }

    /** No gateway's command enters the log unless {@code isVersionServed}. */
    public void publishEngineState(boolean isVersionServed, int activeVersion, long readStallNs) {
        if (channel.isVersionServed != isVersionServed
                || channel.activeVersion != activeVersion
                || channel.readStallNs != readStallNs) {
            channel.activeVersion = activeVersion;
            channel.isVersionServed = isVersionServed;
            channel.readStallNs = readStallNs;
        }
    }

    public LogStatus getStatus() {
        return channel.status;
    }

    /** Returns a commit that covers all of the engine's state, or 0 until the recovery gate opens. */
    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the term of the entry at {@link #getCommitIndex}. */
    public long getCommitTerm() {
        return commitTerm;
    }

    /** See {@link ReplicatedLog#isConfirmable}. After a false, this loop is woken when the answer changes. */
    public boolean isConfirmable(long index) {
        if (index > channel.awaitedIndex) {
            channel.awaitedIndex = index;
            channel.toLog.requestWakeUp();
        }
        return index <= channel.confirmableIndex;
    }

    /** Runs {@code command} on the consensus loop. */
    public void executeCommand(Consumer<ReplicatedLog> command) {
        channel.toLog.writeTask(() -> command.accept(channel.getLog()));
    }

    /** Runs {@code query} on the consensus loop, and then {@code onResult} on this one. */
    public <T> void executeQuery(Function<ReplicatedLog, T> query, Consumer<T> onResult) {
        executeCommand(log -> {
            T result = query.apply(log);
            channel.toEngine.writeTask(() -> onResult.accept(result));
        });
    }

    private void onMessage(int type, DirectBuffer buffer, int offset, int length) {
        switch (type) {
            case LogChannel.ENTRY_TYPE -> entries.addEntry(buffer, offset, length);
            case LogChannel.COMMIT_TYPE -> {
                commitTerm = buffer.getLong(offset);
                commitIndex = buffer.getLong(offset + Long.BYTES);
            }
            case LogChannel.PROPOSED_TYPE ->
                proposalListener.accept(buffer.getLong(offset), buffer.getLong(offset + Long.BYTES));
            default ->
                throw new IllegalStateException("message type " + type + " is not valid on the ring to the engine");
        }
    }
}
