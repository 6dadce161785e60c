package io.holdfast.platform;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Passes the right to run a child loop between its own thread and its parent's. */
final class LoopLease {
    private enum State {
        OWNED,
        REQUESTED,
        LEASED
    }

    private final AtomicReference<State> state = new AtomicReference<>(State.OWNED);
    private volatile @Nullable Thread owner;

    /** For the parent, which then wakes the owner. */
    void request() {
        state.compareAndSet(State.OWNED, State.REQUESTED);
    }

    /** Tells whether the parent may run the loop. */
    boolean isLeased() {
        return state.get() == State.LEASED;
    }

    /** For the parent. Idempotent. */
    void release() {
        if (state.get() != State.OWNED && state.getAndSet(State.OWNED) == State.LEASED) {
            LockSupport.unpark(owner);
        }
    }

    boolean isRequested() {
        return state.get() == State.REQUESTED;
    }

    /** For the owner, between two iterations. Blocks while the parent runs the loop. */
    void grantAndWait() {
        owner = Thread.currentThread();
        state.compareAndSet(State.REQUESTED, State.LEASED);
        while (state.get() == State.LEASED) {
            LockSupport.park(this);
        }
    }
}
