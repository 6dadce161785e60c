package io.holdfast.matcher.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.MatcherSettings;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.matcher.MatcherOptions;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class FirmSuspensionsTest {
    private static final long GIB = 1L << 30;
    private static final StorageSize BUDGET = new StorageSize(4 * GIB, 20 * GIB);
    private static final RaftConfig.Sizes LOG_SIZES =
            MatcherOptions.createForProduction(MatcherSettings.DEFAULT).logSizes();
    private static final int FIRM_COUNT = 2;
    private static final int REFUSAL_BYTES = 200;

    /** Each session is a firm. */
    private final FirmSuspensions suspensions = new FirmSuspensions(sessionId -> sessionId);

    @Test
    void suspendsOnlyTheFirmWhoseRefusalsContinueWhenTheBudgetFills() {
        updateSuspensions(GIB);
        addRefusals(0, 1_000_000);
        addRefusals(1, 1_000_000);
        updateSuspensions(GIB);
        assertThat(suspensions.isEmpty()).isTrue();

        addRefusals(1, 1);
        updateSuspensions(BUDGET.diskBytes());

        assertThat(suspensions.isSuspended(0)).isFalse();
        assertThat(suspensions.isSuspended(1)).isTrue();
    }

    @Test
    void countsTheClOrdIdsOfRefusedReplacesTowardsTheMemoryBudget() {
        updateSuspensions(GIB);

        for (long count = 0; count < BUDGET.memoryBytes() / 32; count++) {
            suspensions.onHeldRefusal(1);
        }
        updateSuspensions(GIB);

        assertThat(suspensions.isSuspended(0)).isFalse();
        assertThat(suspensions.isSuspended(1)).isTrue();
    }

    private void addRefusals(int sessionId, int refusalCount) {
        for (int count = 0; count < refusalCount; count++) {
            suspensions.onGatewayResponse(sessionId, REFUSAL_BYTES);
        }
    }

    private void updateSuspensions(long reportBytes) {
        BitSet restrictedFirms = new BitSet();
        restrictedFirms.set(0, FIRM_COUNT);
        StorageDemand demand = new StorageDemand(GIB, GIB, reportBytes, 1, 0, 0, 0, LOG_SIZES);
        suspensions.updateSuspensions(restrictedFirms, FIRM_COUNT, demand, BUDGET, /* nowNs= */ 0);
    }
}
