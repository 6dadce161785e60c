package io.holdfast.marketdata.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.marketdata.port.FakeClock;
import io.holdfast.marketdata.port.FakeConnection;
import io.holdfast.marketdata.sbe.AuctionIndicatedEncoder;
import io.holdfast.marketdata.sbe.HiddenTradeExecutedEncoder;
import io.holdfast.marketdata.sbe.InstrumentDefinedEncoder;
import io.holdfast.marketdata.sbe.MessageHeaderEncoder;
import io.holdfast.marketdata.sbe.OrderAddedEncoder;
import io.holdfast.marketdata.sbe.PhaseChangedEncoder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.sbe.TradingPhase;
import io.holdfast.marketdata.wire.FeedMessages;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.InvalidMessage;
import quickfix.Message;

/** The publisher with its outputs, on one instrument. */
class LevelPublisherTest {
    /** Their entries are longer than a subscriber's backlog. */
    private static final int LARGE_LEVEL_COUNT = 300_000;

    private final FakeClock clock = new FakeClock();
    private final FixWriter writer = new FixWriter();
    private final OutputScheduler scheduler = new OutputScheduler();
    private final LevelPublisher publisher = new LevelPublisher(clock, writer, scheduler);
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[FeedMessages.MAX_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    @BeforeEach
    void defineInstrument() {
        new InstrumentDefinedEncoder().wrapAndApplyHeader(buffer, 0, header).symbol("A");
        applyMessage(false);
        new PhaseChangedEncoder().wrapAndApplyHeader(buffer, 0, header).phase(TradingPhase.CONTINUOUS);
        applyMessage(true);
    }

    @Test
    void largeRefreshIsSharedAndCopiedAsTheSocketsAcceptIt() {
        List<Subscriber> subscribers =
                Stream.generate(Subscriber::new).limit(400).toList();
        subscribers.forEach(subscriber -> subscriber.sendRequest(true, "0"));
        refreshBids(LARGE_LEVEL_COUNT);
        refreshBids(1);
        writeAllMessages();

        assertThat(subscribers).allMatch(subscriber -> subscriber.output.isOpen());
        assertThat(subscribers).allMatch(subscriber -> subscriber.connection.socket.getQueuedBytes() < 64 * 1024);
        List<String> messages = subscribers.getLast().readMessages();
        assertThat(messages).hasSize(3);
        assertThat(messages.get(1).split("\1" + "279=0\1")).hasSize(LARGE_LEVEL_COUNT + 1);
    }

    @Test
    void sessionMessageFollowsTheRefreshThatHasStarted() throws InvalidMessage {
        Subscriber subscriber = new Subscriber();
        subscriber.sendRequest(true, "0");
        refreshBids(5000);
        refreshBids(1);
        writeAllMessages();
        subscriber.output.beginMessage(MsgTypes.HEARTBEAT);
        subscriber.output.sendMessage();

        List<String> messages = subscriber.readMessages();
        assertThat(messages).hasSize(4);
        for (int index = 0; index < messages.size(); index++) {
            Message.Header fields = new Message(messages.get(index), /* validate= */ true).getHeader();
            assertThat(fields.getOptionalString(35)).contains("WX0X".substring(index, index + 1));
            assertThat(fields.getOptionalString(34)).contains(Integer.toString(index + 1));
        }
    }

    @Test
    void sessionMessageDoesNotCopyTheRefreshThatHasStarted() {
        Subscriber subscriber = new Subscriber();
        subscriber.sendRequest(true, "0");
        refreshBids(LARGE_LEVEL_COUNT);
        writeAllMessages();
        subscriber.output.discardQueue();
        subscriber.output.beginMessage(MsgTypes.LOGOUT);
        subscriber.output.sendMessage();

        assertThat(subscriber.connection.socket.getQueuedBytes()).isLessThan(64 * 1024);
        assertThat(subscriber.output.getQueueLength()).as("counted bytes").isGreaterThan(FixOutput.MAX_BACKLOG_BYTES);
        List<String> messages = subscriber.readMessages();
        assertThat(messages).hasSize(3);
        assertThat(messages.get(1).split("\1" + "279=0\1")).hasSize(LARGE_LEVEL_COUNT + 1);
        assertThat(subscriber.output.getQueueLength()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"HALTED, true, 326=2 35=X 326=4", "CONTINUOUS, false, 35=X 326=17 326=4"})
    void delistingFollowsTheRefreshOfAnAuctionsBook(TradingPhase phase, boolean isEndOfBatch, String expectedFields) {
        Subscriber subscriber = new Subscriber();
        subscriber.sendRequest(true, "0");
        changePhase(TradingPhase.AUCTION, /* isEndOfBatch= */ true);
        changePhase(phase, isEndOfBatch);
        new OrderAddedEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .side(Side.BUY)
                .price(Messages.PRICE_SCALE)
                .quantity(1);
        applyMessage(false);
        changePhase(TradingPhase.DELISTED, /* isEndOfBatch= */ true);
        publisher.sendRefreshes();

        assertThat(String.join("", subscriber.readMessages()).split("\1"))
                .filteredOn(field -> field.startsWith("326=") || field.equals("35=X"))
                .containsExactly(("326=5 " + expectedFields).split(" "));
    }

    @Test
    void subscriberThatFallsBehindOverManyRefreshesIsDisconnected() {
        Subscriber subscriber = new Subscriber();
        subscriber.sendRequest(true, "0");
        int refreshCount = 0;
        for (; subscriber.output.isOpen() && refreshCount < 1000; refreshCount++) {
            refreshBids(1000);
            writeAllMessages();
        }

        assertThat(refreshCount).as("refreshes of 32 KB until the disconnect").isBetween(250, 280);
    }

    @Test
    void duplicateSubscriptionsDisconnectOnlyTheirOwnSubscriber() {
        Subscriber greedy = new Subscriber();
        Subscriber other = new Subscriber();
        for (int index = 0; index < SessionSubscriptions.MAX_SYMBOL_COUNT; index++) {
            greedy.sendRequest(true, "2");
        }
        other.sendRequest(true, "2");
        int tradeCount = 30_000;
        for (int tradeId = 1; tradeId <= tradeCount; tradeId++) {
            new HiddenTradeExecutedEncoder()
                    .wrapAndApplyHeader(buffer, 0, header)
                    .tradeId(tradeId)
                    .tradePrice(1)
                    .quantity(1);
            applyMessage(tradeId == tradeCount);
        }
        publisher.sendRefreshes();

        assertThat(greedy.output.isOpen()).isFalse();
        assertThat(String.join("", other.readMessages()).split("\1" + "278=")).hasSize(tradeCount + 1);
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "2, 1", "1, 1", "0, 2"})
    void subscriptionsOfOneConnectionAddAtMostOneMillisecondToThePause(String entryTypes, long expectedPauseMs) {
        Subscriber subscriber = new Subscriber();
        for (int index = 0; index < SessionSubscriptions.MAX_SYMBOL_COUNT; index++) {
            subscriber.sendRequest(true, entryTypes);
        }
        publisher.sendRefreshes();
        refreshBids(1);

        assertThat(publisher.getNextRefreshNs()).isEqualTo(TimeUnit.MILLISECONDS.toNanos(expectedPauseMs));
    }

