package io.holdfast.loadgen.feed;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.FeedEntry;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Network;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Subscribes to price levels and trades over FIX, and starts again at the next learner when one fails or is stale. */
final class LevelSubscriber implements Subscriber, ConnectionHandler {
    private static final int HEARTBEAT_SECONDS = 1;
    private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(HEARTBEAT_SECONDS) / 2;
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long RECONNECT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** This many of the longest symbols fit in one inbound message. */
    private static final int SYMBOLS_PER_REQUEST = 200;

    private static final int MIN_READ_LENGTH = 16 * 1024;
    private static final int MSG_TYPE_OFFSET = "35=".length();
    private static final int TRAILER_LENGTH = "10=000|".length();

    /** What one subscriber logs on with and requests. */
    record Plan(BrokerEntry broker, FixVersion version, List<FeedEntry> feeds, List<String> symbols, int depth) {}

    final LevelTracker tracker;

    private final SubscriberRecord record;
    private final Plan plan;
    private final Clock clock;
    private final Network network;
    private final SessionHeader header;
    private final FixWriter writer;
    private final ExpandableArrayBuffer input = new ExpandableArrayBuffer();
    private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
    private @Nullable Connection connection;
    private int attemptCount;
    private int inputLength;
    private int outputLength;
    private long nextSeqNum;
    private long nextHeartbeatNs;

    /** Of the silence, or without a connection, of the reconnect delay. */
    private long deadlineNs = Long.MIN_VALUE;

    LevelSubscriber(SubscriberRecord record, Plan plan, Clock clock, Network network, FixWriter writer) {
        this.record = record;
        this.plan = plan;
        this.clock = clock;
        this.network = network;
        this.writer = writer;
        header = new SessionHeader(plan.version, plan.broker.senderCompId(), plan.broker.targetCompId());
        tracker = new LevelTracker(record);
    }

    @Override
    public SubscriberRecord getRecord() {
        return record;
    }

    @Override
    public boolean isSubscribed() {
        return tracker.getBookCount() == plan.symbols.size();
    }

    @Override
    public int doWork(long nowNs) {
        if (connection == null) {
            if (nowNs >= deadlineNs) {
                openConnection(nowNs);
            }
        } else if (nowNs >= deadlineNs) {
            closeConnection();
        } else if (nowNs >= nextHeartbeatNs) {
            nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
            beginMessage(MsgTypes.HEARTBEAT);
            sendMessage();
        }
        return 0;
    }

    @Override
    public void onConnected() {
        beginMessage(MsgTypes.LOGON);
        writer.putLong(Tags.ENCRYPT_METHOD, 0);
        writer.putLong(Tags.HEART_BT_INT, HEARTBEAT_SECONDS);
        writer.putFlag(Tags.RESET_SEQ_NUM_FLAG, true);
        writer.putText(Tags.USERNAME, plan.broker.username());
        writer.putText(Tags.PASSWORD, plan.broker.password().text());
        if (plan.version == FixVersion.FIX_5_0_SP2) {
            writer.putChar(Tags.DEFAULT_APPL_VER_ID, '9');
        }
        sendMessage();
    }

    @Override
    public void onReadable() {
        input.checkLimit(inputLength + MIN_READ_LENGTH);
        int byteCount = Objects.requireNonNull(connection).read(input, inputLength, input.capacity() - inputLength);
        if (byteCount < 0) {
            closeConnection();
            return;
        }
        inputLength += byteCount;
        long nowNs = clock.getNanoTime();
        int offset = 0;
        for (int length; connection != null && (length = handleMessage(offset, nowNs)) > 0; ) {
            offset += length;
        }
        inputLength -= offset;
        System.arraycopy(input.byteArray(), offset, input.byteArray(), 0, inputLength);
    }

    @Override
    public void onWritable() {
        int byteCount = Math.max(0, Objects.requireNonNull(connection).write(output, 0, outputLength));
        outputLength -= byteCount;
        System.arraycopy(output.byteArray(), byteCount, output.byteArray(), 0, outputLength);
    }

