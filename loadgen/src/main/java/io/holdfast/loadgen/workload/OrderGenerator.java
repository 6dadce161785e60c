package io.holdfast.loadgen.workload;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.RequestMix;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntArrayList;

/**
 * Draws the requests of one thread's sessions. Passive orders rest around a fixed mid price, aggressive ones cross it,
 * and the balance of new orders and cancels steers the book to its target size.
 */
public final class OrderGenerator {
    private static final double AGGRESSIVE_SHARE = 0.06;
    private static final double MAX_PASSIVE_CORRECTION = 0.2;
    private static final double CORRECTION_GAIN = 4;
    private static final double STATUS_RATIO = 0.01;
    private static final double GOOD_TILL_CANCEL_RATIO = 0.2;

    /** How often a cancel or replace takes the session's newest order, whose acknowledgement may be in flight. */
    private static final double NEWEST_ORDER_RATIO = 0.1;

    /** How often a reused ClOrdID is named at once, so that one outage covers both requests. */
    private static final double NAMED_REUSE_RATIO = 0.25;

    private static final int MID_PRICE_TICKS = 10_000;
    private static final int BOOK_DEPTH_TICKS = 100;
    private static final int MAX_CROSSING_TICKS = 20;
    private static final int MAX_LOT_COUNT = 100;
    private static final int MAX_DRAW_COUNT = 8;
    private static final int NOT_FOUND = -1;
    private static final byte[] SELL_SIDES = {Codes.SELL, Codes.SELL_SHORT, Codes.SELL_SHORT_EXEMPT};
    private static final byte[] AGGRESSIVE_TIMES_IN_FORCE = {
        Codes.DAY, Codes.DAY, Codes.IMMEDIATE_OR_CANCEL, Codes.IMMEDIATE_OR_CANCEL, Codes.FILL_OR_KILL
    };

    /** The prices and quantities that one instrument allows. */
    private record Limits(int minPriceTicks, int maxPriceTicks, int midPriceTicks, int lotSize, int maxLotCount) {
        static Limits of(InstrumentDefinition instrument) {
            int minimum = Math.clamp(Math.ceilDiv(instrument.minPrice(), instrument.tickSize()), 1, Integer.MAX_VALUE);
            int maximum = Math.clamp(instrument.maxPrice() / instrument.tickSize(), minimum, Integer.MAX_VALUE);
            int margin = Math.min(BOOK_DEPTH_TICKS, (maximum - minimum) / 2);
            return new Limits(
                    minimum,
                    maximum,
                    Math.clamp(MID_PRICE_TICKS, minimum + margin, maximum - margin),
                    Math.toIntExact(instrument.lotSize()),
                    Math.clamp(instrument.maxQuantity() / instrument.lotSize(), 1, MAX_LOT_COUNT));
        }
    }

    private final RandomGenerator random;
    private final Misbehavior misbehavior;
    private final RequestMix mix;
    private final boolean usesRegulatoryFields;
    private final double orderTermsRatio;
    private final int expireDate;
    private final Limits[] limits;
    private final WeightedSampler symbolSampler;
    private final EarlierRequestSampler earlierRequests;
    private final long targetOrderCount;
    private final Event order = new Event();
    private long restingOrderCount;

    public OrderGenerator(LoadOptions options, long targetOrderCount, RandomGenerator random) {
        this.random = random;
        this.misbehavior = options.misbehavior();
        this.mix = options.traffic().mix();
        this.usesRegulatoryFields = options.usesRegulatoryFields();
        this.orderTermsRatio = options.orderTermsRatio();
        this.expireDate = options.expireDate();
        this.limits = options.venue().instruments().stream().map(Limits::of).toArray(Limits[]::new);
        this.symbolSampler = new WeightedSampler(WeightedSampler.createZipfWeights(
                limits.length, options.traffic().hotSymbolShare()));
        this.earlierRequests = new EarlierRequestSampler(random);
        this.targetOrderCount = targetOrderCount;
    }

    public long getRestingOrderCount() {
        return restingOrderCount;
    }

