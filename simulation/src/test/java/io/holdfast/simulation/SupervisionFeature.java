package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.sbe.CancelOrdersEncoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommandResultDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OperatorCommandEncoder;
import io.holdfast.simulation.InstrumentCommands.Effect;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * In half of the seeds the instruments have identifiers, which the brokers then send. In a third, the operator cancels the orders of
 * some symbols and firms, and sends each command several times under one request ID, to whoever leads.
 */
final class SupervisionFeature implements MarketFeature {
    private static final List<String> ISINS = List.of("NO0010096985", "DE0007164600", "GB00B03MLX29");
    private static final int CANCEL_COUNT = 3;
    private static final int ATTEMPT_COUNT = 3;

    /** {@code orderCounts} has those of the successful replies. */
    private record Cancel(String firm, int symbolIndex, long firstSentNs, List<Long> orderCounts) {}

    private final RandomGenerator random;
    private final List<Cancel> cancels = new ArrayList<>();

    SupervisionFeature(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public ClusterPlan configureCluster(ClusterPlan plan) {
        if (random.nextBoolean()) {
            return plan;
        }
        ClusterConfig config = plan.config();
        List<InstrumentDefinition> instruments = config.instruments().stream()
                .map(instrument -> instrument.withIdentifiers(
                        new InstrumentIdentifiers(Draws.drawValue(random, ISINS), "NOK", "XOSL")))
                .toList();
        return new ClusterPlan(
                config.withDefinitions(config.sessions(), instruments),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }

    @Override
    public void scheduleCommands(Simulation simulation) {
        long loadNs = simulation.load.duration().toNanos();
        for (int count = random.nextInt(3) == 0 ? CANCEL_COUNT : 0; count > 0; count--) {
            simulation.simulator.schedule(random.nextLong(loadNs / 2), () -> startCancel(simulation, loadNs / 4));
        }
    }

    @Override
    public void checkRun(Simulation simulation) {
        for (Cancel cancel : cancels) {
            if (Set.copyOf(cancel.orderCounts()).size() > 1) {
                simulation.report.addFailure("the repeats of " + cancel + " have different results");
            }
            if (!cancel.orderCounts().isEmpty()) {
                simulation.report.addCount("confirmed operator cancels", 1);
                simulation.getRecording().sessions().stream()
                        .filter(history -> history.getProfile().firm().equals(cancel.firm()))
                        .forEach(history -> checkSurvivors(simulation, cancel, history));
            }
        }
    }

    /** No order of the load whose acknowledgement preceded the command may be open at the end. */
    private static void checkSurvivors(Simulation simulation, Cancel cancel, SessionHistory history) {
        Set<Integer> openOrders = new HashSet<>();
        Set<Integer> finishedOrders = new HashSet<>();
        Event event = new Event();
        for (int index = 1; index < history.getEventCount(); index++) {
            if (history.getEvent(index, event).getType() != EventType.EXECUTION_REPORT
                    || event.isPendingNotice()
                    || event.getClOrdId() <= 0) {
                continue;
            }
            if (event.getExecType() == Codes.NEW
                    && event.getSymbol() == cancel.symbolIndex()
                    && event.getTimeNs() < cancel.firstSentNs()) {
                openOrders.add(event.getOrderIdHash());
            } else if (event.getLeavesQuantity() == 0) {
                finishedOrders.add(event.getOrderIdHash());
            }
        }
        openOrders.removeAll(finishedOrders);
        if (!openOrders.isEmpty()) {
            simulation.report.addFailure(
                    openOrders.size() + " orders of " + history.getProfile().name() + " have survived " + cancel);
        }
    }

    private void startCancel(Simulation simulation, long maxDelayNs) {
        ClusterConfig config = simulation.plan.config();
        Cancel cancel = new Cancel(
                Draws.drawValue(random, config.sessions()).firm(),
                random.nextInt(config.instruments().size()),
                simulation.getBrokerTimeNs(),
                new ArrayList<>());
        cancels.add(cancel);
        InstrumentCommands.Command declared = simulation.declaredFaults.instrumentCommands.addCommand(
                cancel.firm(), cancel.symbolIndex(), Set.of(Effect.CANCELS_ORDERS), cancel.firstSentNs());
        CancelOrdersEncoder payload = new CancelOrdersEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .firm(cancel.firm())
                .senderCompId("")
                .symbol(config.instruments().get(cancel.symbolIndex()).symbol())
                .reason("simulation");
        OperatorCommandEncoder command = new OperatorCommandEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .requestId(cancels.size())
                .putPayload(payload.buffer(), 0, payload.limit());
        for (int count = 0; count < ATTEMPT_COUNT; count++) {
            simulation.simulator.schedule(
                    random.nextLong(maxDelayNs),
                    () -> simulation
                            .cluster
                            .findLeader()
                            .ifPresent(leader -> SimulatedOperator.sendMessage(
                                    simulation.simulator,
                                    leader,
                                    new UnsafeBuffer(command.buffer(), 0, command.limit()),
                                    reply -> recordReply(
                                            cancel,
                                            reply,
                                            () -> declared.markConfirmed(simulation.getBrokerTimeNs())))));
        }
    }

    private static void recordReply(Cancel cancel, DirectBuffer reply, Runnable onSuccess) {
        CommandResultDecoder result =
                new CommandResultDecoder().wrapAndApplyHeader(reply, 0, new MessageHeaderDecoder());
        if (result.outcome() == CommandOutcome.OK) {
            cancel.orderCounts().add(result.affectedCount());
            onSuccess.run();
        }
    }
}
