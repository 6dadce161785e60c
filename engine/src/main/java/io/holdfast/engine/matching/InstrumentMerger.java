package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.sbe.Reason;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/**
 * Moves the orders and subscriptions of each instrument that a {@code SymbolLoss} has duplicated to the latest one with its
 * symbol. It runs once, at the activation of cluster version 4.
 */
final class InstrumentMerger {
    private final MatchingState state;
    private final Orders orders;
    private final OrderBooks books;
    private final OrderCloser closer;
    private final StatusPublisher statusPublisher;

    InstrumentMerger(MatchingState state, OrderCloser closer, StatusPublisher statusPublisher) {
        this.statusPublisher = statusPublisher;
        this.state = state;
        this.orders = state.orders;
        this.books = state.books;
        this.closer = closer;
    }

    void mergeDuplicates() {
        Map<Text, Instrument> latestBySymbol = new HashMap<>();
        for (int index = 1; index <= state.instruments.getCount(); index++) {
            Instrument target = state.instruments.getInstrument(index);
            Instrument source = latestBySymbol.put(target.symbol(), target);
            if (source != null) {
                moveOrders(source, target);
                state.bands.inheritReferencePrice(source.index(), index);
                state.subscriptions.moveSubscriptions(state.policies.getSessionCount(), source.index(), index);
                statusPublisher.onInstrumentDefined(source, target);
            }
        }
    }

    /** The orders of {@code source} are the older ones, so they go to the front of each price level. */
    private void moveOrders(Instrument source, Instrument target) {
        state.depthIndex.dropAllDepths();
        IntArrayList targetOrders = listLiveOrders(target);
        IntArrayList mergedOrders = new IntArrayList();
        for (int order : listLiveOrders(source)) {
            if (tryMoveOrder(order, target)) {
                mergedOrders.addInt(order);
            }
        }
        targetOrders.forEachInt(books::removeOrder);
        mergedOrders.addAll(targetOrders);
        mergedOrders.forEachInt(order -> books.addOrder(orders.getSessionId(order), order));
    }

    /** Takes {@code order} out of its book and assigns it to {@code target}. Cancels it if it cannot rest there. */
    private boolean tryMoveOrder(int order, Instrument target) {
        int sessionId = orders.getSessionId(order);
        books.removeOrder(order);
        orders.setInstrumentIndex(order, target.index());
        if (orders.getOrderId(order)
                < state.barriers.findRunBarrier(sessionId, order, orders.isGoodTillCancel(order))) {
            closer.cancelOrder(sessionId, order, Reason.MASS_CANCEL);
        } else if (orders.getPrice(order) % target.tickSize() != 0 || crossesBook(order, target)) {
            closer.cancelOrder(sessionId, order, Reason.OPERATOR);
        }
        return orders.isOpen(order);
    }

    private boolean crossesBook(int order, Instrument instrument) {
        boolean isMakerBuy = !orders.isBuy(order);
        return books.getFirstOrder(
                        instrument.getBook(isMakerBuy), instrument.toLevelKey(isMakerBuy, orders.getPrice(order)))
                != 0;
    }

    /** Returns each side in priority order, after closing the orders that are logically cancelled. */
    private IntArrayList listLiveOrders(Instrument instrument) {
        IntArrayList restingOrders = new IntArrayList();
        for (int book : new int[] {instrument.bidBook(), instrument.askBook()}) {
            for (int order = books.getFirstOrder(book, Long.MAX_VALUE);
                    order != 0;
                    order = books.getNextOrder(book, Long.MAX_VALUE, order)) {
                restingOrders.addInt(order);
            }
        }
        restingOrders.removeIfInt(order -> !closer.applyBarriers(orders.getSessionId(order), order));
        return restingOrders;
    }
}
