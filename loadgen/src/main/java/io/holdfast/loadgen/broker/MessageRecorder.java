package io.holdfast.loadgen.broker;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionHistory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns a received FIX message into an event, and links it to the request that it responds to. */
final class MessageRecorder {
    /** The header fields that a venue sends, some of which differ between a message and its resend. */
    private static final int[] HEADER_TAGS = {
        Tags.SENDER_COMP_ID,
        Tags.TARGET_COMP_ID,
        Tags.TARGET_SUB_ID,
        Tags.MSG_SEQ_NUM,
        Tags.SENDING_TIME,
        Tags.POSS_DUP_FLAG,
        Tags.POSS_RESEND,
        Tags.ORIG_SENDING_TIME
    };

    private static final int CENTITICKS_PER_TICK = 100;
    private static final List<String> MOVE_LOGOUT_PREFIXES =
            List.of("The gateway is draining", "The session is moving");

    private final ClOrdIdFormat clOrdIdFormat;
    private final FieldSets fieldSets;
    private final Long2LongHashMap symbolsByHash = new Long2LongHashMap(Event.NO_SYMBOL);
    private final long[] tickSizes;
    private final Event event = new Event();
    private final Event request = new Event();

    MessageRecorder(List<InstrumentDefinition> instruments, ClOrdIdFormat clOrdIdFormat, FieldSets fieldSets) {
        this.fieldSets = fieldSets;
        this.clOrdIdFormat = clOrdIdFormat;
        this.tickSizes =
                instruments.stream().mapToLong(InstrumentDefinition::tickSize).toArray();
        for (int index = 0; index < instruments.size(); index++) {
            byte[] symbol = instruments.get(index).symbol().getBytes(StandardCharsets.ISO_8859_1);
            symbolsByHash.put(Identifiers.hashBytes(new UnsafeBuffer(symbol), 0, symbol.length), index);
        }
    }

    /** Appends {@code message} to {@code history}. The returned flyweight is valid until the next call. */
    Event recordMessage(FixMessage message, SessionHistory history, long nowNs) {
        EventType type = getEventType(message);
        history.appendEvent(type, nowNs, event);
        event.setSeqNum(toInt(message.getLong(Tags.MSG_SEQ_NUM)));
        event.addFlag((message.getFlag(Tags.POSS_DUP_FLAG) ? Event.POSS_DUP : 0)
                | (message.getFlag(Tags.POSS_RESEND) ? Event.POSS_RESEND : 0)
                | (message.getLength(Tags.TEXT) > Codes.MAX_TEXT_LENGTH ? Event.LONG_TEXT : 0));
        if (type.isReceivedApplicationMessage()) {
            recordApplicationFields(type, message, history);
        } else {
            recordSessionFields(type, message);
        }
        return event;
    }

    private static EventType getEventType(FixMessage message) {
        return switch (message.getMsgType()) {
            case MsgTypes.EXECUTION_REPORT -> EventType.EXECUTION_REPORT;
            case MsgTypes.ORDER_CANCEL_REJECT -> EventType.CANCEL_REJECT;
            case MsgTypes.ORDER_MASS_CANCEL_REPORT -> EventType.MASS_CANCEL_REPORT;
            case MsgTypes.BUSINESS_MESSAGE_REJECT -> EventType.BUSINESS_REJECT;
            case MsgTypes.TRADING_SESSION_STATUS -> EventType.TRADING_SESSION_STATUS;
            case MsgTypes.SECURITY_STATUS -> EventType.SECURITY_STATUS;
            case MsgTypes.LOGON -> EventType.LOGON;
            case MsgTypes.HEARTBEAT -> EventType.HEARTBEAT;
            case MsgTypes.TEST_REQUEST -> EventType.TEST_REQUEST;
            case MsgTypes.RESEND_REQUEST -> EventType.RESEND_REQUEST;
            case MsgTypes.LOGOUT -> EventType.LOGOUT;
            case MsgTypes.SEQUENCE_RESET ->
                message.getFlag(Tags.GAP_FILL_FLAG) ? EventType.GAP_FILL : EventType.UNEXPECTED_MESSAGE;
            default -> EventType.UNEXPECTED_MESSAGE;
        };
    }

