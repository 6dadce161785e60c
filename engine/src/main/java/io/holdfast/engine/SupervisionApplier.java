package io.holdfast.engine;

import io.holdfast.engine.matching.AuctionSchedule;
import io.holdfast.engine.matching.Auctions;
import io.holdfast.engine.matching.OperatorCancel;
import io.holdfast.engine.matching.OrderFilter;
import io.holdfast.engine.matching.Supervision;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CancelOrdersDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.IndicateAuctionsDecoder;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.SetInstrumentPhaseDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies the commands on phases, auctions and open orders in resumable steps, between which no other command runs and no snapshot starts. */
final class SupervisionApplier {
    // What counts against the step budget, in orders.
    private static final int OPERATIONS_PER_INSTRUMENT = 8;
    private static final int OPERATIONS_PER_CANCEL_STEP = 256;
    private static final int OPERATIONS_PER_AUCTION_STEP = 16;

    private static final int VISITS_PER_CANCEL_STEP = 1024;
    private static final long MAX_AUCTION_DURATION_NS = TimeUnit.DAYS.toNanos(1);

    /** The history names this many symbols of each previous phase. */
    private static final int MAX_NAMED_SYMBOL_COUNT = 20;

    private final EngineState state;
    private final Supervision supervision;
    private final Auctions auctions;
    private final StepBudget budget;
    private final CommandEffect effect;

    // Progress in the unfinished command.
    private final Queue<Instrument> pendingInstruments = new ArrayDeque<>();
    private final Map<InstrumentPhase, List<Instrument>> instrumentsByPreviousPhase =
            new EnumMap<>(InstrumentPhase.class);
    private @Nullable OperatorCancel cancel;

    SupervisionApplier(EngineState state, StepBudget budget, CommandEffect effect) {
        this.state = state;
        this.supervision = state.matching.getSupervision();
        this.auctions = state.matching.getAuctions();
        this.budget = budget;
        this.effect = effect;
    }

    /** Returns null if the command is unfinished and must be passed again. */
    @Nullable
    CommandOutcome setPhase(SetInstrumentPhaseDecoder command, long timestampNs) {
        Optional<InstrumentPhase> phase = Arrays.stream(InstrumentPhase.values())
                .filter(value -> value != InstrumentPhase.NULL_VAL && value.value() == command.phaseRaw())
                .findFirst();
        if (phase.isEmpty() || command.durationNs() > MAX_AUCTION_DURATION_NS) {
            return CommandOutcome.INVALID;
        }
        if (pendingInstruments.isEmpty() && !tryQueueInstruments(command.symbols())) {
            return CommandOutcome.NOT_FOUND;
        }
        while (!pendingInstruments.isEmpty()) {
            Instrument instrument = pendingInstruments.remove();
            instrumentsByPreviousPhase
                    .computeIfAbsent(auctions.getPhase(instrument.index()), _ -> new ArrayList<>())
                    .add(instrument);
            auctions.setPhase(instrument.index(), phase.get(), timestampNs, command.durationNs());
            budget.chargeOperations(OPERATIONS_PER_INSTRUMENT);
            if (budget.isExhausted() && !pendingInstruments.isEmpty()) {
                return null;
            }
        }
        recordPhaseChanges(phase.get());
        return CommandOutcome.OK;
    }

    /** Returns null if the command is unfinished and must be passed again. */
    @Nullable
    CommandOutcome cancelOrders(CancelOrdersDecoder command, long timestampNs) {
        OperatorCancel runningCancel = cancel;
        if (runningCancel == null) {
            OrderFilter filter = SupervisionQueries.resolveFilter(
                    state, command.firm(), command.senderCompId(), command.symbol(), command.orderId());
            if (filter == null) {
                return CommandOutcome.NOT_FOUND;
            }
            if (filter.equals(OrderFilter.ALL_ORDERS)) {
                return CommandOutcome.INVALID;
            }
            runningCancel = supervision.startCancel(filter, timestampNs);
        }
        while (!runningCancel.runStep(VISITS_PER_CANCEL_STEP)) {
            budget.chargeOperations(OPERATIONS_PER_CANCEL_STEP);
            if (budget.isExhausted()) {
                cancel = runningCancel;
                return null;
            }
        }
        cancel = null;
        long orderCount = runningCancel.getOrderCount();
        effect.setResult(orderCount, orderCount + (orderCount == 1 ? " order" : " orders") + ": open -> cancelled");
        return CommandOutcome.OK;
    }

