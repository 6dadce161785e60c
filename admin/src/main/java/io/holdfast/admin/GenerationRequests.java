package io.holdfast.admin;

import io.holdfast.platform.Environment;
import io.holdfast.platform.Generations;
import io.holdfast.platform.link.ClusterBinding;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.QueryGenerationsDecoder;
import io.holdfast.protocol.sbe.RaiseGenerationsDecoder;
import org.agrona.DirectBuffer;

/** Answers QueryGenerations and RaiseGenerations, and passes every other request to {@code service}. */
public record GenerationRequests(Environment environment, ClusterBinding binding, LinkHandler service)
        implements LinkHandler {
    private static final MessageLayout QUERY_LAYOUT = new MessageLayout(QueryGenerationsDecoder.class);
    private static final MessageLayout RAISE_LAYOUT = new MessageLayout(RaiseGenerationsDecoder.class);

    @Override
    public void onLinkOpened(Link link) {
        service.onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (NodeQueries.hasLayout(QUERY_LAYOUT, buffer, offset, length)) {
            long commandId = new QueryGenerationsDecoder()
                    .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                    .commandId();
            OperatorReplies.sendBytes(link, commandId, binding.getGenerations().encodeBytes());
        } else if (NodeQueries.hasLayout(RAISE_LAYOUT, buffer, offset, length)) {
            raiseGenerations(
                    link, new RaiseGenerationsDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder()));
        } else {
            return service.onMessage(link, buffer, offset, length);
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        service.onLinkClosed(link, reason);
    }

    private void raiseGenerations(Link link, RaiseGenerationsDecoder request) {
        long commandId = request.commandId();
        if (request.matcherIndex() < 0 || request.matcherIndex() >= Generations.MAX_MATCHER_COUNT) {
            OperatorReplies.sendResult(link, commandId, CommandOutcome.INVALID);
            return;
        }
        binding.raiseGenerations(
                Generations.ofMatcher(request.matcherIndex(), request.generation())
                        .withRecovery(request.recovery())
                        .raiseSurvivedRecovery(request.survivedRecovery()),
                () -> environment.execute(() -> OperatorReplies.sendResult(link, commandId, CommandOutcome.OK)));
    }
}
