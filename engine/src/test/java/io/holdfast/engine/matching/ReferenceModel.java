package io.holdfast.engine.matching;

import io.holdfast.engine.matching.ReferenceAuction.Interest;
import io.holdfast.engine.matching.TestReport.Fill;
import io.holdfast.engine.matching.TestReport.OrderState;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The matching rules on plain collections, with no deferred work. It has the instruments of {@link MatchingFixture}.
 */
final class ReferenceModel {
    private static final Map<String, Integer> TICK_SIZES = Map.of("AAA", 1, "BBB", 5);
    private static final Map<String, Integer> LOT_SIZES = Map.of("AAA", 1, "BBB", 10);

    final Map<Integer, TestPolicy> policies = new HashMap<>();
    final Set<String> haltedSymbols = new HashSet<>();
    final Set<String> delistedSymbols = new HashSet<>();

    /** The tick size of AAA from each price on. */
    final NavigableMap<Long, Long> tickSizesByPrice = new TreeMap<>();

    final Set<String> auctionSymbols = new HashSet<>();
    final ReferenceControls controls = new ReferenceControls();
    LocalDate tradeDate = LocalDate.of(2030, 1, 30);

    /** The TimeInForce whose orders take part in the auction of each symbol that has one. */
    private final Map<String, TimeInForce> joinedTimesInForce = new HashMap<>();

    /** The open orders at the opening and at the close, in the order of their last entry. */
    private final List<Order> auctionOnlyOrders = new ArrayList<>();

    final List<TestReport> reports = new ArrayList<>();
    boolean isVersion2;
    boolean isVersion4;
    boolean isVersion5;
    boolean isVersion6;
    boolean isBudgetUsedUp;

    /** In time priority. */
    private final List<Order> restingOrders = new ArrayList<>();
    /** The value is null for a ClOrdID without an order. */
    private final Map<Key, Order> ordersByClOrdId = new HashMap<>();

    /** The trades of each symbol that have not been cancelled, also those of earlier days. */
    private final Map<String, List<Fill>> fillsBySymbol = Map.of("AAA", new ArrayList<>(), "BBB", new ArrayList<>());

    private long inboundSeqNum;
    private long orderCount;
    long tradeCount;

    /** The day's trades that have not been cancelled. */
    final List<Trade> trades = new ArrayList<>();

    /** One trade, with the numbers of its orders. */
    record Trade(Fill fill, long buyOrderNumber, long sellOrderNumber) {}

    private record Key(int sessionId, String clOrdId) {}

    private static final class Order {
        final TestRequest entry;
        boolean isParked;
        boolean isConfinedToStaticBand;
        long orderId;
        String clOrdId;
        String account;
        String attributes;
        long price;
        long quantity;
        long filledQuantity;
        /** What continuous trades may take before the next refill. */
        long peakQuantity;

        BigInteger notional = BigInteger.ZERO;
        char status = '8';
        Reason reason = Reason.NONE;

        /** The highest price at which the order stayed within its firm's daily limit when it came in. */
        BigInteger maxFirmPrice;

        Order(TestRequest entry) {
            this.entry = entry;
            clOrdId = entry.clOrdId;
            account = entry.account;
            attributes = entry.attributes;
            price = entry.price;
            quantity = entry.quantity;
        }

        boolean isOpen() {
            return status == '0' || status == '1';
        }

        boolean isBuy() {
            return entry.side == '1';
        }

        long getLeavesQuantity() {
            return isOpen() ? quantity - filledQuantity : 0;
        }

        long getVisibleQuantity() {
            return Math.min(peakQuantity, getLeavesQuantity());
        }

        Interest toInterest() {
            return new Interest(isBuy(), price, getLeavesQuantity());
        }

        OrderState getState() {
            long averagePrice = notional.divide(BigInteger.valueOf(Math.max(1, filledQuantity)))
                    .longValueExact();
            return new OrderState(
                    orderId, status, entry.side, price, quantity, filledQuantity, getLeavesQuantity(), averagePrice);
        }
    }

    int getClOrdIdCount() {
        return ordersByClOrdId.size();
    }

    /** Returns 0 if the ClOrdID leads to no accepted order. */
    long findOrderNumber(int sessionId, String clOrdId) {
        Order order = ordersByClOrdId.get(new Key(sessionId, clOrdId));
        return order == null ? 0 : order.orderId;
    }

    boolean hasOrderNumber(long orderNumber) {
        return orderNumber > 0 && orderNumber <= orderCount;
    }

    int getRestingOrderCount() {
        return restingOrders.size();
    }

    List<OrderState> getOpenOrders(int sessionId) {
        return selectOrders(order -> order.entry.sessionId == sessionId).stream()
                .map(Order::getState)
                .toList();
    }

