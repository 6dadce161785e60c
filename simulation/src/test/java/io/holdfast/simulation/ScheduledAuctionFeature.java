package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ControlDefinitions;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** In half of its seeds the calendar has opening and closing auctions with random ends, and the instruments have static bands. */
final class ScheduledAuctionFeature implements MarketFeature {
    private static final int SCHEDULED_SECONDS = 20;
    private static final int AUCTION_SECONDS = 2;

    private final RandomGenerator random;
    private final boolean isUsed;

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
                        .withControls(new ControlDefinitions(config.controls().firms(), drawCalendar())),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }

    /** An uncross after the brokers' Logout would be missing from their record. */
    @Override
    public void finishCommands(Simulation simulation) {
        if (isUsed) {
            // Orders at the opening and at the close can cross in any later auction.
            long lastEndNs = (SCHEDULED_SECONDS + 1 + AUCTION_SECONDS) * SECOND_NS;
            simulation.simulator.runFor(
                    Math.max(0, lastEndNs - simulation.simulator.getNowNs()) + 2 * AUCTION_SECONDS * SECOND_NS);
        }
    }

    /** Each period starts and ends with an auction, and the venue is closed for a second between two. The last one stays open. */
    private TradingCalendar drawCalendar() {
        long startSecond = SimulatedNode.START_EPOCH_NS / SECOND_NS;
        int day = (int) (startSecond / TradingCalendar.SECONDS_PER_DAY);
        int firstSecond = (int) (startSecond % TradingCalendar.SECONDS_PER_DAY);
        List<TradingCalendar.Period> periods = new ArrayList<>();
        List<TradingCalendar.Auction> auctions = new ArrayList<>();
        int openSecond = 0;
        for (int closeSecond = firstSecond + random.nextInt(3, 6);
                closeSecond < firstSecond + SCHEDULED_SECONDS;
                closeSecond += random.nextInt(6, 9)) {
            periods.add(new TradingCalendar.Period(day, openSecond, closeSecond));
            openSecond = closeSecond + 1;
            auctions.add(
                    new TradingCalendar.Auction(day, closeSecond - AUCTION_SECONDS, closeSecond, random.nextInt(2)));
            auctions.add(new TradingCalendar.Auction(day, openSecond, openSecond + AUCTION_SECONDS, random.nextInt(2)));
        }
        periods.add(new TradingCalendar.Period(day, openSecond, TradingCalendar.SECONDS_PER_DAY));
        return new TradingCalendar(periods, List.of(), auctions);
    }
}
