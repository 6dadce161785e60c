package io.holdfast.marketdata.wire;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The packets of SoupBinTCP 3.0: a big-endian length of two bytes, a type, and a payload. */
public final class SoupPackets {
    public static final byte DEBUG = '+';
    public static final byte LOGIN_ACCEPTED = 'A';
    public static final byte LOGIN_REJECTED = 'J';
    public static final byte SEQUENCED_DATA = 'S';
    public static final byte SERVER_HEARTBEAT = 'H';
    public static final byte END_OF_SESSION = 'Z';
    public static final byte LOGIN_REQUEST = 'L';
    public static final byte CLIENT_HEARTBEAT = 'R';
    public static final byte LOGOUT_REQUEST = 'O';

    // The payloads of LOGIN_REJECTED.
    public static final String NOT_AUTHORIZED = "A";
    public static final String SESSION_NOT_AVAILABLE = "S";

    /** The session that a subscriber requests to get a snapshot. */
    public static final String SNAPSHOT_SESSION = "SNAPSHOT";

    /** The payload of the DEBUG packet by which a learner says that it may lack committed messages. */
    public static final String STALE_NOTICE = "STALE";

    public static final int HEADER_LENGTH = 3;
    public static final int SESSION_LENGTH = 10;

    private SoupPackets() {}

    /** Returns the length of the whole packet, given its first two bytes. */
    public static int getPacketLength(DirectBuffer buffer, int offset) {
        return Character.BYTES + buffer.getChar(offset, ByteOrder.BIG_ENDIAN);
    }

    public static boolean hasWholePacket(DirectBuffer buffer, int offset, int limit) {
        return limit - offset >= Character.BYTES && limit - offset >= getPacketLength(buffer, offset);
    }

    /** Returns 0 for a packet that is too short to have a type. */
    public static byte getType(DirectBuffer buffer, int offset) {
        return getPacketLength(buffer, offset) < HEADER_LENGTH ? 0 : buffer.getByte(offset + Character.BYTES);
    }

    public static String getPayloadText(DirectBuffer buffer, int offset) {
        return buffer.getStringWithoutLengthAscii(
                offset + HEADER_LENGTH, getPacketLength(buffer, offset) - HEADER_LENGTH);
    }

    public static DirectBuffer encodePacket(byte type, String payload) {
        UnsafeBuffer packet = new UnsafeBuffer(new byte[HEADER_LENGTH + payload.length()]);
        putHeader(packet, 0, type, payload.length());
        packet.putStringWithoutLengthAscii(HEADER_LENGTH, payload);
        return packet;
    }

    /** Writes the first {@code length} bytes of {@code message} as a packet, and returns the packet's length. */
    public static int putSequencedData(MutableDirectBuffer target, int offset, DirectBuffer message, int length) {
        putHeader(target, offset, SEQUENCED_DATA, length);
        target.putBytes(offset + HEADER_LENGTH, message, 0, length);
        return HEADER_LENGTH + length;
    }

    private static void putHeader(MutableDirectBuffer target, int offset, byte type, int payloadLength) {
        target.putChar(offset, (char) (1 + payloadLength), ByteOrder.BIG_ENDIAN);
        target.putByte(offset + Character.BYTES, type);
    }
}