    void cancelOnDisconnect(int sessionId) {
        if (policies.get(sessionId).cancelsOnDisconnect()) {
            cancelOrders(order -> order.entry.sessionId == sessionId && isDayOrder(order), Reason.DISCONNECT);
        }
    }

    void cancelFirmOrders(int firmId) {
        cancelOrders(order -> getFirmId(order) == firmId, Reason.OPERATOR);
    }

    void cancelTrade(Trade trade) {
        trades.remove(trade);
        fillsBySymbol.values().forEach(fills -> fills.remove(trade.fill));
        for (long orderNumber : List.of(trade.buyOrderNumber, trade.sellOrderNumber)) {
            Order order = ordersByClOrdId.values().stream()
                    .filter(candidate -> candidate != null && candidate.orderId == orderNumber)
                    .findAny()
                    .orElseThrow();
            order.quantity -= trade.fill.quantity();
            order.filledQuantity -= trade.fill.quantity();
            order.notional = order.notional.subtract(multiplyExactly(trade.fill.price(), trade.fill.quantity()));
            controls.addExecutedNotional(getFirmId(order), multiplyExactly(trade.fill.price(), -trade.fill.quantity()));
            order.status = order.isOpen() && order.filledQuantity == 0 ? '0' : order.status;
            addUnsolicitedReport(order, 'H', trade.fill);
        }
    }

    void closeDay() {
        trades.clear();
        controls.closeDay();
        controls.setStaticReferencePrice("AAA", getReferencePrice("AAA"));
        cancelOrders(ReferenceModel::isDayOrder, Reason.END_OF_DAY);
        ordersByClOrdId.values().removeIf(order -> order == null || !order.isOpen());
        cancelOrders(order -> hasPassed(order.entry.expireDate, tradeDate.plusDays(1)), Reason.END_OF_DAY);
        tradeDate = tradeDate.plusDays(1);
    }

    /** Cancels the bids, the offers, and then the orders that wait for the opening and for the close. */
    void cancelInstrumentOrders(String symbol, Reason reason) {
        listAuctionOrders(symbol, true, 1).forEach(order -> cancelOrder(order, reason));
        listAuctionOrders(symbol, false, Long.MAX_VALUE).forEach(order -> cancelOrder(order, reason));
        auctionOnlyOrders.stream()
                .filter(order -> order.isOpen() && order.entry.symbol.equals(symbol))
                .sorted(Comparator.comparing(order -> order.entry.timeInForce == TimeInForce.AT_THE_CLOSE))
                .toList()
                .forEach(order -> cancelOrder(order, reason));
    }

    void unparkOrders(String symbol, TimeInForce timeInForce) {
        if (joinedTimesInForce.put(symbol, timeInForce) == timeInForce) {
            return;
        }
        for (Order order : auctionOnlyOrders) {
            order.isParked |= order.entry.symbol.equals(symbol);
            if (order.isOpen() && order.entry.symbol.equals(symbol) && order.entry.timeInForce == timeInForce) {
                order.isParked = false;
                restOrder(order);
            }
        }
    }

    void uncrossBook(String symbol) {
        long price = isVersion6 ? excludeOrdersAndFindPrice(symbol) : findAuctionPrice(symbol);
        while (price != 0) {
            List<Order> bids = listAuctionOrders(symbol, true, price);
            List<Order> offers = listAuctionOrders(symbol, false, price);
            if (bids.isEmpty() || offers.isEmpty()) {
                break;
            }
            Order bid = bids.getFirst();
            Order offer = offers.getFirst();
            long quantity = Math.min(bid.getLeavesQuantity(), offer.getLeavesQuantity());
            if (isVersion6) {
                bid.peakQuantity = Math.max(0, bid.getVisibleQuantity() - quantity);
                offer.peakQuantity = Math.max(0, offer.getVisibleQuantity() - quantity);
            }
            executeTrade(bid, offer, quantity, price);
            controls.setStaticReferencePrice(symbol, price);
        }
        selectOrders(order -> isInBook(order, symbol) && order.peakQuantity == 0)
                .forEach(this::restOrder);
        restingOrders.stream()
                .filter(order -> isInBook(order, symbol) && order.price == 0)
                .sorted(Comparator.comparing(order -> !order.isBuy()))
                .toList()
                .forEach(order -> cancelOrder(order, Reason.UNFILLED_REMAINDER));
        auctionOnlyOrders.removeIf(order -> !order.isOpen());
        auctionOnlyOrders.stream()
                .filter(order -> isInBook(order, symbol))
                .forEach(order -> cancelOrder(order, Reason.UNFILLED_REMAINDER));
        joinedTimesInForce.remove(symbol);
        auctionSymbols.remove(symbol);
    }

