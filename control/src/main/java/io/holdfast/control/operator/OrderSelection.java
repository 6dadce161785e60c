package io.holdfast.control.operator;

/** Selects the open orders that match all parts. An empty name, or an {@code orderId} of 0, selects all. */
public record OrderSelection(String firm, String senderCompId, String symbol, long orderId) {
    public static final OrderSelection ALL_ORDERS = new OrderSelection("", "", "", 0);
}
