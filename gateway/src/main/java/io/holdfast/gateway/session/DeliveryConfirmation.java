package io.holdfast.gateway.session;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** Makes a delivery frontier lag behind the socket, until the broker's messages show what it has read. */
final class DeliveryConfirmation {
    private record Sample(long position, long timeNs) {}

    private final LongSupplier writtenPosition;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);
    private long sampledPosition;
    private long confirmedPosition;

    DeliveryConfirmation(LongSupplier writtenPosition) {
        this.writtenPosition = writtenPosition;
    }

    long getPosition() {
        return confirmedPosition;
    }

    void addSample(long nowNs) {
        if (writtenPosition.getAsLong() > sampledPosition) {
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

    void discardSamples() {
        samples.clear();
        sampledPosition = confirmedPosition;
    }
}
