package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Messages;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** Handles the MarketDataRequests of one session. */
final class SessionSubscriptions {
    /** Bounds the symbols of a session's subscriptions and unanswered snapshot requests together. */
    static final int MAX_SYMBOL_COUNT = 10_000;

    /** Each depth of an instrument is encoded by itself, so their number bounds the work of a refresh. */
    private static final int MAX_DEPTH_COUNT = 16;

    private final Int2IntCounterMap subscriptionCountsByDepth = new Int2IntCounterMap(0);
    private final LevelPublisher publisher;
    private final FixOutput output;
    private final Map<String, Subscription> subscriptionsById = new HashMap<>();
    private final Deque<Subscription> snapshotQueue = new ArrayDeque<>();
    private int symbolCount;

    SessionSubscriptions(LevelPublisher publisher, FixOutput output) {
        this.publisher = publisher;
        this.output = output;
    }

    void handleRequest(FixMessage message) {
        String requestId = message.getString(Tags.MD_REQ_ID);
        RequestReject reject = message.getChar(Tags.SUBSCRIPTION_REQUEST_TYPE) == MarketStatus.UNSUBSCRIBE
                ? tryUnsubscribe(requestId)
                : trySubscribe(message);
        if (reject != null) {
            output.sendRequestReject(requestId, reject);
        }
    }

    boolean needsSnapshot() {
        return !snapshotQueue.isEmpty();
    }

    /** See {@link LevelPublisher#sendNextSnapshot}. */
    int sendNextSnapshot() {
        Subscription subscription = snapshotQueue.getFirst();
        int levelCount = publisher.sendNextSnapshot(subscription);
        if (subscription.sentSnapshotCount == subscription.request.symbols().size()) {
            if (subscription.request.isSubscription()) {
                snapshotQueue.removeFirst();
            } else {
                removeSubscription(subscription);
            }
        }
        return levelCount;
    }

    /** Ends every subscription with a MarketDataRequestReject. */
    void endSubscriptions(String text) {
        subscriptionsById
                .keySet()
                .forEach(requestId ->
                        output.sendRequestReject(requestId, new RequestReject(RequestReject.NO_REASON, text)));
        removeAllSubscriptions();
    }

    void removeAllSubscriptions() {
        snapshotQueue.clear();
        List.copyOf(subscriptionsById.values()).forEach(this::removeSubscription);
    }

    private @Nullable RequestReject trySubscribe(FixMessage message) {
        RequestReject reject = MarketDataRequest.findReject(message);
        if (reject != null) {
            return reject;
        }
        MarketDataRequest request = MarketDataRequest.decodeRequest(message);
        if (subscriptionsById.containsKey(request.id())) {
            return new RequestReject(RequestReject.DUPLICATE_ID, "MDReqID(262) is in use");
        }
        if (symbolCount + request.symbols().size() > MAX_SYMBOL_COUNT) {
            return new RequestReject(
                    RequestReject.INSUFFICIENT_BANDWIDTH,
                    "A session's requests may name " + MAX_SYMBOL_COUNT + " symbols in all");
        }
        if (hasLevelRefreshes(request)
                && subscriptionCountsByDepth.size() == MAX_DEPTH_COUNT
                && !subscriptionCountsByDepth.containsKey(request.depth())) {
            return new RequestReject(
                    RequestReject.UNSUPPORTED_DEPTH,
                    "A session may subscribe to " + MAX_DEPTH_COUNT + " values of MarketDepth(264)");
        }
        for (String symbol : request.symbols()) {
            if (!publisher.hasSymbol(symbol)) {
                return new RequestReject(
                        RequestReject.UNKNOWN_SYMBOL,
                        symbol.length() > Messages.MAX_SYMBOL_LENGTH
                                ? "Symbol(55) is too long"
                                : "Unknown symbol " + symbol);
            }
        }
        Subscription subscription = new Subscription(request, output);
        subscriptionsById.put(request.id(), subscription);
        snapshotQueue.addLast(subscription);
        symbolCount += request.symbols().size();
        if (hasLevelRefreshes(request)) {
            subscriptionCountsByDepth.incrementAndGet(request.depth());
        }
        return null;
    }

    private static boolean hasLevelRefreshes(MarketDataRequest request) {
        return request.isSubscription() && (request.hasBids() || request.hasOffers());
    }

    private @Nullable RequestReject tryUnsubscribe(String requestId) {
        Subscription subscription = subscriptionsById.get(requestId);
        if (subscription == null) {
            return new RequestReject(RequestReject.NO_REASON, "No subscription has this MDReqID(262)");
        }
        removeSubscription(subscription);
        return null;
    }

    private void removeSubscription(Subscription subscription) {
        subscriptionsById.remove(subscription.request.id());
        snapshotQueue.remove(subscription);
        symbolCount -= subscription.request.symbols().size();
        if (hasLevelRefreshes(subscription.request)) {
            subscriptionCountsByDepth.decrementAndGet(subscription.request.depth());
        }
        publisher.removeSubscription(subscription);
    }
}
