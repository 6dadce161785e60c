package io.holdfast.loadgen.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.mock.MockVenue;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.platform.simulation.Simulator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutboundStreamTest {
    private SessionHistory history;
    private OutboundStream outbound;

    @BeforeEach
    void createStream() {
        LoadOptions options =
                LoadOptions.builder(MockVenue.createDescription(1, 2)).build();
        GroupPlan group = GroupPlan.createPlans(options, 1, 1).getFirst();
        SessionPlan session = group.sessions().getFirst();
        history = new SessionHistory(session.profile(), ChunkPool.createOnHeap(), 0);
        new Simulator(1)
                .addNode("broker", environment -> {
                    GroupContext context = new GroupContext(group, environment, new GroupMetrics(), false);
                    outbound = new OutboundStream(session, history, context);
                    return _ -> 0;
                })
                .start();
    }

    /** An abandoned request needs no outcome, so abandoning an earlier one would hide its loss from the checker. */
    @Test
    void abandonsOnlyUnsettledRequestsAfterTheLastAnsweredOne() {
        Event lostRequest = appendRequest();
        Event answeredRequest = appendRequest();
        List<Event> crossingRequests = List.of(appendRequest(), appendRequest());
        outbound.appendMessage(EventType.SENT_LOGOUT, 0);
        outbound.settleRequest(answeredRequest);
        answeredRequest.setOutcome(Outcome.ACCEPTED);

        outbound.abandonUnsettledRequests();

        assertThat(crossingRequests).allMatch(request -> request.hasFlag(Event.GAP_FILLED));
        assertThat(List.of(lostRequest, answeredRequest)).noneMatch(request -> request.hasFlag(Event.GAP_FILLED));
        assertThat(outbound.getUnsettledCount()).isOne();
    }

    private Event appendRequest() {
        return history.getEvent(outbound.appendMessage(EventType.NEW_ORDER, 0).getIndex(), new Event());
    }
}