    /** Like {@link #findAuctionPrice}, with the firms' daily limit, and with all cancels at the end. */
    private long excludeOrdersAndFindPrice(String symbol) {
        List<Order> candidates = Stream.concat(
                        listAuctionOrders(symbol, true, 1).stream().filter(order -> order.price == 0),
                        listAuctionOrders(symbol, false, Long.MAX_VALUE).stream())
                .toList();
        Map<Order, Reason> reasons = new HashMap<>();
        long price;
        int excludedCount;
        do {
            excludedCount = reasons.size();
            price = ReferenceAuction.findPrice(
                    selectOrders(order -> isInBook(order, symbol) && !reasons.containsKey(order)).stream()
                            .map(Order::toInterest)
                            .toList(),
                    getReferencePrice(symbol));
            for (Order order : price == 0 ? List.<Order>of() : candidates) {
                if (order.toInterest().allowsPrice(price) && exceedsNotional(getPolicy(order), price, order.quantity)) {
                    reasons.putIfAbsent(order, Reason.NOTIONAL_LIMIT);
                }
            }
            Map<Integer, BigInteger> excessByFirm = new HashMap<>();
            for (Order order : price == 0 ? List.<Order>of() : candidates) {
                if (!order.toInterest().allowsPrice(price) || reasons.containsKey(order)) {
                    continue;
                }
                BigInteger excess = excessByFirm
                        .getOrDefault(getFirmId(order), BigInteger.ZERO)
                        .add(multiplyExactly(price - order.price, order.getLeavesQuantity()));
                BigInteger freeNotional = reasons.keySet().stream()
                        .filter(excluded -> getFirmId(excluded) == getFirmId(order))
                        .map(excluded -> multiplyExactly(excluded.price, excluded.getLeavesQuantity()))
                        .reduce(getFreeNotional(getFirmId(order)).max(BigInteger.ZERO), BigInteger::add);
                if (controls.maxExecutedNotional != 0 && excess.compareTo(freeNotional) > 0) {
                    reasons.put(order, Reason.FIRM_EXECUTED_LIMIT);
                } else {
                    excessByFirm.put(getFirmId(order), excess);
                }
            }
        } while (reasons.size() > excludedCount);
        candidates.stream().filter(reasons::containsKey).forEach(order -> cancelOrder(order, reasons.get(order)));
        return price;
    }

    /** Cancels the orders that the price would take above their notional limit, and then starts again. */
    private long findAuctionPrice(String symbol) {
        long price = ReferenceAuction.findPrice(
                selectOrders(order -> isInBook(order, symbol)).stream()
                        .map(Order::toInterest)
                        .toList(),
                getReferencePrice(symbol));
        List<Order> excessiveOrders = Stream.of(true, false)
                .flatMap(isBuy -> listAuctionOrders(symbol, isBuy, price).stream())
                .filter(order -> (order.price == 0 || !order.isBuy())
                        && exceedsNotional(getPolicy(order), price, order.quantity))
                .toList();
        excessiveOrders.forEach(order -> cancelOrder(order, Reason.NOTIONAL_LIMIT));
        return excessiveOrders.isEmpty() ? price : findAuctionPrice(symbol);
    }

    /** Returns the orders that accept {@code price}: market orders first, and then by price and time. */
    private List<Order> listAuctionOrders(String symbol, boolean isBuy, long price) {
        return restingOrders.stream()
                .filter(order -> isInBook(order, symbol) && order.isBuy() == isBuy)
                .filter(order -> order.toInterest().allowsPrice(price))
                .sorted(Comparator.comparing((Order order) -> order.price != 0)
                        .thenComparingLong(order -> isBuy ? -order.price : order.price))
                .toList();
    }

    void applyRequest(TestRequest request, long inboundSeqNum) {
        this.inboundSeqNum = inboundSeqNum;
        Key key = new Key(request.sessionId, request.clOrdId);
        Order first = ordersByClOrdId.get(key);
        Order target = request.type == RequestType.MASS_CANCEL ? null : findTarget(request);
        if (request.type == RequestType.STATUS || request.type == RequestType.MASS_STATUS) {
            answerQuery(request, first);
        } else if (!ordersByClOrdId.containsKey(key)) {
            ordersByClOrdId.put(
                    key,
                    switch (request.type) {
                        case NEW_ORDER -> applyNewOrder(request);
                        case MASS_CANCEL -> applyMassCancel(request);
                        default -> applyAmendment(request, target);
                    });
        } else if (request.isPossResend && first != null && request.type != RequestType.MASS_CANCEL) {
            addAnswer(request.withOrigClOrdId(""), first, 'I', first.reason);
        } else {
            addAnswer(request, request.type == RequestType.NEW_ORDER ? first : target, '8', Reason.DUPLICATE_CL_ORD_ID);
        }
    }

