package io.holdfast.engine.matching.feed;

import io.holdfast.engine.matching.book.Barriers;
import io.holdfast.engine.matching.book.Instruments;
import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.protocol.BookListener;
import io.holdfast.protocol.ClusterVersion;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * Starts feed sessions, and divides a listener's events into batches. After a restore, and after the entry that starts a session,
 * it lists the books in steps, and no entry is applied until that is finished.
 */
public final class FeedSessions {
    private final BookEvents events;
    private final Counters counters;
    private final Orders orders;
    private final Supplier<BookCursor> cursorFactory;
    private final BooleanSupplier mayHaveInvisibleOrders;
    private @Nullable BookListener listener;
    private @Nullable BookCursor listing;
    private boolean isRestoreListed;

    /** Of the session that starts at the end of the current entry, or 0. */
    private long nextSessionId;

    public FeedSessions(
            BookEvents events,
            Counters counters,
            Orders orders,
            Instruments instruments,
            OrderBooks books,
            Barriers barriers,
            BooleanSupplier mayHaveInvisibleOrders) {
        this.events = events;
        this.counters = counters;
        this.orders = orders;
        this.mayHaveInvisibleOrders = mayHaveInvisibleOrders;
        cursorFactory = () -> new BookCursor(
                instruments,
                books,
                order -> !events.isVisible(order) || barriers.isCancelled(orders.getSessionId(order), order));
    }

    public static boolean hasFeed(int clusterVersion) {
        return clusterVersion >= ClusterVersion.V5;
    }

    /** It makes no call of {@code newListener}, so a worker that loads a snapshot may set it. */
    public void setListener(@Nullable BookListener newListener) {
        listener = newListener;
    }

    /** Ends the current session, if any. The next starts at the end of this entry, with an ID made of {@code timeNs}. */
    public void requestNewSession(long timeNs) {
        nextSessionId = Math.max(events.getSessionId() + 1, TimeUnit.NANOSECONDS.toMillis(timeNs));
        events.setListener(null);
    }

    public boolean isBackPressured() {
        return listener != null && listener.isBackPressured();
    }

    /** Runs up to {@code maxStepCount} steps of a listing, and tells whether an entry may start. */
    public boolean continueListing(int maxStepCount) {
        if (listener == null) {
            return true;
        }
        if (!isRestoreListed) {
            isRestoreListed = true;
            startListing(listener, /* isNewSession= */ false);
        }
        if (listing != null
                && !listener.isBackPressured()
                && listing.visitBooks(maxStepCount, this::listInstrument, this::listOrder)) {
            listing = null;
            listener.onBatchEnded(events.getAllocatedMessageCount());
        }
        return listing == null;
    }

    public void startEntry(long timestampNs) {
        if (listener != null) {
            listener.onEntryStarted(timestampNs);
        }
    }

    public void finishEntry() {
        if (nextSessionId != 0) {
            events.startSession(nextSessionId, countVisibleOrders());
            nextSessionId = 0;
            if (listener != null) {
                startListing(listener, /* isNewSession= */ true);
            }
        } else if (listener != null && events.getSessionId() != 0) {
            listener.onBatchEnded(events.getAllocatedMessageCount());
        }
    }

    private void startListing(BookListener target, boolean isNewSession) {
        target.onBooksDiscarded();
        if (events.getSessionId() != 0) {
            target.onListingStarted(events.getSessionId(), isNewSession, counters.getDay());
            events.setListener(target);
            listing = cursorFactory.get();
        }
    }

    private void listInstrument(Instrument instrument) {
        events.publishDefinition(instrument);
        events.publishPhase(instrument);
    }

    private void listOrder(int order) {
        events.publishOrder(orders.getSessionId(order), order);
    }

    private long countVisibleOrders() {
        if (!mayHaveInvisibleOrders.getAsBoolean()) {
            return counters.getRestingOrderCount();
        }
        MutableLong orderCount = new MutableLong();
        cursorFactory.get().visitBooks(Long.MAX_VALUE, _ -> {}, _ -> orderCount.increment());
        return orderCount.get();
    }
}
