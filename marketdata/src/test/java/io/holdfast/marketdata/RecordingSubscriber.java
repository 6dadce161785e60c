package io.holdfast.marketdata;

import io.holdfast.config.FeedEntry;
import io.holdfast.marketdata.client.FeedClient;
import io.holdfast.marketdata.client.FeedVerifier;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.marketdata.sbe.OrderAddedDecoder;
import io.holdfast.marketdata.sbe.OrderExecutedDecoder;
import io.holdfast.marketdata.sbe.SnapshotStartedDecoder;
import io.holdfast.marketdata.wire.FeedMessages;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Verifies the order-by-order feed, and keeps its messages. */
final class RecordingSubscriber implements FeedClient.Listener {
    final FeedVerifier verifier = new FeedVerifier(problem -> {
        throw new AssertionError(problem);
    });

    /** Of the latest feed session. */
    final NavigableMap<Long, DirectBuffer> messagesByNumber = new TreeMap<>();

    final List<FeedClient.Failure> failures = new ArrayList<>();
    String session = "";
    long nextSequenceNumber;
    int snapshotCount;
    FeedEntry followedFeed;

    @Override
    public void onSnapshotMessage(DirectBuffer buffer, int offset, int length) {
        if (FeedMessages.getTemplateId(buffer, offset) == SnapshotStartedDecoder.TEMPLATE_ID) {
            SnapshotStartedDecoder start =
                    new SnapshotStartedDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
            if (!start.session().equals(session)) {
                messagesByNumber.clear();
            }
            session = start.session();
            nextSequenceNumber = start.nextSequenceNumber();
            snapshotCount++;
        }
        verifier.applyMessage(buffer, offset);
    }

    @Override
    public void onSequencedMessage(long sequenceNumber, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        messagesByNumber.put(sequenceNumber, new UnsafeBuffer(bytes));
        nextSequenceNumber = sequenceNumber + 1;
        if (snapshotCount > 0 || messagesByNumber.firstKey() == 1) {
            verifier.applyMessage(buffer, offset);
        }
    }

    @Override
    public void onFollowing(FeedEntry feed) {
        followedFeed = feed;
    }

    @Override
    public void onFailure(FeedEntry feed, FeedClient.Failure failure) {
        followedFeed = null;
        failures.add(failure);
    }

    /** Tells whether the last message has added an order of that instrument. */
    boolean hasOrderOf(int instrumentId) {
        DirectBuffer message = messagesByNumber.get(nextSequenceNumber - 1);
        return message != null
                && FeedMessages.getTemplateId(message, 0) == OrderAddedDecoder.TEMPLATE_ID
                && new OrderAddedDecoder()
                                .wrapAndApplyHeader(message, 0, new MessageHeaderDecoder())
                                .instrumentId()
                        == instrumentId;
    }

    List<Integer> listTemplateIds() {
        return messagesByNumber.values().stream()
                .map(message -> FeedMessages.getTemplateId(message, 0))
                .toList();
    }

    List<Trade> listTrades() {
        return messagesByNumber.values().stream()
                .filter(message -> FeedMessages.getTemplateId(message, 0) == OrderExecutedDecoder.TEMPLATE_ID)
                .map(message -> new OrderExecutedDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder()))
                .map(executed -> new Trade(executed.tradeId(), executed.tradePrice(), executed.quantity()))
                .toList();
    }
}
