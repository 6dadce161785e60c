package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ControlDefinitions;
import io.holdfast.config.FirmDefinition;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.check.VenueRules;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetFirmBlockedEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Gives some seeds a calendar, price bands, firm limits and a use of the kill switch, beside their faults. */
final class ControlsSchedule {
    /** The seeds from this one on have the controls. */
    static final long FIRST_SEED = 1_000_000_000;

    private static final int SCHEDULED_SECONDS = 25;
    private static final long RETRY_INTERVAL_NS = 600 * MILLISECOND_NS;

    private final boolean isUsed;
    private final RandomGenerator random;
    private long blockedNs = Long.MAX_VALUE;

    ControlsSchedule(long seed) {
        isUsed = seed >= FIRST_SEED;
        random = new SplittableRandom(~seed);
    }

    ClusterPlan addControls(ClusterPlan plan) {
        if (!isUsed) {
            return plan;
        }
        ClusterConfig config = plan.config();
        List<SessionDefinition> sessions = config.sessions().stream()
                .map(session ->
                        random.nextBoolean() ? SessionsFile.replaceColumn(session, "status_messages", "true") : session)
                .toList();
        List<InstrumentDefinition> instruments = config.instruments().stream()
                .map(instrument -> instrument.withBand(
                        new PriceBand(Draws.drawValue(random, List.of(15, 30, 80)), 100 * Messages.PRICE_SCALE)))
                .toList();
        List<FirmDefinition> firms = sessions.stream()
                .map(SessionDefinition::firm)
                .distinct()
                .map(firm -> new FirmDefinition(firm, Draws.drawValue(random, List.of(0, 40_000, 400_000))))
                .toList();
        return new ClusterPlan(
                config.withDefinitions(sessions, instruments)
                        .withControls(new ControlDefinitions(firms, drawCalendar())),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }

    /** Called at the start of the load, which also ends both commands' attempts. */
    void scheduleKillSwitch(Simulation simulation) {
        if (!isUsed || random.nextBoolean()) {
            return;
        }
        Simulator simulator = simulation.simulator;
        String firm = simulation.plan.config().sessions().getFirst().firm();
        long loadNs = simulation.load.duration().toNanos();
        long loadEndNs = simulator.getNowNs() + loadNs;
        long blockDelayNs = random.nextLong(loadNs / 2);
        long liftNs = simulator.getNowNs() + blockDelayNs + random.nextLong(loadNs / 3);
        long blockStartNs = simulation.getBrokerTimeNs() + blockDelayNs;
        simulation.declaredFaults.killSwitchesByFirm.put(firm, new Interval(blockStartNs, Long.MAX_VALUE));
        simulator.schedule(blockDelayNs, () -> setBlocked(simulation, firm, true, liftNs));
        simulator.schedule(liftNs - simulator.getNowNs(), () -> {
            if (blockedNs != Long.MAX_VALUE) {
                simulation.declaredFaults.firmBlocks.add(
                        new VenueRules.FirmBlock(firm, blockedNs, simulation.getBrokerTimeNs()));
                simulation.report.addCount("confirmed kill switches", 1);
            }
            setBlocked(simulation, firm, false, loadEndNs);
        });
    }

    /** Both commands are idempotent, so they are repeated until {@code endNs}, or a block until its confirmation. */
    private void setBlocked(Simulation simulation, String firm, boolean isBlocked, long endNs) {
        if (simulation.simulator.getNowNs() >= endNs || (isBlocked && blockedNs != Long.MAX_VALUE)) {
            return;
        }
        SetFirmBlockedEncoder command = new SetFirmBlockedEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .blocked(Messages.toFlag(isBlocked))
                .firm(firm);
        simulation
                .cluster
                .findLeader()
                .ifPresent(leader -> SimulatedOperator.commitCommand(
                        simulation.simulator,
                        leader,
                        new UnsafeBuffer(command.buffer(), 0, command.limit()),
                        () -> blockedNs = Math.min(blockedNs, simulation.getBrokerTimeNs())));
        simulation.simulator.schedule(RETRY_INTERVAL_NS, () -> setBlocked(simulation, firm, isBlocked, endNs));
    }

    /** The venue is closed for single seconds, and open before and after those. */
    private TradingCalendar drawCalendar() {
        long startSecond = SimulatedNode.START_EPOCH_NS / SECOND_NS;
        int day = (int) (startSecond / TradingCalendar.SECONDS_PER_DAY);
        int firstSecond = (int) (startSecond % TradingCalendar.SECONDS_PER_DAY);
        List<TradingCalendar.Period> periods = new ArrayList<>();
        int openSecond = 0;
        for (int second = firstSecond + 1; second < firstSecond + SCHEDULED_SECONDS; second++) {
            if (random.nextInt(4) == 0) {
                periods.add(new TradingCalendar.Period(day, openSecond, second));
                openSecond = second + 1;
            }
        }
        periods.add(new TradingCalendar.Period(day, openSecond, TradingCalendar.SECONDS_PER_DAY));
        return new TradingCalendar(periods, List.of());
    }
}
