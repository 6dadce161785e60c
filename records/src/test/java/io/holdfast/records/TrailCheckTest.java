package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.control.operator.StoredMessage;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TrailCheckTest {
    private final TrailCheck check = new TrailCheck();

    @Test
    void namesSkippedLeaseFromBeforeClusterVersion4() {
        addMessages(/* runIndex= */ -1, 2, 0, 4_194_308);

        assertThatThrownBy(check::requireExactTrail).hasMessageContaining("from 34=3 on without a record");
    }

    @Test
    void acceptsGapsOfSessionMessagesAndThoseOfClusterVersion4() {
        addMessages(/* runIndex= */ -1, 6_000_000, 6_086_400);
        addMessages(/* runIndex= */ 0, 6_086_401, 20_000_000);

        assertThatNoException().isThrownBy(check::requireExactTrail);
    }

    private void addMessages(int runIndex, long... seqNums) {
        for (long seqNum : seqNums) {
            check.addMessage(new StoredMessage(seqNum, 0, /* isPossResend= */ false, runIndex, new UnsafeBuffer()));
        }
    }
}
