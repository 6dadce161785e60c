package io.holdfast.gateway.session;

import java.util.function.LongSupplier;

/**
 * Makes a delivery frontier lag behind the socket. A broker's engine disconnects if it receives nothing, so a message that it
 * sends after that timeout confirms what was written before.
 */
final class DeliveryConfirmation {
    private final LongSupplier writtenPosition;
    private long delayNs;
    private long candidatePosition;
    private long confirmationTimeNs = Long.MIN_VALUE;
    private long confirmedPosition;

    /** With a {@code delayNs} of 0, all that is written counts as confirmed. */
    DeliveryConfirmation(LongSupplier writtenPosition, long delayNs) {
        this.writtenPosition = writtenPosition;
        this.delayNs = delayNs;
    }

    long getPosition() {
        return delayNs == 0 ? writtenPosition.getAsLong() : confirmedPosition;
    }

    void onBrokerMessage(long nowNs) {
        if (delayNs != 0 && nowNs >= confirmationTimeNs) {
            confirmedPosition = candidatePosition;
            candidatePosition = writtenPosition.getAsLong();
            confirmationTimeNs = nowNs + delayNs;
        }
    }

    /** A broker that exchanges Logouts reads all that precedes the venue's. */
    void onBrokerLogout() {
        delayNs = 0;
    }
}