    /** Queues one new order, cancel or replace, and sometimes a request of another kind after it. */
    public void generateRequest(Trader trader, long intendedNs) {
        double passiveShare = computePassiveShare();
        double draw = random.nextDouble();
        if (draw < AGGRESSIVE_SHARE) {
            generateAggressiveOrder(trader, intendedNs);
        } else if (draw < AGGRESSIVE_SHARE + passiveShare || !takeOpenOrder(trader)) {
            generatePassiveOrder(trader, intendedNs);
        } else if (draw < AGGRESSIVE_SHARE + passiveShare + mix.replaceShare()) {
            trader.openOrders().addInt(appendReplace(trader, intendedNs).getIndex());
        } else {
            appendCancel(trader, intendedNs);
        }
        generateExtraRequests(trader, intendedNs);
    }

    public void generatePassiveOrder(Trader trader, long intendedNs) {
        Event request = appendNewOrder(trader, intendedNs);
        request.setTimeInForce(random.nextDouble() < GOOD_TILL_CANCEL_RATIO ? Codes.GOOD_TILL_CANCEL : Codes.DAY);
        if (request.getTimeInForce() == Codes.GOOD_TILL_CANCEL && drawOrderTerms()) {
            request.setTimeInForce(Codes.GOOD_TILL_DATE);
            request.setExpireDate(random.nextBoolean() ? expireDate : LoadOptions.DISTANT_EXPIRE_DATE);
        }
        setPassivePrice(request);

        if (request.getTimeInForce() == Codes.DAY && drawOrderTerms() && random.nextDouble() < orderTermsRatio) {
            request.setTimeInForce(
                    trader.acceptsOrdersAtTheClose() && random.nextBoolean()
                            ? Codes.AT_THE_CLOSE
                            : Codes.AT_THE_OPENING);
            setPrice(request, random.nextInt(-MAX_CROSSING_TICKS, MAX_CROSSING_TICKS));
        } else {
            addOrderTerms(request);
        }
        trader.openOrders().addInt(request.getIndex());
    }

    /** Queues a status request for the ClOrdID of {@code target}. */
    public static void generateStatusRequest(Trader trader, Event target, long intendedNs) {
        appendRequestOn(target, trader, EventType.STATUS, intendedNs).setClOrdId(target.getClOrdId());
    }

    /** Takes note of the first outcome of {@code request}. */
    public void onOutcome(Event request) {
        if (request.getOutcome() != Outcome.ACCEPTED) {
            request.addFlag(Event.CLOSED);
        } else if (request.getType() == EventType.NEW_ORDER) {
            restingOrderCount++;
        }
    }

    /** Takes note of a pending notice or a BusinessMessageReject for {@code request}. */
    public void onLateResponse(Trader trader, Event request) {
        if (misbehavior.duplicateRatio() > 0) {
            trader.lateRequests().addInt(request.getIndex());
        }
    }

    /** Takes note of an ExecutionReport on one of this run's orders, which may be a repeat. */
    public void onExecutionReport(Trader trader, Event report) {
        byte execType = report.getExecType();
        boolean closesOrder = execType == Codes.CANCELED
                || execType == Codes.EXPIRED
                || ((execType == Codes.TRADE || execType == Codes.REPLACED) && report.getOrdStatus() == Codes.FILLED);
        if (closesOrder
                && !trader.history().getEvent(report.getClOrdId(), order).hasFlag(Event.CLOSED)) {
            order.addFlag(Event.CLOSED);
            restingOrderCount--;
        }
    }

    private double computePassiveShare() {
        if (mix.cancelShare() > 0) {
            return 1 - AGGRESSIVE_SHARE - mix.replaceShare() - mix.cancelShare();
        }
        // Each cancel and each aggressive order removes about one passive order.
        double deficit = 1 - (double) restingOrderCount / targetOrderCount;
        return (1 - mix.replaceShare()) / 2
                + Math.clamp(CORRECTION_GAIN * deficit, -MAX_PASSIVE_CORRECTION, MAX_PASSIVE_CORRECTION);
    }

