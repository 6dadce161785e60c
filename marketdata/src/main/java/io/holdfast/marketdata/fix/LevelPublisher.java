package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.marketdata.book.LevelBook;
import io.holdfast.marketdata.book.LevelBooks;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.sbe.TradingPhase;
import io.holdfast.marketdata.wire.FeedMessages;
import io.holdfast.platform.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Keeps the books, and sends their changes to the subscriptions. Levels are conflated, and are published only between two
 * batches, when the books equal the venue's.
 */
final class LevelPublisher {
    // The pause between two refreshes grows with the subscriptions that the last one served, which bounds the rate of
    // writes.
    private static final long MIN_REFRESH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long REFRESH_INTERVAL_PER_SUBSCRIPTION_NS = TimeUnit.MICROSECONDS.toNanos(50);

    /** Bounds the pause that one connection's subscriptions impose on all others. */
    private static final int MAX_PACED_SUBSCRIPTIONS_PER_CONNECTION = 20;

    /** A refresh takes no further symbol beyond this length. */
    private static final int MAX_REFRESH_BYTES = 4096;

    /** One instrument's trades are sent at this length, without waiting for the end of their batch. */
    private static final int MAX_PENDING_TRADE_BYTES = 64 * 1024;

    private final Clock clock;
    private final FixWriter writer;
    private final LevelBooks books = new LevelBooks(new BookChanges());
    private final Int2ObjectHashMap<InstrumentChannel> channelsByInstrumentId = new Int2ObjectHashMap<>();
    private final List<InstrumentChannel> changedChannels = new ArrayList<>();
    private final List<Subscription> changedSubscriptions = new ArrayList<>();
    private final List<SharedEntries> parts = new ArrayList<>();
    private final OutputScheduler scheduler;
    private final EntryBuffer entries;
    private final EntryBuffer deletions;

    /** The phases of the instruments whose auction has ended in this batch. They follow the refresh that uncrosses their levels. */
    private final List<DeferredPhase> deferredPhases = new ArrayList<>();

    private boolean isBetweenBatches;
    private long nextRefreshNs = Long.MIN_VALUE;

    LevelPublisher(Clock clock, FixWriter writer, OutputScheduler scheduler) {
        this.clock = clock;
        this.scheduler = scheduler;
        deletions = new EntryBuffer(writer);
        this.writer = writer;
        entries = new EntryBuffer(writer);
    }

    boolean hasSymbol(String symbol) {
        return books.findBook(symbol) != null;
    }

    boolean isBetweenBatches() {
        return isBetweenBatches;
    }

    /** Tells whether the books differ from what the subscriptions have been sent. */
    boolean hasChanges() {
        return !changedChannels.isEmpty();
    }

    long getNextRefreshNs() {
        return nextRefreshNs;
    }

    void applyMessage(DirectBuffer buffer, int offset) {
        books.applyMessage(buffer, offset);
        isBetweenBatches = FeedMessages.isEndOfBatch(buffer, offset);
        if (isBetweenBatches && !deferredPhases.isEmpty()) {
            sendRefreshes();
            for (DeferredPhase deferred : deferredPhases) {
                deferred.channel().hasDeferredPhase = false;
                sendPhase(deferred.channel(), deferred.phase());
            }
            deferredPhases.clear();
        }
    }

    /** Every subscription must have been removed. */
    void discardBooks() {
        books.clearBooks();
        deferredPhases.clear();
        changedChannels.clear();
        isBetweenBatches = false;
    }