    private Order findTarget(TestRequest request) {
        if (!isVersion4 || !request.origClOrdId.isEmpty() || !hasOrderNumber(request.orderNumber)) {
            return ordersByClOrdId.get(new Key(request.sessionId, request.origClOrdId));
        }
        return ordersByClOrdId.values().stream()
                .filter(order -> order != null
                        && order.orderId == request.orderNumber
                        && order.entry.sessionId == request.sessionId)
                .findAny()
                .orElse(null);
    }

    private void answerQuery(TestRequest request, Order order) {
        if (request.type == RequestType.STATUS && namesOtherOrder(request, order)) {
            addAnswer(request, null, 'I', Reason.ORDER_ID_MISMATCH);
            return;
        }
        if (request.type == RequestType.STATUS) {
            addAnswer(request, order, 'I', order == null ? Reason.UNKNOWN_ORDER : order.reason);
            return;
        }
        Reason reason = validateRequest(request, null);
        List<Order> selected =
                reason == Reason.NONE ? selectOrders(candidate -> isInScope(request, candidate)) : List.of();
        // A drop copy lists the sessions cyclically, from its own on.
        selected = selected.stream()
                .sorted(Comparator.comparingInt(
                        listed -> Math.floorMod(listed.entry.sessionId - request.sessionId, policies.size())))
                .toList();
        if (selected.isEmpty()) {
            addAnswer(request, null, 'I', reason == Reason.NONE ? Reason.NO_MATCHING_ORDERS : reason);
        }
        for (int index = 0; index < selected.size(); index++) {
            Order listed = selected.get(index);
            reports.add(new TestReport(
                    request.sessionId,
                    listed.entry.sessionId,
                    index == 0 ? inboundSeqNum : 0,
                    ReportKind.EXECUTION,
                    request.type,
                    'I',
                    Reason.NONE,
                    index == selected.size() - 1,
                    Fill.NONE,
                    listed.getState(),
                    listed.clOrdId,
                    request.origClOrdId,
                    listed.entry.symbol,
                    listed.account,
                    selectAttributes(request, listed)));
        }
    }

    private Order applyNewOrder(TestRequest request) {
        Order order = new Order(request);
        order.reason = validateRequest(request, null);
        if (order.reason == Reason.NONE) {
            order.orderId = ++orderCount;
            order.status = '0';
        }
        addAnswer(request, order, order.status, order.reason);
        matchOrder(order);
        return order;
    }

    private Order applyMassCancel(TestRequest request) {
        Reason reason = validateRequest(request, null);
        addAnswer(request, null, reason == Reason.NONE ? '4' : '8', reason);
        cancelOrders(order -> reason == Reason.NONE && isInScope(request, order), Reason.MASS_CANCEL);
        return null;
    }

    private Order applyAmendment(TestRequest request, Order order) {
        Reason reason = validateRequest(request, order);
        if (reason != Reason.NONE) {
            addAnswer(request, order, '8', reason);
            return isVersion2 ? order : null;
        }
        request.withOrigClOrdId(isVersion2 ? order.clOrdId : request.origClOrdId);
        order.clOrdId = request.clOrdId;
        if (request.type == RequestType.CANCEL) {
            order.status = '4';
            restingOrders.remove(order);
            addAnswer(request, order, '4', reason);
            return order;
        }
        boolean losesPriority = request.price != order.price || request.quantity >= order.quantity;
        order.price = request.price;
        order.quantity = Math.max(request.quantity, order.filledQuantity);
        order.account = request.account.isEmpty() ? order.account : request.account;
        order.attributes = selectAttributes(request, order);
        order.status = order.quantity == order.filledQuantity ? '2' : order.status;
        addAnswer(request, order, '5', reason);
        if (losesPriority || !order.isOpen()) {
            restingOrders.remove(order);
            matchOrder(order);
        }
        return order;
    }

    private void matchOrder(Order taker) {
        if (isAuctionOnly(taker.entry)) {
            auctionOnlyOrders.remove(taker);
            auctionOnlyOrders.add(taker);
            taker.isParked = taker.entry.timeInForce != joinedTimesInForce.get(taker.entry.symbol);
        }
        if (taker.isOpen() && (taker.isParked || auctionSymbols.contains(taker.entry.symbol))) {
            restOrder(taker);
            return;
        }
        taker.maxFirmPrice = taker.isOpen() && controls.maxExecutedNotional != 0
                ? getFreeNotional(getFirmId(taker)).divide(BigInteger.valueOf(taker.getLeavesQuantity()))
                : null;
        long minQuantity =
                taker.entry.timeInForce == TimeInForce.FILL_OR_KILL ? taker.quantity : taker.entry.minQuantity;
        if (taker.isOpen() && minQuantity != 0) {
            taker.isConfinedToStaticBand = true;
            killUnlessFillable(taker, minQuantity);
            taker.isConfinedToStaticBand = !isVersion6;
        }
        while (taker.isOpen()
                && !auctionSymbols.contains(taker.entry.symbol)
                && !listReachableMakers(taker).isEmpty()) {
            matchPair(taker, listReachableMakers(taker).getFirst());
        }
        if (taker.isOpen() && canRest(taker.entry)) {
            restOrder(taker);
        } else if (taker.isOpen()) {
            cancelOrder(taker, Reason.UNFILLED_REMAINDER);
        }
    }

