package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.AttributeMerger;
import io.holdfast.engine.matching.table.AttributePool;
import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.TimeInForce;
import java.math.BigInteger;
import org.agrona.UnsafeApi;

/** Every order of the day, open, closed or rejected, in one cache line each. An order is named by its handle. */
public final class Orders extends RecordPool {
    public static final int PREVIOUS_IN_LEVEL = 48;
    public static final int NEXT_IN_LEVEL = 52;
    public static final int PREVIOUS_IN_SESSION = 56;
    static final int NEXT_IN_SESSION = 60;

    private static final int RECORD_SIZE = 64;
    private static final int ORDER_ID = 0;
    private static final int PRICE = 8;
    private static final int AVERAGE_PRICE = 16;
    private static final int QUANTITY = 24;
    private static final int FILLED_QUANTITY = 28;
    private static final int AVERAGE_PRICE_REMAINDER = 32;
    private static final int CL_ORD_ID = 36;
    /** The account's text, or the negated handle of the order's attributes, whose user value is the account's text. */
    private static final int ACCOUNT_OR_ATTRIBUTES = 40;

    private static final int BIT_FIELDS = 44;

    // A closed order is in no level, so its level links hold these.
    private static final int CLOSING_DAY = PREVIOUS_IN_LEVEL;
    private static final int REASON_AND_STATUS = NEXT_IN_LEVEL;

    // The parts of BIT_FIELDS. The low byte is the side.
    private static final int ORDER_TYPE_SHIFT = 8;
    private static final int TIME_IN_FORCE_SHIFT = 10;
    private static final int OPEN_FLAG = 1 << 12;
    private static final int INSTRUMENT_SHIFT = 13;
    private static final int ENUM_MASK = 3;

    /** The order type bits of an order with a record in {@link OrderExtensions}. No earlier release wrote this value. */
    private static final int EXTENDED_TYPE = 3;

    private static final int MARKET = OrderType.MARKET.value();
    private static final int LIMIT = OrderType.LIMIT.value();
    private static final int GOOD_TILL_CANCEL = TimeInForce.GOOD_TILL_CANCEL.value();
    private static final int FILL_OR_KILL = TimeInForce.FILL_OR_KILL.value();
    private static final int RESTING_TIMES_IN_FORCE = 1 << TimeInForce.DAY.value()
            | 1 << GOOD_TILL_CANCEL
            | 1 << TimeInForce.AT_THE_OPENING.value()
            | 1 << TimeInForce.AT_THE_CLOSE.value();

    public static final int MAX_INSTRUMENT_INDEX = -1 >>> INSTRUMENT_SHIFT;

    private final TextPool clOrdIdTexts;
    private final TextPool texts;
    private final AttributePool attributes;
    private final Attributes storedAttributes = new Attributes();
    private final AttributeMerger merger;
    private final ActiveVersion version;
    private final OrderExtensions extensions;

    public Orders(StateMemory memory, TextPool clOrdIdTexts, TextPool texts, AttributePool attributes) {
        super(memory, "matching.orders", RECORD_SIZE);
        this.clOrdIdTexts = clOrdIdTexts;
        this.texts = texts;
        this.attributes = attributes;
        this.version = new ActiveVersion(memory);
        this.merger = new AttributeMerger(version);
        this.extensions = new OrderExtensions(memory);
    }

    /** Takes the enums' encoded values. */
    static boolean canRest(int orderType, int timeInForce) {
        return orderType == LIMIT && (RESTING_TIMES_IN_FORCE >>> timeInForce & 1) != 0;
    }

    /** Creates an open order. The caller must then give it a ClOrdID. */
    public int createOrder(Request request, long orderId, int instrumentIndex) {
        int order = allocateRecord();
        int bitFields = Byte.toUnsignedInt(request.side)
                | request.orderType.value() << ORDER_TYPE_SHIFT
                | (request.isAuctionOnly() ? TimeInForce.DAY : request.timeInForce).value() << TIME_IN_FORCE_SHIFT
                | OPEN_FLAG
                | instrumentIndex << INSTRUMENT_SHIFT;
        long pointer = getRecordWritePointer(order);
        UnsafeApi.putLong(pointer + ORDER_ID, orderId);
        UnsafeApi.putInt(pointer + BIT_FIELDS, bitFields);
        setTerms(order, request);
        if (request.isAuctionOnly() && version.isAtLeast(ClusterVersion.V5)) {
            setExtendedTerms(order, ExtendedTerms.NONE.withTimeInForce(request.timeInForce));
        }
        return order;
    }

