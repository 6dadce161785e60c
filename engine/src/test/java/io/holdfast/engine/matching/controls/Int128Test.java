package io.holdfast.engine.matching.controls;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class Int128Test {
    @Test
    void dividesProductsOfEveryMagnitude() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 50_000; count++) {
            long firstFactor = drawValue(random, Long.SIZE);
            long secondFactor = drawValue(random, Long.SIZE);
            int divisor = (int) Math.max(1, drawValue(random, Integer.SIZE));
            Int128 value = new Int128().addProduct(firstFactor, secondFactor);
            BigDecimal product = BigDecimal.valueOf(firstFactor).multiply(BigDecimal.valueOf(secondFactor));

            assertThat(value.divideRoundingDown(divisor)).isEqualTo(divideValue(product, divisor, RoundingMode.FLOOR));
            assertThat(value.divideRoundingUp(divisor)).isEqualTo(divideValue(product, divisor, RoundingMode.CEILING));
        }
    }

    /** A quarter of the values have all of their bits set. */
    private static long drawValue(SplittableRandom random, int signedBitCount) {
        long bits = random.nextInt(4) == 0 ? -1 : random.nextLong();
        return bits >>> (Long.SIZE - random.nextInt(1, signedBitCount));
    }

    private static long divideValue(BigDecimal dividend, int divisor, RoundingMode rounding) {
        return dividend.divide(BigDecimal.valueOf(divisor), rounding)
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }
}
