package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.FixVersion;
import org.agrona.DirectBuffer;

/** The four Text fields that end both a Report and a PendingNotice, and the fields that every kind of report shares. */
final class OrderFields {
    static final String NO_ID = "NONE";

    private static final String NO_SYMBOL = "[N/A]";

    final StoredText clOrdId = new StoredText();
    final StoredText origClOrdId = new StoredText();
    final StoredText symbol = new StoredText();
    final StoredText account = new StoredText();

    /** Returns the offset of the next field. */
    int wrapTexts(DirectBuffer buffer, int offset) {
        int origClOrdIdOffset = clOrdId.wrapField(buffer, offset);
        int symbolOffset = origClOrdId.wrapField(buffer, origClOrdIdOffset);
        return account.wrapField(buffer, symbol.wrapField(buffer, symbolOffset));
    }

    /** Writes OrderID(37) and ClOrdID(11). */
    void writeIds(FixWriter writer, long orderId) {
        if (orderId == 0) {
            writer.putText(Tags.ORDER_ID, NO_ID);
        } else {
            writer.putLong(Tags.ORDER_ID, orderId);
        }
        clOrdId.writeRequired(writer, Tags.CL_ORD_ID, NO_ID);
    }

    void writeRequiredOrigClOrdId(FixWriter writer) {
        origClOrdId.writeRequired(writer, Tags.ORIG_CL_ORD_ID, NO_ID);
    }

    void writeRequiredSymbol(FixWriter writer) {
        symbol.writeRequired(writer, Tags.SYMBOL, NO_SYMBOL);
    }

    /** Writes Account(1), Symbol(55) and Side(54). A drop copy's version may lack the side that the origin sent. */
    void writeInstrument(FixWriter writer, byte side, FixVersion version) {
        account.writeOptional(writer, Tags.ACCOUNT);
        writeRequiredSymbol(writer);
        writer.putChar(
                Tags.SIDE, FieldValues.isDefinedSide(side, version) ? (char) side : FieldValues.SIDE_UNDISCLOSED);
    }
}