    /** Creates a rejected order without terms, through which {@code clOrdId} is listed although it leads to no order. */
    public int createPlaceholder(int clOrdId, int day) {
        int order = allocateRecord();
        setClOrdId(order, clOrdId);
        closeOrder(order, FixCodes.REJECTED, Reason.UNKNOWN_ORDER, day);
        return order;
    }

    /** Copies a closed order. */
    public void loadFinishedOrder(int order, FinishedOrder target) {
        long pointer = getRecordReadPointer(order);
        target.orderId = UnsafeApi.getLong(pointer + ORDER_ID);
        target.price = UnsafeApi.getLong(pointer + PRICE);
        target.averagePrice = UnsafeApi.getLong(pointer + AVERAGE_PRICE);
        target.quantity = UnsafeApi.getInt(pointer + QUANTITY);
        target.filledQuantity = UnsafeApi.getInt(pointer + FILLED_QUANTITY);
        target.averagePriceRemainder = UnsafeApi.getInt(pointer + AVERAGE_PRICE_REMAINDER);
        target.reasonAndStatus = UnsafeApi.getInt(pointer + REASON_AND_STATUS);
        target.bitFields =
                (getBitFields(order) & ~(ENUM_MASK << ORDER_TYPE_SHIFT)) | getOrderTypeValue(order) << ORDER_TYPE_SHIFT;
        target.extendedTerms = getExtendedTerms(order);
        if (hasAccountOrAttributes(order)) {
            loadAccount(order, target.account);
            loadAttributes(order, target.attributes);
        } else {
            target.account.clear();
            target.attributes.clear();
        }
    }

    /** Creates an order that was closed on {@code day}. The caller must then give it a ClOrdID. */
    public int createFinishedOrder(int sessionId, FinishedOrder source, int day) {
        int order = allocateRecord();
        putLong(order, ORDER_ID, source.orderId);
        putLong(order, PRICE, source.price);
        putLong(order, AVERAGE_PRICE, source.averagePrice);
        putInt(order, QUANTITY, source.quantity);
        putInt(order, FILLED_QUANTITY, source.filledQuantity);
        putInt(order, AVERAGE_PRICE_REMAINDER, source.averagePriceRemainder);
        putInt(order, BIT_FIELDS, source.bitFields);
        putInt(order, CLOSING_DAY, day);
        putInt(order, REASON_AND_STATUS, source.reasonAndStatus);
        setExtendedTerms(order, source.extendedTerms);
        setAccountAndAttributes(
                order,
                source.account.isEmpty() ? 0 : texts.addText(sessionId, source.account, order),
                attributes.addAttributes(source.attributes));
        return order;
    }

    /** Sets the price and quantity, and the account and the attributes if the request has them. */
    public void setTerms(int order, Request request) {
        long pointer = getRecordWritePointer(order);
        UnsafeApi.putLong(pointer + PRICE, request.price);
        UnsafeApi.putInt(pointer + QUANTITY, request.quantity);
        if (changesAccount(order, request) || !request.attributes.isEmpty()) {
            setAccountAndAttributes(order, request);
        }
    }

    /** Changes {@link #measureBytes}, so a new order gets its terms before its ClOrdID, which charges the session. */
    public void setExtendedTerms(int order, ExtendedTerms terms) {
        if (terms.equals(ExtendedTerms.NONE)) {
            removeExtendedTerms(order);
            return;
        }
        if (!hasExtendedTerms(order)) {
            if (!version.isAtLeast(ClusterVersion.V5)) {
                throw new IllegalStateException(
                        "an image of cluster version " + version.getVersion() + " cannot hold " + terms);
            }
            extensions.addOrder(order, getOrderTypeBits(order));
            setOrderTypeBits(order, EXTENDED_TYPE);
        }
        extensions.setTerms(order, terms);
    }

    public boolean hasExtendedTerms(int order) {
        return getOrderTypeBits(order) == EXTENDED_TYPE;
    }

    public ExtendedTerms getExtendedTerms(int order) {
        return hasExtendedTerms(order) ? extensions.getTerms(order) : ExtendedTerms.NONE;
    }

    /** Returns 0 for an order that displays all of its quantity. */
    public int getMaxFloor(int order) {
        return hasExtendedTerms(order) ? extensions.getMaxFloor(order) : 0;
    }