    private void recordSessionFields(EventType type, FixMessage message) {
        switch (type) {
            case LOGON -> {
                event.addFlag(message.getFlag(Tags.RESET_SEQ_NUM_FLAG) ? Event.RESET : 0);
                event.setRangeBegin(toInt(message.getLong(Tags.NEXT_EXPECTED_MSG_SEQ_NUM)));
            }
            case RESEND_REQUEST -> {
                event.setRangeBegin(toInt(message.getLong(Tags.BEGIN_SEQ_NO)));
                event.setRangeEnd(toInt(message.getLong(Tags.END_SEQ_NO)));
            }
            case GAP_FILL -> event.setRangeEnd(toInt(message.getLong(Tags.NEW_SEQ_NO)));
            case LOGOUT -> event.addFlag(isMoveLogout(message) ? Event.MOVE_LOGOUT : 0);
            default -> event.setCode((byte) message.getMsgType());
        }
    }

    private static boolean isMoveLogout(FixMessage logout) {
        return MOVE_LOGOUT_PREFIXES.stream().anyMatch(logout.getString(Tags.TEXT)::startsWith);
    }

    private void recordApplicationFields(EventType type, FixMessage message, SessionHistory history) {
        event.setBodyHash(hashBody(message));
        int clOrdIdTag = type == EventType.BUSINESS_REJECT ? Tags.BUSINESS_REJECT_REF_ID : Tags.CL_ORD_ID;
        event.setClOrdId(parseRequestIndex(message, clOrdIdTag, history));
        event.setOrigClOrdId(clOrdIdFormat.parseId(message, Tags.ORIG_CL_ORD_ID));
        event.setOrdStatus((byte) message.getChar(Tags.ORD_STATUS));
        event.setOrderIdHash((int) hashField(message, Tags.ORDER_ID));
        event.setLink(findRequestWithClOrdId(message, history));
        switch (type) {
            case EXECUTION_REPORT -> {
                recordExecutionFields(message);
                event.setLink(findAnsweredRequest(message, history));
                if (event.getFieldSet() != 0
                        && event.getLink() != 0
                        && (event.getExecType() == Codes.NEW || event.getExecType() == Codes.REPLACED)) {
                    history.getEvent(event.getLink(), request).setRequestOrderId(message.getLong(Tags.ORDER_ID));
                }
            }
            case TRADING_SESSION_STATUS -> {
                event.setCode((byte) message.getLong(Tags.TRAD_SES_STATUS));
                int timeTag =
                        event.getCode() == Codes.SESSION_OPEN ? Tags.TRAD_SES_CLOSE_TIME : Tags.TRAD_SES_OPEN_TIME;
                event.setTransactEpochNs(Math.max(0, message.getTimestampNs(timeTag)));
            }
            case SECURITY_STATUS -> event.setCode((byte) message.getLong(Tags.SECURITY_TRADING_STATUS));
            case CANCEL_REJECT -> event.setCode((byte) message.getLong(Tags.CXL_REJ_REASON));
            case MASS_CANCEL_REPORT -> event.setCode((byte) message.getLong(Tags.MASS_CANCEL_RESPONSE));
            default -> {
                event.setCode((byte) message.getLong(Tags.BUSINESS_REJECT_REASON));
                event.setLink(findRejectedRequest(message, history));
            }
        }
    }

