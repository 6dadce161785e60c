package io.holdfast.protocol;

/**
 * The stored format of an {@code attributes} field. Each entry is a FIX tag as a little-endian uint16, a uint8 length, and
 * the value as FIX text. The routing fields come first. From cluster version 3, a separator and the regulatory fields may
 * follow. The value of a repeating group is the entries of its members. From cluster version 4, a group that exceeds one
 * value continues in further entries with its tag.
 */
public final class AttributeFormat {
    public static final int LENGTH_OFFSET = Short.BYTES;
    public static final int ENTRY_HEADER_LENGTH = LENGTH_OFFSET + Byte.BYTES;
    public static final int MAX_TAG = 0xFFFF;

    /** The tag of the separator, whose value is empty. */
    public static final int SEPARATOR_TAG = 0;

    /** The tag of an empty last entry, which records that regulatory fields were omitted. It is that of CheckSum. */
    public static final int TRUNCATION_TAG = 10;

    /** Marks the routing fields of a report on another session's order as those of the drop copy's own request. It has no value. */
    public static final int REQUESTER_ROUTING_TAG = 9;

    /**
     * From cluster version 5, the tag of a request's first entry that holds its {@link InstrumentIdentifiers} in binary form. The
     * engine removes it, so no order or report has it. It is that of BeginString, which no kept field has.
     */
    public static final int IDENTIFIERS_TAG = 8;

    public static final int MAX_VALUE_LENGTH = 0xFF;
    public static final int MAX_ROUTING_LENGTH = 240;

    /** Of the separator and the regulatory fields of an accepted request or an order, from cluster version 4. */
    public static final int MAX_REGULATORY_LENGTH = 1024;

    /** Of all entries, before cluster version 4. */
    public static final int VERSION_3_MAX_LENGTH = 240;

    /** Returns how long all entries together may be. */
    public static int getMaxLength(int clusterVersion) {
        return clusterVersion >= ClusterVersion.V4 ? Messages.MAX_ATTRIBUTES_LENGTH : VERSION_3_MAX_LENGTH;
    }

    private AttributeFormat() {}
}
