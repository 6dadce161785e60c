package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.stage.ClOrdIdIndex;
import io.holdfast.engine.matching.stage.RequestDecoder;
import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import java.util.function.IntPredicate;

/**
 * The ClOrdIDs in use, by session. The owner of each stored text is its order. For a request without an order (a mass
 * cancel, or a cancel or replace of an unknown order) it is the complement of the day.
 *
 * <p>The ClOrdID of a replace that a gateway refused is <em>reusable</em>: it leads to its order, but is not in use. It is
 * indexed under another hash, so that the duplicate check does not find it.
 */
public final class ClOrdIds {
    /** No bucket index includes this bit, so both hashes of a text share a cache line. */
    private static final int REUSABLE_HASH_BIT = 1 << 31;

    /** A text's header, its index entry and its link. */
    public static final int OVERHEAD_BYTES = 24;

    private final LongTable bytesBySession;
    private final RegionView seed;
    private final TextPool texts;
    private final ClOrdIdIndex index;
    private final ClOrdIdChains chains;
    private final DisplacedClOrdIds displaced;
    private final ShadowedClOrdIds shadowed;
    private final RequestPositions positions;
    private final Orders orders;
    private final Counters counters;
    private final ActiveVersion version;

    private final Text storedText = new Text();
    private final IntPredicate hasLookupKey = this::hasLookupKey;
    private final TextPool.HandlePrefetcher prefetchLink;
    private Text lookupText = storedText;
    private int lookupSessionId;

    public ClOrdIds(
            StateMemory memory,
            ClOrdIdIndex index,
            TextPool texts,
            ClOrdIdChains chains,
            RequestPositions positions,
            Orders orders,
            Counters counters) {
        this.seed = new RegionView(memory, "matching.clOrdIds.seed");
        this.bytesBySession = new LongTable(memory, "matching.clOrdIds.bytes", 1);
        this.texts = texts;
        this.index = index;
        this.chains = chains;
        this.prefetchLink = chains::prefetchClOrdIdLink;
        this.displaced = new DisplacedClOrdIds(memory);
        this.shadowed = new ShadowedClOrdIds(memory);
        this.positions = positions;
        this.orders = orders;
        this.counters = counters;
        this.version = new ActiveVersion(memory);
    }

    /** Mixes a value that brokers don't know into the hash seed, which is fixed once the first ClOrdID is stored. */
    public void addSeedEntropy(long entropy) {
        if (texts.isUnused()) {
            seed.putLong(0, Text.mixWords(seed.getLong(0) + entropy + 1, 0xD6E8FEB86659FD93L));
        }
    }

    public int getCount() {
        return index.lockIndex().getEntryCount();
    }

    public boolean isFull() {
        return texts.isFull();
    }

    public int computeHash(int sessionId, Text text) {
        return text.computeHash(seed.getLong(0), sessionId);
    }

    /** Its low half is {@link #computeHash}. */
    public long computeLongHash(int sessionId, Text text) {
        return text.computeLongHash(seed.getLong(0), sessionId);
    }

    public static int toReusableHash(int hash) {
        return hash ^ REUSABLE_HASH_BIT;
    }

    public void hashRequest(Request request) {
        request.hasFinalHashes = !texts.isUnused();
        request.computeHashes(seed.getLong(0));
    }

    public void shareHashSeed(RequestDecoder decoder) {
        if (!texts.isUnused()) {
            decoder.offerHashSeed(seed.getLong(0));
        }
    }

    /** Returns the handle of a ClOrdID, which may be {@linkplain #isReleased released}, or 0. */
    public int findClOrdId(int sessionId, Text text, int hash) {
        return index.mayContain(hash) ? findAmongCandidates(sessionId, text, hash) : 0;
    }

    private int findAmongCandidates(int sessionId, Text text, int hash) {
        lookupSessionId = sessionId;
        lookupText = text;
        return index.findHandle(hash, hasLookupKey);
    }

