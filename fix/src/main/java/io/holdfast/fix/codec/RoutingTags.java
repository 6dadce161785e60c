package io.holdfast.fix.codec;

/** The header fields that address a party behind a session's CompIDs. An answer carries each under its reverse tag. */
public final class RoutingTags {
    private static final int[] PAIRS = {
        Tags.SENDER_SUB_ID, Tags.TARGET_SUB_ID,
        Tags.SENDER_LOCATION_ID, Tags.TARGET_LOCATION_ID,
        Tags.ON_BEHALF_OF_COMP_ID, Tags.DELIVER_TO_COMP_ID,
        Tags.ON_BEHALF_OF_SUB_ID, Tags.DELIVER_TO_SUB_ID,
        Tags.ON_BEHALF_OF_LOCATION_ID, Tags.DELIVER_TO_LOCATION_ID
    };

    public static final int COUNT = PAIRS.length;

    private RoutingTags() {}

    public static int getTag(int index) {
        return PAIRS[index];
    }

    /** Returns {@link Tags#NONE} unless {@code tag} is a routing tag. */
    public static int reverseTag(int tag) {
        for (int index = 0; index < COUNT; index++) {
            if (PAIRS[index] == tag) {
                return PAIRS[index ^ 1];
            }
        }
        return Tags.NONE;
    }
}