    private void generateAggressiveOrder(Trader trader, long intendedNs) {
        Event request = appendNewOrder(trader, intendedNs);
        int kind = random.nextInt(AGGRESSIVE_TIMES_IN_FORCE.length + 1);
        if (kind == AGGRESSIVE_TIMES_IN_FORCE.length) {
            request.setOrdType(Codes.MARKET);
            request.setTimeInForce(Codes.DAY);
            return;
        }
        request.setTimeInForce(AGGRESSIVE_TIMES_IN_FORCE[kind]);
        setPrice(request, -random.nextInt(1, MAX_CROSSING_TICKS));
        addOrderTerms(request);
        if (request.getTimeInForce() == Codes.DAY) {
            trader.openOrders().addInt(request.getIndex());
        }
    }

    private Event appendCancel(Trader trader, long intendedNs) {
        Event request = appendRequestOn(order, trader, EventType.CANCEL, intendedNs);
        setTargetOrder(request);
        return request;
    }

    private Event appendReplace(Trader trader, long intendedNs) {
        Event request = appendRequestOn(order, trader, EventType.REPLACE, intendedNs);
        setTargetOrder(request);
        if (usesRegulatoryFields && random.nextBoolean()) {
            setFieldSet(request);
        }
        setQuantity(request);
        if (random.nextBoolean()) {
            setPassivePrice(request);
        }
        return request;
    }

    /** Without order terms it draws nothing, which keeps the requests of a seed. */
    private boolean drawOrderTerms() {
        return orderTermsRatio > 0 && random.nextDouble() < orderTermsRatio;
    }

    private void addOrderTerms(Event request) {
        int lotSize = limits[request.getSymbol()].lotSize();
        int lotCount = request.getOrderQuantity() / lotSize;
        if (!drawOrderTerms() || request.getTimeInForce() == Codes.FILL_OR_KILL || lotCount < 2) {
            return;
        }
        if (request.getTimeInForce() == Codes.IMMEDIATE_OR_CANCEL) {
            request.setMinQuantity(lotSize * random.nextInt(2, lotCount + 1));
            return;
        }
        int kind = random.nextInt(4);
        if (kind < 2) {
            request.setPostOnly();
        }
        if (kind > 0) {
            request.setMaxFloor(lotSize * random.nextInt(Math.max(1, lotCount / 8), lotCount));
        }
    }

    private void generateExtraRequests(Trader trader, long intendedNs) {
        // Terms matter only where orders meet.
        if (drawOrderTerms() && random.nextDouble() < orderTermsRatio) {
            generateAggressiveOrder(trader, intendedNs);
        }
        if (random.nextDouble() < STATUS_RATIO && findOpenOrder(trader) != NOT_FOUND) {
            generateStatusRequest(trader, order, intendedNs);
        }
        if (random.nextDouble() < misbehavior.duplicateRatio()) {
            int reuseIndex = reuseEarlierClOrdId(trader, intendedNs);
            boolean namesReuse = random.nextDouble() < NAMED_REUSE_RATIO;
            nameEarlierClOrdId(trader, namesReuse ? reuseIndex : earlierRequests.drawRequest(trader), intendedNs);
        }
        if (random.nextDouble() < misbehavior.massRequestRatio()) {
            EventType type = random.nextBoolean() ? EventType.MASS_CANCEL : EventType.MASS_STATUS;
            trader.queue().appendRequest(type, intendedNs).setSymbol(symbolSampler.drawIndex(random));
        }
    }

    /** Returns the index of the request that it has queued, or 0. */
    private int reuseEarlierClOrdId(Trader trader, long intendedNs) {
        int clOrdId = earlierRequests.drawReusableRequest(trader);
        if (clOrdId == 0) {
            return 0;
        }
        Event request;
        if (random.nextBoolean() && findOpenOrder(trader) != NOT_FOUND) {
            request = random.nextBoolean() ? appendCancel(trader, intendedNs) : appendReplace(trader, intendedNs);
        } else {
            trader.history().getEvent(clOrdId, order);
            request = appendRequestOn(order, trader, EventType.DUPLICATE_ORDER, intendedNs);
            request.addFlag(random.nextBoolean() ? Event.POSS_RESEND : 0);
        }
        request.setClOrdId(clOrdId);
        trader.history().getEvent(clOrdId, order).setLink(request.getIndex());
        return request.getIndex();
    }

