package io.holdfast.engine.matching.controls;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/** A reusable signed integer of 128 bits, for sums of price times quantity. */
final class Int128 {
    private long high;
    private long low;

    long getHigh() {
        return high;
    }

    long getLow() {
        return low;
    }

    Int128 setValue(long newHigh, long newLow) {
        high = newHigh;
        low = newLow;
        return this;
    }

    Int128 addValue(long addedHigh, long addedLow) {
        int carry = Long.compareUnsigned(low + addedLow, low) < 0 ? 1 : 0;
        return setValue(high + addedHigh + carry, low + addedLow);
    }

    Int128 addProduct(long firstFactor, long secondFactor) {
        return addValue(Math.multiplyHigh(firstFactor, secondFactor), firstFactor * secondFactor);
    }

    Int128 negateValue() {
        return setValue(~high, ~low).addValue(0, 1);
    }

    BigInteger toBigInteger() {
        return new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    }

    boolean isPositive() {
        return high > 0 || (high == 0 && low != 0);
    }

    /** Returns at most Long.MAX_VALUE. The value must not be negative. */
    long divideRoundingUp(int divisor) {
        return divideValue(divisor - 1, divisor);
    }

    /** Like {@link #divideRoundingUp}. */
    long divideRoundingDown(int divisor) {
        return divideValue(0, divisor);
    }

    private long divideValue(long addend, int divisor) {
        long dividendLow = low + addend;
        long dividendHigh = high + (Long.compareUnsigned(dividendLow, low) < 0 ? 1 : 0);
        if (dividendHigh >= divisor) {
            return Long.MAX_VALUE;
        }
        // A long division with digits of 32 bits. The divisor has 31, so no partial dividend is negative.
        long upper = (dividendHigh << Integer.SIZE) | (dividendLow >>> Integer.SIZE);
        long lower = ((upper % divisor) << Integer.SIZE) | Integer.toUnsignedLong((int) dividendLow);
        long quotient = ((upper / divisor) << Integer.SIZE) | (lower / divisor);
        return quotient < 0 ? Long.MAX_VALUE : quotient;
    }
}
