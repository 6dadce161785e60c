package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ControlDefinitions;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.check.VenueEvents.CalendarChange;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * In half of its seeds the calendar has opening and closing auctions with random ends, and the instruments have static bands.
 * In half of those the operator replaces the calendar at a random time.
 */
final class ScheduledAuctionFeature implements MarketFeature {
    private static final int SCHEDULED_SECONDS = 20;
    private static final int AUCTION_SECONDS = 2;
    private static final int MAX_CLOSED_SECONDS = 3;
    private static final long RETRY_INTERVAL_NS = SECOND_NS / 4;

    private final RandomGenerator random;
    private final boolean isUsed;
    private boolean isChangePending;

    ScheduledAuctionFeature(RandomGenerator random) {
        this.random = random;
        isUsed = random.nextBoolean();
    }

    @Override
    public ClusterPlan configureCluster(ClusterPlan plan) {
        if (!isUsed) {
            return plan;
        }
        ClusterConfig config = plan.config();
        List<InstrumentDefinition> instruments = config.instruments().stream()
                .map(instrument -> instrument.withBand(
                        new PriceBand(0, 100 * Messages.PRICE_SCALE, Draws.drawValue(random, List.of(5, 15, 40)), 1)))
                .toList();
        return new ClusterPlan(
                config.withDefinitions(config.sessions(), instruments)
                        .withControls(new ControlDefinitions(config.controls().firms(), drawCalendar(1))),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }

    @Override
    public void scheduleCommands(Simulation simulation) {
        if (isUsed && random.nextBoolean()) {
            TradingCalendar calendar = drawCalendar(random.nextInt(1, MAX_CLOSED_SECONDS + 1));
            isChangePending = true;
            simulation.simulator.schedule(
                    random.nextLong(simulation.load.duration().toNanos()),
                    () -> changeCalendar(simulation, calendar, simulation.getBrokerTimeNs()));
        }
    }

    /** An uncross after the brokers' Logout would be missing from their record. */
    @Override
    public void finishCommands(Simulation simulation) {
        if (isUsed) {
            // Orders at the opening and at the close can cross in any later auction.
            int closedSeconds =
                    isChangePending || simulation.declaredFaults.calendarChange != null ? MAX_CLOSED_SECONDS : 1;
            long lastEndNs = (SCHEDULED_SECONDS + closedSeconds + AUCTION_SECONDS) * SECOND_NS;
            simulation.simulator.runFor(
                    Math.max(0, lastEndNs - simulation.simulator.getNowNs()) + 2 * AUCTION_SECONDS * SECOND_NS);
        }
    }

    @Override
    public void checkRun(Simulation simulation) {
        if (isChangePending) {
            throw new AssertionError("the change of the calendar was never confirmed");
        }
    }

    /** The command is idempotent, so it is repeated until its confirmation. */
    private void changeCalendar(Simulation simulation, TradingCalendar calendar, long firstSentNs) {
        if (!isChangePending) {
            return;
        }
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        int length = calendar.encodeCommand(buffer, 0);
        simulation
                .cluster
                .findLeader()
                .ifPresent(leader -> SimulatedOperator.commitCommand(
                        simulation.simulator, leader, new UnsafeBuffer(buffer, 0, length), () -> {
                            if (isChangePending) {
                                isChangePending = false;
                                simulation.declaredFaults.calendarChange = new CalendarChange(
                                        calendar, new Interval(firstSentNs, simulation.getBrokerTimeNs()));
                                simulation.report.addCount("calendar changes", 1);
                            }
                        }));
        simulation.simulator.schedule(RETRY_INTERVAL_NS, () -> changeCalendar(simulation, calendar, firstSentNs));
    }

    /** Each period starts and ends with an auction, and the venue is closed for {@code closedSeconds} between two. The last one stays open. */
    private TradingCalendar drawCalendar(int closedSeconds) {
        long startSecond = SimulatedNode.START_EPOCH_NS / SECOND_NS;
        int day = (int) (startSecond / TradingCalendar.SECONDS_PER_DAY);
        int firstSecond = (int) (startSecond % TradingCalendar.SECONDS_PER_DAY);
        List<TradingCalendar.Period> periods = new ArrayList<>();
        List<TradingCalendar.Auction> auctions = new ArrayList<>();
        int openSecond = 0;
        for (int closeSecond = firstSecond + random.nextInt(3, 6);
                closeSecond < firstSecond + SCHEDULED_SECONDS;
                closeSecond += closedSeconds + random.nextInt(5, 8)) {
            periods.add(new TradingCalendar.Period(day, openSecond, closeSecond));
            openSecond = closeSecond + closedSeconds;
            auctions.add(
                    new TradingCalendar.Auction(day, closeSecond - AUCTION_SECONDS, closeSecond, random.nextInt(2)));
            auctions.add(new TradingCalendar.Auction(day, openSecond, openSecond + AUCTION_SECONDS, random.nextInt(2)));
        }
        periods.add(new TradingCalendar.Period(day, openSecond, TradingCalendar.SECONDS_PER_DAY));
        return new TradingCalendar(periods, List.of(), auctions);
    }
}
