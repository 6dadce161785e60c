package io.holdfast.engine.matching.clordid;

import static io.holdfast.engine.matching.TestRequest.createBuy;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.MatchingFixture;
import io.holdfast.engine.matching.WorkLimits;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.TimeInForce;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionBytesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void chargesASessionForItsOrdersUntilTheyAreReclaimed(int closeCount) {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.LATEST);
        fixture.submitRequests(createBuy(0, "a", 10, 10).withTimeInForce(TimeInForce.GOOD_TILL_CANCEL));
        long orderBytes = fixture.engine.getSessionBytes(0);
        fixture.submitRequests(createBuy(0, "b", 10, 10));

        for (int count = 0; count < closeCount; count++) {
            fixture.engine.closeDay();
        }

        assertThat(fixture.engine.getSessionBytes(0)).isPositive().isEqualTo(2 * orderBytes);
        fixture.finishBackgroundWork();
        assertThat(fixture.engine.getSessionBytes(0)).isEqualTo(orderBytes);
    }
}
