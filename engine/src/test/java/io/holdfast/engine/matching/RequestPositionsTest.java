package io.holdfast.engine.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.stage.RequestStages;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.protocol.ClusterVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPositionsTest {
    private static final int STORED_CL_ORD_ID = 2;
    private static final int CL_ORD_ID_WITHOUT_POSITION = 4;

    /** A forced recovery in 2039 gives an epoch of about 600,000,000. */
    @ParameterizedTest
    @CsvSource({"1, 5", "1, 4294967295", "1, 4294967296", "1, 281474976710655", "600000000, 5"})
    void ordersRequestsOfAnyEpochAndSequenceNumber(int epoch, long seqNum) {
        StateMemory memory = StateMemory.onHeap(4096);
        MatchingState state = new MatchingState(
                memory,
                1,
                new RequestStages(memory, PipelineConfig.SIMULATION),
                HistoryConfig.PRODUCTION,
                new HeapHistoryStore());
        state.rules.getVersion().raiseVersion(ClusterVersion.V4);
        Request request = new Request();
        request.isHeld = true;
        request.sessionEpoch = epoch;
        request.sentSeqNum = seqNum;
        int order = state.orders.createOrder(request, 1, 0);
        state.positions.addClOrdId(request, STORED_CL_ORD_ID, order);

        request.sentSeqNum = seqNum - 1;
        assertThat(state.positions.isSentAfter(request, STORED_CL_ORD_ID, order))
                .isTrue();
        assertThat(state.positions.isSentAfter(request, CL_ORD_ID_WITHOUT_POSITION, order))
                .isFalse();
        request.sentSeqNum = seqNum + 1;
        assertThat(state.positions.isSentAfter(request, STORED_CL_ORD_ID, order))
                .isFalse();
    }
}
