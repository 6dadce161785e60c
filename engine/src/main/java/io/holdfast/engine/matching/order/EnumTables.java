package io.holdfast.engine.matching.order;

import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.Arrays;

/** Decodes one-byte enums by table. The generated {@code get} methods switch on the value, which mispredicts. */
public final class EnumTables {
    private static final int VALUE_COUNT = 1 << Byte.SIZE;
    private static final RequestType[] REQUEST_TYPES = new RequestType[VALUE_COUNT];
    private static final Reason[] REFUSALS = new Reason[VALUE_COUNT];
    private static final OrderType[] ORDER_TYPES = new OrderType[VALUE_COUNT];
    private static final TimeInForce[] TIMES_IN_FORCE = new TimeInForce[VALUE_COUNT];

    static {
        Arrays.setAll(REFUSALS, value -> switch (Reason.get((short) value)) {
            case SBE_UNKNOWN, NULL_VAL -> Reason.CAPACITY_EXHAUSTED;
            case Reason reason -> reason;
        });
        Arrays.setAll(REQUEST_TYPES, value -> RequestType.get((short) value));
        Arrays.setAll(
                ORDER_TYPES, value -> value <= OrderType.LIMIT.value() ? OrderType.get((short) value) : OrderType.NONE);
        Arrays.setAll(
                TIMES_IN_FORCE, value -> isKnownTimeInForce(value) ? TimeInForce.get((short) value) : TimeInForce.DAY);
    }

    private EnumTables() {}

    public static RequestType getRequestType(int value) {
        return REQUEST_TYPES[value];
    }

    /** Returns CAPACITY_EXHAUSTED for an unknown {@code value}. */
    static Reason getRefusal(int value) {
        return REFUSALS[value];
    }

    /** Returns NONE for an unknown {@code value}. */
    static OrderType getOrderType(int value) {
        return ORDER_TYPES[value];
    }

    /** Returns DAY for an unknown {@code value}. */
    static TimeInForce getTimeInForce(int value) {
        return TIMES_IN_FORCE[value];
    }

    static boolean isKnownTimeInForce(int value) {
        return value <= TimeInForce.AT_THE_CLOSE.value() && value != TimeInForce.UNCHANGED.value();
    }
}
