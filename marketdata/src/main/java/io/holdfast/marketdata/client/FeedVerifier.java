package io.holdfast.marketdata.client;

import io.holdfast.marketdata.sbe.InstrumentDefinedDecoder;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.marketdata.sbe.OrderAddedDecoder;
import io.holdfast.marketdata.sbe.OrderExecutedDecoder;
import io.holdfast.marketdata.sbe.OrderReducedDecoder;
import io.holdfast.marketdata.sbe.OrderRemovedDecoder;
import io.holdfast.marketdata.sbe.PhaseChangedDecoder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.sbe.SnapshotStartedDecoder;
import io.holdfast.marketdata.sbe.TradingPhase;
import io.holdfast.marketdata.wire.FeedMessages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds every book order by order, and reports each message that no book with price-time priority could have caused. It shares
 * no code with the builder or the engine.
 */
public final class FeedVerifier {
    private final Consumer<String> problemHandler;
    private final Int2ObjectHashMap<Book> booksById = new Int2ObjectHashMap<>();

    /** The instruments in an auction or a halt, which may suspend one. */
    private final IntHashSet crossableIds = new IntHashSet();

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final OrderAddedDecoder added = new OrderAddedDecoder();
    private final OrderReducedDecoder reduced = new OrderReducedDecoder();
    private final OrderExecutedDecoder executed = new OrderExecutedDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();

    /** Each side maps prices, best first, to the quantities by OrderID, in time priority. */
    private record Book(
            String symbol,
            NavigableMap<Long, SequencedMap<Long, Long>> bids,
            NavigableMap<Long, SequencedMap<Long, Long>> offers) {
        NavigableMap<Long, SequencedMap<Long, Long>> getLevels(Side side) {
            return side == Side.BUY ? bids : offers;
        }
    }

    public FeedVerifier(Consumer<String> problemHandler) {
        this.problemHandler = problemHandler;
    }

    /** Returns the orders by symbol, side and priority. */
    public List<RestingOrder> listOrders() {
        List<RestingOrder> orders = new ArrayList<>();
        for (Book book : booksById.values().stream()
                .sorted(Comparator.comparing(Book::symbol))
                .toList()) {
            for (Side side : List.of(Side.BUY, Side.SELL)) {
                book.getLevels(side)
                        .forEach((price, level) -> level.forEach((orderId, quantity) ->
                                orders.add(new RestingOrder(orderId, book.symbol, side, price, quantity))));
            }
        }
        return orders;
    }

    /** Takes the messages of snapshots and of the feed. */
    public void applyMessage(DirectBuffer buffer, int offset) {
        switch (FeedMessages.getTemplateId(buffer, offset)) {
            case SnapshotStartedDecoder.TEMPLATE_ID -> booksById.clear();
            case InstrumentDefinedDecoder.TEMPLATE_ID -> {
                InstrumentDefinedDecoder definition =
                        new InstrumentDefinedDecoder().wrapAndApplyHeader(buffer, offset, header);
                booksById.computeIfAbsent(
                        definition.instrumentId(),
                        _ -> new Book(definition.symbol(), new TreeMap<>(Comparator.reverseOrder()), new TreeMap<>()));
            }
            case PhaseChangedDecoder.TEMPLATE_ID ->
                changePhase(new PhaseChangedDecoder().wrapAndApplyHeader(buffer, offset, header));
            case OrderAddedDecoder.TEMPLATE_ID -> {
                added.wrapAndApplyHeader(buffer, offset, header);
                reportProblem(addOrder(), added);
            }
            case OrderReducedDecoder.TEMPLATE_ID -> {
                reduced.wrapAndApplyHeader(buffer, offset, header);
                reportProblem(
                        takeQuantity(
                                reduced.instrumentId(),
                                reduced.side(),
                                reduced.price(),
                                reduced.orderId(),
                                reduced.quantity(),
                                reduced.remainingQuantity(),
                                false),
                        reduced);
            }
            case OrderExecutedDecoder.TEMPLATE_ID -> {
                executed.wrapAndApplyHeader(buffer, offset, header);
                reportProblem(
                        takeQuantity(
                                executed.instrumentId(),
                                executed.side(),
                                executed.price(),
                                executed.orderId(),
                                executed.quantity(),
                                executed.remainingQuantity(),
                                true),
                        executed);
            }
            case OrderRemovedDecoder.TEMPLATE_ID -> {
                removed.wrapAndApplyHeader(buffer, offset, header);
                reportProblem(
                        takeQuantity(
                                removed.instrumentId(),
                                removed.side(),
                                removed.price(),
                                removed.orderId(),
                                removed.quantity(),
                                0,
                                false),
                        removed);
            }
            default -> {
                // No other message changes a book.
            }
        }
    }

    /** Returns the problem, or null. */
    private @Nullable String addOrder() {
        Book book = booksById.get(added.instrumentId());
        if (book == null || added.quantity() <= 0) {
            return "undefined instrument or no quantity";
        }
        if (book.getLevels(added.side())
                        .computeIfAbsent(added.price(), _ -> new LinkedHashMap<>())
                        .put(added.orderId(), added.quantity())
                != null) {
            return "the order is already in the book";
        }
        return findCrossing(added.instrumentId());
    }

    private void changePhase(PhaseChangedDecoder change) {
        if (change.phase() == TradingPhase.AUCTION || change.phase() == TradingPhase.HALTED) {
            crossableIds.add(change.instrumentId());
        } else {
            crossableIds.remove(change.instrumentId());
        }
        reportProblem(findCrossing(change.instrumentId()), change);
    }

    /** Returns the problem, or null. */
    private @Nullable String findCrossing(int instrumentId) {
        Book book = booksById.get(instrumentId);
        return book != null
                        && !book.bids.isEmpty()
                        && !book.offers.isEmpty()
                        && book.bids.firstKey() >= book.offers.firstKey()
                        && !crossableIds.contains(instrumentId)
                ? "the book is crossed"
                : null;
    }

    /** Returns the problem, or null. */
    private @Nullable String takeQuantity(
            int instrumentId,
            Side side,
            long price,
            long orderId,
            long quantity,
            long remainingQuantity,
            boolean isTrade) {
        Book book = booksById.get(instrumentId);
        SequencedMap<Long, Long> level =
                book == null ? null : book.getLevels(side).get(price);
        Long previousQuantity = level == null ? null : level.get(orderId);
        if (book == null || level == null || previousQuantity == null) {
            return "the order is not in the book";
        }
        boolean lacksPriority = isTrade
                && (book.getLevels(side).firstKey() != price
                        || level.firstEntry().getKey() != orderId);
        if (remainingQuantity > 0) {
            level.put(orderId, remainingQuantity);
        } else {
            level.remove(orderId);
        }
        if (level.isEmpty()) {
            book.getLevels(side).remove(price);
        }
        if (quantity <= 0 || remainingQuantity < 0 || previousQuantity != quantity + remainingQuantity) {
            return "the order had the quantity " + previousQuantity;
        }
        return lacksPriority ? "another order had priority" : null;
    }

    private void reportProblem(@Nullable String problem, Object message) {
        if (problem != null) {
            problemHandler.accept(problem + ": " + message);
        }
    }
}
