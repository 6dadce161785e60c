package io.holdfast.loadgen.feed;

import io.holdfast.config.FeedEntry;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.marketdata.client.FeedClient;
import io.holdfast.marketdata.client.FeedVerifier;
import io.holdfast.marketdata.client.RestingOrder;
import io.holdfast.marketdata.sbe.HiddenTradeExecutedDecoder;
import io.holdfast.marketdata.sbe.InstrumentDefinedDecoder;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.marketdata.sbe.OrderExecutedDecoder;
import io.holdfast.marketdata.sbe.OrderRemovedDecoder;
import io.holdfast.marketdata.sbe.SnapshotStartedDecoder;
import io.holdfast.marketdata.sbe.TradeCancelledDecoder;
import io.holdfast.marketdata.wire.FeedMessages;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import javax.net.ssl.SSLContext;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Follows the order-by-order feed. Only one subscriber of a run builds the books; the checksums show that the others got the same. */
final class OrderSubscriber implements Subscriber, FeedClient.Listener {
    private static final int MESSAGES_PER_CHECKSUM = 256;

    final Map<FeedPosition, Long> checksums = new LinkedHashMap<>();
    final List<RestingOrder> lateRemovals = new ArrayList<>();
    final Histogram latenciesNs = new Histogram(2);

    private final SubscriberRecord record;
    private final Clock clock;
    private final FeedClient client;
    private final @Nullable FeedVerifier verifier;
    private final Int2ObjectHashMap<TradeDigest> digestsByInstrumentId = new Int2ObjectHashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final OrderExecutedDecoder executed = new OrderExecutedDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();
    private final CRC32C checksum = new CRC32C();
    private final AtomicLong messageCount = new AtomicLong();
    private final AtomicLong maxSilenceNs = new AtomicLong();
    private FeedPosition snapshotPosition = new FeedPosition("", 0);
    private boolean isSubscribed;
    private int snapshotCount;
    private long lastBatchNs = Long.MAX_VALUE;

    OrderSubscriber(
            SubscriberRecord record,
            Environment environment,
            @Nullable SSLContext tlsContext,
            List<FeedEntry> feeds,
            boolean buildsBooks) {
        this.record = record;
        clock = environment.getClock();
        client = new FeedClient(environment, tlsContext, feeds, this);
        verifier = buildsBooks ? new FeedVerifier(record::addProblem) : null;
    }

    @Override
    public int doWork(long nowNs) {
        return client.doWork(nowNs);
    }

    @Override
    public SubscriberRecord getRecord() {
        return record;
    }

    @Override
    public boolean isSubscribed() {
        return isSubscribed;
    }

    @Override
    public void onSnapshotMessage(DirectBuffer buffer, int offset, int length) {
        applyMessage(buffer, offset);
    }

    @Override
    public void onSequencedMessage(long sequenceNumber, DirectBuffer buffer, int offset, int length) {
        messageCount.setOpaque(messageCount.getPlain() + 1);
        checksum.update(buffer.byteArray(), offset, length);
        if (sequenceNumber % MESSAGES_PER_CHECKSUM == 0) {
            long firstNumber = sequenceNumber - MESSAGES_PER_CHECKSUM + 1;
            if (firstNumber >= snapshotPosition.sequenceNumber()) {
                checksums.put(new FeedPosition(snapshotPosition.session(), firstNumber), checksum.getValue());
            }
            checksum.reset();
        }
        applyMessage(buffer, offset);
        if (FeedMessages.isEndOfBatch(buffer, offset)) {
            recordBatch(FeedMessages.getTimestampNs(buffer, offset));
        }
    }

    @Override
    public void onFollowing(FeedEntry feed) {
        isSubscribed = true;
    }

    @Override
    public void onHeartbeat() {
        record.onHeartbeat(clock.getNanoTime());
    }

    @Override
    public void onFailure(FeedEntry feed, FeedClient.Failure failure) {
        if (isSubscribed) {
            record.onDisconnected();
        }
        isSubscribed = false;
    }

    List<RestingOrder> listOrders() {
        return Objects.requireNonNull(verifier).listOrders();
    }

    /** Any thread may call it. */
    long getMessageCount() {
        return messageCount.getOpaque();
    }

    int getSnapshotCount() {
        return snapshotCount;
    }

    /** Any thread may call it. */
    long pollMaxSilenceNs() {
        return maxSilenceNs.getAndSet(0);
    }

    private void applyMessage(DirectBuffer buffer, int offset) {
        switch (FeedMessages.getTemplateId(buffer, offset)) {
            case OrderExecutedDecoder.TEMPLATE_ID -> {
                executed.wrapAndApplyHeader(buffer, offset, header);
                getDigest(executed.instrumentId())
                        .addTrade(executed.tradeId(), executed.tradePrice(), executed.quantity());
            }
            case HiddenTradeExecutedDecoder.TEMPLATE_ID -> {
                HiddenTradeExecutedDecoder trade =
                        new HiddenTradeExecutedDecoder().wrapAndApplyHeader(buffer, offset, header);
                getDigest(trade.instrumentId()).addTrade(trade.tradeId(), trade.tradePrice(), trade.quantity());
            }
            case TradeCancelledDecoder.TEMPLATE_ID -> {
                TradeCancelledDecoder cancel = new TradeCancelledDecoder().wrapAndApplyHeader(buffer, offset, header);
                getDigest(cancel.instrumentId()).addCancel(cancel.tradeId(), cancel.tradePrice(), cancel.quantity());
            }
            case OrderRemovedDecoder.TEMPLATE_ID -> {
                if (verifier != null && record.getPhase().hasReached(Phase.DRAIN)) {
                    removed.wrapAndApplyHeader(buffer, offset, header);
                    lateRemovals.add(new RestingOrder(
                            removed.orderId(),
                            getDigest(removed.instrumentId()).getSymbol(),
                            removed.side(),
                            removed.price(),
                            removed.quantity()));
                }
            }
            case InstrumentDefinedDecoder.TEMPLATE_ID -> {
                InstrumentDefinedDecoder definition =
                        new InstrumentDefinedDecoder().wrapAndApplyHeader(buffer, offset, header);
                digestsByInstrumentId.computeIfAbsent(
                        definition.instrumentId(), _ -> record.addTradeDigest(definition.symbol()));
            }
            case SnapshotStartedDecoder.TEMPLATE_ID ->
                startSnapshot(new SnapshotStartedDecoder().wrapAndApplyHeader(buffer, offset, header));
            default -> {
                // Only the verifier needs the others.
            }
        }
        if (verifier != null) {
            verifier.applyMessage(buffer, offset);
        }
    }

    private void startSnapshot(SnapshotStartedDecoder start) {
        snapshotPosition = new FeedPosition(start.session(), start.nextSequenceNumber());
        snapshotCount++;
        checksum.reset();
        digestsByInstrumentId.clear();
        record.endTradeDigests();
    }

    private void recordBatch(long timestampNs) {
        long nowNs = clock.getNanoTime();
        record.onMarketData(nowNs);
        if (record.getPhase() == Phase.TIMED) {
            latenciesNs.recordValue(Math.max(0, clock.getEpochNanos() - timestampNs));
            maxSilenceNs.accumulateAndGet(nowNs - Math.min(lastBatchNs, nowNs), Math::max);
            lastBatchNs = nowNs;
        }
    }

    private TradeDigest getDigest(int instrumentId) {
        return Objects.requireNonNull(digestsByInstrumentId.get(instrumentId));
    }
}
