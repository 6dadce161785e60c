package io.holdfast.engine.matching.report;

import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.table.AttributePool;
import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.RequestType;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Hashing;

/** Each session's subscriptions to the trading session, to one instrument's status, and to the list of instruments. */
public final class StatusSubscriptions {
    private static final int SUBSCRIPTION_SIZE = 32;
    private static final int KEY = 8;
    private static final int NEXT_IN_SESSION = 16;

    /** 0 once the subscription has ended. Its record stays for the next one with the same key. */
    private static final int REQUEST_ID = 20;

    private static final int ATTRIBUTES = 24;

    /** In record 0, whose other fields the pool uses. */
    private static final int HAS_HAD_SUBSCRIBER = 28;

    private static final int SESSION_SIZE = 8;
    private static final int FIRST_SUBSCRIPTION = 0;
    private static final int IS_CONFIGURED = 4;

    private final RecordPool subscriptions;
    private final HashIndex index;
    private final RecordTable sessions;
    private final TextPool texts;
    private final AttributePool attributes;

    public StatusSubscriptions(StateMemory memory, TextPool texts, AttributePool attributes) {
        this.subscriptions = new RecordPool(memory, "matching.subscriptions", SUBSCRIPTION_SIZE);
        this.index = new HashIndex(memory, "matching.subscriptions");
        this.sessions = new RecordTable(memory, "matching.subscribers", SESSION_SIZE);
        this.texts = texts;
        this.attributes = attributes;
    }

    /** A configured session gets each open, close, halt and resumption without a subscription. */
    public void setConfigured(int sessionId, boolean isConfigured) {
        if (isConfigured != isConfigured(sessionId)) {
            sessions.putInt(sessionId, IS_CONFIGURED, isConfigured ? 1 : 0);
            subscriptions.putInt(0, HAS_HAD_SUBSCRIBER, 1);
        }
    }

    /** While this is false, as it is before cluster version 3, a change causes no background work. */
    public boolean hasHadSubscriber() {
        return subscriptions.getInt(0, HAS_HAD_SUBSCRIBER) != 0;
    }

    public boolean mayBeSubscribed(int sessionId) {
        return isConfigured(sessionId) || sessions.getInt(sessionId, FIRST_SUBSCRIPTION) != 0;
    }

    /** Replaces any subscription with the same subject. {@code instrumentIndex} is 0 for none or for all. */
    public void addSubscription(Request request, int instrumentIndex) {
        long key = toKey(request, instrumentIndex);
        int subscription = findSubscription(key);
        if (subscription == 0) {
            subscription = subscriptions.allocateRecord();
            subscriptions.putLong(subscription, KEY, key);
            subscriptions.putInt(subscription, NEXT_IN_SESSION, sessions.getInt(request.sessionId, FIRST_SUBSCRIPTION));
            sessions.putInt(request.sessionId, FIRST_SUBSCRIPTION, subscription);
            index.addHandle(Hashing.hash(key), subscription);
            subscriptions.putInt(0, HAS_HAD_SUBSCRIBER, 1);
        }
        endSubscription(subscription);
        subscriptions.putInt(
                subscription, REQUEST_ID, texts.addText(request.sessionId, request.origClOrdId, subscription));
        subscriptions.putInt(subscription, ATTRIBUTES, attributes.addAttributes(request.attributes));
    }

    public void removeSubscription(Request request, int instrumentIndex) {
        int subscription = findSubscription(toKey(request, instrumentIndex));
        if (subscription != 0) {
            endSubscription(subscription);
        }
    }

    /** Ends the subscription to all instruments that the refused {@code request} made, unless a later one has replaced it. */
    public void revokeSubscription(Request request) {
        int subscription = findSubscription(toKey(request, 0));
        int requestId = subscription == 0 ? 0 : subscriptions.getInt(subscription, REQUEST_ID);
        if (requestId != 0 && texts.holdsText(requestId, request.sessionId, request.origClOrdId)) {
            endSubscription(subscription);
        }
    }

    /** Gives each session's subscriptions to one instrument to another, unless the session has subscribed to that too. */
    public void moveSubscriptions(int sessionCount, int sourceIndex, int targetIndex) {
        Request request = new Request();
        for (request.sessionId = 0; request.sessionId < sessionCount; request.sessionId++) {
            for (RequestType type : List.of(RequestType.SECURITY_STATUS, RequestType.SECURITY_LIST)) {
                request.type = type;
                if (mayBeSubscribed(request.sessionId)
                        && !loadRequestedSubscription(request, targetIndex)
                        && loadRequestedSubscription(request, sourceIndex)) {
                    addSubscription(request, targetIndex);
                    removeSubscription(request, sourceIndex);
                }
            }
        }
    }

    public void removeSubscriptions(int sessionId) {
        for (int subscription; (subscription = sessions.getInt(sessionId, FIRST_SUBSCRIPTION)) != 0; ) {
            sessions.putInt(sessionId, FIRST_SUBSCRIPTION, subscriptions.getInt(subscription, NEXT_IN_SESSION));
            endSubscription(subscription);
            index.removeHandle(Hashing.hash(subscriptions.getLong(subscription, KEY)), subscription);
            subscriptions.freeRecord(subscription);
        }
    }

    /**
     * Tells whether the session of {@code target} gets a change of its type, and if so, loads the ID and the routing fields
     * of the subscription. Both are empty if the session is only configured for it.
     */
    public boolean loadSubscription(Request target, int instrumentIndex) {
        int subscription = findSubscription(toKey(target, instrumentIndex));
        int requestId = subscription == 0 ? 0 : subscriptions.getInt(subscription, REQUEST_ID);
        texts.loadText(requestId, target.origClOrdId);
        attributes.loadAttributes(
                requestId == 0 ? 0 : subscriptions.getInt(subscription, ATTRIBUTES), target.attributes);
        return requestId != 0 || (isConfigured(target.sessionId) && target.type != RequestType.SECURITY_LIST);
    }

    /** Passes the instrument index of each of the session's own subscriptions of {@code type}, the latest first. */
    public void forEachSubscribedInstrument(int sessionId, RequestType type, IntConsumer action) {
        for (int subscription = sessions.getInt(sessionId, FIRST_SUBSCRIPTION);
                subscription != 0;
                subscription = subscriptions.getInt(subscription, NEXT_IN_SESSION)) {
            int subject = (int) subscriptions.getLong(subscription, KEY);
            if ((subject & 0xFF) == type.value() && subscriptions.getInt(subscription, REQUEST_ID) != 0) {
                action.accept(subject >>> Byte.SIZE);
            }
        }
    }

    private boolean loadRequestedSubscription(Request target, int instrumentIndex) {
        return loadSubscription(target, instrumentIndex) && !target.origClOrdId.isEmpty();
    }

    private boolean isConfigured(int sessionId) {
        return sessions.getInt(sessionId, IS_CONFIGURED) != 0;
    }

    private void endSubscription(int subscription) {
        texts.freeText(subscriptions.getInt(subscription, REQUEST_ID));
        attributes.freeAttributes(subscriptions.getInt(subscription, ATTRIBUTES));
        subscriptions.putInt(subscription, REQUEST_ID, 0);
        subscriptions.putInt(subscription, ATTRIBUTES, 0);
    }

    private int findSubscription(long key) {
        return index.findHandle(Hashing.hash(key), subscription -> subscriptions.getLong(subscription, KEY) == key);
    }

    private static long toKey(Request request, int instrumentIndex) {
        return Hashing.compoundKey(request.sessionId, instrumentIndex << Byte.SIZE | request.type.value());
    }
}