    /** Requires {@link #isBetweenBatches}. */
    void sendRefreshes() {
        long startNs = clock.getNanoTime();
        for (int index = 0; index < changedChannels.size(); index++) {
            InstrumentChannel channel = changedChannels.get(index);
            channel.beginRefresh();
            for (int viewIndex = 0; viewIndex < channel.views.size(); viewIndex++) {
                collectSubscriptions(channel.views.get(viewIndex));
            }
        }
        int pacedCount = 0;
        for (int index = 0; index < changedSubscriptions.size(); index++) {
            pacedCount += sendChangedViews(changedSubscriptions.get(index)) ? 1 : 0;
        }
        changedChannels.forEach(InstrumentChannel::endRefresh);
        changedChannels.clear();
        changedSubscriptions.clear();
        scheduler.endRefresh();
        // The pause is at least as long as the refresh took, so that half of the time is left for the books.
        long endNs = clock.getNanoTime();
        nextRefreshNs = endNs
                + Math.max(
                        endNs - startNs, MIN_REFRESH_INTERVAL_NS + pacedCount * REFRESH_INTERVAL_PER_SUBSCRIPTION_NS);
    }

    /** Sends the snapshot of the next symbol, and returns its number of levels. Requires {@link #isBetweenBatches} without changes. */
    int sendNextSnapshot(Subscription subscription) {
        MarketDataRequest request = subscription.request;
        LevelBook book =
                Objects.requireNonNull(books.findBook(request.symbols().get(subscription.sentSnapshotCount++)));
        addSnapshotLevels(book, Side.BUY, request.hasBids() ? request.depth() : 0);
        addSnapshotLevels(book, Side.SELL, request.hasOffers() ? request.depth() : 0);
        int levelCount = entries.getEntryCount();
        boolean hasIndication = request.hasIndications() && book.getIndicativePrice() != 0;
        if (hasIndication && !request.isSubscription()) {
            entries.addSnapshotIndication(book);
        }
        subscription.output.sendSnapshot(request.id(), book.getSymbol(), entries.takeEntries());
        if (book.getPhase() != TradingPhase.CONTINUOUS) {
            subscription.output.sendPhase(book, book.getPhase());
        }
        if (hasIndication && request.isSubscription()) {
            subscription.output.sendRefresh(request.id(), encodeIndication(book, 0));
        }
        if (request.isSubscription()) {
            DepthView view = channelsByInstrumentId
                    .computeIfAbsent(
                            book.getInstrumentId(), _ -> new InstrumentChannel(book, writer, deletions, entries))
                    .findOrCreateView(request.getViewDepth());
            view.subscriptions.add(subscription);
            subscription.views.add(view);
        }
        return levelCount;
    }

    void removeSubscription(Subscription subscription) {
        for (DepthView view : subscription.views) {
            view.subscriptions.remove(subscription);
            if (view.subscriptions.isEmpty()) {
                view.channel.removeView(view);
            }
            if (view.channel.views.isEmpty()) {
                channelsByInstrumentId.remove(view.channel.book.getInstrumentId());
            }
        }
    }

    private void addSnapshotLevels(LevelBook book, Side side, int depth) {
        book.getSide(side).forEachLevel(depth, (price, quantity) -> entries.addSnapshotLevel(side, price, quantity));
    }

    private void collectSubscriptions(DepthView view) {
        if (!view.hasChanges()) {
            return;
        }
        for (Subscription subscription : view.subscriptions) {
            if (subscription.changedViews.isEmpty()) {
                changedSubscriptions.add(subscription);
            }
            subscription.changedViews.add(view);
        }
    }

    /**
     * The changes of one symbol stay in one message, so each message leaves every book in a state that it had. Returns whether the
     * subscription lengthens the pause.
     */
    private boolean sendChangedViews(Subscription subscription) {
        List<DepthView> views = subscription.changedViews;
        FixOutput output = subscription.output;
        boolean isPaced = false;
        for (int index = 0, length = 0; index < views.size() && output.isOpen(); index++) {
            length += views.get(index).collectChanges(subscription.request, parts);
            if (length >= MAX_REFRESH_BYTES || (index == views.size() - 1 && length > 0)) {
                output.sendRefresh(subscription.request.id(), parts);
                isPaced |= output.getRefreshMessageCount() <= MAX_PACED_SUBSCRIPTIONS_PER_CONNECTION;
                parts.clear();
                length = 0;
            }
        }
        views.clear();
        return isPaced;
    }

