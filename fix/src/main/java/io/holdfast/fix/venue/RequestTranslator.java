package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MifidFields;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.RegulatoryTags;
import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Translates a validated FIX request to an SBE OrderRequest. A business fault travels as the request's refusal, so that
 * the cluster answers it in order with the session's other requests.
 */
public final class RequestTranslator {
    /** The result for a request with a value that can be neither stored nor echoed. It needs a session Reject. */
    public static final int REJECTED = -1;

    /** What the venue's own reports have for no OrderID, and brokers send before they know it. */
    private static final byte[] NO_ORDER_ID = OrderFields.NO_ID.getBytes(StandardCharsets.ISO_8859_1);

    /** Reports hold filled and open quantities as int32. */
    private static final long MAX_QUANTITY = Integer.MAX_VALUE;

    // Values of SecurityListRequestType(559), and one of SecurityRequestType(321).
    private static final int LIST_BY_SYMBOL = 0;
    private static final int LIST_ALL_SECURITIES = 4;
    private static final int DEFINITION_LIST_SECURITIES = 3;

    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final OrderRequestEncoder encoder = new OrderRequestEncoder();
    private final Attributes attributes = new Attributes();
    private final RequestIdentifiers identifiers = new RequestIdentifiers();
    private final OrderTerms terms = new OrderTerms();
    private final BitSet regulatoryTags = new BitSet();
    private final IntSupplier clusterVersion;
    private int refTag;
    private SessionRejectReason rejectReason = SessionRejectReason.VALUE_IS_INCORRECT;

    public RequestTranslator() {
        this(() -> ClusterVersion.LATEST, List.of());
    }

    /** {@code configuredTags} are kept with an order beside the {@link RegulatoryTags#DEFAULT_TAGS} and Parties. */
    public RequestTranslator(IntSupplier clusterVersion, List<Integer> configuredTags) {
        this.clusterVersion = clusterVersion;
        RegulatoryTags.DEFAULT_TAGS.forEach(regulatoryTags::set);
        regulatoryTags.set(MifidFields.ORDER_ORIGINATION);
        configuredTags.forEach(regulatoryTags::set);
    }

    /** Tells whether the cluster serves this message type to a session of {@code version}. */
    public boolean isRequest(int msgType, FixVersion version) {
        RequestType requestType = getRequestType(msgType);
        return MarketStatus.isMarketRequest(requestType)
                ? msgType != MsgTypes.SECURITY_DEFINITION_REQUEST || version == FixVersion.FIX_4_2
                : requestType != RequestType.NONE;
    }

    /** Returns NONE for a message type that is not a request. */
    public static RequestType getRequestType(int msgType) {
        return switch (msgType) {
            case MsgTypes.NEW_ORDER_SINGLE -> RequestType.NEW_ORDER;
            case MsgTypes.ORDER_CANCEL_REQUEST -> RequestType.CANCEL;
            case MsgTypes.ORDER_CANCEL_REPLACE_REQUEST -> RequestType.REPLACE;
            case MsgTypes.ORDER_STATUS_REQUEST -> RequestType.STATUS;
            case MsgTypes.ORDER_MASS_CANCEL_REQUEST -> RequestType.MASS_CANCEL;
            case MsgTypes.ORDER_MASS_STATUS_REQUEST -> RequestType.MASS_STATUS;
            case MsgTypes.TRADING_SESSION_STATUS_REQUEST -> RequestType.TRADING_SESSION_STATUS;
            case MsgTypes.SECURITY_STATUS_REQUEST -> RequestType.SECURITY_STATUS;
            case MsgTypes.SECURITY_LIST_REQUEST, MsgTypes.SECURITY_DEFINITION_REQUEST -> RequestType.SECURITY_LIST;
            default -> RequestType.NONE;
        };
    }