    private void recordExecutionFields(FixMessage message) {
        byte execType = (byte) message.getChar(Tags.EXEC_TYPE);
        int symbol = (int) symbolsByHash.get(hashField(message, Tags.SYMBOL));
        long tickSize = symbol == Event.NO_SYMBOL ? 1 : tickSizes[symbol];
        event.setExecType(execType);
        event.setFieldSet(fieldSets.parseNumber(message));
        event.setSymbol(symbol);
        event.setSide((byte) message.getChar(Tags.SIDE));
        event.setExecId(parseIdentifier(message, Tags.EXEC_ID));
        event.setOrderQuantity(parseQuantity(message, Tags.ORDER_QTY));
        event.setCumulativeQuantity(parseQuantity(message, Tags.CUM_QTY));
        event.setLeavesQuantity(parseQuantity(message, Tags.LEAVES_QTY));
        event.setAveragePriceCentiticks(toInt(message.getPrice(Tags.AVG_PX) * CENTITICKS_PER_TICK / tickSize));
        if (Codes.describesTrade(execType)) {
            long price = message.getPrice(Tags.LAST_PX);
            event.setPriceTicks(price % tickSize == 0 ? toInt(price / tickSize) : 0);
            event.setLastQuantity(parseQuantity(message, Tags.LAST_QTY));
            event.setTradeId(parseIdentifier(message, Tags.SECONDARY_EXEC_ID));
            long liquidity = message.getLong(Tags.LAST_LIQUIDITY_IND);
            event.addFlag(liquidity == 1 ? Event.ADDED_LIQUIDITY : liquidity == 2 ? Event.REMOVED_LIQUIDITY : 0);
            event.setFillEpochNs(message.getTimestampNs(Tags.TRANSACT_TIME));
            return;
        }
        event.setTransactEpochNs(message.getTimestampNs(Tags.TRANSACT_TIME));
        if (execType == Codes.REJECTED) {
            event.setCode((byte) message.getLong(Tags.ORD_REJ_REASON));
        }
    }

    /** Returns the request that introduced the ClOrdID of {@link #event}, or the one that reused it; 0 if none. */
    private int findRequestWithClOrdId(FixMessage message, SessionHistory history) {
        int reuseIndex = parseRequestIndex(message, Tags.TARGET_SUB_ID, history);
        return reuseIndex > 0 && history.getEvent(reuseIndex, request).getClOrdId() == event.getClOrdId()
                ? reuseIndex
                : Math.max(0, event.getClOrdId());
    }

    /** Returns the request that the ExecutionReport in {@link #event} responds to, or 0 if it is unsolicited. */
    private int findAnsweredRequest(FixMessage message, SessionHistory history) {
        int echoTag = message.hasField(Tags.ORD_STATUS_REQ_ID) ? Tags.ORD_STATUS_REQ_ID : Tags.MASS_STATUS_REQ_ID;
        if (message.hasField(echoTag)) {
            return Math.max(0, parseRequestIndex(message, echoTag, history));
        }
        if (event.getClOrdId() <= 0) {
            return 0;
        }
        EventType requestType = history.getEvent(event.getLink(), request).getType();
        return switch (event.getExecType()) {
            case Codes.TRADE, Codes.TRADE_CANCEL, Codes.EXPIRED -> 0;
            case Codes.NEW -> requestType.isNewOrder() ? request.getIndex() : 0;
            case Codes.CANCELED -> requestType == EventType.CANCEL ? request.getIndex() : 0;
            case Codes.REPLACED -> requestType == EventType.REPLACE ? request.getIndex() : 0;
            case Codes.ORDER_STATUS -> request.reusesClOrdId() ? request.getIndex() : 0;
            default -> request.getIndex();
        };
    }

    /**
     * Most requests carry their own ClOrdID, so only a few need the backward search. A status request or a duplicate
     * carries its order's, and after a reset it may have that order's MsgSeqNum too.
     */
    private int findRejectedRequest(FixMessage message, SessionHistory history) {
        int seqNum = toInt(message.getLong(Tags.REF_SEQ_NUM));
        if (event.getClOrdId() > 0
                && message.getChar(Tags.REF_MSG_TYPE) != MsgTypes.ORDER_STATUS_REQUEST
                && history.getEvent(event.getClOrdId(), request).getSeqNum() == seqNum
                && request.getLink() == 0) {
            return event.getClOrdId();
        }
        if (message.getFlag(Tags.POSS_RESEND)) {
            return findRequestOfRepeat(seqNum, message.getChar(Tags.REF_MSG_TYPE), history);
        }
        for (int index = event.getIndex(); index > 0; index--) {
            if (history.getEvent(index, request).getType().isSent() && request.getSeqNum() <= seqNum) {
                return request.getType().isRequest() && request.getSeqNum() == seqNum ? index : 0;
            }
        }
        return 0;
    }

