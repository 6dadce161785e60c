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
import io.holdfast.platform.Clock;

/** Numbers and encodes the messages to one subscriber. None is stored, because a new snapshot serves better than a resend. */
final class FixOutput {
    /** A subscriber is disconnected if a further message finds this much unsent output. */
    static final int MAX_BACKLOG_BYTES = 8 * 1024 * 1024;

    // Values of SecurityTradingStatus(326).
    private static final int TRADING_HALT = 2;
    private static final int NO_RESUME = 4;
    private static final int PRICE_INDICATION = 5;
    private static final int READY_TO_TRADE = 17;
    private static final int NOT_AVAILABLE = 18;

    /** A value of BusinessRejectReason(380). */
    private static final int UNSUPPORTED_MESSAGE_TYPE = 3;

    private final SubscriberSocket socket;
    private final SessionHeader header;
    private final FixWriter writer;
    private final Clock clock;
    private long nextSeqNum = 1;
    private long lastSentNs;

    FixOutput(SubscriberSocket socket, SessionHeader header, FixWriter writer, Clock clock) {
        this.socket = socket;
        this.header = header;
        this.writer = writer;
        this.clock = clock;
    }

    long getNextSeqNum() {
        return nextSeqNum;
    }

    long getLastSentNs() {
        return lastSentNs;
    }

    FixWriter beginMessage(int msgType) {
        writer.begin(
                socket.getOutputBuffer(),
                socket.getOutputOffset(),
                header,
                msgType,
                nextSeqNum++,
                clock.getEpochNanos());
        return writer;
    }

    void sendMessage() {
        commitMessage(writer.finish());
    }

    void sendSnapshot(String requestId, String symbol, EntryBuffer entries) {
        beginMessage(MsgTypes.MARKET_DATA_SNAPSHOT).putText(Tags.MD_REQ_ID, requestId);
        writer.putText(Tags.SYMBOL, symbol);
        sendWithEntries(entries);
    }

    void sendRefresh(String requestId, EntryBuffer entries) {
        beginMessage(MsgTypes.MARKET_DATA_INCREMENTAL_REFRESH).putText(Tags.MD_REQ_ID, requestId);
        sendWithEntries(entries);
    }

    void sendRequestReject(String requestId, RequestReject reject) {
        beginMessage(MsgTypes.MARKET_DATA_REQUEST_REJECT).putText(Tags.MD_REQ_ID, requestId);
        if (reject.reason() != RequestReject.NO_REASON) {
            writer.putChar(Tags.MD_REQ_REJ_REASON, reject.reason());
        }
        writer.putText(Tags.TEXT, reject.text());
        sendMessage();
    }

    void sendPhase(LevelBook book) {
        int status = switch (book.getPhase()) {
            case CONTINUOUS -> READY_TO_TRADE;
            case HALTED -> TRADING_HALT;
            case DELISTED -> NO_RESUME;
            case AUCTION -> PRICE_INDICATION;
            default -> NOT_AVAILABLE;
        };
        beginMessage(MsgTypes.SECURITY_STATUS).putText(Tags.SYMBOL, book.getSymbol());
        writer.putFlag(Tags.UNSOLICITED_INDICATOR, true);
        writer.putLong(Tags.SECURITY_TRADING_STATUS, status);
        sendMessage();
    }

    void sendAvailability(Availability availability) {
        beginMessage(MsgTypes.NEWS).putText(Tags.HEADLINE, availability.name());
        writer.putLong(Tags.NO_LINES_OF_TEXT, 1);
        writer.putText(
                Tags.TEXT,
                availability == Availability.CURRENT
                        ? "Market data is current again"
                        : "Market data is stale; another learner may be current");
        sendMessage();
    }

    void sendUnsupportedTypeReject(FixMessage rejected) {
        beginMessage(MsgTypes.BUSINESS_MESSAGE_REJECT).putLong(Tags.REF_SEQ_NUM, rejected.getLong(Tags.MSG_SEQ_NUM));
        writer.putText(Tags.REF_MSG_TYPE, rejected.getString(Tags.MSG_TYPE));
        writer.putLong(Tags.BUSINESS_REJECT_REASON, UNSUPPORTED_MESSAGE_TYPE);
        writer.putText(Tags.TEXT, "This port serves only MarketDataRequest");
        sendMessage();
    }

    void sendGapFill(long beginSeqNum, long endSeqNum) {
        long epochNs = clock.getEpochNanos();
        writer.begin(
                socket.getOutputBuffer(),
                socket.getOutputOffset(),
                header,
                MsgTypes.SEQUENCE_RESET,
                beginSeqNum,
                epochNs);
        writer.putFlag(Tags.POSS_DUP_FLAG, true);
        writer.putTimestamp(Tags.ORIG_SENDING_TIME, epochNs);
        writer.putFlag(Tags.GAP_FILL_FLAG, true);
        writer.putLong(Tags.NEW_SEQ_NO, endSeqNum + 1);
        sendMessage();
    }

    private void sendWithEntries(EntryBuffer entries) {
        writer.putLong(Tags.NO_MD_ENTRIES, entries.getEntryCount());
        commitMessage(writer.finishWithFields(entries.getBytes(), entries.getLength()));
    }

    private void commitMessage(int length) {
        if (socket.getQueuedBytes() > MAX_BACKLOG_BYTES) {
            socket.closeNow(CloseReason.SLOW_READER);
        }
        lastSentNs = clock.getNanoTime();
        socket.commitOutput(length);
    }
}
