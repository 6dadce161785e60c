package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.table.Text;

/** A reusable copy of all that the state holds about one ClOrdID of a finished order. */
public final class EvictedClOrdId {

    public enum Use {
        /** No lookup finds it. */
        HIDDEN,
        IN_USE,
        REUSABLE,
        /** It is reusable, and the same text is in use for an order, to which lookups lead instead. */
        SHADOWED
    }

    public final Text text = new Text();
    public Use use = Use.HIDDEN;

    // See RequestPositions.
    public long position;
    public long excessSeqNum;

    /** See {@link ClOrdIds#computeLongHash}. */
    public long hash;

    /** Its handle until it is freed. */
    int handle;

    public EvictedClOrdId() {}
}