    private void nameEarlierClOrdId(Trader trader, int requestIndex, long intendedNs) {
        if (requestIndex == 0) {
            return;
        }
        trader.history().getEvent(requestIndex, order);
        switch (random.nextInt(3)) {
            case 0 -> appendCancel(trader, intendedNs);
            case 1 -> appendReplace(trader, intendedNs);
            default -> generateStatusRequest(trader, order, intendedNs);
        }
    }

    private Event appendNewOrder(Trader trader, long intendedNs) {
        Event request = trader.queue().appendRequest(EventType.NEW_ORDER, intendedNs);
        request.setSymbol(symbolSampler.drawIndex(random));
        request.setSide(random.nextBoolean() ? Codes.BUY : Codes.SELL);
        if (usesRegulatoryFields) {
            request.setSide(request.getSide() == Codes.BUY ? Codes.BUY : SELL_SIDES[random.nextInt(SELL_SIDES.length)]);
            setFieldSet(request);
        }
        request.setOrdType(Codes.LIMIT);
        setQuantity(request);
        return request;
    }

    private static Event appendRequestOn(Event target, Trader trader, EventType type, long intendedNs) {
        Event request = trader.queue().appendRequest(type, intendedNs);
        request.setSymbol(target.getSymbol());
        request.setSide(target.getSide());
        request.setOrdType(target.getOrdType());
        request.setTimeInForce(target.getTimeInForce());
        request.setOrderQuantity(target.getOrderQuantity());
        request.setPriceTicks(target.getPriceTicks());
        return request;
    }

    /** The checker follows the OrigClOrdID, so the OrderID replaces it only where both can mean no other order. */
    private void setTargetOrder(Event request) {
        request.setOrigClOrdId(order.getClOrdId());
        if (usesRegulatoryFields
                && order.getOutcome() == Outcome.ACCEPTED
                && order.getRequestOrderId() != 0
                && order.getLink() == 0
                && !order.reusesClOrdId()
                && random.nextBoolean()) {
            request.addFlag(Event.BY_ORDER_ID);
            request.setRequestOrderId(order.getRequestOrderId());
        }
    }

    private void setFieldSet(Event request) {
        request.setFieldSet((byte) (1 + random.nextInt(Byte.MAX_VALUE)));
    }

    private void setQuantity(Event request) {
        Limits instrument = limits[request.getSymbol()];
        request.setOrderQuantity(instrument.lotSize() * (1 + random.nextInt(instrument.maxLotCount())));
    }

    private void setPassivePrice(Event request) {
        // The density falls linearly with the distance from the mid price.
        setPrice(request, 1 + (int) (BOOK_DEPTH_TICKS * (1 - Math.sqrt(random.nextDouble()))));
    }

    /** A positive {@code depthTicks} lies on the order's own side of the mid price. */
    private void setPrice(Event request, int depthTicks) {
        Limits instrument = limits[request.getSymbol()];
        long priceTicks =
                (long) instrument.midPriceTicks() + (request.getSide() == Codes.BUY ? -depthTicks : depthTicks);
        request.setPriceTicks(Math.clamp(priceTicks, instrument.minPriceTicks(), instrument.maxPriceTicks()));
    }

    private boolean takeOpenOrder(Trader trader) {
        int position = findOpenOrder(trader);
        if (position != NOT_FOUND) {
            trader.openOrders().fastUnorderedRemove(position);
        }
        return position != NOT_FOUND;
    }

    /** Positions {@link #order} on a random open order, and returns its position in the trader's list. */
    private int findOpenOrder(Trader trader) {
        IntArrayList openOrders = trader.openOrders();
        for (int drawCount = 0; drawCount < MAX_DRAW_COUNT && !openOrders.isEmpty(); drawCount++) {
            int position = random.nextDouble() < NEWEST_ORDER_RATIO
                    ? openOrders.size() - 1
                    : random.nextInt(openOrders.size());
            if (trader.history().getEvent(openOrders.getInt(position), order).hasFlag(Event.CLOSED)) {
                openOrders.fastUnorderedRemove(position);
            } else if (!mix.hasAcceptedTargets() || order.getOutcome() == Outcome.ACCEPTED) {
                return position;
            }
        }
        return NOT_FOUND;
    }
}
