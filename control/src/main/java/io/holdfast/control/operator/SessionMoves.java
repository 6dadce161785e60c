package io.holdfast.control.operator;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayBackups;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Polling;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes sessions log on at another gateway. Cancel-on-disconnect waits {@code reconnectTimeoutS} for each. */
public record SessionMoves(OperatorClient client, ClusterConfig config, int reconnectTimeoutS) {
    /** Covers two attempts of QuickFIX, whose default ReconnectInterval is 30 s. */
    public static final int DEFAULT_RECONNECT_TIMEOUT_S = 90;

    /** A session that is not preloaded by then moves all the same, and waits longer for its Logon reply. */
    private static final Duration PRELOAD_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

    /** A session that is logged on at {@code current} and belongs at {@code target}. */
    public record Move(int sessionId, String senderCompId, NodeId current, NodeId target, boolean isPossible) {}

    /** Drains {@code gateway}, and waits until it has no session. One that {@code brokers} lacks is expected at the default backup. */
    public void drainGateway(NodeId gateway, List<BrokerEntry> brokers) {
        ClusterStatus cluster = ClusterStatus.waitForElection(() -> client.getStatus(OperatorClient.STATUS_TIMEOUT));
        // A drain also works without a leader.
        if (cluster.findLeader().isPresent()) {
            Map<String, NodeId> targets = new HashMap<>();
            brokers.forEach(broker -> broker.findOtherGateway(config.gateways(), gateway)
                    .ifPresent(target -> targets.put(broker.senderCompId(), target)));
            NodeId backup = NodeId.ofGateway(new GatewayBackups(config.gateways()).findBackup(gateway.index()));
            preloadSessions(listMoves(cluster, name -> targets.getOrDefault(name, backup)).stream()
                    .filter(move -> move.isPossible() && move.current().equals(gateway))
                    .toList());
        }
        client.sendCommand(gateway, Requests.createDrainGateway(true, reconnectTimeoutS), "the drain of " + gateway);
        waitUntilDrained(gateway, () -> client.queryNode(gateway));
    }

    static void waitUntilDrained(NodeId gateway, Supplier<NodeStatus> queryStatus) {
        NodeStatus status = Polling.pollUntil(
                queryStatus, sample -> sample.sessionCount() == 0 || !sample.isDraining(), DRAIN_TIMEOUT);
        if (status.state() != null && !status.isDraining()) {
            throw new CommandException(
                    CommandException.REFUSED,
                    gateway + " is no longer draining: the drain was undone, or the gateway has restarted");
        }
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
        return listMoves(client.getStatus(OperatorClient.STATUS_TIMEOUT), mapPrimaries(brokers)::get);
    }

    /** Starts those of {@code moves} that are possible. */
    public void startMoves(List<Move> moves) {
        List<Move> possibleMoves = moves.stream().filter(Move::isPossible).toList();
        preloadSessions(possibleMoves);
        possibleMoves.forEach(this::startMove);
    }

    private Map<String, NodeId> mapPrimaries(List<BrokerEntry> brokers) {
        Map<String, NodeId> primaries = new HashMap<>();
        brokers.forEach(broker -> primaries.put(
                broker.senderCompId(), NodeNames.parseNode(config, NodeId.Kind.GATEWAY, broker.gateway())));
        return primaries;
    }

    private void preloadSessions(List<Move> moves) {
        List<Move> pendingMoves = new ArrayList<>(moves);
        Polling.waitUntil(
                () -> {
                    pendingMoves.removeIf(move ->
                            client.requestOutcome(move.target(), Requests.createPreloadSession(move.sessionId()))
                                    != CommandOutcome.CONFLICT);
                    return pendingMoves.isEmpty();
                },
                PRELOAD_TIMEOUT);
    }

    private List<Move> listMoves(ClusterStatus status, Function<String, @Nullable NodeId> findTarget) {
        List<Move> moves = new ArrayList<>();
        for (SessionInfo session : client.listSessions()) {
            String name = session.definition().senderCompId();
            NodeId target = findTarget.apply(name);
            if (session.isServed() && session.owner() != null && target != null && !target.equals(session.owner())) {
                moves.add(new Move(
                        session.sessionId(),
                        name,
                        session.owner(),
                        target,
                        status.getNode(target).acceptsLogons()));
            }
        }
        return moves;
    }

    /** Has the current gateway log the session out, unless it has left meanwhile. */
    private void startMove(Move move) {
        CommandOutcome outcome = client.requestOutcome(
                move.current(), Requests.createMoveSession(move.senderCompId(), reconnectTimeoutS));
        if (outcome != CommandOutcome.NOT_FOUND) {
            OperatorClient.checkOutcome(outcome, "the move of " + move.senderCompId());
        }
    }
}
