package io.holdfast.marketdata.port;

import io.holdfast.platform.Clock;

/** A clock that only its test advances. */
public final class FakeClock implements Clock {
    public long nowNs;

    @Override
    public long getNanoTime() {
        return nowNs;
    }

    @Override
    public long getEpochNanos() {
        return nowNs;
    }
}
