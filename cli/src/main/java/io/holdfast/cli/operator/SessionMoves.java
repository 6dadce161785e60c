package io.holdfast.cli.operator;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.NodeNames;
import io.holdfast.cli.Polling;
import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes sessions log on at another gateway. Cancel-on-disconnect waits {@code reconnectTimeoutS} for each. */
public record SessionMoves(OperatorClient client, ClusterConfig config, int reconnectTimeoutS) {
    /** Covers two attempts of QuickFIX, whose default ReconnectInterval is 30 s. */
    public static final int DEFAULT_RECONNECT_TIMEOUT_S = 90;

    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

    /** A session that is logged on at {@code current} and belongs at {@code primary}. */
    public record Move(String senderCompId, NodeId current, NodeId primary, boolean isPossible) {}

    /** Drains {@code gateway}, and waits until it has no session. */
    public void drainGateway(NodeId gateway) {
        client.sendCommand(gateway, Requests.createDrainGateway(true, reconnectTimeoutS), "the drain of " + gateway);
        NodeStatus status =
                Polling.pollUntil(() -> client.queryNode(gateway), sample -> sample.sessionCount() == 0, DRAIN_TIMEOUT);
        if (status.sessionCount() > 0 || status.state() == null) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "the drain has not finished: " + gateway
                            + (status.state() == null
                                    ? " is unreachable"
                                    : " has " + status.sessionCount() + " sessions"));
        }
    }

    public void undoDrain(NodeId gateway) {
        client.sendCommand(gateway, Requests.createDrainGateway(false, 0), "opening the FIX port of " + gateway);
    }

    /** Returns the sessions of {@code brokers} that are logged on at another gateway than their primary. */
    public List<Move> listMoves(List<BrokerEntry> brokers) {
        Map<String, NodeId> primaries = new HashMap<>();
        brokers.forEach(broker -> primaries.put(
                broker.senderCompId(), NodeNames.parseNode(config, NodeId.Kind.GATEWAY, broker.gateway())));
        ClusterStatus status = client.getStatus(OperatorClient.STATUS_TIMEOUT);
        List<Move> moves = new ArrayList<>();
        for (SessionInfo session : client.listSessions()) {
            String name = session.definition().senderCompId();
            NodeId primary = primaries.get(name);
            if (session.isLoggedOn()
                    && session.owner() != null
                    && primary != null
                    && !primary.equals(session.owner())) {
                moves.add(new Move(
                        name,
                        session.owner(),
                        primary,
                        status.getNode(primary).acceptsLogons() && supportsMoves(status, session.owner())));
            }
        }
        return moves;
    }

    /** Has the current gateway log the session out, unless it has left meanwhile. */
    public void startMove(Move move) {
        CommandOutcome outcome = client.requestOutcome(
                move.current(), Requests.createMoveSession(move.senderCompId(), reconnectTimeoutS));
        if (outcome != CommandOutcome.NOT_FOUND) {
            OperatorClient.checkOutcome(outcome, "the move of " + move.senderCompId());
        }
    }

    private static boolean supportsMoves(ClusterStatus status, NodeId gateway) {
        return status.nodes().stream()
                .anyMatch(node -> node.node().equals(gateway) && node.maxVersion() >= ClusterVersion.V3);
    }
}
