package io.holdfast.gateway.session;

/** The session for which a resend or a load of open orders reads from the replicas. */
interface FetchOwner {
    int getSessionId();

    int getEpoch();

    boolean isConnected();

    /** A load that an operator has asked for does not wait for its firm's share. */
    default boolean hasCredit() {
        return true;
    }

    void onTakenOver();

    void onOpenOrdersLoaded();
}
