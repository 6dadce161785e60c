package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.ByteArrays;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.InstrumentIdentifiers;
import org.agrona.collections.Hashing;

/** {@link InstrumentIdentifiers} as words, so that a request's are compared without an allocation. An absent one is 0. */
public final class IdentifierCodes {
    private long isinHead;
    private int isinTail;
    private int currency;
    private int mic;

    public static IdentifierCodes of(InstrumentIdentifiers identifiers) {
        IdentifierCodes codes = new IdentifierCodes();
        codes.decodeBytes(identifiers.encodeBytes(), 0);
        return codes;
    }

    /** Reads the binary form. */
    void decodeBytes(byte[] bytes, int offset) {
        ByteArrays.checkRange(bytes, offset, InstrumentIdentifiers.ENCODED_LENGTH);
        isinHead = ByteArrays.getLong(bytes, offset);
        isinTail = ByteArrays.getInt(bytes, (long) offset + Long.BYTES);
        currency = ByteArrays.getInt(bytes, (long) offset + InstrumentIdentifiers.CURRENCY_OFFSET);
        mic = ByteArrays.getInt(bytes, (long) offset + InstrumentIdentifiers.MIC_OFFSET);
    }

    public boolean hasIsin() {
        return isinHead != 0;
    }

    public long getIsinHash() {
        return Text.mixWords(isinHead, isinTail | 1L << Integer.SIZE);
    }

    /** Is equal for the same currency and MIC. */
    public long getMarketKey() {
        return Hashing.compoundKey(currency, mic);
    }

    public boolean hasSameIsin(IdentifierCodes other) {
        return isinHead == other.isinHead && isinTail == other.isinTail;
    }

    /** Tells whether both have an ISIN, a currency or a MIC, and differ in it. */
    public boolean contradicts(IdentifierCodes other) {
        return (hasIsin() && other.hasIsin() && !hasSameIsin(other))
                || (currency != 0 && other.currency != 0 && currency != other.currency)
                || (mic != 0 && other.mic != 0 && mic != other.mic);
    }
}
