package io.holdfast.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpinPolicyTest {
    private static final long SPIN_NS = 1_000_000;
    private static final long RUN_NS = 200_000_000;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "heartbeats only, 1000, 50, false",
        "commits of heartbeats, 600, 200, false",
        "frequent short iterations, 100, 20, true",
        "a backlog in few long iterations, 1500, 1200, true"
    })
    void spinsOnlyUnderLoad(String load, long intervalUs, long durationUs, boolean expectsSpin) {
        SpinPolicy policy = new SpinPolicy(SPIN_NS);

        for (long nowNs = 0; nowNs < RUN_NS; nowNs += intervalUs * 1000) {
            policy.recordWork(durationUs * 1000, nowNs);
            if (nowNs > RUN_NS / 2) {
                assertThat(policy.getSpinNs()).as("%s at %d ns", load, nowNs).isEqualTo(expectsSpin ? SPIN_NS : 0);
            }
        }
    }
}