    /** Stores an unused ClOrdID, which leads to {@code order} unless that is 0, and returns its handle. The history must have no record with its text. */
    public int addClOrdId(int sessionId, Text text, int hash, int order) {
        boolean isSoleUse = version.isAtLeast(ClusterVersion.V5)
                && (!index.mayContain(hash) || findAmongCandidates(sessionId, text, toReusableHash(hash)) == 0);
        int clOrdId = storeClOrdId(sessionId, text, hash, order);
        texts.setMarked(clOrdId, isSoleUse);
        return clOrdId;
    }

    /** Like {@link #addClOrdId}, with the same {@code hash}. */
    int addReusableClOrdId(int sessionId, Text text, int hash, int order) {
        int use = findClOrdId(sessionId, text, hash);
        if (use != 0) {
            texts.setMarked(use, false);
        }
        return storeClOrdId(sessionId, text, toReusableHash(hash), order);
    }

    /** Like {@link #addClOrdId}, for one from the history, which may still hold a reusable one with its text. */
    int restoreClOrdId(int sessionId, Text text, int hash, int order) {
        return storeClOrdId(sessionId, text, hash, order);
    }

    /**
     * Tells, without a lookup, that {@code clOrdId} is in use and that neither the state nor the history has a reusable one with its
     * text. False means nothing.
     */
    public boolean isSoleUse(int clOrdId) {
        return texts.isMarked(clOrdId);
    }

    private int storeClOrdId(int sessionId, Text text, int hash, int order) {
        int clOrdId = texts.addText(sessionId, text, order != 0 ? order : ~counters.getDay());
        index.addHandle(hash, clOrdId);
        countBytes(sessionId, clOrdId, order != 0 && orders.getClOrdId(order) == 0 ? order : 0);
        if (order != 0) {
            chains.linkClOrdId(clOrdId, order);
        }
        return clOrdId;
    }

    /** Returns 0 if {@code clOrdId} is 0 or names no order. */
    public int getOrder(int clOrdId) {
        return clOrdId == 0 ? 0 : Math.max(0, texts.getOwner(clOrdId));
    }

    public Text loadText(int clOrdId, Text target) {
        return texts.loadText(clOrdId, target);
    }

    /** Tells whether the ClOrdID is left over from an earlier day and may be used again. */
    public boolean isReleased(int clOrdId) {
        int owner = texts.getOwner(clOrdId);
        return owner > 0 ? orders.wasClosedBefore(owner, counters.getDay()) : owner < 0 && ~owner < counters.getDay();
    }

    /** Like {@link #removeFromIndex}. A reusable ClOrdID that this one has hidden must not lead to its order again. */
    public void removeReleased(int clOrdId) {
        if (getOrder(clOrdId) != 0 && version.isAtLeast(ClusterVersion.V4)) {
            int sessionId = texts.getSessionId(clOrdId);
            int hash = computeHash(sessionId, loadText(clOrdId, storedText));
            int reusable = findClOrdId(sessionId, storedText, toReusableHash(hash));
            if (reusable != 0 && findClOrdId(sessionId, storedText, hash) == clOrdId) {
                removeFromIndex(reusable);
            }
        }
        removeFromIndex(clOrdId);
    }

    /** Hides a ClOrdID from lookups. Its text stays, because a mass status may still report its order. */
    public void removeFromIndex(int clOrdId) {
        int hash = computeHash(texts.getSessionId(clOrdId), texts.loadText(clOrdId, storedText));
        texts.setMarked(clOrdId, false);
        index.removeHandle(hash, clOrdId);
        index.removeHandle(toReusableHash(hash), clOrdId);
    }

    /** Notes that an evicted order uses the text of the reusable {@code clOrdId}, unless that leads to no order. */
    void markShadowed(int clOrdId, int reusableHash) {
        if (getOrder(clOrdId) != 0) {
            shadowed.addEntry(HashIndex.toEntry(reusableHash, clOrdId));
        }
    }

    public boolean isShadowed(int clOrdId, int reusableHash) {
        return shadowed.containsEntry(HashIndex.toEntry(reusableHash, clOrdId));
    }

