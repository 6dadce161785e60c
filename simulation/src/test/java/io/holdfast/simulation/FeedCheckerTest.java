package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.MatcherSettings;
import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.check.ViolationKind;
import io.holdfast.loadgen.feed.FeedRecording;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.marketdata.client.RestingOrder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Changes the record of a correct run, to show that the checker would notice wrong market data. */
class FeedCheckerTest {
    private static Simulation simulation;
    private static FeedRecording feeds;

    @BeforeAll
    static void runWithoutFaults() {
        ClusterConfig config = ClusterPlan.createConfig(3, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                .withDefinitions(
                        IntStream.range(0, 4)
                                .mapToObj(ClusterPlan::createSession)
                                .toList(),
                        ClusterPlan.createInstruments(2));
        ClusterPlan plan = SimulatedLearners.addLearners(
                new ClusterPlan(config, Simulator.Options.DEFAULT, MatcherOptions.createForWarmUp(), 256));
        simulation = new Simulation(
                1,
                plan,
                LoadOptions.builder(plan.createVenue())
                        .setRate(500)
                        .setWarmUp(Duration.ZERO)
                        .setDuration(Duration.ofSeconds(2))
                        .setRestingOrderCount(50)
                        .build(),
                false);
        simulation.runWithFaults(() -> {});
        assertThat(simulation.report.getFailures()).isEmpty();
        feeds = simulation.feedRecording;
    }

    @Test
    void reportsMissingOrder() {
        List<RestingOrder> orders = feeds.orders().subList(1, feeds.orders().size());

        assertThat(findViolations(feeds.instruments(), orders, feeds.checksums(), List.of()))
                .containsExactly(ViolationKind.FEED_BOOK_MISMATCH);
    }

    @Test
    void reportsOrderThatNoBrokerHas() {
        List<RestingOrder> orders = new ArrayList<>(feeds.orders());
        orders.add(new RestingOrder(Long.MAX_VALUE, "SYM0", Side.BUY, 1, 1));

        assertThat(findViolations(feeds.instruments(), orders, feeds.checksums(), List.of()))
                .containsExactly(ViolationKind.FEED_BOOK_MISMATCH);
    }

    @Test
    void reportsWrongLevels() {
        List<FeedRecording.Levels> levels =
                List.of(new FeedRecording.Levels("subscriber", "SYM0", Side.BUY, Map.of(1L, 1L)));

        assertThat(findViolations(feeds.instruments(), feeds.orders(), feeds.checksums(), levels))
                .containsExactly(ViolationKind.FEED_BOOK_MISMATCH);
    }

    @Test
    void reportsDifferentBytesUnderOneNumber() {
        Map<FeedPosition, Long> checksums = new HashMap<>(feeds.checksums().getLast());
        checksums.replaceAll((_, checksum) -> checksum + 1);

        assertThat(findViolations(
                        feeds.instruments(),
                        feeds.orders(),
                        List.of(feeds.checksums().getFirst(), checksums),
                        feeds.levels()))
                .containsExactly(ViolationKind.FEEDS_DIFFER);
    }

    /** The brokers record prices in ticks. */
    @Test
    void reportsTradesAtOtherPrices() {
        List<InstrumentDefinition> instruments = feeds.instruments().stream()
                .map(instrument -> new InstrumentDefinition(instrument.symbol(), 2 * instrument.tickSize(), 1))
                .toList();

        assertThat(findViolations(instruments, feeds.orders(), feeds.checksums(), feeds.levels()))
                .contains(ViolationKind.FEED_TRADE_MISMATCH);
    }

    private static Set<ViolationKind> findViolations(
            List<InstrumentDefinition> instruments,
            List<RestingOrder> orders,
            List<Map<FeedPosition, Long>> checksums,
            List<FeedRecording.Levels> levels) {
        FeedRecording changed = new FeedRecording(
                instruments, feeds.subscribers(), orders, feeds.lateRemovals(), checksums, levels, feeds.fixDepth());
        return HistoryChecker.checkRecordings(List.of(simulation.getRecording()), CheckOptions.DEFAULT, changed)
                .violationCounts()
                .keySet();
    }
}
