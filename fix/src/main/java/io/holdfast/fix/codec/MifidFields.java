package io.holdfast.fix.codec;

/**
 * The fields and values for MiFID II that FIX extension packs have added. Sessions of FIX 4.4 and 5.0 SP2 may send them, although
 * the stock dictionaries of those versions lack them.
 */
public final class MifidFields {
    public static final int ORDER_ORIGINATION = 1724;
    public static final int PARTY_ROLE_QUALIFIER = 2376;
    public static final int NO_ORDER_ATTRIBUTES = 2593;
    public static final int ORDER_ATTRIBUTE_TYPE = 2594;
    public static final int ORDER_ATTRIBUTE_VALUE = 2595;

    private MifidFields() {}

    public static boolean isMifidTag(int tag) {
        return tag == ORDER_ORIGINATION
                || tag == PARTY_ROLE_QUALIFIER
                || (tag >= NO_ORDER_ATTRIBUTES && tag <= ORDER_ATTRIBUTE_VALUE);
    }

    /** Tells whether the first {@code length} bytes are a value that only the extension packs define for {@code tag}. */
    public static boolean isMifidValue(int tag, byte[] value, int length) {
        Enumeration values = Dictionary.INSTANCE.getMifidValues(tag);
        return values != null && values.hasListedValues(value, 0, length);
    }

    /** Returns the first such field of a valid message, or {@link Tags#NONE}. */
    public static int findFirstTag(FixMessage message) {
        for (int field = FixMessage.FIRST_FIELD_INDEX; field < message.getFieldLimit(); field++) {
            if (isMifidTag(message.getTagAt(field)) || hasMifidValueAt(message, field)) {
                return message.getTagAt(field);
            }
        }
        return Tags.NONE;
    }

    static boolean hasMifidValueAt(FixMessage message, int field) {
        Enumeration values = Dictionary.INSTANCE.getMifidValues(message.getTagAt(field));
        return values != null && message.hasDefinedValueAt(field, values);
    }
}
