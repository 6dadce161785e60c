package io.holdfast.gateway.order;

/** Why a ClOrdID other than an order's last accepted one leads to that order. */
enum AliasType {
    /** No alias: the order's last accepted ClOrdID. */
    NONE,
    /** The matchers have stored the ClOrdID, so another request with it is a duplicate. */
    COMMITTED,
    /** Its replace got a BusinessMessageReject, which has used it up. The matchers may not know that yet. */
    REFUSED,
    /** The broker may use the ClOrdID again, as it may that of a new order with a BusinessMessageReject. */
    REUSABLE,
    PENDING_REPLACE,
    PENDING_CANCEL
}
