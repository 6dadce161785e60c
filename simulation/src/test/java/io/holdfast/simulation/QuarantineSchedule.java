package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.control.CommandException;
import io.holdfast.control.operator.QuarantineProcedure;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SetInstrumentPhaseEncoder;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.MutableBoolean;
import org.agrona.concurrent.UnsafeBuffer;

/** Lets requests throw on every replica. The operator quarantines each beside other faults, or else installs a corrected build. */
final class QuarantineSchedule {
    static final long FIRST_SEED = 38_000_000_000L;
    static final String QUARANTINE_COUNT_NAME = "quarantines";
    static final String REFUSAL_COUNT_NAME = "quarantines that the command refused";

    private static final long SEED_COUNT = 1_000_000_000L;
    private static final long POLL_INTERVAL_NS = 20 * MILLISECOND_NS;

    /** For this long the operator repeats a command that lacks a node. */
    private static final long OPERATOR_TIMEOUT_NS = 8 * SECOND_NS;

    private static final List<FaultType> FAULT_TYPES = List.of(
            FaultType.MATCHER_KILL,
            FaultType.MATCHER_POWER_LOSS,
            FaultType.MATCHER_PAUSE,
            FaultType.MATCHER_ISOLATION,
            FaultType.MATCHER_EMPTY_DISK,
            FaultType.MATCHER_OLD_DISK,
            FaultType.ALL_MATCHERS_POWER_LOSS,
            FaultType.GATEWAY_KILL,
            FaultType.GATEWAY_CUT_FROM_MATCHERS,
            FaultType.PARTITION,
            FaultType.LINK_RESET,
            FaultType.SNAPSHOT);
    private static final List<Predicate<ReportDecoder>> TRIGGER_FILTERS = List.of(
            _ -> true,
            report -> report.tradeId() > 0,
            report -> report.requestType() == RequestType.CANCEL,
            report -> report.requestType() == RequestType.REPLACE,
            report -> report.requestType() != RequestType.NEW_ORDER);

    private final Simulation simulation;
    private final RandomGenerator random;
    private final EngineDefect defect = new EngineDefect();
    private final SimulatedQuarantine nodes;
    private final List<ClusterMember> replicas;
    private final List<FaultType> faultTypes;
    private final List<FailedRequest> markers;
    private FaultInjector injector;
    private boolean isCorrected;

    /** Call it before any node has started. */
    QuarantineSchedule(Simulation simulation) {
        this.simulation = simulation;
        random = new SplittableRandom(Long.rotateLeft(simulation.seed, 38));
        markers = simulation.declaredFaults.quarantinedRequests;
        faultTypes = Draws.drawSubset(random, FAULT_TYPES, random.nextInt(5));
        nodes = new SimulatedQuarantine(simulation, () -> injectFaultSometimes(/* interval= */ 6));
        replicas = nodes.listMembers(simulation.plan.config().listNodes().stream()
                .filter(NodeId::isReplica)
                .toList());
        for (ClusterMember replica : replicas) {
            replica.allowStop(StopCause.FAILED_REQUEST);
            installBuild(replica, /* isCorrected= */ false);
        }
    }

    static boolean isUsedBy(long seed) {
        return seed >= FIRST_SEED && seed < FIRST_SEED + SEED_COUNT;
    }

    void injectFaults() {
        long loadNs = simulation.load.duration().toNanos();
        FaultTimeline timeline = new FaultTimeline(simulation, simulation.simulator.getNowNs() + loadNs);
        injector = new FaultInjector(simulation, timeline, List.of(), random);
        restartFailedReplicas();
        while (!timeline.hasEnded() && !isCorrected) {
            simulation.simulator.runFor(random.nextLong(loadNs / 3));
            injectFaultSometimes(/* interval= */ 2);
            int triggerCount = defect.getTriggerCount();
            defect.armTrigger(Draws.drawValue(random, TRIGGER_FILTERS));
            simulation.simulator.runUntil(() -> defect.getTriggerCount() > triggerCount, loadNs / 3);
            defect.armTrigger(_ -> false);
            if (defect.getTriggerCount() > triggerCount) {
                resolveFailure();
            }
        }
        while (!timeline.hasEnded()) {
            injectFaultSometimes(/* interval= */ 2);
            simulation.simulator.runFor(random.nextLong(loadNs / 4));
        }
        resumeInstruments();
        simulation.report.addCount("refusals of quarantined requests and their retries", defect.getRefusalCount());
    }

