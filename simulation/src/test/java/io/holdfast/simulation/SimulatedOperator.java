package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.config.MatcherConfig;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Generations;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommandResultDecoder;
import io.holdfast.protocol.sbe.DrainGatewayEncoder;
import io.holdfast.protocol.sbe.ForceRecoveryEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.MoveSessionEncoder;
import io.holdfast.protocol.sbe.NodeStatusDecoder;
import io.holdfast.protocol.sbe.OperatorCommandEncoder;
import io.holdfast.protocol.sbe.PreloadSessionEncoder;
import io.holdfast.protocol.sbe.QueryNodeEncoder;
import io.holdfast.protocol.sbe.RaiseGenerationsEncoder;
import io.holdfast.protocol.sbe.ResumeTradingEncoder;
import io.holdfast.protocol.sbe.SetGatewayMembershipEncoder;
import io.holdfast.protocol.sbe.SetMatcherAddressEncoder;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One run of an operator's command, which sends one message to one node. */
final class SimulatedOperator implements Agent, LinkHandler {
    private static final long TIMEOUT_NS = 500 * MILLISECOND_NS;

    private final LinkTransport transport;
    private final DirectBuffer message;
    private final Consumer<DirectBuffer> onReply;
    private boolean isSent;

    private SimulatedOperator(
            Environment environment, ClusterMember target, DirectBuffer message, Consumer<DirectBuffer> onReply) {
        this.onReply = onReply;
        this.message = message;
        transport = new LinkTransport(
                environment, NodeId.OPERATOR, target.getConfig().createCredentials(NodeId.OPERATOR));
        transport.dial(target.id, target.getConfig().getOperatorAddress(target.id), this);
    }

    /** {@code holdfast close-day}. */
    static void closeDay(Simulator simulator, MatcherMember leader) {
        closeDay(simulator, leader, () -> {});
    }

    static void closeDay(Simulator simulator, MatcherMember leader, Runnable onSuccess) {
        CloseDayEncoder closeDay = new CloseDayEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .scheduledTimeNs(0);
        commitCommand(simulator, leader, new UnsafeBuffer(closeDay.buffer(), 0, closeDay.limit()), onSuccess);
    }

    /** {@code holdfast force-recovery MATCHER}. */
    static void forceRecovery(Simulator simulator, MatcherMember matcher, long operatorTimeNs) {
        forceRecovery(simulator, matcher, operatorTimeNs, /* reachedMatcherSet= */ 0);
    }

    static void forceRecovery(Simulator simulator, MatcherMember matcher, long operatorTimeNs, int reachedMatcherSet) {
        forceRecovery(simulator, matcher, operatorTimeNs, reachedMatcherSet, /* minTerm= */ 0);
    }

    static void forceRecovery(
            Simulator simulator, MatcherMember matcher, long operatorTimeNs, int reachedMatcherSet, long minTerm) {
        ForceRecoveryEncoder command = new ForceRecoveryEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .reachedMatcherSet(reachedMatcherSet)
                .minTerm(minTerm)
                .operatorTimeNs(operatorTimeNs);
        sendMessage(simulator, matcher, new UnsafeBuffer(command.buffer(), 0, command.limit()));
    }

