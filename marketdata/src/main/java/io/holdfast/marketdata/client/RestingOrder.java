package io.holdfast.marketdata.client;

import io.holdfast.marketdata.sbe.Side;

/** An order in a book, with its remaining quantity. */
public record RestingOrder(long orderId, String symbol, Side side, long price, long quantity) {}