    /** Puts the order behind its price level, with a whole visible part. */
    private void restOrder(Order order) {
        restingOrders.remove(order);
        restingOrders.add(order);
        order.peakQuantity = order.entry.maxFloor == 0 ? Long.MAX_VALUE : order.entry.maxFloor;
    }

    /** Returns the orders that an order of the symbol and side of {@code request} crosses at {@code price}, in priority. */
    private List<Order> listMakers(TestRequest request, long price) {
        int sign = request.side == '1' ? 1 : -1;
        return restingOrders.stream()
                .filter(maker -> isInBook(maker, request.symbol) && maker.isBuy() != (sign == 1))
                .filter(maker -> price == 0 || sign * maker.price <= sign * price)
                .sorted(Comparator.comparingLong(maker -> sign * maker.price))
                .toList();
    }

    /** Each level offers its visible parts first, and then its hidden ones. */
    private void killUnlessFillable(Order taker, long minQuantity) {
        List<Order> makers = listReachableMakers(taker);
        List<Map.Entry<Order, Long>> parts = Stream.concat(
                        makers.stream().map(maker -> Map.entry(maker, maker.getVisibleQuantity())),
                        makers.stream()
                                .map(maker -> Map.entry(maker, maker.getLeavesQuantity() - maker.getVisibleQuantity())))
                .sorted(Comparator.comparingLong(part -> taker.isBuy() ? part.getKey().price : -part.getKey().price))
                .toList();
        long availableQuantity = 0;
        for (Map.Entry<Order, Long> part : parts) {
            Reason reason = findReasonNotToTrade(taker, part.getKey());
            if (reason == Reason.NONE && isVersion6 && isOutsideStaticBand(part.getKey())) {
                break;
            } else if (reason == Reason.NONE) {
                availableQuantity += part.getValue();
            } else if (reason != Reason.SELF_TRADE
                    || getPolicy(taker).selfTradePolicy() != SelfTradePolicy.CANCEL_RESTING) {
                cancelOrder(taker, reason);
                return;
            }
            if (availableQuantity >= minQuantity) {
                return;
            }
        }
        cancelOrder(taker, Reason.UNFILLED_REMAINDER);
    }

    private void matchPair(Order taker, Order maker) {
        Reason reason = findReasonNotToTrade(taker, maker);
        SelfTradePolicy policy = getPolicy(taker).selfTradePolicy();
        if (reason == Reason.NONE && isOutsideStaticBand(maker)) {
            interruptTrading(taker);
            return;
        }
        if (reason == Reason.NONE) {
            long quantity = Math.min(taker.getLeavesQuantity(), maker.getVisibleQuantity());
            executeTrade(taker, maker, quantity, maker.price);
            maker.peakQuantity -= quantity;
            if (maker.isOpen() && maker.peakQuantity == 0) {
                restOrder(maker);
            }
            return;
        }
        if (reason == Reason.SELF_TRADE && policy != SelfTradePolicy.CANCEL_INCOMING) {
            cancelOrder(maker, reason);
        }
        if (reason != Reason.SELF_TRADE || policy != SelfTradePolicy.CANCEL_RESTING) {
            cancelOrder(taker, reason);
        }
    }

    private void interruptTrading(Order taker) {
        if (taker.isConfinedToStaticBand) {
            cancelOrder(taker, Reason.UNFILLED_REMAINDER);
            return;
        }
        if (!canRest(taker.entry)) {
            cancelOrder(taker, Reason.VOLATILITY_AUCTION);
        }
        auctionSymbols.add(taker.entry.symbol);
    }

    private List<Order> listReachableMakers(Order taker) {
        return listMakers(taker.entry, taker.price).stream()
                .filter(maker -> !taker.isConfinedToStaticBand
                        || !(taker.isBuy()
                                ? controls.isAboveStaticBand(maker.entry.symbol, maker.price)
                                : controls.isBelowStaticBand(maker.entry.symbol, maker.price)))
                .toList();
    }

