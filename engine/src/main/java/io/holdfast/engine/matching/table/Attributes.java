package io.holdfast.engine.matching.table;

import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TermTags;
import java.util.Arrays;

/** The FIX fields that a request carries into its reports, held as their SBE field: the length, then the value. */
public final class Attributes {
    static final int LENGTH_SIZE = Character.BYTES;

    /** With room for the last record of an {@link AttributePool}, which is copied whole. */
    final byte[] field = new byte[LENGTH_SIZE + Messages.MAX_ATTRIBUTES_LENGTH + AttributePool.DATA_SIZE];

    /** Of the value. While it is 0, {@link #field} is stale. */
    int length;

    public boolean isEmpty() {
        return length == 0;
    }

    public void clear() {
        length = 0;
    }

    /** Reads the SBE field at {@code offset}. Returns false, and becomes empty, if it is too long or truncated. */
    public boolean decodeField(byte[] bytes, int offset) {
        ByteArrays.checkRange(bytes, offset, LENGTH_SIZE);
        length = ByteArrays.getUnsignedShort(bytes, offset);
        return length == 0 || copyField(bytes, offset);
    }

    private boolean copyField(byte[] bytes, int offset) {
        int available = bytes.length - offset - LENGTH_SIZE;
        if (length > Math.min(available, Messages.MAX_ATTRIBUTES_LENGTH)) {
            clear();
            return false;
        }
        System.arraycopy(bytes, offset, field, 0, getFieldLength());
        completeField();
        return true;
    }

    /** If the first entry has {@code tag} and a value that fills {@code value}, moves that there, and returns true. */
    public boolean tryRemoveFirstEntry(int tag, byte[] value) {
        int entryLength = AttributeFormat.ENTRY_HEADER_LENGTH + value.length;
        if (length < entryLength
                || ByteArrays.getUnsignedShort(field, LENGTH_SIZE) != tag
                || field[LENGTH_SIZE + AttributeFormat.LENGTH_OFFSET] != value.length) {
            return false;
        }
        System.arraycopy(field, LENGTH_SIZE + AttributeFormat.ENTRY_HEADER_LENGTH, value, 0, value.length);
        length -= entryLength;
        System.arraycopy(field, LENGTH_SIZE + entryLength, field, LENGTH_SIZE, length);
        completeField();
        return true;
    }

    /** Returns the value of one of a request's {@link TermTags}, or 0 if it is absent or malformed. */
    public int findTerm(int tag) {
        for (int position = findTermsStart(); isTermAt(position); position = findEntryEnd(position)) {
            if (getTag(position) == tag) {
                return parseNumber(position + AttributeFormat.ENTRY_HEADER_LENGTH, findEntryEnd(position));
            }
        }
        return 0;
    }

    public boolean hasTerms() {
        return length != 0 && isTermAt(findTermsStart());
    }

    /** Removes a request's {@link TermTags}, and the separator if nothing else follows it. */
    public void removeTerms() {
        int start = findTermsStart();
        int end = start;
        while (isTermAt(end)) {
            end = findEntryEnd(end);
        }
        System.arraycopy(field, LENGTH_SIZE + end, field, LENGTH_SIZE + start, length - end);
        length = end == length && end != start ? start - AttributeFormat.ENTRY_HEADER_LENGTH : length - (end - start);
        completeField();
    }

    int getTag(int position) {
        return ByteArrays.getUnsignedShort(field, LENGTH_SIZE + position);
    }

    int findEntryEnd(int position) {
        int valueLength = Byte.toUnsignedInt(field[LENGTH_SIZE + position + AttributeFormat.LENGTH_OFFSET]);
        return Math.min(length, position + AttributeFormat.ENTRY_HEADER_LENGTH + valueLength);
    }

    /** Returns the position of the first entry with {@code tag} from {@code start} on, or the length. */
    int findEntry(int tag, int start) {
        int position = start;
        while (position < length && getTag(position) != tag) {
            position = findEntryEnd(position);
        }
        return position;
    }

    private int findTermsStart() {
        return Math.min(length, findEntry(AttributeFormat.SEPARATOR_TAG, 0) + AttributeFormat.ENTRY_HEADER_LENGTH);
    }

    private boolean isTermAt(int position) {
        return position < length && TermTags.isTermTag(getTag(position));
    }

    private int parseNumber(int start, int end) {
        long value = 0;
        for (int position = start; position < end; position++) {
            int digit = field[LENGTH_SIZE + position] - '0';
            value = value * 10 + digit;
            if (digit < 0 || digit > 9 || value > Integer.MAX_VALUE) {
                return 0;
            }
        }
        return (int) value;
    }

    /** Returns the offset at which the field ends. */
    public int encodeField(byte[] bytes, int offset) {
        if (isEmpty()) {
            bytes[offset] = 0;
            bytes[offset + 1] = 0;
        } else {
            System.arraycopy(field, 0, bytes, offset, getFieldLength());
        }
        return offset + getFieldLength();
    }

    /** Writes the length and the padding, which the pool stores too: replicated memory must not depend on earlier requests. */
    void completeField() {
        field[0] = (byte) length;
        field[1] = (byte) (length >>> Byte.SIZE);
        Arrays.fill(field, getFieldLength(), getFieldLength() + AttributePool.DATA_SIZE, (byte) 0);
    }

    /** Requires that neither is empty. */
    boolean hasSameValue(Attributes other) {
        return Arrays.equals(field, 0, getFieldLength(), other.field, 0, other.getFieldLength());
    }

    public int getFieldLength() {
        return LENGTH_SIZE + length;
    }
}
