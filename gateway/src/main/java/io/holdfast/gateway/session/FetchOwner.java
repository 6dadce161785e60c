package io.holdfast.gateway.session;

/** The session for which a resend or a load of open orders reads from the replicas. */
interface FetchOwner {
    int getSessionId();

    int getEpoch();

    boolean isConnected();

    void onTakenOver();

    void onOpenOrdersLoaded();
}
