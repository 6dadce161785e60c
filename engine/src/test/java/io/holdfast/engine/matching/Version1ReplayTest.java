package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.SESSION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Version1ReplayTest {
    /** Computed by commit e4be452 from the same {@link RequestGenerator}. It must never change. */
    private static final long RELEASED_CHECKSUM = -7353145632360289885L;

    private static final int RUN_COUNT = 60;
    private static final int STEP_COUNT = 1500;

    /** Covers the bytes of every report, and whether each change of the tick size is accepted. */
    @ParameterizedTest
    @ValueSource(ints = {1, 32})
    void givesResultsOfReleasedEngine(int maxCountedMakers) {
        long checksum = 0;
        for (int seed = 0; seed < RUN_COUNT; seed++) {
            MatchingFixture fixture =
                    new MatchingFixture(new WorkLimits(1 + seed % 4, maxCountedMakers, seed), ClusterVersion.V1);
            checksum = 31 * checksum + runWorkload(fixture, seed) + fixture.getChecksum();
        }
        assertThat(checksum).isEqualTo(RELEASED_CHECKSUM);
    }

    private static long runWorkload(MatchingFixture fixture, int seed) {
        Random random = new Random(seed);
        RequestGenerator generator = new RequestGenerator(random);
        long outcomeHash = 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            int sessionId = random.nextInt(SESSION_COUNT);
            switch (random.nextInt(seed % 3 == 0 ? 20 : 200)) {
                case 0 -> fixture.engine.closeDay();
                case 1 -> fixture.engine.cancelOnDisconnect(sessionId);
                case 2, 3 -> fixture.engine.cancelFirmOrders(sessionId);
                case 4 -> fixture.defineSession(sessionId, generator.generatePolicy());
                case 5, 6 ->
                    outcomeHash = 31 * outcomeHash
                            + fixture.defineInstrument("AAA", 0, random.nextBoolean() ? 1 : 5, 1, false)
                                    .value();
                default ->
                    fixture.submitRequests(
                            seed % 5 == 0 ? generator.generateRequest() : generator.generateDeepBookRequest());
            }
            if (random.nextInt(8) == 0) {
                fixture.runBackgroundStep();
            }
        }
        fixture.finishBackgroundWork();
        return outcomeHash;
    }
}
