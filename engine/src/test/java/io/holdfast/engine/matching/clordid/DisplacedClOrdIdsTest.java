package io.holdfast.engine.matching.clordid;

import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.MatchingFixture;
import io.holdfast.engine.matching.TestReport;
import io.holdfast.engine.matching.TestRequest;
import io.holdfast.engine.matching.WorkLimits;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DisplacedClOrdIdsTest {
    private static final int RING_SIZE = 250;

    private record Alias(String clOrdId, long orderId) {}

    @ParameterizedTest
    @CsvSource({"3, UNKNOWN_ORDER", "4, NONE"})
    void resolvesTheClOrdIdOfAnUnstoredCancelFromVersion4(int clusterVersion, Reason expectedReason) {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        fixture.submitRequests(createBuy(0, "a", 10, 10), createRefusedCancel("b", "a"));

        assertThat(fixture.submitRequests(createCancel(0, "c", "b")))
                .map(TestReport::reason)
                .containsExactly(expectedReason);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void resolvesTheLatestRefusalsInBoundedMemoryAcrossCloses(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.V4);
        fixture.submitRequests(createBuy(0, "o0", 10, 10).withTimeInForce(TimeInForce.GOOD_TILL_CANCEL));
        for (int day = 0; day < 4; day++) {
            fixture.submitRequests(createBuy(0, "o1", 10, 10), createBuy(0, "o2", 10, 10));
            long maxClOrdIdCount = fixture.engine.getClOrdIdCount() + 3L + RING_SIZE;
            List<Alias> aliases = new ArrayList<>();
            for (int count = random.nextInt(RING_SIZE, 4 * RING_SIZE); count > 0; count--) {
                String clOrdId = day + "-" + count;
                String origClOrdId = "o" + random.nextInt(3);
                TestRequest request = createReplace(0, clOrdId, origClOrdId, 20, 10);
                if (random.nextInt(50) == 0) {
                    maxClOrdIdCount++;
                } else {
                    request = random.nextBoolean()
                            ? request.withRefusal(Reason.STORAGE_REJECTED)
                            : createRefusedCancel(clOrdId, origClOrdId);
                }
                fixture.submitRequests(request);
                aliases.add(new Alias(clOrdId, findOrderId(fixture, origClOrdId)));
            }

            fixture.restoreFromSnapshot();
            assertThat((long) fixture.engine.getClOrdIdCount()).isLessThanOrEqualTo(maxClOrdIdCount);
            for (Alias alias : aliases.reversed().subList(0, RING_SIZE)) {
                assertThat(findOrderId(fixture, alias.clOrdId()))
                        .as(alias.clOrdId())
                        .isPositive()
                        .isEqualTo(alias.orderId());
            }
            List<TestReport> listedClOrdIds = new ArrayList<>();
            fixture.scanPage(0, 0, Integer.MAX_VALUE, listedClOrdIds);
            assertThat(listedClOrdIds).hasSize((int) fixture.engine.getClOrdIdCount());
            fixture.engine.closeDay();
            fixture.finishBackgroundWork();
        }
    }

    @Test
    void keepsADisplacedClOrdIdThatIsRefusedAgainForTheSameOrder() {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.V4);
        fixture.submitRequests(createBuy(0, "a", 10, 10), createBuy(0, "b", 10, 10));
        fixture.submitRequests(
                createRefusedCancel("k", "a"), createRefusedCancel("l", "a"), createRefusedCancel("k", "a"));

        for (int index = 0; index < 2 * RING_SIZE; index++) {
            fixture.submitRequests(createRefusedCancel("r" + index, "b"));
        }

        assertThat(findOrderId(fixture, "k")).isPositive().isEqualTo(findOrderId(fixture, "a"));
        assertThat(fixture.engine.getClOrdIdCount()).isEqualTo(4 + RING_SIZE);
    }

    private static TestRequest createRefusedCancel(String clOrdId, String origClOrdId) {
        return createCancel(0, clOrdId, origClOrdId).withSide('2').withRefusal(Reason.STORAGE_BUDGET);
    }

    private static long findOrderId(MatchingFixture fixture, String clOrdId) {
        return fixture.submitRequests(createStatus(0, clOrdId))
                .getFirst()
                .order()
                .orderId();
    }
}