    private static void sendTrades(InstrumentChannel channel) {
        if (channel.trades.getEntryCount() > 0) {
            List<SharedEntries> trades = List.of(channel.trades.takeEntries());
            streamSubscriptions(channel)
                    .filter(subscription -> subscription.request.hasTrades())
                    .forEach(subscription -> subscription.output.sendRefresh(subscription.request.id(), trades));
        }
    }

    private static void sendPhase(InstrumentChannel channel, TradingPhase phase) {
        streamSubscriptions(channel)
                .map(subscription -> subscription.output)
                .distinct()
                .forEach(output -> output.sendPhase(channel.book, phase));
    }

    private List<SharedEntries> encodeIndication(LevelBook book, long previousPrice) {
        entries.addIndication(book, previousPrice);
        return List.of(entries.takeEntries());
    }

    private static Stream<Subscription> streamSubscriptions(InstrumentChannel channel) {
        return channel.views.stream().flatMap(view -> view.subscriptions.stream());
    }

    /** A halt only suspends an auction, which a delisting or the close then ends. */
    private static boolean mayEndAuction(TradingPhase previousPhase, TradingPhase phase) {
        return switch (previousPhase) {
            case AUCTION -> phase != TradingPhase.HALTED;
            case HALTED -> phase != TradingPhase.AUCTION && phase != TradingPhase.CONTINUOUS;
            default -> false;
        };
    }

    private record DeferredPhase(InstrumentChannel channel, TradingPhase phase) {}

    private final class BookChanges implements LevelBooks.Listener {
        @Override
        public void onLevelChanged(LevelBook book, Side side, long price, long previousQuantity) {
            InstrumentChannel channel = channelsByInstrumentId.get(book.getInstrumentId());
            if (channel != null) {
                channel.onLevelChanged(side, price, previousQuantity);
                markChanged(channel);
            }
        }

        @Override
        public void onTrade(LevelBook book, long tradeId, long price, long quantity, long timestampNs) {
            addTradeEntry(EntryBuffer.NEW, book, tradeId, price, quantity, timestampNs);
        }

        @Override
        public void onTradeCancelled(LevelBook book, long tradeId, long price, long quantity, long timestampNs) {
            addTradeEntry(EntryBuffer.DELETE, book, tradeId, price, quantity, timestampNs);
        }

        private void addTradeEntry(
                char action, LevelBook book, long tradeId, long price, long quantity, long timestampNs) {
            InstrumentChannel channel = channelsByInstrumentId.get(book.getInstrumentId());
            if (channel != null) {
                channel.trades.addTrade(action, book.getSymbol(), tradeId, price, quantity, timestampNs);
                markChanged(channel);
                if (channel.trades.getLength() >= MAX_PENDING_TRADE_BYTES) {
                    sendTrades(channel);
                }
            }
        }

        /** A phase is sent behind the trades of the previous one, and at once unless it ends an auction. */
        @Override
        public void onPhaseChanged(LevelBook book, TradingPhase previousPhase) {
            if (isBetweenBatches && hasChanges()) {
                sendRefreshes();
            }
            InstrumentChannel channel = channelsByInstrumentId.get(book.getInstrumentId());
            if (channel == null) {
                return;
            }
            if (channel.hasDeferredPhase || mayEndAuction(previousPhase, book.getPhase())) {
                channel.hasDeferredPhase = true;
                deferredPhases.add(new DeferredPhase(channel, book.getPhase()));
            } else {
                sendTrades(channel);
                sendPhase(channel, book.getPhase());
            }
        }

        @Override
        public void onIndicationChanged(LevelBook book, long previousPrice) {
            InstrumentChannel channel = channelsByInstrumentId.get(book.getInstrumentId());
            if (channel != null) {
                List<SharedEntries> indication = encodeIndication(book, previousPrice);
                streamSubscriptions(channel)
                        .filter(subscription -> subscription.request.hasIndications())
                        .forEach(
                                subscription -> subscription.output.sendRefresh(subscription.request.id(), indication));
            }
        }

        private void markChanged(InstrumentChannel channel) {
            if (!channel.isChanged) {
                channel.isChanged = true;
                changedChannels.add(channel);
            }
        }
    }
}
