package io.holdfast.fix.codec;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.protocol.Messages;
import org.agrona.AsciiEncoding;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes one message at a time: {@link #begin}, further header fields, the body, then {@link #finish}. No value can
 * inject a field, because SOH is written as {@code ?}. A field with an empty value is omitted, because FIX forbids it.
 */
public final class FixWriter {
    /** Bounds a venue message: at worst it echoes one whole inbound frame beside its own header and Text(58). */
    public static final int MAX_ENCODED_LENGTH = FixFramer.MAX_FRAME_LENGTH + 2048;

    /** {@link #putText} truncates at this length. */
    public static final int MAX_TEXT_LENGTH = 512;

    /** Every report has a BodyLength of three digits. A body of another size is moved in {@link #finish}. */
    private static final int RESERVED_LENGTH_DIGITS = 3;

    private static final byte SOH_REPLACEMENT = '?';
    private static final long[] TAG_PREFIXES = createTagPrefixes();

    private final TimestampEncoder timestampEncoder = new TimestampEncoder();
    private MutableDirectBuffer buffer = new UnsafeBuffer(new byte[0]);
    private int messageOffset;
    private int bodyOffset;
    private int position;

    /** Starts a message at {@code offset} with the tags 8, 9, 35, 49, 56, 34 and 52. */
    public void begin(
            MutableDirectBuffer buffer,
            int offset,
            SessionHeader header,
            int msgType,
            long seqNum,
            long sendingTimeNs) {
        this.buffer = buffer;
        messageOffset = offset;
        buffer.putBytes(offset, header.prefix);
        bodyOffset = offset + header.prefix.length + RESERVED_LENGTH_DIGITS + 1;
        position = bodyOffset;
        beginField(Tags.MSG_TYPE);
        if (msgType > 0xFF) {
            appendByte(msgType >>> Byte.SIZE);
        }
        appendByte(msgType);
        endField();
        buffer.putBytes(position, header.compIds);
        position += header.compIds.length;
        putLong(Tags.MSG_SEQ_NUM, seqNum);
        putTimestamp(Tags.SENDING_TIME, sendingTimeNs);
    }

    public void putLong(int tag, long value) {
        beginField(tag);
        appendLong(value);
        endField();
    }

    /** Writes an identifier made of three numbers, such as {@code P7-2-915}. */
    public void putCompositeId(int tag, char prefix, long first, long second, long third) {
        beginField(tag);
        appendCharacter(prefix);
        appendLong(first);
        appendByte('-');
        appendLong(second);
        appendByte('-');
        appendLong(third);
        endField();
    }

    public void putChar(int tag, char value) {
        beginField(tag);
        appendCharacter(value);
        endField();
    }

    public void putFlag(int tag, boolean value) {
        putChar(tag, value ? 'Y' : 'N');
    }

    /** Writes {@code price}, in units of 1e-8, as a decimal without trailing zeros. */
    public void putPrice(int tag, long price) {
        beginField(tag);
        if (price < 0) {
            appendByte('-');
        }
        appendLong(Math.abs(price / Messages.PRICE_SCALE));
        int fraction = (int) Math.abs(price % Messages.PRICE_SCALE);
        if (fraction != 0) {
            appendByte('.');
            appendFraction(fraction);
        }
        endField();
    }

    /** Writes a UTCTimestamp, truncated to milliseconds. */
    public void putTimestamp(int tag, long timeNs) {
        beginField(tag);
        timestampEncoder.encodeTimestamp(buffer, position, timeNs);
        position += TimestampEncoder.ENCODED_LENGTH;
        endField();
    }

    /** Writes {@code text} as ISO-8859-1. */
    public void putText(int tag, String text) {
        int length = Math.min(text.length(), MAX_TEXT_LENGTH);
        if (length == 0) {
            return;
        }
        beginField(tag);
        for (int index = 0; index < length; index++) {
            appendCharacter(text.charAt(index));
        }
        endField();
    }

    public void putBytes(int tag, DirectBuffer source, int offset, int length) {
        if (length == 0) {
            return;
        }
        beginField(tag);
        int index = 0;
        for (; index <= length - Long.BYTES; index += Long.BYTES) {
            long word = source.getLong(offset + index, LITTLE_ENDIAN);
            if (Bytes.markByte(word, Bytes.SOH) != 0) {
                break;
            }
            buffer.putLong(position, word, LITTLE_ENDIAN);
            position += Long.BYTES;
        }
        for (; index < length; index++) {
            appendCharacter(source.getByte(offset + index) & 0xFF);
        }
        endField();
    }

    /** Writes BodyLength(9) and CheckSum(10), and returns the length of the whole message. */
    public int finish() {
        int bodyLength = position - bodyOffset;
        int lengthOffset = bodyOffset - 1 - RESERVED_LENGTH_DIGITS;
        int shift = AsciiEncoding.digitCount(bodyLength) - RESERVED_LENGTH_DIGITS;
        if (shift != 0) {
            buffer.putBytes(bodyOffset + shift, buffer, bodyOffset, bodyLength);
        }
        int bodyLimit = position + shift;
        buffer.putNaturalIntAscii(lengthOffset, bodyLength);
        buffer.putByte(bodyOffset + shift - 1, Bytes.SOH);
        int checksum = Bytes.computeChecksum(buffer, messageOffset, bodyLimit);
        buffer.putLong(bodyLimit - 1, Bytes.encodeTrailer(checksum), LITTLE_ENDIAN);
        return bodyLimit + FixFramer.TRAILER_LENGTH - messageOffset;
    }

    private void beginField(int tag) {
        if (Dictionary.isStandardTag(tag)) {
            // The surplus bytes of the word stay inside the message, because a value and the trailer follow.
            long prefix = TAG_PREFIXES[tag];
            buffer.putLong(position, prefix, LITTLE_ENDIAN);
            position += Long.BYTES - (Long.numberOfLeadingZeros(prefix) >>> 3);
        } else {
            appendLong(tag);
            appendByte('=');
        }
    }

    private void endField() {
        appendByte(Bytes.SOH);
    }

    private void appendLong(long value) {
        position += buffer.putLongAscii(position, value);
    }

    /** Writes the digits after the point, from the left, until the rest is zero. */
    private void appendFraction(int fraction) {
        int scale = (int) Messages.PRICE_SCALE;
        for (int rest = fraction; rest != 0; rest = rest * 10 % scale) {
            appendByte('0' + rest * 10 / scale);
        }
    }

    private void appendCharacter(int character) {
        appendByte(character == Bytes.SOH || character > 0xFF ? SOH_REPLACEMENT : character);
    }

    private void appendByte(int value) {
        buffer.putByte(position++, (byte) value);
    }

    /** Returns {@code tag=} for each standard tag, as a little-endian word. */
    private static long[] createTagPrefixes() {
        long[] prefixes = new long[Dictionary.MAX_TAG + 1];
        for (int tag = 1; tag < prefixes.length; tag++) {
            long prefix = '=';
            for (int rest = tag; rest != 0; rest /= 10) {
                prefix = prefix << Byte.SIZE | ('0' + rest % 10);
            }
            prefixes[tag] = prefix;
        }
        return prefixes;
    }
}
