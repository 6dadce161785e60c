package io.holdfast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.config.ClusterConfig;
import io.holdfast.control.Polling;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.Generations;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.ForceRecoveryDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import io.holdfast.protocol.sbe.QueryGenerationsDecoder;
import io.holdfast.protocol.sbe.RaiseGenerationsDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers the requests of {@code force-recovery} as a matcher does, and keeps their effects. */
final class ScriptedMatcher implements LinkHandler, AutoCloseable {
    static final String SUSPENSION_NOTE = "trading is suspended after the last entry that survived";

    volatile Generations generations = Generations.INITIAL;
    volatile long term = 1;
    volatile int healthySet;
    volatile boolean reachesGateway;

    private final UnsafeBuffer reply = new UnsafeBuffer(new byte[1024]);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING);
    private final NodeState laterState;
    private final Thread thread;
    private NodeState state;
    private byte[] note = {};

    /** It reports {@code firstState} once, and {@code laterState} from then on. */
    ScriptedMatcher(ClusterConfig config, int index, NodeState firstState, NodeState laterState) {
        state = firstState;
        this.laterState = laterState;
        NodeId matcher = NodeId.ofMatcher(index);
        LinkTransport transport = new LinkTransport(loop, matcher, config.createCredentials(matcher));
        transport.listen(config.getOperatorAddress(matcher), this);
        thread = Thread.ofPlatform().daemon().start(() -> {
            try (loop) {
                loop.run(nowNs -> {
                    int workCount = transport.doWork(nowNs);
                    transport.flushLinks();
                    return workCount;
                });
            }
        });
    }

    @Override
    public void onLinkOpened(Link link) {}

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case ForceRecoveryDecoder.TEMPLATE_ID ->
                forceRecovery(link, new ForceRecoveryDecoder().wrapAndApplyHeader(buffer, offset, header));
            case RaiseGenerationsDecoder.TEMPLATE_ID -> {
                RaiseGenerationsDecoder request =
                        new RaiseGenerationsDecoder().wrapAndApplyHeader(buffer, offset, header);
                generations = generations
                        .mergeWith(Generations.INITIAL.withRecovery(request.recovery()))
                        .raiseSurvivedRecovery(request.survivedRecovery());
                OperatorReplies.sendResult(link, request.commandId(), CommandOutcome.OK);
            }
            case QueryGenerationsDecoder.TEMPLATE_ID ->
                OperatorReplies.sendBytes(
                        link,
                        new QueryGenerationsDecoder()
                                .wrapAndApplyHeader(buffer, offset, header)
                                .commandId(),
                        generations.encodeBytes());
            default -> OperatorReplies.sendReply(link, reply, encodeStatus());
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {}

    @Override
    public void close() {
        loop.stop();
        assertThat(Polling.waitUntil(() -> !thread.isAlive(), Duration.ofSeconds(30)))
                .isTrue();
    }

    private void forceRecovery(Link link, ForceRecoveryDecoder request) {
        boolean isAccepted = state == NodeState.RECOVERING || (state == NodeState.LEADER && !reachesGateway);
        if (isAccepted && term < request.minTerm()) {
            term = request.minTerm();
        } else if (isAccepted) {
            note = SUSPENSION_NOTE.getBytes(StandardCharsets.UTF_8);
        }
        OperatorReplies.sendResult(link, request.commandId(), isAccepted ? CommandOutcome.OK : CommandOutcome.CONFLICT);
    }

    private int encodeStatus() {
        reply.setMemory(0, reply.capacity(), (byte) 0);
        int length = new NodeStatusEncoder()
                .wrapAndApplyHeader(reply, 0, new MessageHeaderEncoder())
                .state(state)
                .term(term)
                .healthyMatchers((short) healthySet)
                .maxVersion(ClusterVersion.LATEST)
                .activeVersion(ClusterVersion.LATEST)
                .putNote(note, 0, note.length)
                .limit();
        state = laterState;
        return length;
    }
}
