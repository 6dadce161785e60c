package io.holdfast.control.operator;

import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What one node reports about itself. The fields are those of the NodeStatus message.
 *
 * @param state null if the node is unreachable, in which case every number is 0
 * @param note why the node is unreachable, what it waits for or what needs attention, else null
 * @param headroomPercent of a matcher, and negative from a release that does not report it
 * @param healthyMatcherSet every bit is set by a release that does not report it
 */
public record NodeStatus(
        NodeId node,
        @Nullable NodeState state,
        @Nullable String note,
        long term,
        long commitIndex,
        long appliedIndex,
        int sessionCount,
        long requestCount,
        long latencyP50Ns,
        long latencyP99Ns,
        int failoverCount,
        int healthyMatcherSet,
        boolean isDraining,
        int maxVersion,
        int activeVersion,
        long durableIndex,
        long clockSkewNs,
        long definitionRevision,
        int headroomPercent,
        boolean isShedding) {
    /** Every state that a node reports. */
    public static final List<NodeState> STATES = List.of(
            NodeState.RECOVERING,
            NodeState.FOLLOWER,
            NodeState.CANDIDATE,
            NodeState.LEADER,
            NodeState.READY,
            NodeState.NO_LEADER,
            NodeState.LEARNER);

    public static String formatState(NodeState state) {
        return state.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns whether a node in {@code state} does its part in accepting orders or publishing market data. */
    public static boolean isServing(@Nullable NodeState state) {
        return state == NodeState.LEADER
                || state == NodeState.FOLLOWER
                || state == NodeState.READY
                || state == NodeState.LEARNER;
    }

    static NodeStatus createUnreachable(NodeId node, String failure) {
        return new NodeStatus(node, null, failure, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, 0, 0, 0, 0, 0, 0, false);
    }

    static NodeStatus decodeMessage(NodeId node, DirectBuffer buffer) {
        NodeStatusDecoder decoder = new NodeStatusDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
        byte[] note = new byte[decoder.noteLength()];
        decoder.getNote(note, 0, note.length);
        return new NodeStatus(
                node,
                decoder.state(),
                note.length == 0 ? null : new String(note, StandardCharsets.UTF_8),
                decoder.term(),
                decoder.commitIndex(),
                decoder.appliedIndex(),
                decoder.sessionCount(),
                decoder.requestCount(),
                decoder.latencyP50Ns(),
                decoder.latencyP99Ns(),
                decoder.failoverCount(),
                decoder.healthyMatchers(),
                decoder.draining() == Flag.TRUE,
                decoder.maxVersion(),
                decoder.activeVersion(),
                decoder.durableIndex(),
                decoder.clockSkewNs(),
                node.kind() == NodeId.Kind.MATCHER ? Math.max(0, decoder.definitionRevision()) : 0,
                decoder.headroomPercent(),
                node.kind() == NodeId.Kind.GATEWAY && decoder.shedding() == Flag.TRUE);
    }

    public String getStateName() {
        return state == null ? "unreachable" : formatState(state);
    }

    /** Tells whether the note says that trading is suspended after a loss of data. */
    public boolean hasSuspensionNote() {
        return note != null && note.contains("the last entry that survived");
    }

    /** Tells whether the note says that the last closed day cannot be sealed without a gateway. */
    public boolean hasDeferredExpiriesNote() {
        return note != null && note.contains("deferred until a gateway starts");
    }

    /** Tells whether the note says that a certificate is not valid now, so that new connections may fail. */
    public boolean hasInvalidCertificate() {
        return state != null && note != null && note.contains("_tls certificate ");
    }

    /** Tells whether the note names a request that has stopped the engine. */
    public boolean hasFailedRequestNote() {
        return state != null && note != null && note.contains(" has stopped the engine");
    }

    public boolean isMatcher() {
        return node.kind() == NodeId.Kind.MATCHER;
    }

    public boolean isGateway() {
        return node.kind() == NodeId.Kind.GATEWAY;
    }

    public boolean isServing() {
        return isServing(state);
    }

    public boolean acceptsLogons() {
        return state == NodeState.READY && !isDraining && !hasInvalidCertificate();
    }

    /** Throws unless {@code version} is active on this leader. {@code subject} is what needs it. */
    public void requireVersion(int version, String subject) {
        if (activeVersion < version) {
            throw new CommandException(
                    CommandException.REFUSED,
                    subject + " needs cluster version " + version + ", which begins once every node runs this release");
        }
    }
}
