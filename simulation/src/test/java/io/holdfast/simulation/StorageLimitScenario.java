package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.LimitedVenue.BATCH_SIZE;
import static io.holdfast.simulation.LimitedVenue.formatCancel;
import static io.holdfast.simulation.LimitedVenue.formatOrder;
import static io.holdfast.simulation.LimitedVenue.formatReplace;
import static io.holdfast.simulation.LimitedVenue.formatStatus;
import static io.holdfast.simulation.LimitedVenue.sendRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionLimits;
import io.holdfast.platform.simulation.LinkConditions;
import java.util.List;
import java.util.function.IntFunction;

/** One firm fills a disk budget, and another holds almost nothing. The tests are in several classes, which run in parallel. */
abstract class StorageLimitScenario {
    static final long DISK_BUDGET_BYTES = 200 << 20;
    static final int REFUSAL_COUNT = 10_500;
    static final int LIVE_ORDER_COUNT = 3000;
    static final String LONG_PARTIES = "|453=30" + ("|448=" + "P".repeat(20) + "|447=D|452=1").repeat(30);

    final LimitedVenue venue = new LimitedVenue(0, DISK_BUDGET_BYTES, SessionLimits.NONE);
    final ScriptedBroker heavy = venue.logOn(0);
    private int lastId;

    /** Fills 3 more of A0, and returns the answer to a replace to that CumQty which the gateway reads before the fill's report. */
    String exchangeReplaceAcrossFill() {
        ScriptedBroker seller = venue.logOn(3, 1);
        venue.cluster.matchers.forEach(matcher -> venue.simulator
                .getNetwork()
                .setLinkConditions(
                        matcher.node,
                        venue.cluster.gateways.getFirst().node,
                        LinkConditions.IDEAL.withDelayNs(20 * MILLISECOND_NS)));
        seller.sendMessage("D", "11=CROSSING|55=SYM0|54=2|38=3|40=2|44=5");
        venue.simulator.runFor(10 * MILLISECOND_NS);
        assertThat(heavy.listMessages("150=F")).isEmpty();
        sendRequests(heavy, 1, _ -> formatReplace("END", "A0").replace("38=20", "38=7"));
        return venue.receiveMessages(heavy, 2).getLast();
    }

    List<String> exchangeInTime(int requestCount, IntFunction<String> formatRequest) {
        long startNs = venue.simulator.getNowNs();
        sendRequests(heavy, requestCount, formatRequest);
        List<String> responses = venue.receiveMessages(heavy, requestCount);
        assertThat(venue.simulator.getNowNs() - startNs).isLessThan(2 * SECOND_NS);
        assertThat(responses.size()).isEqualTo(requestCount);
        return responses;
    }

    void floodUntilRestricted() {
        while (!isRestricted()) {
            venue.exchangeMessages(heavy, BATCH_SIZE, _ -> venue.formatLongRefusedOrder());
        }
        venue.exchangeMessages(heavy, REFUSAL_COUNT, _ -> formatStatus("UNKNOWN"));
    }

    /** Reaches 85% of the budget with refused cancels and replaces of the live order A0. */
    void floodWithRefusals() {
        floodWithRefusals(index -> index % 2 == 0
                ? formatCancel(allocateId(), "A0").replace("54=1", "54=2")
                : formatReplace(allocateId(), "A0"));
    }

    void floodWithRefusals(IntFunction<String> formatRequest) {
        floodUntilRestricted();
        do {
            exchangeInTime(BATCH_SIZE, index -> venue.addRoutingField(formatRequest.apply(index)));
            venue.simulator.runFor(50 * MILLISECOND_NS);
        } while (venue.getLeaderDiskUsageBytes() < DISK_BUDGET_BYTES * 85 / 100);
    }

    /** Reaches 85% of the budget, and sends cancels whose own fields take 2% of the budget. The order A0 stays open. */
    void floodWithLongCancels() {
        venue.exchangeMessages(heavy, 15_000, index -> formatOrder("A" + index));
        floodWithRefusals();
        venue.exchangeMessages(heavy, 3000, index -> formatCancel(allocateId(), "A" + (index + 1)) + LONG_PARTIES);
    }

    void fillOrderPartlyAndFlood() {
        fillOrderPartly();
        floodWithRefusals();
    }

    void fillOrderPartly() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        venue.exchangeMessage(venue.logOn(1), "D|11=SELL|55=SYM0|54=2|38=4|40=2|44=5");
        venue.receiveMessages(heavy, 1);
    }

    void assertOtherFirmTrades() {
        venue.simulator.runFor(SECOND_NS);
        assertThat(venue.exchangeMessage(venue.logOn(1), formatOrder("B"))).contains("|150=0|");
    }

    boolean isRestricted() {
        return venue.getLeaderGauge("restricted_sessions") > 0;
    }

    String allocateId() {
        return "ID" + ++lastId;
    }
}
