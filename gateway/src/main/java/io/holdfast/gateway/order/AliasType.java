package io.holdfast.gateway.order;

/** Why a ClOrdID other than an order's last accepted one leads to that order. */
enum AliasType {
    /** The entry is no alias: it holds the order's state. */
    NONE,
    /** The matchers have stored the ClOrdID, so another request with it is a duplicate. */
    COMMITTED,
    /** Its replace got a BusinessMessageReject, so the broker may use the ClOrdID again. */
    REUSABLE,
    PENDING_REPLACE,
    PENDING_CANCEL
}
