package io.holdfast.protocol;

import io.holdfast.protocol.sbe.FixVersion;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The FIX tags that the venue can keep with an order. None of them changes how the order trades. */
public final class RegulatoryTags {
    /** SecondaryClOrdID, OrderCapacity, OrderRestrictions, and what FIX 4.2 has instead of those and of Parties. */
    public static final List<Integer> DEFAULT_TAGS = List.of(47, 76, 109, 526, 528, 529);

    private static final int FIRST_USER_DEFINED_TAG = 5000;

    // The standard fields that an ExecutionReport of each version may have.
    private static final BitSet COMMON_TAGS = createSet(12, 13, 15, 21, 22, 48, 66, 77, 106, 107, 207, 376, 377, 427);
    private static final BitSet FIX_4_2_TAGS = createSet(47, 76, 109, 439, 440);
    private static final BitSet TAGS_SINCE_FIX_4_4 = createSet(
            229, 470, 471, 472, 479, 480, 481, 494, 497, 513, 526, 528, 529, 544, 581, 582, 583, 589, 590, 591, 635,
            660, 775);
    private static final BitSet FIX_5_0_TAGS = createSet(70, 1028, 1029, 1030, 1031, 1032, 1091);

    private RegulatoryTags() {}

    public static boolean canBeKept(int tag) {
        return isReportField(tag, FixVersion.FIX_4_2) || isReportField(tag, FixVersion.FIX_5_0_SP2);
    }

    /** Tells whether {@code tag}, which is not negative, can be kept and may appear in an ExecutionReport of {@code version}. */
    public static boolean isReportField(int tag, FixVersion version) {
        if (tag >= FIRST_USER_DEFINED_TAG) {
            return tag <= AttributeFormat.MAX_TAG;
        }
        return COMMON_TAGS.get(tag)
                || (version == FixVersion.FIX_4_2 ? FIX_4_2_TAGS : TAGS_SINCE_FIX_4_4).get(tag)
                || (version == FixVersion.FIX_5_0_SP2 && FIX_5_0_TAGS.get(tag));
    }

    private static BitSet createSet(int... tags) {
        return Arrays.stream(tags).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
