package io.holdfast.loadgen.broker;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.sbe.FixVersion;
import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the sent events of one session at a time into a batch of FIX messages for one socket write. */
final class MessageEncoder {
    /** Holds any two messages of a broker. */
    private static final int RESERVED_LENGTH = 4096;

    private static final char EXEC_INST_POST_ONLY = '6';
    private static final char SCOPE_ONE_SYMBOL = '1';
    private static final char ISIN_SOURCE = '4';
    private static final char APPL_VER_ID_FIX_5_0_SP2 = '9';

    private final FixWriter writer = new FixWriter();
    private final UnsafeBuffer batch;
    private final ClOrdIdFormat clOrdIdFormat;
    private final FieldSets fieldSets;
    private final UnsafeBuffer[] symbols;
    private final long[] tickSizes;
    private final InstrumentIdentifiers[] identifiers;
    private final int heartbeatSeconds;
    private int batchLength;
    private long nowNs;
    private long epochOffsetNs;

    MessageEncoder(LoadOptions options, ClOrdIdFormat clOrdIdFormat, FieldSets fieldSets, UnsafeBuffer batch) {
        this.fieldSets = fieldSets;
        this.batch = batch;
        this.clOrdIdFormat = clOrdIdFormat;
        this.symbols = options.venue().instruments().stream()
                .map(instrument -> new UnsafeBuffer(instrument.symbol().getBytes(StandardCharsets.ISO_8859_1)))
                .toArray(UnsafeBuffer[]::new);
        this.tickSizes = options.venue().instruments().stream()
                .mapToLong(InstrumentDefinition::tickSize)
                .toArray();
        this.identifiers = options.venue().instruments().stream()
                .map(InstrumentDefinition::identifiers)
                .toArray(InstrumentIdentifiers[]::new);
        this.heartbeatSeconds = options.sessions().heartbeatSeconds();
    }

    /** Sets the time of the next batch, from which the checker counts the response timeout of its requests. */
    void readClock(Clock clock) {
        nowNs = clock.getNanoTime();
        epochOffsetNs = clock.getEpochNanos() - nowNs;
    }

    void clearBatch() {
        batchLength = 0;
    }

    boolean hasCapacity() {
        return batchLength + RESERVED_LENGTH <= batch.capacity();
    }

    DirectBuffer getBatch() {
        return batch;
    }

    int getBatchLength() {
        return batchLength;
    }

    void encodeGapFill(SessionHeader header, int seqNum, int newSeqNum) {
        writer.begin(batch, batchLength, header, MsgTypes.SEQUENCE_RESET, seqNum, nowNs + epochOffsetNs);
        putPossDup(nowNs);
        writer.putFlag(Tags.GAP_FILL_FLAG, true);
        writer.putLong(Tags.NEW_SEQ_NO, newSeqNum);
        batchLength += writer.finish();
    }

    void encodeMessage(SessionHeader header, SessionPlan plan, Event message, boolean isResend) {
        EventType type = message.getType();
        writer.begin(batch, batchLength, header, getMsgType(type), message.getSeqNum(), nowNs + epochOffsetNs);
        if (type.isRequest()) {
            if (message.getWrittenNs() == 0) {
                message.setWrittenNs(nowNs);
            }
            if (isResend) {
                putPossDup(message.getWrittenNs());
            }
            putRequestFields(type, message);
        } else {
            putSessionFields(type, plan, message);
        }
        batchLength += writer.finish();
    }

    private static int getMsgType(EventType type) {
        return switch (type) {
            case NEW_ORDER, DUPLICATE_ORDER -> MsgTypes.NEW_ORDER_SINGLE;
            case CANCEL -> MsgTypes.ORDER_CANCEL_REQUEST;
            case REPLACE -> MsgTypes.ORDER_CANCEL_REPLACE_REQUEST;
            case STATUS -> MsgTypes.ORDER_STATUS_REQUEST;
            case MASS_CANCEL -> MsgTypes.ORDER_MASS_CANCEL_REQUEST;
            case MASS_STATUS -> MsgTypes.ORDER_MASS_STATUS_REQUEST;
            case SENT_LOGON -> MsgTypes.LOGON;
            case SENT_HEARTBEAT -> MsgTypes.HEARTBEAT;
            case SENT_TEST_REQUEST -> MsgTypes.TEST_REQUEST;
            case SENT_RESEND_REQUEST -> MsgTypes.RESEND_REQUEST;
            case SENT_LOGOUT -> MsgTypes.LOGOUT;
            default -> throw new IllegalArgumentException("type " + type + " is not sent by a broker");
        };
    }

    private void putPossDup(long originalTimeNs) {
        writer.putFlag(Tags.POSS_DUP_FLAG, true);
        writer.putTimestamp(Tags.ORIG_SENDING_TIME, originalTimeNs + epochOffsetNs);
    }