    private boolean isOutsideStaticBand(Order maker) {
        return controls.isAboveStaticBand(maker.entry.symbol, maker.price)
                || controls.isBelowStaticBand(maker.entry.symbol, maker.price);
    }

    private long findTickSize(String symbol, long price) {
        Map.Entry<Long, Long> row = symbol.equals("AAA") ? tickSizesByPrice.floorEntry(price) : null;
        return row != null ? row.getValue() : TICK_SIZES.getOrDefault(symbol, 1);
    }

    private long getReferencePrice(String symbol) {
        List<Fill> fills = fillsBySymbol.get(symbol);
        return !fills.isEmpty() ? fills.getLast().price() : symbol.equals("AAA") ? controls.definedPrice : 0;
    }

    /** Returns the firm's daily limit, less what it has executed and what it has resting. */
    private BigInteger getFreeNotional(int firmId) {
        return selectOrders(order -> getFirmId(order) == firmId).stream()
                .map(order -> multiplyExactly(order.price, order.getLeavesQuantity()))
                .reduce(controls.getRemainingNotional(firmId), BigInteger::subtract);
    }

    private boolean exceedsDailyLimit(TestRequest request, Order replaced) {
        BigInteger addedNotional = replaced == null
                ? multiplyExactly(request.price, request.quantity)
                : multiplyExactly(request.price, request.quantity - replaced.filledQuantity)
                        .subtract(multiplyExactly(replaced.price, replaced.getLeavesQuantity()));
        return controls.maxExecutedNotional != 0
                && ((request.price == 0 && canRest(request))
                        || (addedNotional.signum() > 0
                                && addedNotional.compareTo(getFreeNotional(
                                                policies.get(request.sessionId).firmId()))
                                        > 0));
    }

    private void executeTrade(Order first, Order second, long quantity, long price) {
        Fill fill = new Fill(++tradeCount, quantity, price);
        boolean isInAuction = auctionSymbols.contains(first.entry.symbol);
        fillsBySymbol.get(first.entry.symbol).add(fill);
        trades.add(new Trade(fill, (first.isBuy() ? first : second).orderId, (first.isBuy() ? second : first).orderId));
        for (Order order : List.of(first, second)) {
            order.filledQuantity += fill.quantity();
            order.notional = order.notional.add(multiplyExactly(fill.price(), fill.quantity()));
            controls.addExecutedNotional(getFirmId(order), multiplyExactly(price, quantity));
            order.status = order.filledQuantity == order.quantity ? '2' : '1';
            addUnsolicitedReport(
                    order, 'F', isVersion5 ? fill.withLiquidity(isInAuction ? 4 : order == first ? 2 : 1) : fill);
        }
        restingOrders.removeIf(order -> !order.isOpen());
    }

    private Reason findReasonNotToTrade(Order taker, Order maker) {
        if (getPolicy(taker).selfTradePolicy() != SelfTradePolicy.ALLOW && getFirmId(taker) == getFirmId(maker)) {
            return Reason.SELF_TRADE;
        }
        if (taker.maxFirmPrice != null && BigInteger.valueOf(maker.price).compareTo(taker.maxFirmPrice) > 0) {
            return Reason.FIRM_EXECUTED_LIMIT;
        }
        return (taker.price == 0 || isVersion4) && exceedsNotional(getPolicy(taker), maker.price, taker.quantity)
                ? Reason.NOTIONAL_LIMIT
                : Reason.NONE;
    }