    /**
     * Encodes an OrderRequest with its header, in at most {@link Messages#MAX_REQUEST_LENGTH} bytes.
     *
     * @param refusal the caller's own reason to refuse, or NONE; it takes precedence over a fault in the message
     * @return the encoded length, or {@link #REJECTED}
     */
    public int translate(
            FixMessage message,
            int sessionId,
            int sessionEpoch,
            Reason refusal,
            MutableDirectBuffer buffer,
            int offset) {
        RequestType requestType = getRequestType(message.getMsgType());
        rejectReason = SessionRejectReason.VALUE_IS_INCORRECT;
        refTag = findUnrepresentableTag(message, requestType);
        if (refTag == Tags.NONE && !storesMifidFields()) {
            refTag = MifidFields.findFirstTag(message);
        }
        if (refTag == Tags.NONE) {
            refTag = encodeAttributes(message, requestType);
        }
        if (refTag != Tags.NONE) {
            return REJECTED;
        }
        encoder.wrapAndApplyHeader(buffer, offset, headerEncoder)
                .sessionId(sessionId)
                .sessionEpoch(sessionEpoch)
                .inboundSeqNum(message.getLong(Tags.MSG_SEQ_NUM))
                .requestType(requestType)
                .possDup(Messages.toFlag(message.getFlag(Tags.POSS_DUP_FLAG)))
                .possResend(Messages.toFlag(message.getFlag(Tags.POSS_RESEND)))
                .side((byte) message.getChar(Tags.SIDE))
                .orderType(OrderType.NONE)
                .timeInForce(TimeInForce.DAY)
                .price(0)
                .receipt(Receipt.NONE)
                .orderId(parseOrderId(message));
        Reason fault = encodeRequest(message, requestType);
        boolean hasTerms = requestType == RequestType.NEW_ORDER || requestType == RequestType.REPLACE;
        if (fault != Reason.NONE && hasTerms && storesRefusedTerms()) {
            addRefusedTerms(message, fault);
        }
        if (RequestIdentifiers.hasIdentifiers(message)
                && checksIdentifiers()
                && !identifiers.tryPrependEntry(message, attributes)
                && fault == Reason.NONE) {
            fault = Reason.REGULATORY_FIELDS_LIMIT;
        }
        // The engine waives the rate limit for a replace that ends its order, and must still see its fault.
        boolean isWaivable = refusal == Reason.THROTTLED && requestType == RequestType.REPLACE;
        encoder.refusal(refusal == Reason.NONE || (isWaivable && fault != Reason.NONE) ? fault : refusal);
        encoder.putAttributes(attributes.getBuffer(), 0, attributes.getLength());
        return Messages.HEADER_LENGTH + encoder.encodedLength();
    }

    /** Returns SessionRejectReason(373) after {@link #REJECTED}. */
    public SessionRejectReason getRejectReason() {
        return rejectReason;
    }

    /** Returns RefTagID(371) after {@link #REJECTED}. */
    public int getRefTag() {
        return refTag;
    }

    /** Returns the tag of a routing field that does not fit or of a repeated regulatory one, or {@link Tags#NONE}. */
    private int encodeAttributes(FixMessage message, RequestType requestType) {
        attributes.encodeFields(message);
        terms.readTerms(
                message,
                (requestType == RequestType.NEW_ORDER || requestType == RequestType.REPLACE) && appliesOrderTerms());
        if (attributes.getOmittedTag() != Tags.NONE || Messages.isQuery(requestType)) {
            return attributes.getOmittedTag();
        }
        attributes.addRegulatoryFields(message, regulatoryTags, terms);
        rejectReason = SessionRejectReason.TAG_APPEARS_MORE_THAN_ONCE;
        return attributes.getRepeatedTag();
    }

    /** Encodes the fields that depend on the request type, and returns the first business fault or NONE. */
    private Reason encodeRequest(FixMessage message, RequestType requestType) {
        // INVALID is negative, so an absent or unrepresentable value becomes 0.
        long quantity = Math.max(0, message.getQuantity(Tags.ORDER_QTY));
        encoder.quantity(quantity);
        if (requestType == RequestType.MASS_CANCEL || requestType == RequestType.MASS_STATUS) {
            return encodeMassRequest(message, requestType);
        }
        if (MarketStatus.isMarketRequest(requestType)) {
            return encodeMarketRequest(message, requestType);
        }
        encodeTexts(message, Tags.CL_ORD_ID, getSecondIdTag(requestType), true);
        return switch (requestType) {
            case NEW_ORDER, REPLACE -> encodeOrderTerms(message, quantity, requestType == RequestType.REPLACE);
            case CANCEL -> checkInstructions(message, false);
            // A refused status request would have 39=8, which is false for a live order.
            default -> Reason.NONE;
        };
    }