    /** {@code holdfast resume}. */
    static void resumeTrading(Simulator simulator, MatcherMember leader) {
        ResumeTradingEncoder resume = new ResumeTradingEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());
        commitCommand(simulator, leader, new UnsafeBuffer(resume.buffer(), 0, resume.limit()));
    }

    /** Asks {@code leader} to commit {@code payload}, which holds exactly one command. */
    static void commitCommand(Simulator simulator, MatcherMember leader, DirectBuffer payload) {
        commitCommand(simulator, leader, payload, () -> {});
    }

    static void commitCommand(Simulator simulator, MatcherMember leader, DirectBuffer payload, Runnable onSuccess) {
        OperatorCommandEncoder command = new OperatorCommandEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .commandId(1)
                .putPayload(payload, 0, payload.capacity());
        sendCommand(simulator, leader, new UnsafeBuffer(command.buffer(), 0, command.limit()), onSuccess);
    }

    /** The fencing step of {@code holdfast replace-matcher} or {@code force-recovery}. */
    static void raiseGenerations(
            Simulator simulator, ClusterMember target, int matcherIndex, Generations generations, Runnable onSuccess) {
        RaiseGenerationsEncoder command = new RaiseGenerationsEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .matcherIndex(matcherIndex)
                .generation(generations.getGeneration(matcherIndex))
                .recovery(generations.recovery())
                .survivedRecovery(generations.survivedRecovery());
        sendCommand(simulator, target, new UnsafeBuffer(command.buffer(), 0, command.limit()), onSuccess);
    }

    static void setMatcherAddress(Simulator simulator, ClusterMember target, int matcherIndex, MatcherConfig matcher) {
        SetMatcherAddressEncoder command = new SetMatcherAddressEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .matcherIndex(matcherIndex)
                .port(matcher.port())
                .ipAddress(matcher.host());
        sendMessage(simulator, target, new UnsafeBuffer(command.buffer(), 0, command.limit()));
    }

    static void sendCommand(Simulator simulator, ClusterMember target, DirectBuffer command, Runnable onSuccess) {
        sendMessage(simulator, target, command, reply -> {
            if (new CommandResultDecoder()
                            .wrapAndApplyHeader(reply, 0, new MessageHeaderDecoder())
                            .outcome()
                    == CommandOutcome.OK) {
                onSuccess.run();
            }
        });
    }

    /** {@code holdfast add-gateway} or {@code retire-gateway}. */
    static void setMembership(Simulator simulator, MatcherMember leader, GatewayMember gateway, boolean isRetired) {
        setMembership(simulator, leader, gateway, isRetired, () -> {});
    }

    static void setMembership(
            Simulator simulator, MatcherMember leader, GatewayMember gateway, boolean isRetired, Runnable onSuccess) {
        SetGatewayMembershipEncoder command = new SetGatewayMembershipEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .clientId(gateway.id.index())
                .retired(Messages.toFlag(isRetired));
        commitCommand(simulator, leader, new UnsafeBuffer(command.buffer(), 0, command.limit()), onSuccess);
    }

    /** {@code holdfast drain-gateway}. */
    static void setDraining(Simulator simulator, GatewayMember gateway, boolean isDraining, int reconnectTimeoutS) {
        DrainGatewayEncoder command = new DrainGatewayEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .draining(Messages.toFlag(isDraining))
                .reconnectTimeoutS(reconnectTimeoutS);
        sendMessage(simulator, gateway, new UnsafeBuffer(command.buffer(), 0, command.limit()));
    }

    /** Returns the count whose end {@code holdfast drain-gateway} waits for. */
    static int querySessionCount(Simulator simulator, GatewayMember gateway) {
        QueryNodeEncoder query =
                new QueryNodeEncoder().wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());
        AtomicInteger sessionCount = new AtomicInteger(-1);
        sendMessage(
                simulator,
                gateway,
                new UnsafeBuffer(query.buffer(), 0, query.limit()),
                reply -> sessionCount.set(new NodeStatusDecoder()
                        .wrapAndApplyHeader(reply, 0, new MessageHeaderDecoder())
                        .sessionCount()));
        simulator.runFor(TIMEOUT_NS);
        return sessionCount.get();
    }

    /** Returns the note that {@code holdfast status} shows. */
    static String queryNote(Simulator simulator, MatcherMember matcher) {
        QueryNodeEncoder query =
                new QueryNodeEncoder().wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());
        StringBuilder note = new StringBuilder();
        sendMessage(simulator, matcher, new UnsafeBuffer(query.buffer(), 0, query.limit()), reply -> {
            DirectBuffer text = new UnsafeBuffer();
            new NodeStatusDecoder()
                    .wrapAndApplyHeader(reply, 0, new MessageHeaderDecoder())
                    .wrapNote(text);
            note.append(text.getStringWithoutLengthUtf8(0, text.capacity()));
        });
        simulator.runFor(TIMEOUT_NS);
        return note.toString();
    }

    /** {@code holdfast sessions move}, for a session at {@code gateway}. */
    static void moveSession(Simulator simulator, GatewayMember gateway, String senderCompId, int reconnectTimeoutS) {
        MoveSessionEncoder command = new MoveSessionEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .reconnectTimeoutS(reconnectTimeoutS)
                .senderCompId(senderCompId);
        sendMessage(simulator, gateway, new UnsafeBuffer(command.buffer(), 0, command.limit()));
    }

    /** The first step of a drain or a move, at the gateway to which the session is expected to go. */
    static void preloadSession(Simulator simulator, GatewayMember gateway, int sessionId) {
        PreloadSessionEncoder command = new PreloadSessionEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .sessionId(sessionId);
        sendMessage(simulator, gateway, new UnsafeBuffer(command.buffer(), 0, command.limit()));
    }

    static void preloadAllSessions(Simulation simulation) {
        for (GatewayMember gateway : simulation.cluster.gateways) {
            for (int sessionId = 0;
                    sessionId < simulation.plan.config().sessions().size();
                    sessionId++) {
                preloadSession(simulation.simulator, gateway, sessionId);
            }
        }
    }

    private static void sendMessage(Simulator simulator, ClusterMember target, DirectBuffer message) {
        sendMessage(simulator, target, message, _ -> {});
    }

    static void sendMessage(
            Simulator simulator, ClusterMember target, DirectBuffer message, Consumer<DirectBuffer> onReply) {
        SimulatedNode node = simulator.addNode(
                "operator", environment -> new SimulatedOperator(environment, target, message, onReply));
        node.start();
        simulator.schedule(TIMEOUT_NS, node::kill);
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        transport.flushLinks();
        return workCount;
    }

    @Override
    public void onLinkOpened(Link link) {
        isSent = isSent || link.offer(message, 0, message.capacity());
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        onReply.accept(new UnsafeBuffer(buffer, offset, length));
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {}
}