    private void resolveFailure() {
        long deadlineNs = simulation.simulator.getNowNs() + OPERATOR_TIMEOUT_NS;
        while (simulation.simulator.getNowNs() < deadlineNs) {
            simulation.simulator.runFor(random.nextLong(400 * MILLISECOND_NS));
            try {
                Optional<FailedRequest> failure = findFailure();
                if (failure.isPresent()) {
                    quarantineRequest(failure.get().entryIndex());
                    return;
                }
            } catch (CommandException e) {
                simulation.report.printTrace(() -> "quarantine: " + e.getMessage());
                if (e.getMessage().contains("Install a corrected build")) {
                    break;
                }
            }
        }
        simulation.report.addCount(REFUSAL_COUNT_NAME, 1);
        isCorrected = true;
        replicas.forEach(this::upgradeReplica);
        completeInterruptedQuarantine();
    }

    /** Also finds the marker of an attempt that has not reached a majority. */
    private Optional<FailedRequest> findFailure() {
        return nodes.queryNodes(simulation.plan.config().listNodes(NodeId.Kind.MATCHER)).values().stream()
                .flatMap(report -> report.requests().stream())
                .filter(request -> markers.stream().noneMatch(request::isSameRequest))
                .findFirst();
    }

    /** The brokers' audit needs their status requests answered. */
    private void resumeInstruments() {
        simulation.cluster.repairAll();
        List<String> symbols = simulation.plan.config().instruments().stream()
                .filter(instrument -> !instrument.halted())
                .map(InstrumentDefinition::symbol)
                .toList();
        SetInstrumentPhaseEncoder command = new SetInstrumentPhaseEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .phase(InstrumentPhase.CONTINUOUS)
                .durationNs(0)
                .symbols(String.join("\t", symbols))
                .reason("");
        MutableBoolean isResumed = new MutableBoolean();
        simulation.cluster.waitUntilLive();
        simulation.cluster.waitUntil("the instruments are resumed", () -> {
            simulation.cluster.findLeader().ifPresent(leader -> {
                SimulatedOperator.resumeTrading(simulation.simulator, leader);
                SimulatedOperator.commitCommand(
                        simulation.simulator,
                        leader,
                        new UnsafeBuffer(command.buffer(), 0, command.limit()),
                        () -> isResumed.set(true));
            });
            simulation.simulator.runFor(POLL_INTERVAL_NS);
            return isResumed.get();
        });
    }

    private void quarantineRequest(long entryIndex) {
        FailedRequest marker = new QuarantineProcedure(simulation.plan.config(), nodes, entryIndex).quarantineRequest();
        simulation.report.printTrace(() -> "the operator has quarantined " + marker);
        simulation.report.addCount(QUARANTINE_COUNT_NAME, 1);
        markers.add(marker);
        if (defect.isCancelTrigger(marker.clOrdId())) {
            simulation.declaredFaults.quarantinedCancels.add(marker);
        }
        if (random.nextBoolean()) {
            // Each of them replays the entry, and some have not yet heard of its marker.
            isCorrected = true;
            replicas.forEach(replica -> installBuild(replica, /* isCorrected= */ true));
            Draws.drawSubset(random, replicas, random.nextInt(replicas.size() + 1))
                    .forEach(this::upgradeReplica);
        }
    }

    /** A proposal blocks its entry under any build, until the command is repeated. */
    private void completeInterruptedQuarantine() {
        simulation.cluster.repairAll();
        simulation.simulator.runFor(SECOND_NS);
        try {
            findFailure().ifPresent(failure -> quarantineRequest(failure.entryIndex()));
        } catch (CommandException e) {
            simulation.report.printTrace(() -> "quarantine: " + e.getMessage());
        }
    }

    private void upgradeReplica(ClusterMember replica) {
        installBuild(replica, /* isCorrected= */ true);
        if (replica.node.isRunning()) {
            replica.node.kill();
            replica.startIfStopped();
        }
    }

    private void installBuild(ClusterMember replica, boolean isCorrected) {
        replica.replicaModifier = stateMachine -> defect.plantDefect(stateMachine, isCorrected);
        if (isCorrected && replica instanceof LearnerMember) {
            // It applies its own log also while it is cut off, and only a corrected build gets past the request.
            replica.allowStop(StopCause.MISSED_QUARANTINE);
        }
    }

    private void injectFaultSometimes(int interval) {
        if (!faultTypes.isEmpty() && random.nextInt(interval) == 0) {
            injector.injectFault(Draws.drawValue(random, faultTypes));
        }
    }

    /** A real process restarts itself. After the other cause, the operator does what the message says. */
    private void restartFailedReplicas() {
        for (ClusterMember replica : replicas) {
            String reason = replica.node.getStopReason().orElse("");
            if (StopCause.MISSED_QUARANTINE.messagePattern.matcher(reason).find()) {
                replica.node.getDisk().wipe();
                replica.startIfStopped();
            } else if (StopCause.FAILED_REQUEST.messagePattern.matcher(reason).find()) {
                replica.startIfStopped();
            }
        }
        simulation.simulator.schedule(random.nextLong(10 * POLL_INTERVAL_NS), this::restartFailedReplicas);
    }
}