    private Reason encodeOrderTerms(FixMessage message, long quantity, boolean isReplace) {
        OrderType orderType = FieldValues.parseOrderType(message.getChar(Tags.ORD_TYPE));
        TimeInForce timeInForce = isReplace && !message.hasField(Tags.TIME_IN_FORCE)
                ? TimeInForce.UNCHANGED
                : FieldValues.parseTimeInForce(message.getChar(Tags.TIME_IN_FORCE));
        boolean lacksExpireDate = message.getChar(Tags.TIME_IN_FORCE) == FieldValues.GOOD_TILL_DATE
                && !terms.hasTerm(TermTags.EXPIRE_DATE);
        if (timeInForce == null
                || lacksExpireDate
                || (timeInForce.value() > TimeInForce.UNCHANGED.value()
                        && clusterVersion.getAsInt() < ClusterVersion.V5)) {
            // The order type stays NONE, so the reject echoes no terms instead of a TimeInForce that was not sent.
            return Reason.UNSUPPORTED_TIME_IN_FORCE;
        }
        long price = orderType == OrderType.LIMIT ? Math.max(0, message.getPrice(Tags.PRICE)) : 0;
        encoder.orderType(orderType).timeInForce(timeInForce).price(price);
        if (!isSupportedSide(message.getChar(Tags.SIDE))) {
            return Reason.SIDE_NOT_BUY_OR_SELL;
        }
        if (orderType == OrderType.NONE) {
            return Reason.UNSUPPORTED_ORDER_TYPE;
        }
        if (quantity == 0 || quantity > MAX_QUANTITY) {
            return Reason.INVALID_QUANTITY;
        }
        Reason fault = checkInstructions(message, !isReplace && timeInForce == TimeInForce.FILL_OR_KILL);
        return fault == Reason.NONE && orderType == OrderType.LIMIT && price == 0 ? Reason.INVALID_PRICE : fault;
    }

    /** The engine of an earlier version would ignore them. */
    private boolean appliesOrderTerms() {
        return clusterVersion.getAsInt() >= ClusterVersion.V5;
    }

    /** A gateway of release 0.3.0 would send them to every recipient. */
    private boolean storesMifidFields() {
        return clusterVersion.getAsInt() >= ClusterVersion.V5;
    }

    /** The export of release 0.3.0 would list them as regulatory fields. */
    private boolean storesRefusedTerms() {
        return clusterVersion.getAsInt() >= ClusterVersion.V5;
    }

    /** An earlier version would store them with the order. */
    private boolean checksIdentifiers() {
        return clusterVersion.getAsInt() >= ClusterVersion.V5;
    }

    /** Keeps the terms that {@link #encodeOrderTerms} has left out. */
    private void addRefusedTerms(FixMessage message, Reason fault) {
        boolean hasNoTerms = fault == Reason.UNSUPPORTED_TIME_IN_FORCE;
        OrderType orderType = hasNoTerms ? OrderType.NONE : FieldValues.parseOrderType(message.getChar(Tags.ORD_TYPE));
        if (hasNoTerms) {
            attributes.addRefusedTerm(message, Tags.TIME_IN_FORCE);
        }
        if (orderType == OrderType.NONE) {
            attributes.addRefusedTerm(message, Tags.ORD_TYPE);
        }
        if (orderType != OrderType.LIMIT || message.getPrice(Tags.PRICE) <= 0) {
            attributes.addRefusedTerm(message, Tags.PRICE);
        }
        long quantity = message.getQuantity(Tags.ORDER_QTY);
        if (quantity <= 0 || quantity > MAX_QUANTITY) {
            attributes.addRefusedTerm(message, Tags.ORDER_QTY);
        }
    }

    private Reason checkInstructions(FixMessage message, boolean isFillOrKill) {
        int unsupportedTag = OrderInstructions.findUnsupportedTag(message, isFillOrKill, terms);
        if (unsupportedTag == Tags.NONE) {
            return attributes.getOmittedTag() != Tags.NONE ? Reason.REGULATORY_FIELDS_LIMIT : Reason.NONE;
        }
        attributes.addRefTag(unsupportedTag);
        return Reason.UNSUPPORTED_INSTRUCTION;
    }

    /** Returns 0 if the message names no OrderID, and -1 for one that the venue cannot have issued. */
    private static long parseOrderId(FixMessage message) {
        if (!message.hasField(Tags.ORDER_ID) || message.hasValue(Tags.ORDER_ID, NO_ORDER_ID)) {
            return 0;
        }
        long orderId = message.getLong(Tags.ORDER_ID);
        return orderId > 0 ? orderId : -1;
    }

    private Reason encodeMassRequest(FixMessage message, RequestType requestType) {
        boolean isCancel = requestType == RequestType.MASS_CANCEL;
        long scope = isCancel
                ? message.getChar(Tags.MASS_CANCEL_REQUEST_TYPE)
                : message.getLong(Tags.MASS_STATUS_REQ_TYPE) + '0';
        Reason fault = findMassRequestFault(message, scope);
        // A refused mass cancel carries its scope in origClOrdId, because the answer must echo it.
        int secondIdTag =
                isCancel && fault != Reason.NONE ? Tags.MASS_CANCEL_REQUEST_TYPE : getSecondIdTag(requestType);
        encodeTexts(message, Tags.CL_ORD_ID, secondIdTag, scope != FieldValues.SCOPE_ALL);
        return fault;
    }