    /** Of a resting order. */
    public int getHiddenQuantity(int order) {
        return hasExtendedTerms(order) ? extensions.getHiddenQuantity(order) : 0;
    }

    /** The order must have a MaxFloor. */
    public void setHiddenQuantity(int order, int quantity) {
        extensions.setHiddenQuantity(order, quantity);
    }

    /** Of a resting order. */
    public int getVisibleQuantity(int order) {
        return getLeavesQuantity(order) - getHiddenQuantity(order);
    }

    /** Tells whether {@link #setTerms} can keep every regulatory field. */
    public boolean hasRoomForAttributes(int order, Request request) {
        return request.attributes.isEmpty()
                || merger.fitsRegulatoryLimit(request.attributes, loadAttributes(order, storedAttributes));
    }

    boolean changesAccount(int order, Request request) {
        return !request.account.isEmpty()
                && (getAccountHandle(order) == 0
                        || !texts.holdsText(getAccountHandle(order), request.sessionId, request.account));
    }

    /** Lowers the quantity to what has been filled. */
    public void removeLeavesQuantity(int order) {
        putInt(order, QUANTITY, getFilledQuantity(order));
    }

    /** Returns the handle of the last accepted ClOrdID. */
    public int getClOrdId(int order) {
        return getInt(order, CL_ORD_ID);
    }

    public void setClOrdId(int order, int clOrdId) {
        putInt(order, CL_ORD_ID, clOrdId);
    }

    /** Keeps {@code average * filled + remainder} equal to the executed notional, which itself may need 94 bits. */
    public void addFill(int order, int quantity, long price) {
        int filledQuantity = addInt(order, FILLED_QUANTITY, quantity);
        long average = getAveragePrice(order);
        if (filledQuantity == quantity) {
            putLong(order, AVERAGE_PRICE, price);
        } else if (price != average || getInt(order, AVERAGE_PRICE_REMAINDER) != 0) {
            long quotient = Math.floorDiv(price - average, filledQuantity);
            long remainder = (long) Math.floorMod(price - average, filledQuantity) * quantity
                    + getInt(order, AVERAGE_PRICE_REMAINDER);
            putLong(order, AVERAGE_PRICE, average + quotient * quantity + remainder / filledQuantity);
            putInt(order, AVERAGE_PRICE_REMAINDER, (int) (remainder % filledQuantity));
        }
    }

    /** Undoes {@link #addFill}, and lowers the order's quantity too, so that its open quantity stays. */
    public void removeFill(int order, int quantity, long price) {
        BigInteger notional = BigInteger.valueOf(getAveragePrice(order))
                .multiply(BigInteger.valueOf(getFilledQuantity(order)))
                .add(BigInteger.valueOf(getInt(order, AVERAGE_PRICE_REMAINDER)))
                .subtract(BigInteger.valueOf(price).multiply(BigInteger.valueOf(quantity)));
        addInt(order, QUANTITY, -quantity);
        int filledQuantity = addInt(order, FILLED_QUANTITY, -quantity);
        BigInteger[] average = (filledQuantity == 0 ? BigInteger.ZERO : notional)
                .divideAndRemainder(BigInteger.valueOf(Math.max(1, filledQuantity)));
        putLong(order, AVERAGE_PRICE, average[0].longValue());
        putInt(order, AVERAGE_PRICE_REMAINDER, average[1].intValue());
    }

    /** Closes an order that is in no level. Its ClOrdIDs are released once {@code day} is over. */
    public void closeOrder(int order, byte status, Reason reason, int day) {
        long pointer = getRecordWritePointer(order);
        UnsafeApi.putInt(pointer + BIT_FIELDS, UnsafeApi.getInt(pointer + BIT_FIELDS) & ~OPEN_FLAG);
        UnsafeApi.putInt(pointer + CLOSING_DAY, day);
        UnsafeApi.putInt(pointer + REASON_AND_STATUS, reason.value() << Byte.SIZE | status);
    }

    public void freeOrder(int order) {
        removeExtendedTerms(order);
        texts.freeText(getAccountHandle(order));
        attributes.freeAttributes(getAttributesHandle(order));
        freeRecord(order);
    }

    /** Returns about how much memory the order takes without its ClOrdIDs. */
    public int measureBytes(int order) {
        return measureBytes(order, loadAttributes(order, storedAttributes));
    }

