package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.marketdata.book.LevelBook;
import io.holdfast.marketdata.port.Availability;
import io.holdfast.marketdata.port.CloseReason;
import io.holdfast.marketdata.port.SubscriberSocket;
import io.holdfast.marketdata.sbe.TradingPhase;
import io.holdfast.platform.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Numbers and encodes the messages to one subscriber. None is stored, because a new snapshot serves better than a resend. Market
 * data waits in a queue that shares its entries with other connections, and is copied only as fast as the socket takes it.
 */
final class FixOutput {
    /** A subscriber is disconnected if a further message finds this much unsent output. */
    static final int MAX_BACKLOG_BYTES = 8 * 1024 * 1024;

    /** A refresh counts at most this much against the backlog, because no subscriber can read a close's as fast as it is queued. */
    private static final int MAX_CHARGE_PER_REFRESH_BYTES = 1024 * 1024;

    private static final int BLOCK_BYTES = 32 * 1024;
    private static final int NOT_STARTED = -1;

    /** The socket has the rest of the message as shared output. The message stays queued meanwhile, so that its memory is counted. */
    private static final int SHARED_WITH_SOCKET = -2;

    // Values of SecurityTradingStatus(326).
    private static final int TRADING_HALT = 2;
    private static final int NO_RESUME = 4;
    private static final int PRICE_INDICATION = 5;
    private static final int READY_TO_TRADE = 17;
    private static final int NOT_AVAILABLE = 18;

    /** A value of BusinessRejectReason(380). */
    private static final int UNSUPPORTED_MESSAGE_TYPE = 3;

    /** Whether the scheduler will visit this output. */
    boolean isScheduled;

    private final SubscriberSocket socket;
    private final SessionHeader header;
    private final FixWriter writer;
    private final OutputScheduler scheduler;
    private final Clock clock;
    private final Deque<QueuedMessage> queue = new ArrayDeque<>();
    private long queueLength;
    private long chargedBytes;
    private long nextSeqNum = 1;
    private long lastSentNs;

    // What this connection has got of the latest refresh that had a message for it.
    private long refreshIndex;
    private int refreshChargedBytes;
    private int refreshMessageCount;

    // The progress of the queue's first message.
    private int partIndex = NOT_STARTED;
    private int partOffset;
    private int checksum;

    FixOutput(SubscriberSocket socket, SessionHeader header, FixWriter writer, OutputScheduler scheduler, Clock clock) {
        this.socket = socket;
        this.header = header;
        this.writer = writer;
        this.scheduler = scheduler;
        this.clock = clock;
    }

    boolean isOpen() {
        return socket.isOpen();
    }

    /** Estimates the encoded length of the queued messages. */
    long getQueueLength() {
        return queueLength;
    }

    int getRefreshMessageCount() {
        return refreshMessageCount;
    }

    long getNextSeqNum() {
        return nextSeqNum;
    }

    long getLastSentNs() {
        return lastSentNs;
    }

    /** Starts a message that overtakes the queue. */
    FixWriter beginMessage(int msgType) {
        finishStartedMessage();
        return encodeHeader(msgType, nextSeqNum++);
    }

    void sendMessage() {
        commitMessage(writer.finish());
    }

    void sendSnapshot(String requestId, String symbol, SharedEntries entries) {
        queueMessage(MsgTypes.MARKET_DATA_SNAPSHOT, entries.entryCount == 0 ? List.of() : List.of(entries), fields -> {
            fields.putText(Tags.MD_REQ_ID, requestId);
            fields.putText(Tags.SYMBOL, symbol);
            fields.putLong(Tags.NO_MD_ENTRIES, entries.entryCount);
        });
    }

    void sendRefresh(String requestId, List<SharedEntries> parts) {
        int entryCount = countEntries(parts);
        queueMessage(MsgTypes.MARKET_DATA_INCREMENTAL_REFRESH, parts, fields -> {
            fields.putText(Tags.MD_REQ_ID, requestId);
            fields.putLong(Tags.NO_MD_ENTRIES, entryCount);
        });
    }

