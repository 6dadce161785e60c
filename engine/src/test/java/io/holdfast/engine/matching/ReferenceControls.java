package io.holdfast.engine.matching;

import io.holdfast.protocol.Messages;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/** The {@link ReferenceModel}'s static band of AAA, and its firms' daily limit. Both are off while their setting is 0. */
final class ReferenceControls {
    int staticBasisPoints;
    long definedPrice;
    long staticReferencePrice;

    /** The same for every firm, in whole currency units. */
    long maxExecutedNotional;

    private final Map<Integer, BigInteger> executedNotionals = new HashMap<>();

    boolean isAboveStaticBand(String symbol, long price) {
        return hasStaticBand(symbol) && price > staticReferencePrice + computeWidth();
    }

    boolean isBelowStaticBand(String symbol, long price) {
        return hasStaticBand(symbol) && price < staticReferencePrice - computeWidth();
    }

    void setStaticReferencePrice(String symbol, long price) {
        staticReferencePrice = hasStaticBand(symbol) ? price : staticReferencePrice;
    }

    void addExecutedNotional(int firmId, BigInteger notional) {
        executedNotionals.merge(firmId, notional, BigInteger::add);
    }

    /** Returns what the firm may still execute. */
    BigInteger getRemainingNotional(int firmId) {
        return BigInteger.valueOf(maxExecutedNotional)
                .multiply(BigInteger.valueOf(Messages.PRICE_SCALE))
                .subtract(executedNotionals.getOrDefault(firmId, BigInteger.ZERO));
    }

    void closeDay() {
        executedNotionals.clear();
    }

    private boolean hasStaticBand(String symbol) {
        return staticBasisPoints != 0 && symbol.equals("AAA");
    }

    private long computeWidth() {
        return Math.max(1, staticReferencePrice * staticBasisPoints / 10_000);
    }
}