    private Reason findMassRequestFault(FixMessage message, long scope) {
        if (scope != FieldValues.SCOPE_SYMBOL && scope != FieldValues.SCOPE_ALL) {
            return Reason.UNSUPPORTED_SCOPE;
        }
        // An empty symbol means all symbols to the engine, so it must not pass for a request about one.
        if (scope == FieldValues.SCOPE_SYMBOL
                && !message.hasField(Tags.SYMBOL)
                && !message.hasField(Tags.SECURITY_ID)) {
            return Reason.UNKNOWN_SYMBOL;
        }
        return !message.hasField(Tags.SIDE) || isSupportedSide(message.getChar(Tags.SIDE))
                ? checkInstructions(message, false)
                : Reason.SIDE_NOT_BUY_OR_SELL;
    }

    private Reason encodeMarketRequest(FixMessage message, RequestType requestType) {
        long listType = message.getLong(Tags.SECURITY_LIST_REQUEST_TYPE);
        encoder.side((byte) message.getChar(Tags.SUBSCRIPTION_REQUEST_TYPE));
        encodeTexts(message, Tags.MSG_TYPE, getSecondIdTag(requestType), listType != LIST_ALL_SECURITIES);
        boolean isSupported = switch (message.getMsgType()) {
            case MsgTypes.SECURITY_LIST_REQUEST -> listType == LIST_BY_SYMBOL || listType == LIST_ALL_SECURITIES;
            case MsgTypes.SECURITY_DEFINITION_REQUEST ->
                message.getLong(Tags.SECURITY_REQUEST_TYPE) == DEFINITION_LIST_SECURITIES;
            default -> true;
        };
        return isSupported ? Reason.NONE : Reason.UNSUPPORTED_SCOPE;
    }

    private void encodeTexts(FixMessage message, int firstIdTag, int secondIdTag, boolean includesSymbol) {
        DirectBuffer source = message.getBuffer();
        encoder.putClOrdId(source, message.getOffset(firstIdTag), message.getLength(firstIdTag));
        if (secondIdTag == Tags.NONE) {
            encoder.putOrigClOrdId(source, 0, 0);
        } else {
            encoder.putOrigClOrdId(source, message.getOffset(secondIdTag), message.getLength(secondIdTag));
        }
        if (includesSymbol && !message.hasField(Tags.SYMBOL) && message.hasField(Tags.SECURITY_ID)) {
            encoder.symbol(InstrumentIdentifiers.NO_SYMBOL);
        } else {
            encoder.putSymbol(
                    source, message.getOffset(Tags.SYMBOL), includesSymbol ? message.getLength(Tags.SYMBOL) : 0);
        }
        encoder.putAccount(source, message.getOffset(Tags.ACCOUNT), message.getLength(Tags.ACCOUNT));
    }

    /** Returns the tag that the origClOrdId field holds for {@code requestType}. */
    public static int getSecondIdTag(RequestType requestType) {
        return switch (requestType) {
            case CANCEL, REPLACE -> Tags.ORIG_CL_ORD_ID;
            case STATUS -> Tags.ORD_STATUS_REQ_ID;
            case MASS_STATUS -> Tags.MASS_STATUS_REQ_ID;
            case TRADING_SESSION_STATUS -> Tags.TRAD_SES_REQ_ID;
            case SECURITY_STATUS -> Tags.SECURITY_STATUS_REQ_ID;
            case SECURITY_LIST -> Tags.SECURITY_REQ_ID;
            default -> Tags.NONE;
        };
    }

    private boolean isSupportedSide(char side) {
        return side == FieldValues.SIDE_BUY
                || side == FieldValues.SIDE_SELL
                || side == FieldValues.SIDE_SELL_SHORT
                || side == FieldValues.SIDE_SELL_SHORT_EXEMPT;
    }

    private int findUnrepresentableTag(FixMessage message, RequestType requestType) {
        if (!isValidId(message, Tags.CL_ORD_ID)) {
            return Tags.CL_ORD_ID;
        }
        int secondIdTag = getSecondIdTag(requestType);
        if (secondIdTag != Tags.NONE && !isValidId(message, secondIdTag)) {
            return secondIdTag;
        }
        if (message.getLength(Tags.SYMBOL) > Messages.MAX_SYMBOL_LENGTH) {
            return Tags.SYMBOL;
        }
        if (message.getLength(Tags.ACCOUNT) > Messages.MAX_ACCOUNT_LENGTH) {
            return Tags.ACCOUNT;
        }
        return Tags.NONE;
    }

    private static boolean isValidId(FixMessage message, int tag) {
        int length = message.getLength(tag);
        if (length > Messages.MAX_CL_ORD_ID_LENGTH) {
            return false;
        }
        DirectBuffer buffer = message.getBuffer();
        int offset = message.getOffset(tag);
        int allBits = 0;
        for (int index = 0; index < length; index++) {
            allBits |= buffer.getByte(offset + index);
        }
        return allBits >= 0;
    }
}