    void sendRequestReject(String requestId, RequestReject reject) {
        queueMessage(MsgTypes.MARKET_DATA_REQUEST_REJECT, List.of(), fields -> {
            fields.putText(Tags.MD_REQ_ID, requestId);
            if (reject.reason() != RequestReject.NO_REASON) {
                fields.putChar(Tags.MD_REQ_REJ_REASON, reject.reason());
            }
            fields.putText(Tags.TEXT, reject.text());
        });
    }

    void sendPhase(LevelBook book, TradingPhase phase) {
        int status = switch (phase) {
            case CONTINUOUS -> READY_TO_TRADE;
            case HALTED -> TRADING_HALT;
            case DELISTED -> NO_RESUME;
            case AUCTION -> PRICE_INDICATION;
            default -> NOT_AVAILABLE;
        };
        queueMessage(MsgTypes.SECURITY_STATUS, List.of(), fields -> {
            fields.putText(Tags.SYMBOL, book.getSymbol());
            fields.putFlag(Tags.UNSOLICITED_INDICATOR, true);
            fields.putLong(Tags.SECURITY_TRADING_STATUS, status);
        });
    }

    void sendAvailability(Availability availability) {
        queueMessage(MsgTypes.NEWS, List.of(), fields -> {
            fields.putText(Tags.HEADLINE, availability.name());
            fields.putLong(Tags.NO_LINES_OF_TEXT, 1);
            fields.putText(
                    Tags.TEXT,
                    availability == Availability.CURRENT
                            ? "Market data is current again"
                            : "Market data is stale; another learner may be current");
        });
    }

    void sendUnsupportedTypeReject(FixMessage rejected) {
        beginMessage(MsgTypes.BUSINESS_MESSAGE_REJECT).putLong(Tags.REF_SEQ_NUM, rejected.getLong(Tags.MSG_SEQ_NUM));
        writer.putText(Tags.REF_MSG_TYPE, rejected.getString(Tags.MSG_TYPE));
        writer.putLong(Tags.BUSINESS_REJECT_REASON, UNSUPPORTED_MESSAGE_TYPE);
        writer.putText(Tags.TEXT, "This port serves only MarketDataRequest");
        sendMessage();
    }

    void sendGapFill(long beginSeqNum, long endSeqNum) {
        finishStartedMessage();
        long epochNs = clock.getEpochNanos();
        encodeHeader(MsgTypes.SEQUENCE_RESET, beginSeqNum);
        writer.putFlag(Tags.POSS_DUP_FLAG, true);
        writer.putTimestamp(Tags.ORIG_SENDING_TIME, epochNs);
        writer.putFlag(Tags.GAP_FILL_FLAG, true);
        writer.putLong(Tags.NEW_SEQ_NO, endSeqNum + 1);
        sendMessage();
    }

    /** Passes up to one block of the queue to the socket, and returns its length. */
    int writeBlock() {
        socket.flushOutput();
        if (socket.hasSharedOutput()) {
            return 0;
        }
        if (partIndex == SHARED_WITH_SOCKET) {
            removeFirstMessage();
        }
        if (!socket.isOpen()) {
            clearQueue();
            return 0;
        }
        if (!socket.isDrained()) {
            return 0;
        }
        while (!queue.isEmpty() && socket.getQueuedBytes() < BLOCK_BYTES) {
            copyNextPiece(BLOCK_BYTES - socket.getQueuedBytes());
        }
        int byteCount = socket.getQueuedBytes();
        socket.flushOutput();
        return byteCount;
    }

    /** Drops the messages that have no MsgSeqNum(34) yet. */
    void discardQueue() {
        finishStartedMessage();
        while (queue.size() > (partIndex == NOT_STARTED ? 0 : 1)) {
            releaseMessage(queue.removeLast());
        }
    }

    void disconnectAsSlow() {
        socket.closeNow(CloseReason.SLOW_READER);
        clearQueue();
    }

    private static int countEntries(List<SharedEntries> parts) {
        int entryCount = 0;
        for (int index = 0; index < parts.size(); index++) {
            entryCount += parts.get(index).entryCount;
        }
        return entryCount;
    }

