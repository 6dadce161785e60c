package io.holdfast.fix.codec;

import io.holdfast.protocol.sbe.FixVersion;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable index over the fields of one frame. It copies nothing, so it is valid only while the buffer is unchanged.
 * A getter that takes a tag reads the first occurrence of that tag.
 */
public final class FixMessage {
    /** The result of a numeric getter for a field that is absent, malformed or out of range. */
    public static final long INVALID = Numbers.INVALID;

    /** The index of an empty entry before the first field, so that getters need no test for absence. */
    private static final int ABSENT = 0;

    static final int FIRST_FIELD_INDEX = 1;

    private static final int INITIAL_FIELD_CAPACITY = 64;
    private static final int MAX_TAG_DIGITS = 9;
    private static final int GARBLED = -1;

    private final Dictionary dictionary = Dictionary.INSTANCE;
    private final TimestampParser timestampParser = new TimestampParser();
    private final char[] fieldIndexesByTag = new char[Dictionary.MAX_TAG + 1];
    private int[] tags = new int[INITIAL_FIELD_CAPACITY];
    private int[] valueOffsets = new int[INITIAL_FIELD_CAPACITY];
    private int[] valueLimits = new int[INITIAL_FIELD_CAPACITY];
    private int fieldLimit = FIRST_FIELD_INDEX;
    private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
    private int msgType;

    /**
     * Indexes a frame that {@link FixFramer} found.
     *
     * @return false if the frame is garbled: a tag is not a number, or the fields do not start with 8, 9 and 35 and end
     *     with 10
     */
    public boolean parse(DirectBuffer buffer, int offset, int length) {
        clearFields();
        this.buffer = buffer;
        int limit = offset + length;
        int index = length <= FixFramer.MAX_FRAME_LENGTH ? offset : GARBLED;
        while (index != GARBLED && index < limit) {
            index = parseField(index, limit);
        }
        boolean wellFormed = index != GARBLED
                && findField(Tags.BEGIN_STRING) == FIRST_FIELD_INDEX
                && findField(Tags.BODY_LENGTH) == FIRST_FIELD_INDEX + 1
                && findField(Tags.MSG_TYPE) == FIRST_FIELD_INDEX + 2
                && tags[fieldLimit - 1] == Tags.CHECK_SUM;
        msgType = wellFormed ? parseMsgType() : MsgTypes.INVALID;
        return wellFormed;
    }

    /** Returns the MsgType as packed by {@link MsgTypes}. */
    public int getMsgType() {
        return msgType;
    }

    /** Allocates. */
    public String getBeginString() {
        return getString(Tags.BEGIN_STRING);
    }