    /** Like {@link #measureBytes(int)}, for a caller that has loaded the order's attributes. */
    public int measureBytes(int order, Attributes orderAttributes) {
        int byteCount =
                hasAccountOrAttributes(order) ? RECORD_SIZE * 3 / 2 + orderAttributes.getFieldLength() : RECORD_SIZE;
        return hasExtendedTerms(order) ? byteCount + OrderExtensions.BYTES_PER_ORDER : byteCount;
    }

    public int getHighestOrder() {
        return getHighestRecord();
    }

    public boolean isAllocated(int order) {
        return order > 0 && order <= getHighestOrder() && getInt(order, CL_ORD_ID) != 0;
    }

    public boolean isOpen(int order) {
        return (getBitFields(order) & OPEN_FLAG) != 0;
    }

    public boolean wasClosedBefore(int order, int day) {
        return !isOpen(order) && getInt(order, CLOSING_DAY) < day;
    }

    /** Returns OrdStatus(39). */
    public byte getStatus(int order) {
        if (!isOpen(order)) {
            return (byte) getInt(order, REASON_AND_STATUS);
        }
        return getFilledQuantity(order) == 0 ? FixCodes.NEW : FixCodes.STATUS_PARTIALLY_FILLED;
    }

    /** Returns why the order was rejected, cancelled or expired. */
    public Reason getClosingReason(int order) {
        return isOpen(order) ? Reason.NONE : Reason.get((short) (getInt(order, REASON_AND_STATUS) >>> Byte.SIZE));
    }

    /** Returns 0 for a rejected order. */
    public long getOrderId(int order) {
        return getLong(order, ORDER_ID);
    }

    public int getSessionId(int order) {
        return clOrdIdTexts.getSessionId(getInt(order, CL_ORD_ID));
    }

    /** Returns 0 for an order that was rejected with an unknown symbol. */
    public int getInstrumentIndex(int order) {
        return getBitFields(order) >>> INSTRUMENT_SHIFT;
    }

    /** The order must be in no book. */
    public void setInstrumentIndex(int order, int instrumentIndex) {
        putInt(
                order,
                BIT_FIELDS,
                (getBitFields(order) & ((1 << INSTRUMENT_SHIFT) - 1)) | instrumentIndex << INSTRUMENT_SHIFT);
    }

    public byte getSide(int order) {
        return (byte) getBitFields(order);
    }

    public boolean isBuy(int order) {
        return getSide(order) == FixCodes.BUY;
    }

    public int getOrderTypeValue(int order) {
        int typeBits = getOrderTypeBits(order);
        return typeBits == EXTENDED_TYPE ? extensions.getOrderType(order) : typeBits;
    }

    public boolean isMarketOrder(int order) {
        return getOrderTypeValue(order) == MARKET;
    }

    public int getTimeInForceValue(int order) {
        int extendedValue = hasExtendedTerms(order) ? extensions.getTimeInForce(order) : 0;
        return extendedValue != 0 ? extendedValue : getTimeInForceBits(order);
    }

    /** Returns the kind of auction in which alone the order trades, or NONE. */
    public AuctionKind getOnlyAuction(int order) {
        int value = hasExtendedTerms(order) ? extensions.getTimeInForce(order) : 0;
        if (value == TimeInForce.AT_THE_OPENING.value()) {
            return AuctionKind.OPENING;
        }
        return value == TimeInForce.AT_THE_CLOSE.value() ? AuctionKind.CLOSING : AuctionKind.NONE;
    }

    /** Tells whether an open order is in a price level, or in a run that has left one. */
    public boolean isInLevel(int order) {
        return getLink(order, PREVIOUS_IN_LEVEL) != 0;
    }

    public boolean canRest(int order) {
        return canRest(getOrderTypeValue(order), getTimeInForceBits(order));
    }

    public boolean isFillOrKill(int order) {
        return getTimeInForceBits(order) == FILL_OR_KILL;
    }

    public boolean isGoodTillCancel(int order) {
        return getTimeInForceBits(order) == GOOD_TILL_CANCEL;
    }

    public long getPrice(int order) {
        return getLong(order, PRICE);
    }

    /** Returns the average execution price, rounded down. */
    public long getAveragePrice(int order) {
        return getLong(order, AVERAGE_PRICE);
    }

    public int getQuantity(int order) {
        return getInt(order, QUANTITY);
    }

    public int getFilledQuantity(int order) {
        return getInt(order, FILLED_QUANTITY);
    }

    public int getLeavesQuantity(int order) {
        return isOpen(order) ? getQuantity(order) - getFilledQuantity(order) : 0;
    }