    /**
     * A reject with 97=Y follows a refused Logon or a reset, so its request may be of any numbering. If several have its number, type and
     * ClOrdID, it is the latest without another outcome whose reject it can repeat.
     */
    private int findRequestOfRepeat(int seqNum, int refMsgType, SessionHistory history) {
        IntHashSet excludedIndexes = new IntHashSet();
        boolean isSameConnection = true;
        boolean isSameNumbering = true;
        int latestIndex = 0;
        int latestRejectedIndex = 0;
        for (int index = event.getIndex() - 1; index > 0; index--) {
            EventType type = history.getEvent(index, request).getType();
            if (type == EventType.LOGON) {
                isSameConnection = false;
                isSameNumbering &= !request.hasFlag(Event.RESET);
            } else if (type == EventType.BUSINESS_REJECT && isSameNumbering) {
                boolean isRepeat = request.hasFlag(Event.POSS_RESEND);
                if (isRepeat
                        && request.getSeqNum() == event.getSeqNum()
                        && request.getBodyHash() == event.getBodyHash()) {
                    return request.getLink();
                }
                // A repeat is numbered above its original, and a connection has at most one of each.
                if (isRepeat ? isSameConnection : request.getSeqNum() > event.getSeqNum()) {
                    excludedIndexes.add(request.getLink());
                }
            } else if (type.isRequest()
                    && request.getSeqNum() == seqNum
                    && request.getClOrdId() == event.getClOrdId()) {
                Outcome outcome = request.getOutcome();
                if (getMsgType(type) == refMsgType
                        && (outcome == Outcome.UNANSWERED || outcome == Outcome.BUSINESS_REJECTED)) {
                    if (!excludedIndexes.contains(index)) {
                        return index;
                    }
                    latestRejectedIndex = Math.max(latestRejectedIndex, index);
                }
                latestIndex = Math.max(latestIndex, index);
            }
        }
        return latestRejectedIndex != 0 ? latestRejectedIndex : latestIndex;
    }

    private static int getMsgType(EventType requestType) {
        return switch (requestType) {
            case CANCEL -> MsgTypes.ORDER_CANCEL_REQUEST;
            case REPLACE -> MsgTypes.ORDER_CANCEL_REPLACE_REQUEST;
            case STATUS -> MsgTypes.ORDER_STATUS_REQUEST;
            case MASS_CANCEL -> MsgTypes.ORDER_MASS_CANCEL_REQUEST;
            case MASS_STATUS -> MsgTypes.ORDER_MASS_STATUS_REQUEST;
            default -> MsgTypes.NEW_ORDER_SINGLE;
        };
    }

    /** Returns the index of a request of this session, {@link Event#FOREIGN_ID}, or 0 if the field names neither. */
    private int parseRequestIndex(FixMessage message, int tag, SessionHistory history) {
        int index = clOrdIdFormat.parseId(message, tag);
        boolean isValid = index <= 0
                || (index < history.getEventCount()
                        && history.getEvent(index, request).getType().isRequest());
        return isValid ? index : 0;
    }

    private static int hashBody(FixMessage message) {
        int bodyOffset = 0;
        for (int tag : HEADER_TAGS) {
            bodyOffset = Math.max(bodyOffset, message.getOffset(tag) + message.getLength(tag));
        }
        int statusOffset = Math.max(bodyOffset, message.getOffset(Tags.ORD_STATUS));
        int tailLength = message.getOffset(Tags.CHECK_SUM) - statusOffset - 1;
        return (int) (Identifiers.hashBytes(message.getBuffer(), bodyOffset, statusOffset - bodyOffset)
                + Identifiers.hashBytes(message.getBuffer(), statusOffset + 1, tailLength));
    }

    private static long hashField(FixMessage message, int tag) {
        return Identifiers.hashBytes(message.getBuffer(), message.getOffset(tag), message.getLength(tag));
    }

    private static long parseIdentifier(FixMessage message, int tag) {
        return Identifiers.toNumber(message.getBuffer(), message.getOffset(tag), message.getLength(tag));
    }

    /** An absent or malformed quantity becomes -1, which no model expects. */
    private static int parseQuantity(FixMessage message, int tag) {
        return Math.clamp(message.getQuantity(tag), -1, Integer.MAX_VALUE);
    }

    private static int toInt(long value) {
        return Math.clamp(value, 0, Integer.MAX_VALUE - 1);
    }
}