    public boolean hasBeginString(FixVersion version) {
        return hasValue(Tags.BEGIN_STRING, SessionHeader.getBeginString(version));
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public boolean hasField(int tag) {
        return findField(tag) != ABSENT;
    }

    /** Returns the offset of the value in {@link #getBuffer()}, or 0 if the field is absent. */
    public int getOffset(int tag) {
        return valueOffsets[findField(tag)];
    }

    /** Returns the length of the value, or 0 if the field is absent. */
    public int getLength(int tag) {
        return getLengthAt(findField(tag));
    }

    /** Returns an integer field, or {@link #INVALID}. */
    public long getLong(int tag) {
        return getLongAt(findField(tag));
    }

    /** Returns a decimal field in units of 1e-8, or {@link #INVALID} unless that is exact. */
    public long getPrice(int tag) {
        int field = findField(tag);
        return Numbers.parseDecimal(buffer, valueOffsets[field], valueLimits[field], Numbers.PRICE_DECIMALS);
    }

    /** Returns a decimal field that is a whole number, such as {@code 200.00}, or {@link #INVALID}. */
    public long getQuantity(int tag) {
        int field = findField(tag);
        return Numbers.parseDecimal(buffer, valueOffsets[field], valueLimits[field], 0);
    }

    /** Returns the value of a field of one byte, or else 0. */
    public char getChar(int tag) {
        return getCharAt(findField(tag));
    }

    /** Returns whether the field is present with the value Y. */
    public boolean getFlag(int tag) {
        return getChar(tag) == 'Y';
    }

    /** Returns a UTCTimestamp in nanoseconds since the epoch, or {@link #INVALID}. */
    public long getTimestampNs(int tag) {
        return getTimestampNsAt(findField(tag));
    }

    /** Returns the value with one character per byte, or an empty string if the field is absent. Allocates. */
    public String getString(int tag) {
        byte[] value = new byte[getLength(tag)];
        buffer.getBytes(getOffset(tag), value);
        return new String(value, StandardCharsets.ISO_8859_1);
    }

    /** Returns whether the field is present and equals {@code expected}. Not constant-time, so not for secrets. */
    public boolean hasValue(int tag, byte[] expected) {
        int field = findField(tag);
        if (field == ABSENT || getLengthAt(field) != expected.length) {
            return false;
        }
        int offset = valueOffsets[field];
        for (int index = 0; index < expected.length; index++) {
            if (buffer.getByte(offset + index) != expected[index]) {
                return false;
            }
        }
        return true;
    }

    /** Returns the index after the last field. */
    int getFieldLimit() {
        return fieldLimit;
    }

    int findField(int tag) {
        if (Dictionary.isStandardTag(tag)) {
            return fieldIndexesByTag[tag];
        }
        for (int field = FIRST_FIELD_INDEX; field < fieldLimit; field++) {
            if (tags[field] == tag) {
                return field;
            }
        }
        return ABSENT;
    }

    int getTagAt(int field) {
        return tags[field];
    }

    int getLengthAt(int field) {
        return valueLimits[field] - valueOffsets[field];
    }

    long getLongAt(int field) {
        return Numbers.parseInteger(buffer, valueOffsets[field], valueLimits[field]);
    }

    boolean hasFormatAt(int field, FieldType type) {
        return switch (type) {
            case STRING -> true;
            case INTEGER -> getLongAt(field) != INVALID;
            case DECIMAL -> Numbers.isDecimal(buffer, valueOffsets[field], valueLimits[field]);
            case CHARACTER -> getLengthAt(field) == 1;
            case BOOLEAN -> getCharAt(field) == 'Y' || getCharAt(field) == 'N';
            case TIMESTAMP -> getTimestampNsAt(field) != INVALID;
            case DATA -> getDeclaredLength(tags[field], field - 1) == getLengthAt(field);
        };
    }

    private char getCharAt(int field) {
        return getLengthAt(field) == 1 ? (char) (buffer.getByte(valueOffsets[field]) & 0xFF) : 0;
    }

    private long getTimestampNsAt(int field) {
        return timestampParser.parseTimestampNs(buffer, valueOffsets[field], valueLimits[field]);
    }

    private void clearFields() {
        for (int field = FIRST_FIELD_INDEX; field < fieldLimit; field++) {
            if (Dictionary.isStandardTag(tags[field])) {
                fieldIndexesByTag[tags[field]] = ABSENT;
            }
        }
        fieldLimit = FIRST_FIELD_INDEX;
    }

    /** Returns the offset of the next field, or GARBLED. */
    private int parseField(int offset, int limit) {
        // A negative tag is well-formed enough to be named in a Reject.
        boolean negative = buffer.getByte(offset) == '-';
        int digitsOffset = negative ? offset + 1 : offset;
        int index = digitsOffset;
        int tag = 0;
        byte character = 0;
        for (; index < limit; index++) {
            character = buffer.getByte(index);
            if (!Bytes.isDigit(character)) {
                break;
            }
            tag = tag * 10 + character - '0';
        }
        if (character != '=' || index == digitsOffset || index - digitsOffset > MAX_TAG_DIGITS) {
            return GARBLED;
        }
        tag = negative ? -tag : tag;
        int valueLimit = findValueLimit(tag, index + 1, limit);
        if (valueLimit == limit) {
            return GARBLED;
        }
        addField(tag, index + 1, valueLimit);
        return valueLimit + 1;
    }

    /** A DATA field with an incorrect length ends at its first SOH, so that validation can reject the message. */
    private int findValueLimit(int tag, int valueOffset, int limit) {
        if (Dictionary.isStandardTag(tag) && dictionary.getType(tag) == FieldType.DATA) {
            long length = getDeclaredLength(tag, fieldLimit - 1);
            if (length >= 0
                    && length < limit - FixFramer.TRAILER_LENGTH - valueOffset
                    && buffer.getByte(valueOffset + (int) length) == Bytes.SOH) {
                return valueOffset + (int) length;
            }
        }
        return Bytes.findByte(buffer, valueOffset, limit, Bytes.SOH);
    }

    private long getDeclaredLength(int dataTag, int previousField) {
        return tags[previousField] == Dictionary.getLengthTag(dataTag) ? getLongAt(previousField) : INVALID;
    }

    private void addField(int tag, int valueOffset, int valueLimit) {
        int field = fieldLimit++;
        if (field == tags.length) {
            // MAX_FRAME_LENGTH bounds the growth.
            tags = Arrays.copyOf(tags, 2 * field);
            valueOffsets = Arrays.copyOf(valueOffsets, 2 * field);
            valueLimits = Arrays.copyOf(valueLimits, 2 * field);
        }
        tags[field] = tag;
        valueOffsets[field] = valueOffset;
        valueLimits[field] = valueLimit;
        if (Dictionary.isStandardTag(tag) && fieldIndexesByTag[tag] == ABSENT) {
            fieldIndexesByTag[tag] = (char) field;
        }
    }

    private int parseMsgType() {
        int offset = getOffset(Tags.MSG_TYPE);
        int first = buffer.getByte(offset) & 0xFF;
        return switch (getLength(Tags.MSG_TYPE)) {
            case 1 -> first;
            case 2 -> first == 0 ? MsgTypes.INVALID : first << Byte.SIZE | (buffer.getByte(offset + 1) & 0xFF);
            default -> MsgTypes.INVALID;
        };
    }
}
