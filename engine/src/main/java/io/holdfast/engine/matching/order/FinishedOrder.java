package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.engine.matching.table.Text;

/** A reusable copy of a closed order's fields, without its ClOrdIDs and its closing day. */
public final class FinishedOrder {
    public final Text account = new Text();
    public final Attributes attributes = new Attributes();
    public long orderId;
    public long price;
    public long averagePrice;
    public int quantity;
    public int filledQuantity;
    public int averagePriceRemainder;

    /** The side, type, time in force and instrument, packed as in {@link Orders}. */
    public int bitFields;

    public int reasonAndStatus;
    public ExtendedTerms extendedTerms = ExtendedTerms.NONE;

    public FinishedOrder() {}
}
