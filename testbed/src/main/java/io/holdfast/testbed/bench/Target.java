package io.holdfast.testbed.bench;

import java.math.BigDecimal;

/** The limit that a figure should keep. */
record Target(double limit, boolean isUpperLimit) {
    static Target atMost(double limit) {
        return new Target(limit, true);
    }

    static Target atLeast(double limit) {
        return new Target(limit, false);
    }

    boolean isMetBy(double value) {
        return isUpperLimit ? value <= limit : value >= limit;
    }

    @Override
    public String toString() {
        return (isUpperLimit ? "<=" : ">=")
                + BigDecimal.valueOf(limit).stripTrailingZeros().toPlainString();
    }
}