    /** Returns false if the command is unfinished and must be passed again. */
    boolean uncrossAuctions(long timestampNs) {
        return runAuctionSteps(() -> auctions.runUncrossStep(timestampNs));
    }

    /** Returns false if the command is unfinished and must be passed again. */
    boolean indicateAuctions(IndicateAuctionsDecoder command) {
        return runAuctionSteps(() -> auctions.runIndicationStep(command.firstIndex(), command.indexCount()));
    }

    /** Must return true before anything changes an instrument or its orders, because the trades of a paused uncross precede that. */
    boolean completePausedUncross(long timestampNs) {
        return !auctions.hasIncompleteUncross() || runAuctionSteps(() -> auctions.runCompletionStep(timestampNs));
    }

    /** Returns false if the pass of the {@link AuctionSchedule} is unfinished. */
    boolean runSchedulePass(long timestampNs) {
        AuctionSchedule schedule = state.matching.getAuctionSchedule();
        if (schedule.isInPass() && !completePausedUncross(timestampNs)) {
            return false;
        }
        while (schedule.isInPass()) {
            schedule.runPassStep();
            budget.chargeOperations(OPERATIONS_PER_INSTRUMENT);
            if (budget.isExhausted()) {
                break;
            }
        }
        return !schedule.isInPass();
    }

    private boolean runAuctionSteps(BooleanSupplier runStep) {
        while (!runStep.getAsBoolean()) {
            budget.chargeOperations(OPERATIONS_PER_AUCTION_STEP);
            if (budget.isExhausted()) {
                return false;
            }
        }
        return true;
    }

    /** Queues none if one is unknown. */
    private boolean tryQueueInstruments(String symbols) {
        if (symbols.isEmpty()) {
            boolean skipsDelisted = state.version.isAtLeast(ClusterVersion.V6);
            supervision.listInstruments().stream()
                    .filter(instrument -> !(skipsDelisted && instrument.isDelisted()))
                    .forEach(pendingInstruments::add);
            return true;
        }
        for (String symbol : new LinkedHashSet<>(List.of(symbols.split(Messages.SYMBOL_SEPARATOR, -1)))) {
            Instrument instrument = supervision.findInstrument(symbol);
            if (instrument == null) {
                pendingInstruments.clear();
                return false;
            }
            pendingInstruments.add(instrument);
        }
        return true;
    }

    private void recordPhaseChanges(InstrumentPhase phase) {
        instrumentsByPreviousPhase.remove(phase);
        StringJoiner changes = new StringJoiner("; ").setEmptyValue("none");
        instrumentsByPreviousPhase.forEach((previousPhase, instruments) -> changes.add(
                formatSymbols(instruments) + ": " + (previousPhase + " -> " + phase).toLowerCase(Locale.ROOT)));
        effect.setResult(
                instrumentsByPreviousPhase.values().stream()
                        .mapToLong(List::size)
                        .sum(),
                changes.toString());
        instrumentsByPreviousPhase.clear();
    }

    private static String formatSymbols(List<Instrument> instruments) {
        int unnamedCount = instruments.size() - MAX_NAMED_SYMBOL_COUNT;
        return instruments.stream()
                .limit(MAX_NAMED_SYMBOL_COUNT)
                .map(instrument -> instrument.symbol().toString())
                .collect(Collectors.joining(" ", "", unnamedCount > 0 ? " and " + unnamedCount + " more" : ""));
    }
}