    private void putRequestFields(EventType type, Event request) {
        if (request.hasFlag(Event.POSS_RESEND)) {
            writer.putFlag(Tags.POSS_RESEND, true);
        }
        if (request.reusesClOrdId() || request.getLink() != 0) {
            // The answer returns it in TargetSubID(57), which tells the two requests with this ClOrdID apart.
            clOrdIdFormat.putId(writer, Tags.SENDER_SUB_ID, request.getIndex());
        }
        clOrdIdFormat.putId(
                writer, type == EventType.MASS_STATUS ? Tags.MASS_STATUS_REQ_ID : Tags.CL_ORD_ID, request.getClOrdId());
        if (request.hasFlag(Event.BY_ORDER_ID)) {
            writer.putLong(Tags.ORDER_ID, request.getRequestOrderId());
        } else if (request.getOrigClOrdId() != 0) {
            clOrdIdFormat.putId(writer, Tags.ORIG_CL_ORD_ID, request.getOrigClOrdId());
        }
        UnsafeBuffer symbol = symbols[request.getSymbol()];
        writer.putBytes(Tags.SYMBOL, symbol, 0, symbol.capacity());
        putIdentifiers(identifiers[request.getSymbol()]);
        if (request.getSide() != 0) {
            writer.putChar(Tags.SIDE, (char) request.getSide());
        }
        if (type != EventType.STATUS && type != EventType.MASS_STATUS) {
            writer.putTimestamp(Tags.TRANSACT_TIME, request.getTimeNs() + epochOffsetNs);
        }
        switch (type) {
            case STATUS -> clOrdIdFormat.putId(writer, Tags.ORD_STATUS_REQ_ID, request.getIndex());
            case MASS_STATUS -> writer.putChar(Tags.MASS_STATUS_REQ_TYPE, SCOPE_ONE_SYMBOL);
            case MASS_CANCEL -> writer.putChar(Tags.MASS_CANCEL_REQUEST_TYPE, SCOPE_ONE_SYMBOL);
            case CANCEL -> writer.putLong(Tags.ORDER_QTY, request.getOrderQuantity());
            default -> putOrderTerms(request);
        }
    }

    /** Sends those that the instrument has, and that every request may carry. */
    private void putIdentifiers(InstrumentIdentifiers instrument) {
        if (!instrument.isin().isEmpty()) {
            writer.putText(Tags.SECURITY_ID, instrument.isin());
            writer.putChar(Tags.SECURITY_ID_SOURCE, ISIN_SOURCE);
        }
        writer.putText(Tags.SECURITY_EXCHANGE, instrument.mic());
    }

    private void putOrderTerms(Event request) {
        writer.putLong(Tags.ORDER_QTY, request.getOrderQuantity());
        writer.putChar(Tags.ORD_TYPE, (char) request.getOrdType());
        if (request.getOrdType() == Codes.LIMIT) {
            writer.putPrice(Tags.PRICE, request.getPriceTicks() * tickSizes[request.getSymbol()]);
        }
        // The replace of a good-till-date order leaves out both fields.
        if (request.getTimeInForce() != Codes.GOOD_TILL_DATE || request.getExpireDate() != 0) {
            writer.putChar(Tags.TIME_IN_FORCE, (char) request.getTimeInForce());
        }
        if (request.getExpireDate() != 0) {
            writer.putLong(TermTags.EXPIRE_DATE, request.getExpireDate());
        }
        if (request.isPostOnly()) {
            writer.putChar(Tags.EXEC_INST, EXEC_INST_POST_ONLY);
        }
        if (request.getMinQuantity() != 0) {
            writer.putLong(Tags.MIN_QTY, request.getMinQuantity());
        }
        if (request.getMaxFloor() != 0) {
            writer.putLong(Tags.MAX_FLOOR, request.getMaxFloor());
        }
        fieldSets.putFields(writer, request.getFieldSet());
    }

    private void putSessionFields(EventType type, SessionPlan plan, Event message) {
        switch (type) {
            case SENT_LOGON -> putLogonFields(plan, message);
            case SENT_TEST_REQUEST -> writer.putLong(Tags.TEST_REQ_ID, message.getIndex());
            case SENT_RESEND_REQUEST -> {
                writer.putLong(Tags.BEGIN_SEQ_NO, message.getRangeBegin());
                writer.putLong(Tags.END_SEQ_NO, message.getRangeEnd());
            }
            default -> {}
        }
    }

    /** Encodes the Heartbeat {@code message}, which answers the TestRequest with {@code testRequestId}. */
    void encodeTestResponse(SessionHeader header, Event message, String testRequestId) {
        writer.begin(batch, batchLength, header, MsgTypes.HEARTBEAT, message.getSeqNum(), nowNs + epochOffsetNs);
        writer.putText(Tags.TEST_REQ_ID, testRequestId);
        batchLength += writer.finish();
    }

    private void putLogonFields(SessionPlan plan, Event logon) {
        writer.putLong(Tags.ENCRYPT_METHOD, 0);
        writer.putLong(Tags.HEART_BT_INT, logon.getCode() == 0 ? heartbeatSeconds : 0);
        if (logon.hasFlag(Event.RESET)) {
            writer.putFlag(Tags.RESET_SEQ_NUM_FLAG, true);
        }
        if (logon.getRangeBegin() != 0) {
            writer.putLong(Tags.NEXT_EXPECTED_MSG_SEQ_NUM, logon.getRangeBegin());
        }
        writer.putText(Tags.USERNAME, plan.entry().username());
        byte[] password = plan.entry().password().toBytes();
        writer.putBytes(Tags.PASSWORD, new UnsafeBuffer(password), 0, password.length);
        if (plan.version() == FixVersion.FIX_5_0_SP2) {
            writer.putChar(Tags.DEFAULT_APPL_VER_ID, APPL_VER_ID_FIX_5_0_SP2);
        }
    }
}
