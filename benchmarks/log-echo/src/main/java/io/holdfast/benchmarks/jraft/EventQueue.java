package io.holdfast.benchmarks.jraft;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.PeerId;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** Passes the callbacks of JRaft's apply thread to the event loop, in order. A full queue blocks that thread. */
final class EventQueue extends StateMachineAdapter {
    private static final int CAPACITY = 4096;

    sealed interface Event {}

    record EntryCommitted(long index, long term, ByteBuffer data) implements Event {}

    record LeaderChanged(long term, PeerId leader) implements Event {}

    record LeaderLost() implements Event {}

    private final BlockingQueue<Event> events = new ArrayBlockingQueue<>(CAPACITY);
    private final PeerId self;
    private final Runnable wakeUpEventLoop;

    EventQueue(PeerId self, Runnable wakeUpEventLoop) {
        this.self = self;
        this.wakeUpEventLoop = wakeUpEventLoop;
    }

    @Nullable
    Event peekEvent() {
        return events.peek();
    }

    void removeEvent() {
        events.remove();
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            addEvent(new EntryCommitted(
                    entries.getIndex(), entries.getTerm(), entries.getData().slice()));
        }
    }

    @Override
    public void onLeaderStart(long term) {
        addEvent(new LeaderChanged(term, self));
    }

    @Override
    public void onStartFollowing(LeaderChangeContext context) {
        addEvent(new LeaderChanged(context.getTerm(), context.getLeaderId()));
    }

    @Override
    public void onLeaderStop(Status status) {
        addEvent(new LeaderLost());
    }

    @Override
    public void onStopFollowing(LeaderChangeContext context) {
        addEvent(new LeaderLost());
    }

    private void addEvent(Event event) {
        try {
            events.put(event);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the apply thread was interrupted before it could queue " + event, e);
        }
        wakeUpEventLoop.run();
    }
}
