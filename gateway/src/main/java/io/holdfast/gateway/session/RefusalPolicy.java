package io.holdfast.gateway.session;

import io.holdfast.gateway.order.RequestQueue;

/** Selects the requests that the {@link RequestShedder} refuses. */
interface RefusalPolicy {
    enum Action {
        REFUSE,
        KEEP,
        /** Keeps this request and all later ones. */
        STOP
    }

    /** Gets each untransmitted request that can be refused, oldest first. */
    Action selectAction(RequestQueue queue, int offset);
}
