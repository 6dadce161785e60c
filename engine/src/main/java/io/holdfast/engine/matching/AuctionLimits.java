package io.holdfast.engine.matching;

import io.holdfast.protocol.sbe.Reason;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Collects the orders of one auction that a notional limit excludes above some price. It changes no state. */
final class AuctionLimits {
    /** An order that must not trade above {@code maxPrice}. {@code price} is 0 for a market order, and {@code index} counts from 0. */
    record LimitedOrder(int index, int order, boolean isBuy, long price, int quantity, long maxPrice, Reason reason) {}

    /** The {@code quantity} of a firm's orders so far, and the {@code notional} that its daily limit allows them together. */
    private record FirmTotal(long quantity, BigInteger notional) {}

    private static final BigInteger MAX_PRICE = BigInteger.valueOf(Long.MAX_VALUE);

    private final MatchingState state;
    private final Int2ObjectHashMap<FirmTotal> totalsByFirm = new Int2ObjectHashMap<>();
    private final List<LimitedOrder> limitedOrders = new ArrayList<>();
    private long lowestMaxPrice = Long.MAX_VALUE;

    AuctionLimits(MatchingState state) {
        this.state = state;
    }

    /** Takes the live market buys, and then the live sells, each in priority. A limit buy was checked on entry, and is ignored. */
    void addOrder(int sessionId, int order, boolean isBuy, int quantity) {
        long price = state.orders.getPrice(order);
        if (isBuy && price != 0) {
            return;
        }
        long maxSessionPrice = state.policies.computeMaxPrice(sessionId, state.orders.getQuantity(order));
        long maxFirmPrice =
                state.firms.hasExecutedLimit(sessionId) ? addToFirm(sessionId, price, quantity) : Long.MAX_VALUE;
        // Below its own price a sell order does not trade, so it stays.
        long maxPrice = Math.max(price - 1, Math.min(maxSessionPrice, maxFirmPrice));
        if (maxPrice != Long.MAX_VALUE) {
            Reason reason = maxFirmPrice < maxSessionPrice ? Reason.FIRM_EXECUTED_LIMIT : Reason.NOTIONAL_LIMIT;
            limitedOrders.add(new LimitedOrder(limitedOrders.size(), order, isBuy, price, quantity, maxPrice, reason));
            lowestMaxPrice = Math.min(lowestMaxPrice, maxPrice);
        }
    }

    boolean excludesOrderAt(long price) {
        return price > lowestMaxPrice;
    }

    List<LimitedOrder> getLimitedOrders() {
        return limitedOrders;
    }

    /** Returns the highest price at which the order and the firm's earlier ones stay within the daily limit. */
    private long addToFirm(int sessionId, long price, int quantity) {
        int firmId = state.policies.getFirmId(sessionId);
        FirmTotal previous = totalsByFirm.get(firmId);
        if (previous == null) {
            previous = new FirmTotal(0, state.firms.computeFreeNotional(firmId));
        }
        // The open notional already counts the order at its own price.
        FirmTotal total = new FirmTotal(
                previous.quantity + quantity,
                previous.notional.add(BigInteger.valueOf(price).multiply(BigInteger.valueOf(quantity))));
        totalsByFirm.put(firmId, total);
        return total.notional
                .divide(BigInteger.valueOf(total.quantity))
                .min(MAX_PRICE)
                .longValueExact();
    }
}