    /** Returns the length of the message at {@code offset}, or 0 if it is incomplete. */
    private int handleMessage(int offset, long nowNs) {
        int lengthOffset = findFieldEnd(offset) + "9=".length();
        int bodyOffset = findFieldEnd(lengthOffset);
        if (bodyOffset > inputLength) {
            return 0;
        }
        int bodyLimit = bodyOffset + input.parseIntAscii(lengthOffset, bodyOffset - 1 - lengthOffset);
        if (bodyLimit + TRAILER_LENGTH > inputLength) {
            return 0;
        }
        deadlineNs = nowNs + SILENCE_TIMEOUT_NS;
        int msgType = input.getByte(bodyOffset + MSG_TYPE_OFFSET);
        switch (msgType) {
            case MsgTypes.MARKET_DATA_SNAPSHOT, MsgTypes.MARKET_DATA_INCREMENTAL_REFRESH -> {
                tracker.applyFields(input, bodyOffset, bodyLimit, msgType == MsgTypes.MARKET_DATA_SNAPSHOT);
                record.onMarketData(nowNs);
            }
            case MsgTypes.LOGON -> {
                nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
                plan.symbols.stream()
                        .gather(Gatherers.windowFixed(SYMBOLS_PER_REQUEST))
                        .forEach(this::sendRequest);
            }
            case MsgTypes.HEARTBEAT -> {
                if (isSubscribed()) {
                    record.onHeartbeat(nowNs);
                }
            }
            // A new venue rejects a request until it has defined its instruments.
            case MsgTypes.LOGOUT, MsgTypes.NEWS, MsgTypes.MARKET_DATA_REQUEST_REJECT -> closeConnection();
            case MsgTypes.SECURITY_STATUS, MsgTypes.TEST_REQUEST -> {}
            default ->
                record.addProblem("unexpected message "
                        + input.getStringWithoutLengthAscii(bodyOffset, bodyLimit - bodyOffset)
                                .replace((char) LevelTracker.SOH, '|'));
        }
        return bodyLimit + TRAILER_LENGTH - offset;
    }

    /** Returns the index after the next SOH, which is above the input's length if there is none. */
    private int findFieldEnd(int offset) {
        int index = offset;
        while (index < inputLength && input.getByte(index) != LevelTracker.SOH) {
            index++;
        }
        return index + 1;
    }

    private void sendRequest(List<String> symbols) {
        beginMessage(MsgTypes.MARKET_DATA_REQUEST);
        writer.putLong(Tags.MD_REQ_ID, nextSeqNum);
        writer.putChar(Tags.SUBSCRIPTION_REQUEST_TYPE, (char) MarketStatus.SUBSCRIBE);
        writer.putLong(Tags.MARKET_DEPTH, plan.depth);
        writer.putLong(Tags.MD_UPDATE_TYPE, 1);
        writer.putLong(Tags.NO_MD_ENTRY_TYPES, 3);
        List.of('0', '1', '2').forEach(entryType -> writer.putChar(Tags.MD_ENTRY_TYPE, entryType));
        writer.putLong(Tags.NO_RELATED_SYM, symbols.size());
        symbols.forEach(symbol -> writer.putText(Tags.SYMBOL, symbol));
        sendMessage();
    }

    private void beginMessage(int msgType) {
        writer.begin(output, outputLength, header, msgType, nextSeqNum++, clock.getEpochNanos());
    }

    private void sendMessage() {
        outputLength += writer.finish();
        onWritable();
    }

    private void openConnection(long nowNs) {
        inputLength = 0;
        outputLength = 0;
        nextSeqNum = 1;
        nextHeartbeatNs = Long.MAX_VALUE;
        deadlineNs = nowNs + SILENCE_TIMEOUT_NS;
        connection = network.connect(
                plan.feeds.get(attemptCount++ % plan.feeds.size()).getFixAddress(), this);
    }

    private void closeConnection() {
        if (isSubscribed()) {
            record.onDisconnected();
        }
        tracker.clearBooks();
        Objects.requireNonNull(connection).close();
        connection = null;
        deadlineNs = clock.getNanoTime() + RECONNECT_DELAY_NS;
    }
}