    /** Lists the rules in order of precedence and returns the first that {@code request} breaks. */
    private Reason validateRequest(TestRequest request, Order target) {
        TestPolicy policy = policies.get(request.sessionId);
        boolean isNew = request.type == RequestType.NEW_ORDER;
        boolean isReplace = request.type == RequestType.REPLACE;
        boolean isAmendment = isReplace || request.type == RequestType.CANCEL;
        boolean isMass = !isNew && !isAmendment;
        boolean hasTarget = isAmendment && target != null;
        boolean isFilledByReplace = isReplace && hasTarget && request.quantity <= target.filledQuantity;
        boolean hasTerms = (isNew || isReplace) && !(isVersion2 && isFilledByReplace && request.quantity > 0);
        boolean isKnownSymbol = TICK_SIZES.containsKey(request.symbol) || (isMass && request.symbol.isEmpty());
        boolean isKnownSide = "1256".indexOf(request.side) >= 0 || (isMass && request.side == 0);
        boolean ignoresRateLimit = isVersion4 && isReplace && !hasTerms && request.refusal == Reason.THROTTLED;
        TestRequest entry = hasTarget ? target.entry : request;
        boolean hidesNothing = entry.maxFloor == 0 && request.maxFloor >= request.quantity;
        List<Map.Entry<Reason, Boolean>> rules = List.of(
                Map.entry(request.refusal, request.refusal != Reason.NONE && !ignoresRateLimit),
                Map.entry(Reason.READ_ONLY_SESSION, policy.isDropCopy() && request.type != RequestType.MASS_STATUS),
                Map.entry(
                        Reason.SESSION_DISABLED,
                        (hasTerms || (isVersion2 && request.type == RequestType.MASS_STATUS)) && !policy.isEnabled()),
                Map.entry(Reason.UNKNOWN_ORDER, isAmendment && target == null),
                Map.entry(Reason.ORDER_ID_MISMATCH, hasTarget && namesOtherOrder(request, target)),
                Map.entry(Reason.ORDER_NOT_OPEN, hasTarget && !target.isOpen()),
                Map.entry(
                        Reason.ORDER_MISMATCH,
                        hasTarget
                                && (target.entry.side != request.side || !target.entry.symbol.equals(request.symbol))),
                Map.entry(Reason.UNKNOWN_SYMBOL, !isKnownSymbol),
                Map.entry(Reason.UNSUPPORTED_SIDE, !isKnownSide),
                Map.entry(
                        Reason.UNSUPPORTED_ORDER_TYPE,
                        isReplace && (request.orderType != OrderType.LIMIT || (hasTarget && target.price == 0))),
                Map.entry(
                        Reason.TIME_IN_FORCE_MISMATCH,
                        isVersion2
                                && isReplace
                                && hasTarget
                                && request.timeInForce != TimeInForce.UNCHANGED
                                && request.timeInForce != target.entry.timeInForce),
                Map.entry(Reason.INSTRUMENT_DELISTED, hasTerms && delistedSymbols.contains(request.symbol)),
                Map.entry(Reason.INSTRUMENT_HALTED, hasTerms && haltedSymbols.contains(request.symbol)),
                Map.entry(
                        Reason.IMMEDIATE_ORDER_IN_AUCTION,
                        isNew && auctionSymbols.contains(request.symbol) && !canRest(request)),
                Map.entry(
                        Reason.INVALID_QUANTITY,
                        hasTerms
                                && (request.quantity == 0
                                        || request.quantity > MatchingFixture.MAX_QUANTITY
                                        || request.quantity % LOT_SIZES.getOrDefault(request.symbol, 1) != 0)),
                Map.entry(
                        Reason.INVALID_PRICE,
                        (isNew || isReplace)
                                && (request.price > MatchingFixture.MAX_PRICE
                                        || request.price % findTickSize(request.symbol, request.price) != 0)),
                Map.entry(
                        Reason.QUANTITY_LIMIT,
                        hasTerms && policy.maxQuantity() != 0 && request.quantity > policy.maxQuantity()),
                Map.entry(Reason.NOTIONAL_LIMIT, hasTerms && exceedsNotional(policy, request.price, request.quantity)),
                Map.entry(Reason.QUANTITY_NOT_ABOVE_FILLED, !isVersion2 && isFilledByReplace),
                Map.entry(
                        Reason.STORAGE_BUDGET, (hasTerms || request.type == RequestType.MASS_STATUS) && isBudgetUsedUp),
                Map.entry(
                        Reason.OPEN_ORDER_LIMIT,
                        isNew
                                && canRest(request)
                                && policy.maxOpenOrders() != 0
                                && getOpenOrders(request.sessionId).size() >= policy.maxOpenOrders()),
                Map.entry(Reason.FIRM_EXECUTED_LIMIT, hasTerms && exceedsDailyLimit(request, isNew ? null : target)),
                Map.entry(
                        Reason.EXPIRE_DATE_PASSED,
                        request.type == RequestType.NEW_ORDER && hasPassed(request.expireDate, tradeDate)),
                Map.entry(
                        Reason.ORDER_TERMS_MISMATCH,
                        (request.expireDate != entry.expireDate
                                        && request.type == RequestType.REPLACE
                                        && request.timeInForce != TimeInForce.UNCHANGED)
                                || (request.isPostOnly && !entry.isPostOnly)
                                || (request.maxFloor != 0 && request.maxFloor != entry.maxFloor && !hidesNothing)),
                Map.entry(
                        Reason.INVALID_MAX_FLOOR,
                        hasTerms
                                && entry.maxFloor != 0
                                && (entry.maxFloor % LOT_SIZES.getOrDefault(request.symbol, 1) != 0
                                        || request.quantity > 1000 * entry.maxFloor)),
                Map.entry(
                        Reason.POST_ONLY_WOULD_TRADE,
                        hasTerms
                                && entry.isPostOnly
                                && !auctionSymbols.contains(request.symbol)
                                && !listMakers(request, request.price).isEmpty()));
        return rules.stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(Reason.NONE);
    }

