package io.holdfast.protocol;

/**
 * The FIX tags of the order terms for which OrderRequest has no field. From cluster version 5, they are the entries that directly
 * follow the separator of a request's attributes, so each report echoes them. Each value is a positive decimal number.
 */
public final class TermTags {
    /** ExecInst, whose only stored value is {@link #POST_ONLY}. */
    public static final int EXEC_INST = 18;

    public static final int MIN_QTY = 110;
    public static final int MAX_FLOOR = 111;

    /** Participate, don't initiate. */
    public static final int POST_ONLY = 6;

    private TermTags() {}

    public static boolean isTermTag(int tag) {
        return tag == EXEC_INST || tag == MIN_QTY || tag == MAX_FLOOR;
    }
}
