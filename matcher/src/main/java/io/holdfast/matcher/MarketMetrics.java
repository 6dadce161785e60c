package io.holdfast.matcher;

import io.holdfast.config.Metrics;
import io.holdfast.engine.Engine;
import io.holdfast.engine.matching.order.Instrument;
import java.util.Arrays;
import java.util.List;

/** The trades, the instruments' phases and the drop copies, as the engine's state shows them. */
final class MarketMetrics {
    /** Bounds the engine's time for one sample. A pass over 50,000 instruments takes 5 s. */
    private static final int INSTRUMENTS_PER_SAMPLE = 1000;

    private static final List<String> PHASES = List.of("continuous", "auction", "halted");

    private final Engine engine;
    private final Metrics.Counter tradeCount;
    private final List<Metrics.Gauge> phaseGauges;
    private final Metrics.Gauge disconnectedDropCopies;
    private final long[] phaseCounts = new long[PHASES.size()];
    private int lastInstrumentIndex;
    private long lastTradeId;
    private long dataLossTimeNs;

    MarketMetrics(Metrics metrics, Engine engine) {
        this.engine = engine;
        tradeCount = metrics.addCounter("trades", "Trades executed.");
        phaseGauges = PHASES.stream()
                .map(phase -> metrics.addGauge("instruments", "Instruments in a trading phase.", "phase", phase))
                .toList();
        disconnectedDropCopies =
                metrics.addGauge("disconnected_drop_copies", "Enabled drop copy sessions that are not logged on.");
    }

    void updateMetrics() {
        countTrades();
        countPhases();
        disconnectedDropCopies.setValue(engine.getSessions().countDisconnectedDropCopies());
    }

    /** Trade IDs are consecutive, except that a forced recovery skips some. */
    private void countTrades() {
        long tradeId = engine.getSupervision().getLastTradeId();
        long latestDataLossTimeNs = engine.getVenue().getLatestDataLossTimeNs();
        if (latestDataLossTimeNs == dataLossTimeNs) {
            tradeCount.add(Math.max(0, tradeId - lastTradeId));
        }
        lastTradeId = tradeId;
        dataLossTimeNs = latestDataLossTimeNs;
    }

    private void countPhases() {
        int highestIndex = engine.getSupervision().getHighestInstrumentIndex();
        int endIndex = Math.min(highestIndex, lastInstrumentIndex + INSTRUMENTS_PER_SAMPLE);
        while (lastInstrumentIndex < endIndex) {
            Instrument instrument = engine.getSupervision().findInstrument(++lastInstrumentIndex);
            if (instrument != null && !instrument.isDelisted()) {
                phaseCounts[instrument.halted() ? 2 : instrument.isInAuction() ? 1 : 0]++;
            }
        }
        if (endIndex == highestIndex) {
            for (int phase = 0; phase < phaseCounts.length; phase++) {
                phaseGauges.get(phase).setValue(phaseCounts[phase]);
            }
            Arrays.fill(phaseCounts, 0);
            lastInstrumentIndex = 0;
        }
    }
}
