package io.holdfast.gateway.session;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** Makes a delivery frontier lag behind the socket, until the broker's messages show what it has read. */
final class DeliveryConfirmation {
    private record Sample(long position, long timeNs) {}

    private final LongSupplier writtenPosition;
    private final boolean isRequired;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);
    private long sampledPosition;
    private long confirmedPosition;

    /** Without {@code isRequired}, all that is written counts as confirmed. */
    DeliveryConfirmation(LongSupplier writtenPosition, boolean isRequired) {
        this.writtenPosition = writtenPosition;
        this.isRequired = isRequired;
    }

    long getPosition() {
        return isRequired ? confirmedPosition : writtenPosition.getAsLong();
    }

    void addSample(long nowNs) {
        if (isRequired && writtenPosition.getAsLong() > sampledPosition) {
            sampledPosition = writtenPosition.getAsLong();
            samples.add(new Sample(sampledPosition, nowNs));
        }
    }

    /** The broker has read what was written until {@code timeNs}. */
    void confirmSamples(long timeNs) {
        while (!samples.isEmpty() && timeNs - samples.element().timeNs() >= 0) {
            confirmedPosition = samples.remove().position();
        }
    }
}