    /** Does for the evicted ClOrdIDs what {@link #removeReleased} does for the others. */
    void removeShadowedClOrdIds() {
        shadowed.drainEntries(entry -> index.removeHandle(HashIndex.getHash(entry), (int) entry));
    }

    /** Returns the ClOrdID that joined the chain of {@code order} last, or the accepted one if there is no other. */
    public int getLatestClOrdId(int order) {
        return chains.getNextClOrdId(orders.getClOrdId(order));
    }

    /** {@linkplain DisplacedClOrdIds Displaces} the latest ClOrdID of {@code order}, unless a request has used it up. */
    public void displaceLatestIfReusable(int order) {
        int clOrdId = getLatestClOrdId(order);
        int sessionId = texts.getSessionId(clOrdId);
        // The reclaimer frees a released one, and an eviction any, so the ring must not keep its handle.
        if (version.isAtLeast(ClusterVersion.V5)
                || clOrdId == orders.getClOrdId(order)
                || isReleased(clOrdId)
                || findClOrdId(sessionId, loadText(clOrdId, storedText), computeHash(sessionId, storedText))
                        == clOrdId) {
            return;
        }
        int evicted = displaced.addClOrdId(sessionId, clOrdId, counters.getDay());
        if (evicted != 0) {
            addSessionBytes(sessionId, -OVERHEAD_BYTES - texts.getLength(evicted));
            removeFromIndex(evicted);
            chains.unlinkClOrdId(evicted, getOrder(evicted));
            positions.removeClOrdId(evicted);
            texts.freeText(evicted);
        }
    }

    /**
     * Frees the ClOrdID after {@code cursor} if it is released. Returns the next cursor; 0 is the start and the end.
     */
    public int reclaimNextClOrdId(int cursor) {
        int clOrdId = texts.getNextHandle(cursor);
        if (clOrdId != 0 && isReleased(clOrdId)) {
            removeReleased(clOrdId);
            chains.clearLink(clOrdId);
            positions.removeClOrdId(clOrdId);
            texts.freeText(clOrdId);
        } else if (clOrdId != 0 && getOrder(clOrdId) != 0) {
            int order = getOrder(clOrdId);
            countBytes(texts.getSessionId(clOrdId), clOrdId, orders.getClOrdId(order) == clOrdId ? order : 0);
        }
        return clOrdId;
    }

    /** Returns about how much memory the session's ClOrdIDs and orders take. No result of a request depends on it. */
    public long getSessionBytes(int sessionId) {
        return bytesBySession.getValue(sessionId, 0);
    }

    public void addSessionBytes(int sessionId, int byteCount) {
        bytesBySession.setValue(sessionId, 0, Math.max(0, getSessionBytes(sessionId) + byteCount));
    }

    /** Called at a close. {@link #reclaimNextClOrdId} then counts what remains. */
    public void clearSessionBytes(int sessionId) {
        if (getSessionBytes(sessionId) != 0) {
            bytesBySession.setValue(sessionId, 0, 0);
        }
    }

    public void prefetchNewTexts(int count, PrefetchQueue queue) {
        texts.prefetchNewTexts(count, queue, prefetchLink);
        chains.prefetchNewLinks(count, queue);
    }

    public void prefetchSessions(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        bytesBySession.prefetchRows(sessionIds, sessionCount, queue);
    }

    public void prefetchTexts(int[] clOrdIds, int count, PrefetchQueue queue) {
        for (int position = 0; position < count; position++) {
            texts.prefetchText(clOrdIds[position], queue);
        }
    }

    private void countBytes(int sessionId, int clOrdId, int order) {
        // An older release must be able to load the snapshots until cluster version 3 is active.
        if (chains.isLinking()) {
            long orderBytes = order == 0 ? 0 : orders.measureBytes(order);
            bytesBySession.addValue(sessionId, 0, orderBytes + OVERHEAD_BYTES + texts.getLength(clOrdId));
        }
    }

    private boolean hasLookupKey(int clOrdId) {
        // A candidate of the index stage may have been evicted since.
        return texts.holdsText(clOrdId, lookupSessionId, lookupText) && texts.getOwner(clOrdId) != 0;
    }
}
