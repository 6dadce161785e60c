package io.holdfast.gateway.cluster;

import io.holdfast.platform.link.Link;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Runs bulk reads in turn, a few batches at a time, so that they take a bounded share of the event loop. */
public final class FetchScheduler {
    /** Bounds the short fetches that go before a waiting long one. */
    private static final int MAX_OVERTAKE_COUNT = 16;

    private static final long RETRY_DELAY_NS = 1_000_000L;

    /** A replica with a hung disk, or behind a one-way partition, looks alive and would cost a timeout per rotation. */
    private static final long TIMEOUT_AVOIDANCE_NS = 10_000_000_000L;

    /** A replica that is slower than this gets so few batches that they take a twentieth of the time. */
    private static final long SLOW_REPLY_NS = 100_000_000L;

    private static final int AVOIDANCE_PER_REPLY_TIME = 20;

    /** Sends the retry elsewhere, even if a lagging replica is the only follower that has not timed out. */
    private static final long REFUSAL_AVOIDANCE_NS = 2 * RETRY_DELAY_NS;

    private final ClusterClient client;
    private final Slot[] slots;
    private final long replyTimeoutNs;
    private final ArrayDeque<Fetch> shortFetches = new ArrayDeque<>();
    private final ArrayDeque<Fetch> longFetches = new ArrayDeque<>();
    private final UnsafeBuffer request = new UnsafeBuffer(new byte[128]);
    private final Int2ObjectHashMap<Avoidance> avoidancesByMatcher = new Int2ObjectHashMap<>();
    private int overtakeCount;
    private long lastFetchId;

    private record Avoidance(Link link, long endNs) {}

    private static final class Slot {
        private @Nullable Fetch fetch;
        private @Nullable Link link;
        private long fetchId;

        /** When the reply times out, or, without a fetch, when the slot may be used again. */
        private long deadlineNs;

        boolean isLinkClosed() {
            return fetch != null && link != null && !link.isOpen();
        }
    }

    /** Creates a scheduler with {@code slotCount} batches in flight, each repeated after {@code replyTimeoutNs}. */
    public FetchScheduler(ClusterClient client, int slotCount, long replyTimeoutNs, long nowNs) {
        this.replyTimeoutNs = replyTimeoutNs;
        this.client = client;
        slots = new Slot[slotCount];
        for (int index = 0; index < slotCount; index++) {
            slots[index] = new Slot();
            slots[index].deadlineNs = nowNs;
        }
    }

    /** Queues the next batch of {@code fetch}, which must have none queued or in flight. */
    public void schedule(Fetch fetch) {
        (fetch.isShort() ? shortFetches : longFetches).add(fetch);
    }

    public boolean hasWaitingFetches() {
        return !shortFetches.isEmpty() || !longFetches.isEmpty();
    }

    public void onReply(long fetchId, DirectBuffer buffer, int offset, long nowNs) {
        for (Slot slot : slots) {
            Fetch fetch = slot.fetch;
            if (fetch != null && slot.fetchId == fetchId) {
                long replyTimeNs = nowNs - (slot.deadlineNs - replyTimeoutNs);
                long avoidanceNs = replyTimeNs > SLOW_REPLY_NS ? AVOIDANCE_PER_REPLY_TIME * replyTimeNs : 0;
                slot.fetch = null;
                slot.deadlineNs = nowNs;
                if (fetch.isNeeded() && !fetch.onReply(buffer, offset)) {
                    slot.deadlineNs += RETRY_DELAY_NS;
                    // It outlasts the other followers' refusals, so that the leader gets its turn.
                    avoidanceNs = AVOIDANCE_PER_REPLY_TIME * replyTimeNs + REFUSAL_AVOIDANCE_NS;
                    schedule(fetch);
                }
                if (avoidanceNs > 0) {
                    avoidLink(slot.link, nowNs + avoidanceNs);
                }
            }
        }
    }

    public void doWork(long nowNs) {
        for (Slot slot : slots) {
            if (nowNs - slot.deadlineNs >= 0 || slot.isLinkClosed()) {
                if (slot.fetch != null) {
                    avoidLink(slot.link, nowNs + TIMEOUT_AVOIDANCE_NS);
                    schedule(slot.fetch);
                    slot.fetch = null;
                }
                startNext(slot, nowNs);
            }
        }
    }

    private void avoidLink(@Nullable Link link, long endNs) {
        if (link != null) {
            avoidancesByMatcher.put(link.getPeer().index(), new Avoidance(link, endNs));
        }
    }

    private boolean isAvoided(Link link, long nowNs) {
        Avoidance avoidance = avoidancesByMatcher.get(link.getPeer().index());
        return avoidance != null && avoidance.link().equals(link) && nowNs - avoidance.endNs() < 0;
    }

    private @Nullable Fetch pollFetch() {
        if (longFetches.isEmpty() || (!shortFetches.isEmpty() && overtakeCount++ < MAX_OVERTAKE_COUNT)) {
            return shortFetches.poll();
        }
        overtakeCount = 0;
        return longFetches.poll();
    }

    private void startNext(Slot slot, long nowNs) {
        Fetch fetch = pollFetch();
        for (int count = shortFetches.size() + longFetches.size();
                fetch != null && !(fetch.isNeeded() && fetch.hasCredit());
                count--) {
            if (fetch.isNeeded()) {
                longFetches.add(fetch);
            }
            fetch = count == 0 ? null : pollFetch();
        }
        if (fetch == null) {
            return;
        }
        Link link = client.selectReplica(candidate -> isAvoided(candidate, nowNs));
        if (link == null) {
            link = client.selectReplica(_ -> false);
        }
        if (link != null && link.offer(request, 0, fetch.encodeRequest(request, ++lastFetchId))) {
            slot.fetch = fetch;
            slot.link = link;
            slot.fetchId = lastFetchId;
            slot.deadlineNs = nowNs + replyTimeoutNs;
        } else {
            slot.deadlineNs = nowNs + RETRY_DELAY_NS;
            schedule(fetch);
        }
    }
}
