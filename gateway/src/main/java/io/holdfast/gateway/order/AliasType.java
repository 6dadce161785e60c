package io.holdfast.gateway.order;

/** Why a ClOrdID other than an order's last accepted one leads to that order. */
enum AliasType {
    /** No alias: the order's last accepted ClOrdID. */
    NONE,
    /** The matchers have stored the ClOrdID, so another request with it is a duplicate. */
    COMMITTED,
    /** Its request got a BusinessMessageReject, so the broker may use the ClOrdID again. */
    REUSABLE,
    PENDING_REPLACE,
    PENDING_CANCEL
}