    private void cancelOrders(Predicate<Order> isSelected, Reason reason) {
        selectOrders(isSelected).forEach(order -> cancelOrder(order, reason));
    }

    private void cancelOrder(Order order, Reason reason) {
        order.status = reason == Reason.END_OF_DAY ? 'C' : '4';
        order.reason = reason;
        restingOrders.remove(order);
        addUnsolicitedReport(order, order.status, Fill.NONE);
    }

    private List<Order> selectOrders(Predicate<Order> isSelected) {
        return restingOrders.stream()
                .filter(isSelected)
                .sorted(Comparator.comparingLong(order -> order.orderId))
                .toList();
    }

    private void addAnswer(TestRequest request, Order existingOrder, char execType, Reason reason) {
        Order order = existingOrder != null ? existingOrder : new Order(request);
        ReportKind kind = ReportKind.EXECUTION;
        if (request.type == RequestType.MASS_CANCEL) {
            kind = ReportKind.MASS_CANCEL;
            order.status = execType;
        } else if (execType == '8' && request.type != RequestType.NEW_ORDER) {
            kind = ReportKind.CANCEL_REJECT;
        }
        reports.add(new TestReport(
                request.sessionId,
                request.sessionId,
                inboundSeqNum,
                kind,
                request.type,
                execType,
                reason,
                request.type == RequestType.MASS_STATUS,
                Fill.NONE,
                order.getState(),
                request.clOrdId,
                isVersion2 && kind == ReportKind.CANCEL_REJECT && existingOrder != null
                        ? order.clOrdId
                        : request.origClOrdId,
                TICK_SIZES.containsKey(order.entry.symbol) ? order.entry.symbol : request.symbol,
                order.account.isEmpty() ? request.account : order.account,
                selectAttributes(request, order)));
    }

    private void addUnsolicitedReport(Order order, char execType, Fill fill) {
        reports.add(new TestReport(
                order.entry.sessionId,
                order.entry.sessionId,
                0,
                ReportKind.EXECUTION,
                RequestType.NONE,
                execType,
                execType == 'H' ? Reason.TRADE_CANCELLED : order.reason,
                false,
                fill,
                order.getState(),
                order.clOrdId,
                "",
                order.entry.symbol,
                order.account,
                order.attributes));
    }

    private TestPolicy getPolicy(Order order) {
        return policies.get(order.entry.sessionId);
    }

    private int getFirmId(Order order) {
        return getPolicy(order).firmId();
    }

    private static String selectAttributes(TestRequest request, Order order) {
        return request.attributes.isEmpty() ? order.attributes : request.attributes;
    }

    private static boolean namesOtherOrder(TestRequest request, Order order) {
        return order != null && request.orderNumber != 0 && request.orderNumber != order.orderId;
    }

    private boolean isInScope(TestRequest request, Order order) {
        TestPolicy policy = policies.get(request.sessionId);
        return ((isVersion2 && policy.isDropCopy())
                        ? getFirmId(order) == policy.firmId()
                        : order.entry.sessionId == request.sessionId)
                && (request.symbol.isEmpty() || request.symbol.equals(order.entry.symbol))
                && (request.side == 0 || (request.side == '1') == order.isBuy());
    }

    private static boolean isDayOrder(Order order) {
        return isAuctionOnly(order.entry) || order.entry.timeInForce == TimeInForce.DAY;
    }

    private static boolean isAuctionOnly(TestRequest request) {
        return request.timeInForce == TimeInForce.AT_THE_OPENING || request.timeInForce == TimeInForce.AT_THE_CLOSE;
    }

    private static boolean isInBook(Order order, String symbol) {
        return order.entry.symbol.equals(symbol) && !order.isParked;
    }

    private boolean canRest(TestRequest request) {
        if (isAuctionOnly(request)) {
            return true;
        }
        return (request.price != 0 || auctionSymbols.contains(request.symbol))
                && (request.timeInForce == TimeInForce.DAY || request.timeInForce == TimeInForce.GOOD_TILL_CANCEL);
    }

    private static boolean exceedsNotional(TestPolicy policy, long price, long quantity) {
        return policy.maxNotional() != 0
                && multiplyExactly(price, quantity)
                                .compareTo(multiplyExactly(policy.maxNotional(), Messages.PRICE_SCALE))
                        > 0;
    }

    private static BigInteger multiplyExactly(long first, long second) {
        return BigInteger.valueOf(first).multiply(BigInteger.valueOf(second));
    }

    private static boolean hasPassed(int expireDate, LocalDate date) {
        return expireDate != 0
                && LocalDate.parse(Integer.toString(expireDate), DateTimeFormatter.BASIC_ISO_DATE)
                        .isBefore(date);
    }
}
