package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.control.operator.QuarantineProcedure;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.QuarantineReport;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QueryQuarantineEncoder;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Carries the messages of {@code holdfast quarantine} over the simulated network. {@code onRound} runs before each round. */
record SimulatedQuarantine(Simulation simulation, Runnable onRound) implements QuarantineProcedure.Nodes {
    private static final long ROUND_TIMEOUT_NS = 100 * MILLISECOND_NS;

    @Override
    public Map<NodeId, QuarantineReport> queryNodes(List<NodeId> nodes) {
        onRound.run();
        QueryQuarantineEncoder query = new QueryQuarantineEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());
        Map<NodeId, QuarantineReport> reports = new LinkedHashMap<>();
        listMembers(nodes)
                .forEach(member -> SimulatedOperator.sendMessage(
                        simulation.simulator, member, new UnsafeBuffer(query.buffer(), 0, query.limit()), reply -> {
                            DirectBuffer items = new UnsafeBuffer();
                            new ResultPageDecoder()
                                    .wrapAndApplyHeader(reply, 0, new MessageHeaderDecoder())
                                    .wrapItems(items);
                            reports.put(member.id, QuarantineReport.decodeMessage(items, Messages.LENGTH_PREFIX_SIZE));
                        }));
        simulation.simulator.runUntil(() -> reports.size() == nodes.size(), ROUND_TIMEOUT_NS);
        return new LinkedHashMap<>(reports);
    }

    /** Like a late reply, a late message may still arrive after this has returned. */
    @Override
    public Set<NodeId> storeRequest(List<NodeId> replicas, FailedRequest request) {
        onRound.run();
        Set<NodeId> storers = new HashSet<>();
        listMembers(replicas)
                .forEach(member -> SimulatedOperator.sendCommand(
                        simulation.simulator, member, request.encodeMessage(1), () -> storers.add(member.id)));
        simulation.simulator.runUntil(() -> storers.size() == replicas.size(), ROUND_TIMEOUT_NS);
        return Set.copyOf(storers);
    }

    List<ClusterMember> listMembers(List<NodeId> nodes) {
        return Stream.concat(
                        simulation.cluster.members.stream(),
                        simulation.learners.stream().flatMap(learners -> learners.members.stream()))
                .filter(member -> nodes.contains(member.id))
                .toList();
    }
}
