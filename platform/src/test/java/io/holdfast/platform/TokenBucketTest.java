package io.holdfast.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private static final long SECOND_NS = 1_000_000_000L;

    private final TokenBucket bucket = new TokenBucket(100, SECOND_NS);

    @Test
    void startsFullAndRefillsUpToItsCapacity() {
        assertThat(bucket.countTokens(-SECOND_NS)).isEqualTo(100);
        bucket.takeTokens(100, 0);

        assertThat(bucket.isOverdrawn(0)).isFalse();
        assertThat(bucket.countTokens(SECOND_NS / 4)).isEqualTo(25);
        assertThat(bucket.countTokens(60 * SECOND_NS)).isEqualTo(100);
    }

    @Test
    void keepsAnOverdraftUntilItIsPaidOrLimited() {
        bucket.takeTokens(400, 0);
        assertThat(bucket.countTokens(1)).isEqualTo(-300);
        assertThat(bucket.limitOverdraft(3 * SECOND_NS, 0)).isFalse();

        assertThat(bucket.limitOverdraft(SECOND_NS, 0)).isTrue();
        assertThat(bucket.isOverdrawn(SECOND_NS - 1)).isTrue();
        assertThat(bucket.isOverdrawn(SECOND_NS)).isFalse();
    }
}
