package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.book.DepthIndex;
import io.holdfast.engine.matching.clordid.ClOrdIdMover;
import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.clordid.HeldCancelTargets;
import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.OrderIdTable;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.SessionOrders;

/** The tables that refer to a finished order while it is in the state. */
public record OrderTables(
        Counters counters,
        Orders orders,
        SessionOrders sessionOrders,
        OrderIdTable orderIds,
        HeldCancelTargets heldCancelTargets,
        ClOrdIds clOrdIds,
        ClOrdIdMover clOrdIdMover,
        DepthIndex depthIndex) {}
