package io.holdfast.platform;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Passes the right to run a child loop between its own thread and its parent's. */
final class LoopLease {
    /** A woken thread may share a core for a few scheduler ticks, until Linux moves it to an idle one. */
    private static final long OWNER_WARM_UP_NS = 12_000_000;

    private enum State {
        OWNED,
        REQUESTED,
        LEASED,
        /** The parent still runs the loop, while the owner's thread wakes. */
        RECALLED,
        OWNER_RUNNING
    }

    private final AtomicReference<State> state = new AtomicReference<>(State.OWNED);
    private volatile @Nullable Thread owner;

    /** For the parent, which then wakes the owner. It also withdraws a {@link #recallOwner}. */
    void request() {
        State current = state.get();
        if (current == State.OWNED) {
            state.set(State.REQUESTED);
        } else if (current == State.RECALLED || current == State.OWNER_RUNNING) {
            state.set(State.LEASED);
        }
    }

    /** Tells whether the parent may run the loop. */
    boolean isLeased() {
        State current = state.get();
        return current != State.OWNED && current != State.REQUESTED;
    }

    /** For a parent that goes on running. Repeated calls end the lease without a gap in which no thread runs the loop. */
    void recallOwner() {
        State current = state.get();
        if (current == State.LEASED) {
            state.set(State.RECALLED);
            LockSupport.unpark(owner);
        } else if (current != State.RECALLED) {
            release();
        }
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
        long wokenNs = System.nanoTime();
        while (isLeased()) {
            if (state.get() == State.LEASED) {
                LockSupport.park(this);
                wokenNs = System.nanoTime();
            } else if (System.nanoTime() - wokenNs >= OWNER_WARM_UP_NS) {
                state.compareAndSet(State.RECALLED, State.OWNER_RUNNING);
            }
            Thread.onSpinWait();
        }
    }
}