    private void queueMessage(int msgType, List<SharedEntries> parts, Consumer<FixWriter> fieldEncoder) {
        if (chargedBytes > MAX_BACKLOG_BYTES || queueLength > OutputScheduler.MAX_TOTAL_BYTES) {
            disconnectAsSlow();
        }
        if (!socket.isOpen()) {
            return;
        }
        if (refreshIndex != scheduler.getRefreshIndex() || queue.isEmpty()) {
            refreshIndex = scheduler.getRefreshIndex();
            refreshChargedBytes = 0;
            refreshMessageCount = 0;
        }
        QueuedMessage message = new QueuedMessage(msgType, fieldEncoder, parts);
        if (parts.isEmpty()) {
            message.chargedBytes = message.getLength();
        } else {
            message.chargedBytes = Math.min(message.getLength(), MAX_CHARGE_PER_REFRESH_BYTES - refreshChargedBytes);
            refreshChargedBytes += message.chargedBytes;
        }
        refreshMessageCount++;
        chargedBytes += message.chargedBytes;
        queueLength += message.getLength();
        queue.addLast(message);
        scheduler.onMessageQueued(this, message);
    }

    /** Copies the head of the queue's first message, up to {@code maxLength} bytes of its parts, and its trailer if that is all. */
    private void copyNextPiece(int maxLength) {
        QueuedMessage message = queue.getFirst();
        if (partIndex == NOT_STARTED) {
            message.fieldEncoder.accept(encodeHeader(message.msgType, nextSeqNum++));
            int length = writer.finishHead(message.partsLength);
            checksum = FixWriter.computeChecksum(socket.getOutputBuffer(), socket.getOutputOffset(), length);
            socket.commitOutput(length);
            partIndex = 0;
        }
        for (int remainingLength = maxLength; remainingLength > 0 && partIndex < message.parts.size(); ) {
            SharedEntries part = message.parts.get(partIndex);
            int length = Math.min(remainingLength, part.getLength() - partOffset);
            socket.getOutputBuffer().putBytes(socket.getOutputOffset(), part.bytes, partOffset, length);
            socket.commitOutput(length);
            remainingLength -= length;
            partOffset += length;
            if (partOffset == part.getLength()) {
                checksum += part.checksum;
                partOffset = 0;
                partIndex++;
            }
        }
        if (partIndex == message.parts.size()) {
            socket.commitOutput(writer.encodeTrailer(socket.getOutputBuffer(), socket.getOutputOffset(), checksum));
            removeFirstMessage();
        }
        lastSentNs = clock.getNanoTime();
    }

    private void finishStartedMessage() {
        if (partIndex < 0 || !socket.isOpen()) {
            return;
        }
        List<SharedEntries> parts = queue.getFirst().parts;
        for (SharedEntries part : parts.subList(partIndex, parts.size())) {
            socket.queueSharedOutput(part.bytes, partOffset);
            checksum += part.checksum;
            partOffset = 0;
        }
        socket.commitOutput(writer.encodeTrailer(socket.getOutputBuffer(), socket.getOutputOffset(), checksum));
        partIndex = SHARED_WITH_SOCKET;
    }

    private void removeFirstMessage() {
        partIndex = NOT_STARTED;
        partOffset = 0;
        releaseMessage(queue.removeFirst());
    }

    private void releaseMessage(QueuedMessage message) {
        queueLength -= message.getLength();
        chargedBytes -= message.chargedBytes;
        scheduler.onMessageRemoved(message);
    }

    private void clearQueue() {
        while (!queue.isEmpty()) {
            removeFirstMessage();
        }
    }

    private FixWriter encodeHeader(int msgType, long seqNum) {
        writer.begin(
                socket.getOutputBuffer(), socket.getOutputOffset(), header, msgType, seqNum, clock.getEpochNanos());
        return writer;
    }

    private void commitMessage(int length) {
        if (socket.getQueuedBytes() > MAX_BACKLOG_BYTES) {
            disconnectAsSlow();
        }
        lastSentNs = clock.getNanoTime();
        socket.commitOutput(length);
    }
}
