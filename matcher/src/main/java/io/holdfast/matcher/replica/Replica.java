package io.holdfast.matcher.replica;

import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.engine.Engine;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Runs the engine as the log's state machine, and derives the state that gateways and operators see. */
public final class Replica implements StateMachine {
    /** Receives events from inside the log's calls. */
    public interface Listener {
        /** Called when {@link #getState} or {@link #getTerm} has changed. */
        void onStateChanged(NodeState previousState);

        void onEntryApplied(long index, long term, DirectBuffer buffer, int offset, int length);
    }

    /** Passes the entries to the engine, or blocks one. */
    public interface EntryGate {
        boolean applyEntry(long index, long term, long timestampNs, DirectBuffer buffer, int offset, int length);

        default void onStateLoaded() {}
    }

    private final Engine engine;
    private final Listener listener;
    private Role role = Role.RECOVERING;
    private NodeState state = NodeState.RECOVERING;
    private boolean isRestored;
    private boolean isEntryUnfinished;
    private boolean isDisputed;
    private boolean isBlocked;
    private EntryGate gate;
    private long term;
    private long lastEntryTerm;
    private long lastEntryIndex;
    private long lastEntryTimeNs;
    private long appliedBytes;

    public Replica(Engine engine, Listener listener) {
        this.engine = engine;
        this.listener = listener;
        gate = (index, _, timestampNs, buffer, offset, length) ->
                engine.applyEntry(index, timestampNs, buffer, offset, length);
    }

    public void setEntryGate(EntryGate newGate) {
        gate = newGate;
    }

    /** Returns whether the next entry must not be applied. Such a replica serves no client. */
    public boolean isBlocked() {
        return isBlocked;
    }

    public void setBlocked(boolean blocked) {
        isBlocked = blocked;
        updateState(term);
    }

    @Override
    public boolean hasCapacity() {
        return !isBlocked;
    }

    /** Returns the log's role, or RECOVERING while the engine's state is disputed or absent, as during a snapshot install. */
    public NodeState getState() {
        return state;
    }

    public Role getRole() {
        return role;
    }

    public boolean isLeader() {
        return state == NodeState.LEADER;
    }

    /** A candidate already gathers the gateways' requests and delivers reports, so that its election delays neither. */
    public boolean isLeaderOrCandidate() {
        return state == NodeState.LEADER || state == NodeState.CANDIDATE;
    }

    /** Tells whether the change from {@code previousState} has ended a campaign without a win, or a leadership. */
    public boolean hasLostLeadership(NodeState previousState) {
        return previousState == NodeState.LEADER || (previousState == NodeState.CANDIDATE && !isLeader());
    }

    /** Returns whether the engine's state may be shown to a client. */
    public boolean isServing() {
        return state != NodeState.RECOVERING;
    }

    /** Returns whether the engine holds committed state, which may be old. */
    public boolean hasState() {
        return isRestored;
    }

    /** Returns whether the engine's reports contradict the latest checksum in the log, and no majority has upheld them. */
    public boolean isDisputed() {
        return isDisputed;
    }

    /** A disputed state is shown to no client, and no snapshot of it replaces the log. */
    void setDisputed(boolean disputed) {
        isDisputed = disputed;
        updateState(term);
    }

    /** Returns whether the engine has yielded in the middle of an entry. */
    public boolean isEntryUnfinished() {
        return isEntryUnfinished;
    }

    public long getTerm() {
        return term;
    }

    public long getLastEntryTimeNs() {
        return lastEntryTimeNs;
    }

    /** Returns the size of all entries that this process has applied. */
    public long getAppliedBytes() {
        return appliedBytes;
    }

    public long getLastGatewayEntryTimeNs() {
        return engine.getVenue().getLastGatewayEntryTimeNs();
    }

    public long getLastEntryTerm() {
        return lastEntryTerm;
    }

    /** Returns the latest entry that the engine has begun, so it covers every report that was sent. */
    public long getLastEntryIndex() {
        return lastEntryIndex;
    }

    @Override
    public boolean applyEntry(
            long index, long entryTerm, long timestampNs, DirectBuffer buffer, int offset, int length) {
        lastEntryIndex = index;
        lastEntryTerm = entryTerm;
        lastEntryTimeNs = timestampNs;
        isEntryUnfinished = !gate.applyEntry(index, entryTerm, timestampNs, buffer, offset, length);
        if (isEntryUnfinished) {
            return false;
        }
        appliedBytes += length;
        listener.onEntryApplied(index, entryTerm, buffer, offset, length);
        return true;
    }

    @Override
    public boolean previewEntry(long index, DirectBuffer buffer, int offset, int length) {
        return engine.previewEntry(index, buffer, offset, length);
    }

    @Override
    public void onRoleChanged(Role newRole, long newTerm) {
        role = newRole;
        updateState(newTerm);
    }

    @Override
    public void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        if (isDisputed) {
            onDurable.accept(List.of());
        } else {
            engine.startSnapshot(index, extents -> onDurable.accept(isDisputed ? List.of() : extents));
        }
    }

    @Override
    public void retainSnapshot(List<FileExtent> snapshot) {
        engine.retainSnapshot(snapshot);
    }

    @Override
    public void discardState(Runnable onDiscarded) {
        setRestored(false);
        engine.discardState(onDiscarded);
    }

    @Override
    public void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded) {
        setRestored(false);
        engine.loadSnapshot(snapshot, check -> {
            gate.onStateLoaded();
            setRestored(check instanceof SnapshotCheck.Intact);
            onLoaded.accept(check);
        });
    }

    @Override
    public void prepareDownload(List<FileExtent> snapshot, Consumer<List<FileExtent>> onPrepared) {
        engine.prepareDownload(snapshot, onPrepared);
    }

    @Override
    public void verifySnapshot(
            List<FileExtent> snapshot, List<String> stagedPaths, Consumer<SnapshotCheck> onVerified) {
        engine.verifySnapshot(snapshot, stagedPaths, onVerified);
    }

    private void setRestored(boolean restored) {
        isRestored = restored;
        isDisputed = false;
        updateState(term);
    }

    private void updateState(long newTerm) {
        NodeState previousState = state;
        long previousTerm = term;
        state = isRestored && !isDisputed && !isBlocked ? toNodeState(role) : NodeState.RECOVERING;
        term = newTerm;
        if (state != previousState || term != previousTerm) {
            listener.onStateChanged(previousState);
        }
    }

    private static NodeState toNodeState(Role role) {
        return switch (role) {
            case RECOVERING -> NodeState.RECOVERING;
            case FOLLOWER -> NodeState.FOLLOWER;
            case CANDIDATE -> NodeState.CANDIDATE;
            case LEADER -> NodeState.LEADER;
        };
    }
}
