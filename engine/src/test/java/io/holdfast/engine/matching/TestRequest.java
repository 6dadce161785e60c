package io.holdfast.engine.matching;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;

/** A builder of one {@code OrderRequest}. */
public final class TestRequest {
    final RequestType type;
    final int sessionId;
    final String clOrdId;
    String origClOrdId = "";
    String symbol = "AAA";
    String account = "";
    String attributes = "";
    char side = '1';
    OrderType orderType = OrderType.NONE;
    TimeInForce timeInForce = TimeInForce.DAY;
    Reason refusal = Reason.NONE;
    boolean isPossDup;
    boolean isPossResend;
    long price;
    long quantity;
    boolean isPostOnly;
    long minQuantity;
    long maxFloor;
    /** As YYYYMMDD. */
    int expireDate;
    /** OrderID(37) as {@link MatchingFixture} numbers the orders, or 0. */
    long orderNumber;

    public TestRequest(RequestType type, int sessionId, String clOrdId) {
        this.type = type;
        this.sessionId = sessionId;
        this.clOrdId = clOrdId;
    }

    public static TestRequest createBuy(int sessionId, String clOrdId, long quantity, long price) {
        return new TestRequest(RequestType.NEW_ORDER, sessionId, clOrdId).withTerms(quantity, price);
    }

    public static TestRequest createSell(int sessionId, String clOrdId, long quantity, long price) {
        return createBuy(sessionId, clOrdId, quantity, price).withSide('2');
    }

    public static TestRequest createCancel(int sessionId, String clOrdId, String origClOrdId) {
        return new TestRequest(RequestType.CANCEL, sessionId, clOrdId).withOrigClOrdId(origClOrdId);
    }

    public static TestRequest createReplace(
            int sessionId, String clOrdId, String origClOrdId, long quantity, long price) {
        return new TestRequest(RequestType.REPLACE, sessionId, clOrdId)
                .withOrigClOrdId(origClOrdId)
                .withTerms(quantity, price)
                .withTimeInForce(TimeInForce.UNCHANGED);
    }

    public static TestRequest createStatus(int sessionId, String clOrdId) {
        return new TestRequest(RequestType.STATUS, sessionId, clOrdId);
    }

    public static TestRequest createMassCancel(int sessionId, String clOrdId) {
        return new TestRequest(RequestType.MASS_CANCEL, sessionId, clOrdId)
                .withSymbol("")
                .withSide('\0');
    }

    static TestRequest createMassStatus(int sessionId, String requestId) {
        return new TestRequest(RequestType.MASS_STATUS, sessionId, "")
                .withOrigClOrdId(requestId)
                .withSymbol("")
                .withSide('\0');
    }

    /** A {@code price} of 0 makes a market order. */
    TestRequest withTerms(long quantity, long price) {
        this.quantity = quantity;
        this.price = price;
        this.orderType = price == 0 ? OrderType.MARKET : OrderType.LIMIT;
        return this;
    }

    public TestRequest withOrigClOrdId(String origClOrdId) {
        this.origClOrdId = origClOrdId;
        return this;
    }

    public TestRequest withSymbol(String symbol) {
        this.symbol = symbol;
        return this;
    }

    TestRequest withAccount(String account) {
        this.account = account;
        return this;
    }

    TestRequest withExpireDate(int expireDate) {
        this.expireDate = expireDate;
        return withTimeInForce(TimeInForce.GOOD_TILL_CANCEL);
    }

    TestRequest withPostOnly() {
        isPostOnly = true;
        return this;
    }

    TestRequest withMinQuantity(long minQuantity) {
        this.minQuantity = minQuantity;
        return withTimeInForce(TimeInForce.IMMEDIATE_OR_CANCEL);
    }

    TestRequest withMaxFloor(long maxFloor) {
        this.maxFloor = maxFloor;
        return this;
    }

    TestRequest withAttributes(String attributes) {
        this.attributes = attributes;
        return this;
    }

    TestRequest withOrderNumber(long orderNumber) {
        this.orderNumber = orderNumber;
        return this;
    }

    public TestRequest withSide(char side) {
        this.side = side;
        return this;
    }

    public TestRequest withTimeInForce(TimeInForce timeInForce) {
        this.timeInForce = timeInForce;
        return this;
    }

    public TestRequest withRefusal(Reason refusal) {
        this.refusal = refusal;
        return this;
    }

    TestRequest withResendFlags(boolean isPossDup, boolean isPossResend) {
        this.isPossDup = isPossDup;
        this.isPossResend = isPossResend;
        return this;
    }

    void encodeRequest(OrderRequestEncoder encoder, long inboundSeqNum, long orderId) {
        encoder.sessionId(sessionId)
                .inboundSeqNum(inboundSeqNum)
                .requestType(type)
                .refusal(refusal)
                .possDup(Messages.toFlag(isPossDup))
                .possResend(Messages.toFlag(isPossResend))
                .side((byte) side)
                .orderType(orderType)
                .timeInForce(timeInForce)
                .price(price)
                .quantity(quantity)
                .orderId(orderId)
                .receipt(Receipt.NONE)
                .clOrdId(clOrdId)
                .origClOrdId(origClOrdId)
                .symbol(symbol)
                .account(account)
                .attributes(attributes + encodeTerms());
    }

    private String encodeTerms() {
        String terms = encodeTerm(TermTags.EXEC_INST, isPostOnly ? TermTags.POST_ONLY : 0)
                + encodeTerm(TermTags.MIN_QTY, minQuantity)
                + encodeTerm(TermTags.MAX_FLOOR, maxFloor)
                + encodeTerm(TermTags.EXPIRE_DATE, expireDate);
        return terms.isEmpty() ? "" : "\0\0\0" + terms;
    }

    private static String encodeTerm(int tag, long value) {
        return value == 0
                ? ""
                : "" + (char) (tag & 0xFF) + (char) (tag >> Byte.SIZE)
                        + (char) Long.toString(value).length() + value;
    }
}
