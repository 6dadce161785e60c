package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.clordid.EvictedClOrdId;
import io.holdfast.engine.matching.clordid.EvictedClOrdId.Use;
import io.holdfast.engine.matching.order.ExtendedTerms;
import io.holdfast.engine.matching.order.FinishedOrder;
import io.holdfast.protocol.Messages;
import java.util.Arrays;
import java.util.List;

/**
 * A finished order with its last accepted ClOrdID, and some of its aliases. An order with more aliases than fit also has
 * <em>continuation</em> records, so that a request restores a bounded part of a long chain. See "Order history" in docs/storage.md.
 */
final class HistoryRecord {
    /** Bounds the items that listing one record adds to a page. */
    static final int MAX_ALIAS_COUNT = 15;

    private static final int MAX_CL_ORD_ID_SIZE = 2 + Messages.MAX_CL_ORD_ID_LENGTH + 2 * Long.BYTES;

    /** Of all fields but the attributes and the ClOrdIDs. */
    private static final int MAX_ORDER_SIZE = 84 + Messages.MAX_ACCOUNT_LENGTH;

    // The bits of the first byte. The high four count the aliases.
    private static final int CONTINUATION_FLAG = 1;
    private static final int PLACEHOLDER_FLAG = 2;
    private static final int ACCOUNT_OR_ATTRIBUTES_FLAG = 4;
    private static final int EXTENDED_TERMS_FLAG = 8;
    private static final int ALIAS_COUNT_SHIFT = 4;

    // The bits of a ClOrdID's first byte.
    private static final int USE_MASK = 3;
    private static final int POSITION_FLAG = 4;

    /** By their stored codes. */
    private static final List<Use> USES = List.of(Use.IN_USE, Use.HIDDEN, Use.REUSABLE, Use.SHADOWED);

    private static final int[] USE_CODES =
            Arrays.stream(Use.values()).mapToInt(USES::indexOf).toArray();

    final FinishedOrder order = new FinishedOrder();

    /** In a continuation it is HIDDEN, and only identifies the order. */
    final EvictedClOrdId accepted = new EvictedClOrdId();

    final EvictedClOrdId[] aliases = new EvictedClOrdId[MAX_ALIAS_COUNT];
    int aliasCount;
    boolean isContinuation;

    /** The accepted ClOrdID leads to no order. */
    boolean isPlaceholder;

    HistoryRecord() {
        Arrays.setAll(aliases, _ -> new EvictedClOrdId());
    }

    /** Returns how many aliases fit in a block beside {@link #order}, which is at least 1. */
    int computeAliasLimit() {
        int freeSize = HistoryBlock.MAX_RECORD_SIZE - MAX_ORDER_SIZE - order.attributes.getFieldLength();
        return Math.min(MAX_ALIAS_COUNT, freeSize / MAX_CL_ORD_ID_SIZE - 1);
    }

    /** The OrderID is stored as its difference to {@code baseOrderId}. */
    void encodeRecord(ByteCursor target, long baseOrderId) {
        boolean hasAccountOrAttributes = !order.account.isEmpty() || !order.attributes.isEmpty();
        boolean hasExtendedTerms = !order.extendedTerms.equals(ExtendedTerms.NONE);
        target.writeByte((isContinuation ? CONTINUATION_FLAG : 0)
                | (isPlaceholder ? PLACEHOLDER_FLAG : 0)
                | (hasAccountOrAttributes ? ACCOUNT_OR_ATTRIBUTES_FLAG : 0)
                | (hasExtendedTerms ? EXTENDED_TERMS_FLAG : 0)
                | aliasCount << ALIAS_COUNT_SHIFT);
        encodeClOrdId(target, accepted);
        for (int index = 0; index < aliasCount; index++) {
            encodeClOrdId(target, aliases[index]);
        }
        target.writeUnsigned(Integer.toUnsignedLong(order.reasonAndStatus));
        target.writeUnsigned(Integer.toUnsignedLong(order.bitFields));
        target.writeUnsigned(order.price);
        target.writeUnsigned(order.quantity);
        target.writeUnsigned(order.filledQuantity);
        if (order.filledQuantity != 0) {
            target.writeSigned(order.averagePrice - order.price);
            target.writeUnsigned(order.averagePriceRemainder);
        }
        target.writeSigned(order.orderId - baseOrderId);
        if (hasAccountOrAttributes) {
            target.writeText(order.account);
            target.writeAttributes(order.attributes);
        }
        if (hasExtendedTerms) {
            encodeTerms(target, order.extendedTerms);
        }
    }

    void decodeRecord(ByteCursor source, long baseOrderId) {
        int flags = source.readByte();
        isContinuation = (flags & CONTINUATION_FLAG) != 0;
        isPlaceholder = (flags & PLACEHOLDER_FLAG) != 0;
        aliasCount = flags >>> ALIAS_COUNT_SHIFT;
        decodeClOrdId(source, accepted);
        for (int index = 0; index < aliasCount; index++) {
            decodeClOrdId(source, aliases[index]);
        }
        order.reasonAndStatus = (int) source.readUnsigned();
        order.bitFields = (int) source.readUnsigned();
        order.price = source.readUnsigned();
        order.quantity = (int) source.readUnsigned();
        order.filledQuantity = (int) source.readUnsigned();
        order.averagePrice = order.filledQuantity == 0 ? 0 : order.price + source.readSigned();
        order.averagePriceRemainder = order.filledQuantity == 0 ? 0 : (int) source.readUnsigned();
        order.orderId = baseOrderId + source.readSigned();
        if ((flags & ACCOUNT_OR_ATTRIBUTES_FLAG) != 0) {
            source.readText(order.account);
            source.readAttributes(order.attributes);
        } else {
            order.account.clear();
            order.attributes.clear();
        }
        order.extendedTerms = (flags & EXTENDED_TERMS_FLAG) == 0 ? ExtendedTerms.NONE : decodeTerms(source);
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is not stored.
    private static void encodeClOrdId(ByteCursor target, EvictedClOrdId clOrdId) {
        target.writeByte(USE_CODES[clOrdId.use.ordinal()] | (clOrdId.position == 0 ? 0 : POSITION_FLAG));
        target.writeText(clOrdId.text);
        if (clOrdId.position != 0) {
            target.writeFixed(clOrdId.position, Long.BYTES);
            target.writeFixed(clOrdId.excessSeqNum, Long.BYTES);
        }
    }

    private static void decodeClOrdId(ByteCursor source, EvictedClOrdId clOrdId) {
        int flags = source.readByte();
        clOrdId.use = USES.get(flags & USE_MASK);
        source.readText(clOrdId.text);
        clOrdId.position = (flags & POSITION_FLAG) == 0 ? 0 : source.readFixed(Long.BYTES);
        clOrdId.excessSeqNum = (flags & POSITION_FLAG) == 0 ? 0 : source.readFixed(Long.BYTES);
    }

    private static void encodeTerms(ByteCursor target, ExtendedTerms terms) {
        target.writeByte(terms.isPostOnly() ? 1 : 0);
        target.writeSigned(terms.timeInForce());
        target.writeSigned(terms.maxFloor());
        target.writeSigned(terms.minQuantity());
        target.writeSigned(terms.expireEpochDay());
    }

    private static ExtendedTerms decodeTerms(ByteCursor source) {
        return new ExtendedTerms(
                source.readByte() != 0,
                (int) source.readSigned(),
                (int) source.readSigned(),
                (int) source.readSigned(),
                (int) source.readSigned());
    }
}
