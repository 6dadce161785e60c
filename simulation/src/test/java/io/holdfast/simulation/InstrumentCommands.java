package io.holdfast.simulation;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** The operator's commands on instruments in one run, and when each may have entered the log, on the brokers' clock. */
final class InstrumentCommands {
    static final int ALL_SYMBOLS = -1;
    static final String ALL_FIRMS = "";

    enum Effect {
        CANCELS_ORDERS,
        HALTS,
        LIFTS_HALT,
        SETS_AUCTION_END,
        CLEARS_AUCTION_END
    }

    static final class Command {
        private final String firm;
        private final int symbolIndex;
        private final Set<Effect> effects;
        private final long sentNs;
        private long confirmedNs = Long.MAX_VALUE;

        private Command(String firm, int symbolIndex, Set<Effect> effects, long sentNs) {
            this.firm = firm;
            this.symbolIndex = symbolIndex;
            this.effects = effects;
            this.sentNs = sentNs;
        }

        void markConfirmed(long nowNs) {
            confirmedNs = Math.min(confirmedNs, nowNs);
        }
    }

    private final List<Command> commands = new ArrayList<>();

    /** Sends {@code payload} to the leader, if there is one, and records it. */
    static void commitCommand(
            Simulation simulation, int symbolIndex, Set<Effect> effects, DirectBuffer payload, Runnable onSuccess) {
        simulation.cluster.findLeader().ifPresent(leader -> {
            Command command = simulation.declaredFaults.instrumentCommands.addCommand(
                    ALL_FIRMS, symbolIndex, effects, simulation.getBrokerTimeNs());
            SimulatedOperator.commitCommand(simulation.simulator, leader, payload, () -> {
                command.markConfirmed(simulation.getBrokerTimeNs());
                onSuccess.run();
            });
        });
    }

    Command addCommand(String firm, int symbolIndex, Set<Effect> effects, long sentNs) {
        commands.add(new Command(firm, symbolIndex, effects, sentNs));
        return commands.getLast();
    }

    boolean mayCancelOrders(String firm, int symbolIndex, Interval interval) {
        return selectCommands(symbolIndex, Effect.CANCELS_ORDERS)
                .anyMatch(command -> (command.firm.equals(ALL_FIRMS) || command.firm.equals(firm))
                        && interval.overlaps(new Interval(command.sentNs, command.confirmedNs)));
    }

    /** Tells whether a command with {@code effect} may precede the end of {@code interval}, with no {@code opposite} surely between it and the start. */
    boolean mayBeInForce(int symbolIndex, Effect effect, Effect opposite, Interval interval) {
        return selectCommands(symbolIndex, effect)
                .anyMatch(command -> command.sentNs <= interval.endNs()
                        && selectCommands(symbolIndex, opposite)
                                .noneMatch(later ->
                                        later.sentNs > command.confirmedNs && later.confirmedNs < interval.startNs()));
    }

    boolean isInForce(int symbolIndex, Effect effect, Effect opposite, Interval interval) {
        return selectCommands(symbolIndex, effect).anyMatch(command -> command.confirmedNs < interval.startNs())
                && !mayBeInForce(symbolIndex, /* effect= */ opposite, /* opposite= */ effect, interval);
    }

    private Stream<Command> selectCommands(int symbolIndex, Effect effect) {
        return commands.stream()
                .filter(command -> command.effects.contains(effect)
                        && (command.symbolIndex == ALL_SYMBOLS || command.symbolIndex == symbolIndex));
    }
}
