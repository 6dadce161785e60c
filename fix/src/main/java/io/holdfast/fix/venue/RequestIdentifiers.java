package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.InstrumentIdentifiers;
import java.util.Arrays;

/** Encodes a request's ISIN, Currency(15) and SecurityExchange(207) as the first entry of its attributes, for the engine to check. */
final class RequestIdentifiers {
    /** The SecurityIDSource(22) of an ISIN. */
    static final char ISIN_SOURCE = '4';

    /** Stands for a value of the wrong length. No instrument has it. */
    private static final byte INVALID_VALUE = '?';

    private final byte[] value = new byte[InstrumentIdentifiers.ENCODED_LENGTH];

    static boolean hasIdentifiers(FixMessage message) {
        return message.hasField(Tags.SECURITY_ID)
                || message.hasField(Tags.CURRENCY)
                || message.hasField(Tags.SECURITY_EXCHANGE);
    }

    /** Returns false if the entry does not fit. */
    boolean tryPrependEntry(FixMessage message, Attributes attributes) {
        Arrays.fill(value, (byte) 0);
        if (message.getChar(Tags.SECURITY_ID_SOURCE) == ISIN_SOURCE) {
            copyField(message, Tags.SECURITY_ID, 0, InstrumentIdentifiers.ISIN_LENGTH);
        }
        copyField(message, Tags.CURRENCY, InstrumentIdentifiers.CURRENCY_OFFSET, InstrumentIdentifiers.CURRENCY_LENGTH);
        copyField(message, Tags.SECURITY_EXCHANGE, InstrumentIdentifiers.MIC_OFFSET, InstrumentIdentifiers.MIC_LENGTH);
        return attributes.tryPrependEntry(AttributeFormat.IDENTIFIERS_TAG, value);
    }

    private void copyField(FixMessage message, int tag, int offset, int length) {
        if (message.getLength(tag) == length) {
            message.getBuffer().getBytes(message.getOffset(tag), value, offset, length);
        } else if (message.hasField(tag)) {
            value[offset] = INVALID_VALUE;
        }
    }
}
