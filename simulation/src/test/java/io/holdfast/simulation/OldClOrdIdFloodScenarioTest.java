package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.matching.history.HistoryConfig;
import org.junit.jupiter.api.Test;

/** One firm repeats the ClOrdIDs of orders that are only on the matchers' disks. The gateway's window holds about 1,000 requests. */
class OldClOrdIdFloodScenarioTest {
    private static final int ORDER_COUNT = 3000;

    /** Coprime to ORDER_COUNT, so that consecutive requests name different blocks. */
    private static final int STRIDE = 7;

    private static final long MAX_READ_TIME_NS = 4 * MILLISECOND_NS;

    private final ManyBrokersVenue venue =
            new ManyBrokersVenue(2, _ -> EngineConfig.forSimulation().withHistory(new HistoryConfig(0, 4, 64, 16, 32)));
    private final ScriptedBroker heavy = venue.brokers.getFirst();
    private final ScriptedBroker light = venue.brokers.getLast();

    @Test
    void delaysEachOrderOfAnotherFirmByLessThanAQuarterOfASecond() {
        assertThat(venue.logOnAll()).isEqualTo(2);
        for (int index = 0; index < ORDER_COUNT; index++) {
            heavy.queueMessage("D", "11=" + index + "|55=SYM0|54=1|38=10|40=2|44=5|59=3");
        }
        heavy.flushOutput();
        venue.simulator.runFor(8 * SECOND_NS);
        assertThat(heavy.listMessages("150=4")).hasSize(ORDER_COUNT);
        venue.cluster.matchers.forEach(
                matcher -> matcher.node.getDisk().setWorkerJitter("history-reader-", MAX_READ_TIME_NS));

        for (int index = 0; index < ORDER_COUNT; index++) {
            heavy.queueMessage("D", "11=" + index * STRIDE % ORDER_COUNT + "|55=SYM0|54=1|38=10|40=2|44=5");
        }
        heavy.flushOutput();

        for (int index = 1; index <= 6; index++) {
            light.sendMessage("D", "11=" + index + "|55=SYM0|54=1|38=10|40=2|44=5");
            venue.simulator.runFor(250 * MILLISECOND_NS);
            assertThat(light.listMessages("150=0")).hasSize(index);
        }
        assertThat(heavy.listMessages("103=6")).isNotEmpty();
    }
}
