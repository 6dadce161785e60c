package io.holdfast.fix.codec;

import io.holdfast.protocol.Messages;
import org.agrona.AsciiEncoding;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes one message at a time: {@link #begin}, further header fields, the body, then {@link #finish}. No value can
 * inject a field, because SOH is written as {@code ?}. A field with an empty value is omitted, because FIX forbids it.
 * A message may not exceed {@link #MAX_ENCODED_LENGTH}.
 */
public final class FixWriter {
    /** Bounds a venue message: at worst it echoes one whole inbound frame beside its own header and Text(58). */
    public static final int MAX_ENCODED_LENGTH = FixFramer.MAX_FRAME_LENGTH + 2048;

    /** {@link #putText} truncates at this length. */
    public static final int MAX_TEXT_LENGTH = 512;

    /** The limit of Text(58). Philadelphia's default field of 64 bytes also holds the SOH. */
    public static final int MAX_TEXT_FIELD_LENGTH = 63;

    /** The body is staged here. {@link #finish} puts the first two fields before it, once their length is known. */
    private static final int BODY_OFFSET = 32;

    private static final byte SOH_REPLACEMENT = '?';
    private static final long[] TAG_PREFIXES = createTagPrefixes();

    private final TimestampEncoder timestampEncoder = new TimestampEncoder();

    /** Has a cache of its own, since a trade date need not be today. */
    private final TimestampEncoder dateEncoder = new TimestampEncoder();

    private final byte[] bytes = new byte[BODY_OFFSET + MAX_ENCODED_LENGTH + Bytes.PADDING];
    private final UnsafeBuffer stagingBuffer = new UnsafeBuffer(bytes);
    private MutableDirectBuffer targetBuffer = new UnsafeBuffer(new byte[0]);
    private int targetOffset;
    private byte[] headerPrefix = new byte[0];
    private int position;

    /** Starts a message with the tags 8, 9, 35, 49, 56, 34 and 52. {@link #finish} writes it at {@code offset}. */
    public void begin(
            MutableDirectBuffer buffer,
            int offset,
            SessionHeader header,
            int msgType,
            long seqNum,
            long sendingTimeNs) {
        targetBuffer = buffer;
        targetOffset = offset;
        headerPrefix = header.prefix;
        position = BODY_OFFSET;
        int index = beginField(Tags.MSG_TYPE);
        if (msgType > 0xFF) {
            bytes[index++] = (byte) (msgType >>> Byte.SIZE);
        }
        bytes[index] = (byte) msgType;
        endField(index + 1);
        System.arraycopy(header.compIds, 0, bytes, position, header.compIds.length);
        position += header.compIds.length;
        putLong(Tags.MSG_SEQ_NUM, seqNum);
        putTimestamp(Tags.SENDING_TIME, sendingTimeNs);
    }

    public void putLong(int tag, long value) {
        endField(encodeLong(beginField(tag), value));
    }

    /** Writes an identifier made of three numbers, such as {@code P7-2-915}, and of {@code suffix} if that is positive. */
    public void putCompositeId(int tag, char prefix, long first, long second, long third, long suffix) {
        int index = encodeLong(encodeCharacter(beginField(tag), prefix), first);
        index = encodeLong(encodeCharacter(index, '-'), second);
        index = encodeLong(encodeCharacter(index, '-'), third);
        endField(suffix > 0 ? encodeLong(encodeCharacter(index, '-'), suffix) : index);
    }

    public void putChar(int tag, char value) {
        endField(encodeCharacter(beginField(tag), value));
    }

    public void putFlag(int tag, boolean value) {
        putChar(tag, value ? 'Y' : 'N');
    }

    /** Writes {@code price}, in units of 1e-8, as a decimal without trailing zeros. */
    public void putPrice(int tag, long price) {
        int index = price < 0 ? encodeCharacter(beginField(tag), '-') : beginField(tag);
        index = Digits.encodeNumber(bytes, index, Math.abs(price / Messages.PRICE_SCALE));
        long decimals = Math.abs(price % Messages.PRICE_SCALE);
        endField(decimals == 0 ? index : Digits.encodeDecimals(bytes, encodeCharacter(index, '.'), decimals));
    }

    /** Writes a UTCTimestamp, truncated to milliseconds. */
    public void putTimestamp(int tag, long timeNs) {
        int index = beginField(tag);
        timestampEncoder.encodeTimestamp(bytes, index, timeNs);
        endField(index + TimestampEncoder.ENCODED_LENGTH);
    }

    /** Writes a LocalMktDate. */
    public void putDate(int tag, int epochDay) {
        int index = beginField(tag);
        dateEncoder.encodeDate(bytes, index, epochDay);
        endField(index + TimestampEncoder.DATE_LENGTH);
    }

    /** Writes the two halves of a UTCTimestamp as a UTCDateOnly and a UTCTimeOnly. */
    public void putDateAndTime(int dateTag, int timeTag, long timeNs) {
        int dateOffset = beginField(dateTag);
        timestampEncoder.encodeTimestamp(bytes, dateOffset, timeNs);
        endField(dateOffset + TimestampEncoder.DATE_LENGTH);
        int timeOffset = beginField(timeTag);
        int timeLength = TimestampEncoder.ENCODED_LENGTH - TimestampEncoder.DATE_LENGTH - 1;
        timestampEncoder.encodeTimestamp(bytes, timeOffset, timeNs);
        System.arraycopy(bytes, timeOffset + TimestampEncoder.DATE_LENGTH + 1, bytes, timeOffset, timeLength);
        endField(timeOffset + timeLength);
    }

    /** Writes {@code text} as ISO-8859-1. A Text(58) above its limit is a bug, because a cut one may mislead. */
    public void putText(int tag, String text) {
        if (tag == Tags.TEXT && text.length() > MAX_TEXT_FIELD_LENGTH) {
            throw new IllegalArgumentException("Text(58) exceeds " + MAX_TEXT_FIELD_LENGTH + " characters: " + text);
        }
        int length = Math.min(text.length(), MAX_TEXT_LENGTH);
        if (length == 0) {
            return;
        }
        int valueOffset = beginField(tag);
        for (int index = 0; index < length; index++) {
            encodeCharacter(valueOffset + index, text.charAt(index));
        }
        endField(valueOffset + length);
    }

    public void putBytes(int tag, DirectBuffer source, int offset, int length) {
        if (length == 0) {
            return;
        }
        int valueOffset = beginField(tag);
        int valueLimit = valueOffset + length;
        source.getBytes(offset, bytes, valueOffset, length);
        endField(valueLimit);
        int index = Bytes.findSeparator(bytes, valueOffset);
        while (index < valueLimit) {
            bytes[index] = SOH_REPLACEMENT;
            index = Bytes.findSeparator(bytes, index);
        }
    }

    /** Adds BodyLength(9) and CheckSum(10), writes the message to its buffer, and returns its length. */
    public int finish() {
        int messageOffset = encodeFirstFields(position - BODY_OFFSET);
        int checksum = Bytes.computeChecksum(stagingBuffer, messageOffset, position);
        Bytes.putWord(bytes, position - 1, Bytes.encodeTrailer(checksum));
        int length = position + FixFramer.TRAILER_LENGTH - messageOffset;
        targetBuffer.putBytes(targetOffset, bytes, messageOffset, length);
        return length;
    }

    /**
     * Like {@link #finish}, for a message whose body continues with {@code fieldsLength} bytes, which have no limit. The caller
     * writes those, and then calls {@link #encodeTrailer}.
     */
    public int finishHead(int fieldsLength) {
        int messageOffset = encodeFirstFields(position - BODY_OFFSET + fieldsLength);
        targetBuffer.putBytes(targetOffset, bytes, messageOffset, position - messageOffset);
        return position - messageOffset;
    }

    /** Writes CheckSum(10), and returns its length. {@code checksum} is the sum of {@link #computeChecksum} over the message's parts. */
    public int encodeTrailer(MutableDirectBuffer buffer, int offset, int checksum) {
        Bytes.putWord(bytes, BODY_OFFSET - 1, Bytes.encodeTrailer(checksum & 0xFF));
        buffer.putBytes(offset, bytes, BODY_OFFSET, FixFramer.TRAILER_LENGTH);
        return FixFramer.TRAILER_LENGTH;
    }

    public static int computeChecksum(DirectBuffer buffer, int offset, int length) {
        return Bytes.computeChecksum(buffer, offset, offset + length);
    }

    /** Starts fields that belong to no message yet, so that many messages can share them through {@link #finishHead}. */
    public void beginFields() {
        position = BODY_OFFSET;
    }

    /** Writes the fields since {@link #beginFields}, and returns their length. */
    public int finishFields(MutableDirectBuffer buffer, int offset) {
        buffer.putBytes(offset, bytes, BODY_OFFSET, position - BODY_OFFSET);
        return position - BODY_OFFSET;
    }

    /** Stages BeginString(8) and BodyLength(9), and returns the index at which the message starts. */
    private int encodeFirstFields(int bodyLength) {
        int digitCount = AsciiEncoding.digitCount(bodyLength);
        int lengthOffset = BODY_OFFSET - 1 - digitCount;
        int messageOffset = lengthOffset - headerPrefix.length;
        System.arraycopy(headerPrefix, 0, bytes, messageOffset, headerPrefix.length);
        stagingBuffer.putNaturalIntAscii(lengthOffset, bodyLength);
        bytes[BODY_OFFSET - 1] = Bytes.SOH;
        return messageOffset;
    }

    /** Returns the index of the value, as each encode method returns the index after what it wrote. */
    private int beginField(int tag) {
        if (!Dictionary.isStandardTag(tag)) {
            return encodeCharacter(encodeLong(position, tag), '=');
        }
        long prefix = TAG_PREFIXES[tag];
        Bytes.putWord(bytes, position, prefix);
        return position + Long.BYTES - (Long.numberOfLeadingZeros(prefix) >>> 3);
    }

    private void endField(int valueLimit) {
        bytes[valueLimit] = Bytes.SOH;
        position = valueLimit + 1;
    }

    private int encodeLong(int index, long value) {
        return value < 0 ? index + stagingBuffer.putLongAscii(index, value) : Digits.encodeNumber(bytes, index, value);
    }

    private int encodeCharacter(int index, char character) {
        bytes[index] = character == Bytes.SOH || character > 0xFF ? SOH_REPLACEMENT : (byte) character;
        return index + 1;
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