    @Test
    void snapshotRequestGetsTheIndicativePriceInItsOnlyMessage() {
        new AuctionIndicatedEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .price(10 * Messages.PRICE_SCALE)
                .volume(60);
        applyMessage(true);
        Subscriber subscriber = new Subscriber();
        subscriber.sendRequest(false, "014");

        assertThat(subscriber.readMessages())
                .map(message -> message.replace('\1', '|'))
                .singleElement()
                .asString()
                .contains("|35=W|", "|268=1|269=4|270=10|271=60|");
    }

    /** Adds one share at each of the prices from 1 to {@code levelCount}. */
    private void refreshBids(int levelCount) {
        for (int price = levelCount; price > 0; price--) {
            new OrderAddedEncoder()
                    .wrapAndApplyHeader(buffer, 0, header)
                    .side(Side.BUY)
                    .price(price * Messages.PRICE_SCALE)
                    .quantity(1);
            applyMessage(price == 1);
        }
        publisher.sendRefreshes();
    }

    private void changePhase(TradingPhase phase, boolean isEndOfBatch) {
        new PhaseChangedEncoder().wrapAndApplyHeader(buffer, 0, header).phase(phase);
        applyMessage(isEndOfBatch);
    }

    private void applyMessage(boolean isEndOfBatch) {
        FeedMessages.setCommonFields(buffer, 0, 0, isEndOfBatch);
        publisher.applyMessage(buffer, 0);
    }

    private void writeAllMessages() {
        while (scheduler.writeMessages() > 0) {
            clock.nowNs++;
        }
    }

    /** Its socket accepts no byte before {@link #readMessages}. */
    private final class Subscriber {
        final FakeConnection connection = new FakeConnection(clock);
        final FixOutput output = new FixOutput(
                connection.socket, new SessionHeader(FixVersion.FIX_4_4, "VENUE", "BROKER"), writer, scheduler, clock);

        void sendRequest(boolean isSubscription, String entryTypes) {
            MarketDataRequest request = new MarketDataRequest(
                    "id",
                    isSubscription,
                    MarketDataRequest.ALL_LEVELS,
                    entryTypes.contains("0"),
                    entryTypes.contains("1"),
                    entryTypes.contains("2"),
                    entryTypes.contains("4"),
                    List.of("A"));
            publisher.sendNextSnapshot(new Subscription(request, output));
        }

        List<String> readMessages() {
            connection.writableBytes = Integer.MAX_VALUE;
            connection.socket.onWritable();
            connection.socket.flushOutput();
            writeAllMessages();
            return List.of(connection.writtenText.toString().split("(?=8=FIX\\.4\\.4)"));
        }
    }
}
