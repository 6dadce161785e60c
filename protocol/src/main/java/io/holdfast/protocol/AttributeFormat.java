package io.holdfast.protocol;

/**
 * The stored format of an {@code attributes} field. Each entry is a FIX tag as a little-endian uint16, a uint8 length, and
 * the value as FIX text. The routing fields come first. From cluster version 3, a separator and the regulatory fields may
 * follow. The value of a repeating group is the entries of its members.
 */
public final class AttributeFormat {
    public static final int LENGTH_OFFSET = Short.BYTES;
    public static final int ENTRY_HEADER_LENGTH = LENGTH_OFFSET + Byte.BYTES;
    public static final int MAX_TAG = 0xFFFF;

    /** The tag of the separator, whose value is empty. */
    public static final int SEPARATOR_TAG = 0;

    /** The tag of an empty last entry, which records that regulatory fields were omitted. It is that of CheckSum. */
    public static final int TRUNCATION_TAG = 10;

    /** Regulatory fields end by this offset, which leaves room for the entry with {@link #TRUNCATION_TAG}. */
    public static final int REGULATORY_LIMIT = Messages.MAX_ATTRIBUTES_LENGTH - ENTRY_HEADER_LENGTH;

    private AttributeFormat() {}
}
