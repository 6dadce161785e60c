package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.clordid.EvictedClOrdId.Use;
import io.holdfast.engine.matching.stage.ClOrdIdIndex;
import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.PrefetchQueue;

/**
 * Takes the ClOrdIDs of finished orders out of the state, and puts them back. An eviction is {@link #loadClOrdId}, then {@link #evictClOrdId}.
 */
public final class ClOrdIdMover {
    private final ClOrdIds clOrdIds;
    private final ClOrdIdIndex index;
    private final TextPool texts;
    private final ClOrdIdChains chains;
    private final RequestPositions positions;
    private final Text prefetchedText = new Text();

    public ClOrdIdMover(
            ClOrdIds clOrdIds, ClOrdIdIndex index, TextPool texts, ClOrdIdChains chains, RequestPositions positions) {
        this.clOrdIds = clOrdIds;
        this.index = index;
        this.texts = texts;
        this.chains = chains;
        this.positions = positions;
    }

    public ClOrdIdIndex getIndex() {
        return index;
    }

    /** Queues the text and the link of {@code clOrdId}. */
    public void prefetchClOrdId(int clOrdId, PrefetchQueue queue) {
        texts.prefetchText(clOrdId, queue);
        chains.prefetchClOrdIdLink(clOrdId, queue);
    }

    public int getNextClOrdId(int clOrdId) {
        return chains.getNextClOrdId(clOrdId);
    }

    /** Unlinks the aliases between {@code accepted} and {@code nextAlias}. An <em>alias</em> is any ClOrdID of an order but its last accepted one. */
    public void detachAliasesBefore(int accepted, int nextAlias) {
        chains.setNextClOrdId(accepted, nextAlias);
    }

    /** Queues what {@link #evictClOrdId} needs beyond the lines of {@link #prefetchClOrdId}, which this reads. */
    public void prefetchEntry(int sessionId, int clOrdId, PrefetchQueue queue) {
        positions.prefetchStoredPosition(clOrdId, queue);
        if (!clOrdIds.isSoleUse(clOrdId)) {
            index.lockIndex()
                    .prefetchHomeBucket(
                            clOrdIds.computeHash(sessionId, texts.loadText(clOrdId, prefetchedText)), queue);
        }
    }

    /** Completes {@code evicted}, and frees the ClOrdID. */
    public void evictClOrdId(int sessionId, EvictedClOrdId evicted) {
        int clOrdId = evicted.handle;
        // The index stage's candidates stay valid, because a freed text matches no key.
        if (clOrdIds.isSoleUse(clOrdId)) {
            index.queueRemoval((int) evicted.hash, clOrdId);
            evicted.use = Use.IN_USE;
        } else {
            evicted.use = removeEntry(sessionId, evicted);
        }
        positions.takePosition(clOrdId, evicted);
        chains.clearLink(clOrdId);
        texts.freeText(clOrdId);
    }

    /** Stores the ClOrdID again, leading to {@code order} unless that is 0, and returns its handle. */
    public int restoreClOrdId(int sessionId, EvictedClOrdId evicted, int order) {
        int hash = clOrdIds.computeHash(sessionId, evicted.text);
        // A candidate may name the handle that this text had before, which another use of it may take now.
        index.invalidateCandidates();
        int clOrdId = evicted.use == Use.IN_USE
                ? clOrdIds.restoreClOrdId(sessionId, evicted.text, hash, order)
                : clOrdIds.addReusableClOrdId(sessionId, evicted.text, hash, order);
        if (evicted.use == Use.HIDDEN) {
            clOrdIds.removeFromIndex(clOrdId);
        } else if (evicted.use == Use.SHADOWED) {
            clOrdIds.markShadowed(clOrdId, ClOrdIds.toReusableHash(hash));
        }
        positions.restorePosition(clOrdId, evicted);
        return clOrdId;
    }

    /** Called when a close has released the evicted ClOrdIDs. */
    public void onEvictedClOrdIdsReleased() {
        clOrdIds.removeShadowedClOrdIds();
        index.invalidateCandidates();
    }

    /** Returns what the entry was, if there was any. */
    private Use removeEntry(int sessionId, EvictedClOrdId evicted) {
        int clOrdId = evicted.handle;
        int hash = (int) evicted.hash;
        int reusableHash = ClOrdIds.toReusableHash(hash);
        HashIndex entries = index.lockIndex();
        if (entries.removeHandle(hash, clOrdId)) {
            if (clOrdIds.getOrder(clOrdId) != 0 && entries.findCandidates(hash) != 0) {
                clOrdIds.markShadowed(clOrdIds.findClOrdId(sessionId, evicted.text, reusableHash), reusableHash);
            }
            return Use.IN_USE;
        }
        if (!entries.removeHandle(reusableHash, clOrdId)) {
            return Use.HIDDEN;
        }
        boolean isShadowed = clOrdIds.isShadowed(clOrdId, reusableHash)
                || clOrdIds.getOrder(clOrdIds.findClOrdId(sessionId, evicted.text, hash)) != 0;
        return isShadowed ? Use.SHADOWED : Use.REUSABLE;
    }

    public void loadClOrdId(int sessionId, int clOrdId, EvictedClOrdId target) {
        target.handle = clOrdId;
        target.hash = clOrdIds.computeLongHash(sessionId, texts.loadText(clOrdId, target.text));
    }
}
