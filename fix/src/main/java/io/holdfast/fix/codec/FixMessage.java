package io.holdfast.fix.codec;

import io.holdfast.protocol.sbe.FixVersion;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable index over the fields of one frame. A getter that takes a tag reads the first occurrence of that tag. It
 * scans a padded copy of the frame, which is faster than testing the limit before every word.
 */
public final class FixMessage {
    /** The result of a numeric getter for a field that is absent, malformed or out of range. */
    public static final long INVALID = Numbers.INVALID;

    /** The index of an empty entry before the first field, so that getters need no test for absence. */
    private static final int ABSENT = 0;

    public static final int FIRST_FIELD_INDEX = 1;

    private static final int INITIAL_FIELD_CAPACITY = 64;
    private static final int MAX_TAG_DIGITS = 9;
    private static final int GARBLED = -1;

    private final Dictionary dictionary = Dictionary.INSTANCE;
    private final TimestampParser timestampParser = new TimestampParser();
    private final char[] fieldIndexesByTag = new char[Dictionary.MAX_TAG + 1];
    private final byte[] bytes = new byte[FixFramer.MAX_FRAME_LENGTH + Bytes.PADDING];
    private int[] tags = new int[INITIAL_FIELD_CAPACITY];
    private int[] valueOffsets = new int[INITIAL_FIELD_CAPACITY];
    private int[] valueLimits = new int[INITIAL_FIELD_CAPACITY];
    private int fieldLimit = FIRST_FIELD_INDEX;
    private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
    private int frameOffset;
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
        frameOffset = offset;
        boolean wellFormed = length <= FixFramer.MAX_FRAME_LENGTH
                && parseFields(length)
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

    public boolean hasBeginString(FixVersion version) {
        return hasValue(Tags.BEGIN_STRING, SessionHeader.getBeginString(version));
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public boolean hasField(int tag) {
        return findField(tag) != ABSENT;
    }

    /** Returns the offset of the value in {@link #getBuffer()}, or that of the frame if the field is absent. */
    public int getOffset(int tag) {
        return frameOffset + valueOffsets[findField(tag)];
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
        return Numbers.parseDecimal(bytes, valueOffsets[field], valueLimits[field], Numbers.PRICE_DECIMALS);
    }

    /** Returns a decimal field that is a whole number, such as {@code 200.00}, or {@link #INVALID}. */
    public long getQuantity(int tag) {
        int field = findField(tag);
        return Numbers.parseDecimal(bytes, valueOffsets[field], valueLimits[field], 0);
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
        int field = findField(tag);
        return new String(bytes, valueOffsets[field], getLengthAt(field), StandardCharsets.ISO_8859_1);
    }

    /** Returns whether the field is present and equals {@code expected}. Not constant-time, so not for secrets. */
    public boolean hasValue(int tag, byte[] expected) {
        int field = findField(tag);
        return field != ABSENT
                && Arrays.equals(bytes, valueOffsets[field], valueLimits[field], expected, 0, expected.length);
    }

    /** Returns the index after the last field. */
    public int getFieldLimit() {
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

    public int getTagAt(int field) {
        return tags[field];
    }

    /** Returns the offset of the value in {@link #getBuffer()}. */
    public int getOffsetAt(int field) {
        return frameOffset + valueOffsets[field];
    }

    public int getLengthAt(int field) {
        return valueLimits[field] - valueOffsets[field];
    }

    long getLongAt(int field) {
        return Numbers.parseInteger(bytes, valueOffsets[field], valueLimits[field]);
    }

    boolean hasFormatAt(int field, FieldType type) {
        return switch (type) {
            case STRING, MULTIPLE_VALUES -> true;
            case INTEGER -> getLongAt(field) != INVALID;
            case DECIMAL -> Numbers.isDecimal(bytes, valueOffsets[field], valueLimits[field]);
            case CHARACTER -> getLengthAt(field) == 1;
            case BOOLEAN -> getCharAt(field) == 'Y' || getCharAt(field) == 'N';
            case TIMESTAMP -> getTimestampNsAt(field) != INVALID;
            case DATA -> getDeclaredLength(tags[field], field - 1) == getLengthAt(field);
        };
    }

    boolean hasDefinedValueAt(int field, Enumeration enumeration) {
        return enumeration.acceptsField(bytes, valueOffsets[field], valueLimits[field]);
    }

    private char getCharAt(int field) {
        return getLengthAt(field) == 1 ? (char) (bytes[valueOffsets[field]] & 0xFF) : 0;
    }

    private long getTimestampNsAt(int field) {
        return timestampParser.parseTimestampNs(bytes, valueOffsets[field], valueLimits[field]);
    }

    private void clearFields() {
        for (int field = FIRST_FIELD_INDEX; field < fieldLimit; field++) {
            if (Dictionary.isStandardTag(tags[field])) {
                fieldIndexesByTag[tags[field]] = ABSENT;
            }
        }
        fieldLimit = FIRST_FIELD_INDEX;
    }

    private boolean parseFields(int length) {
        buffer.getBytes(frameOffset, bytes, 0, length);
        // This separator ends every scan, also of a frame whose last field has none.
        bytes[length] = Bytes.SOH;
        int index = 0;
        while (index != GARBLED && index < length) {
            index = parseField(index, length);
        }
        return index == length;
    }

    /** Returns the offset of the next field, or GARBLED. */
    private int parseField(int offset, int frameLength) {
        // A negative tag is well-formed enough to be named in a Reject.
        boolean negative = bytes[offset] == '-';
        int digitsOffset = negative ? offset + 1 : offset;
        int digitCount = Digits.countDigits(bytes, digitsOffset);
        if (digitCount == 0 || digitCount > MAX_TAG_DIGITS || bytes[digitsOffset + digitCount] != '=') {
            return GARBLED;
        }
        int magnitude = (int) Digits.parseDigits(bytes, digitsOffset, digitCount);
        int tag = negative ? -magnitude : magnitude;
        int valueOffset = digitsOffset + digitCount + 1;
        // The scan starts at the tag, so that the processor need not wait for digitCount.
        int valueLimit = Dictionary.isStandardTag(tag) && dictionary.getType(tag) == FieldType.DATA
                ? findDataLimit(tag, valueOffset, frameLength)
                : Bytes.findSeparator(bytes, offset);
        addField(tag, valueOffset, valueLimit);
        return valueLimit + 1;
    }

    /** A DATA field with an incorrect length ends at its first SOH, so that validation can reject the message. */
    private int findDataLimit(int tag, int valueOffset, int frameLength) {
        long length = getDeclaredLength(tag, fieldLimit - 1);
        boolean isCorrect = length >= 0
                && length < frameLength - FixFramer.TRAILER_LENGTH - valueOffset
                && bytes[valueOffset + (int) length] == Bytes.SOH;
        return isCorrect ? valueOffset + (int) length : Bytes.findSeparator(bytes, valueOffset);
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
        int offset = valueOffsets[findField(Tags.MSG_TYPE)];
        int first = bytes[offset] & 0xFF;
        int length = getLength(Tags.MSG_TYPE);
        if (first == MsgTypes.USER_DEFINED && length <= MsgTypes.MAX_USER_DEFINED_LENGTH) {
            return MsgTypes.USER_DEFINED;
        }
        return switch (length) {
            case 1 -> first;
            case 2 -> first == 0 ? MsgTypes.INVALID : first << Byte.SIZE | (bytes[offset + 1] & 0xFF);
            default -> MsgTypes.INVALID;
        };
    }
}
