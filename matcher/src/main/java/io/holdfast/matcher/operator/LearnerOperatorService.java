package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.config.ClusterConfig;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.learner.LearnerLog;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.MessageChecker;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import io.holdfast.protocol.sbe.QueryNodeDecoder;
import io.holdfast.protocol.sbe.SetMatcherAddressDecoder;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Answers the few requests that operators send to a learner. */
public final class LearnerOperatorService implements LinkHandler {
    private final MessageChecker checker =
            new MessageChecker().allowMessage(QueryNodeDecoder.class).allowMessage(SetMatcherAddressDecoder.class);
    private final Engine engine;
    private final LearnerLog log;
    private final LinkTransport transport;
    private final Supplier<NodeState> state;
    private final Supplier<String> note;
    private final ClusterConfig config;

    public LearnerOperatorService(
            Engine engine,
            LearnerLog log,
            LinkTransport transport,
            Supplier<NodeState> state,
            Supplier<String> note,
            ClusterConfig config) {
        this.engine = engine;
        this.log = log;
        this.transport = transport;
        this.state = state;
        this.note = note;
        this.config = config;
    }

    @Override
    public void onLinkOpened(Link link) {}

    @Override
    public void onLinkClosed(Link link, String reason) {}

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (checker.checkMessage(buffer, offset, length) == QueryNodeDecoder.TEMPLATE_ID) {
            sendStatus(link);
        } else {
            SetMatcherAddressDecoder request =
                    new SetMatcherAddressDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
            OperatorReplies.sendResult(
                    link,
                    request.commandId(),
                    NodeControl.setMatcherAddress(
                            request,
                            config.matchers().size(),
                            (matcherIndex, address) ->
                                    transport.changeAddress(NodeId.ofMatcher(matcherIndex), address)));
        }
        return true;
    }

    private void sendStatus(Link link) {
        ExpandableArrayBuffer reply = new ExpandableArrayBuffer();
        byte[] noteBytes = note.get().getBytes(StandardCharsets.UTF_8);
        int length = new NodeStatusEncoder()
                .wrapAndApplyHeader(reply, 0, new MessageHeaderEncoder())
                .state(state.get())
                .term(log.getLastTerm())
                .leaderIndex(ReplicatedLog.NO_NODE)
                .commitIndex(log.getConfirmableIndex())
                .appliedIndex(log.getAppliedIndex())
                .requestCount(engine.getVenue().getCounters().orderRequestCount())
                .maxVersion(config.maxClusterVersion())
                .activeVersion(engine.getActiveVersion())
                .durableIndex(log.getDurableIndex())
                .putNote(noteBytes, 0, noteBytes.length)
                .limit();
        OperatorReplies.sendReply(link, reply, length);
    }
}