    /** Loads the latest ClOrdID of the order's chain. */
    public Text loadClOrdId(int order, Text target) {
        return clOrdIdTexts.loadText(getInt(order, CL_ORD_ID), target);
    }

    public boolean hasAccountOrAttributes(int order) {
        return getInt(order, ACCOUNT_OR_ATTRIBUTES) != 0;
    }

    public Text loadAccount(int order, Text target) {
        return texts.loadText(getAccountHandle(order), target);
    }

    public Attributes loadAttributes(int order, Attributes target) {
        return attributes.loadAttributes(getAttributesHandle(order), target);
    }

    /** {@code link} is one of the four PREVIOUS_IN and NEXT_IN constants. */
    public int getLink(int order, int link) {
        return getInt(order, link);
    }

    public void setLink(int order, int link, int target) {
        putInt(order, link, target);
    }

    /** Queues what removing and reporting an open order reads or writes. */
    public void prefetchReferences(int order, PrefetchQueue queue) {
        prefetchRecord(getLink(order, PREVIOUS_IN_LEVEL), queue);
        prefetchRecord(getLink(order, NEXT_IN_LEVEL), queue);
        prefetchRecord(getLink(order, PREVIOUS_IN_SESSION), queue);
        prefetchRecord(getLink(order, NEXT_IN_SESSION), queue);
        clOrdIdTexts.prefetchText(getClOrdId(order), queue);
        prefetchAccountOrAttributes(order, queue);
    }

    public void prefetchAccountOrAttributes(int order, PrefetchQueue queue) {
        int handle = getInt(order, ACCOUNT_OR_ATTRIBUTES);
        if (handle < 0) {
            attributes.prefetchRecord(-handle, queue);
        } else if (handle > 0) {
            texts.prefetchText(handle, queue);
        }
    }

    /** Queues what follows the attributes' {@code record}, whose line is loaded, and returns their next record, or 0. */
    public int prefetchNextAttributes(int record, PrefetchQueue queue) {
        int account = attributes.getUserValue(record);
        if (account > 0) {
            texts.prefetchText(account, queue);
        }
        return attributes.prefetchNextRecord(record, queue);
    }

    private void setAccountAndAttributes(int order, Request request) {
        int accountHandle = getAccountHandle(order);
        if (!request.account.isEmpty()) {
            texts.freeText(accountHandle);
            accountHandle = texts.addText(request.sessionId, request.account, order);
        }
        int attributesHandle = getAttributesHandle(order);
        if (!request.attributes.isEmpty()) {
            Attributes merged = merger.mergeAttributes(request.attributes, loadAttributes(order, storedAttributes));
            attributes.freeAttributes(attributesHandle);
            attributesHandle = attributes.addAttributes(merged);
        }
        setAccountAndAttributes(order, accountHandle, attributesHandle);
    }

    private void setAccountAndAttributes(int order, int accountHandle, int attributesHandle) {
        if (attributesHandle != 0) {
            attributes.setUserValue(attributesHandle, accountHandle);
        }
        putInt(order, ACCOUNT_OR_ATTRIBUTES, attributesHandle == 0 ? accountHandle : -attributesHandle);
    }

    private int getAccountHandle(int order) {
        int handle = getInt(order, ACCOUNT_OR_ATTRIBUTES);
        return handle >= 0 ? handle : attributes.getUserValue(-handle);
    }

    public int getAttributesHandle(int order) {
        return Math.max(0, -getInt(order, ACCOUNT_OR_ATTRIBUTES));
    }

    private void removeExtendedTerms(int order) {
        if (hasExtendedTerms(order)) {
            setOrderTypeBits(order, extensions.getOrderType(order));
            extensions.removeOrder(order);
        }
    }

    /** An order with a TimeInForce of {@link ExtendedTerms} has the one here that ends it in the same bulk cancels. */
    private int getTimeInForceBits(int order) {
        return getBitFields(order) >>> TIME_IN_FORCE_SHIFT & ENUM_MASK;
    }

    private int getOrderTypeBits(int order) {
        return getBitFields(order) >>> ORDER_TYPE_SHIFT & ENUM_MASK;
    }

    private void setOrderTypeBits(int order, int typeBits) {
        putInt(
                order,
                BIT_FIELDS,
                (getBitFields(order) & ~(ENUM_MASK << ORDER_TYPE_SHIFT)) | typeBits << ORDER_TYPE_SHIFT);
    }

    private int getBitFields(int order) {
        return getInt(order, BIT_FIELDS);
    }
}
