package io.holdfast.gateway.broker;

import io.holdfast.platform.Connection;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;

/** Discards the input of sockets whose output has ended, until their brokers have read all of it and closed them. */
public final class LingeringSockets {
    private static final long POLL_INTERVAL_NS = 10_000_000L;
    private static final int MAX_READS_PER_POLL = 16;

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final UnsafeBuffer discardedInput = new UnsafeBuffer(new byte[16 * 1024]);
    private long lastPollNs;

    private record Entry(Connection socket, long deadlineNs) {}

    /** Closes sockets until at most {@code maxCount} are left. */
    public void limitCount(int maxCount) {
        while (entries.size() > Math.max(0, maxCount)) {
            entries.remove().socket().close();
        }
    }

    void addSocket(Connection socket, long deadlineNs) {
        entries.add(new Entry(socket, deadlineNs));
    }

    void pollSockets(long nowNs) {
        if (entries.isEmpty() || Math.abs(nowNs - lastPollNs) < POLL_INTERVAL_NS) {
            return;
        }
        lastPollNs = nowNs;
        for (int count = Math.min(entries.size(), MAX_READS_PER_POLL); count > 0; count--) {
            Entry entry = entries.remove();
            if (entry.socket().read(discardedInput, 0, discardedInput.capacity()) < 0
                    || nowNs - entry.deadlineNs() >= 0) {
                entry.socket().close();
            } else {
                entries.add(entry);
            }
        }
    }
}
