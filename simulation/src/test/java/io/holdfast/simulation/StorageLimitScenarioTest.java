package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.LimitedVenue.BATCH_SIZE;
import static io.holdfast.simulation.LimitedVenue.formatCancel;
import static io.holdfast.simulation.LimitedVenue.formatOrder;
import static io.holdfast.simulation.LimitedVenue.formatReplace;
import static io.holdfast.simulation.LimitedVenue.sendRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionLimits;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which firm a storage budget restricts, and what it keeps room for. */
class StorageLimitScenarioTest extends StorageLimitScenario {
    @Test
    void endsMassStatusAnswersOnceTheirFirmIsRestricted() {
        venue.exchangeMessages(heavy, 50_000, index -> venue.addRoutingField(formatOrder("A" + index)));
        assertThat(isRestricted()).isFalse();

        sendRequests(heavy, 5, index -> "AF|584=R" + index + "|585=7");
        List<String> lastReports = new ArrayList<>();
        while (lastReports.size() < 5) {
            venue.receiveMessages(heavy, 1).stream()
                    .filter(message -> message.contains("|912=Y|"))
                    .forEach(lastReports::add);
        }

        assertThat(lastReports.getLast()).contains("|37=NONE|", "storage limit");
        assertOtherFirmTrades();
    }

    @ParameterizedTest
    @CsvSource({"true, false, false, 40", "false, true, false, 60", "false, false, true, 35", "false, true, true, 70"})
    void hasRoomForTheCancelsOfARestrictedFirm(
            boolean hasOrderParties, boolean hasCancelParties, boolean isOutage, int maxStorePercent) {
        int orderCount = 0;
        while (!isRestricted() && (!hasCancelParties || orderCount < 150_000)) {
            int firstIndex = orderCount;
            venue.exchangeMessages(
                    heavy,
                    BATCH_SIZE,
                    index -> formatOrder("A" + (firstIndex + index)) + (hasOrderParties ? LONG_PARTIES : ""));
            orderCount += BATCH_SIZE;
        }

        if (isOutage) {
            venue.cluster.matchers.subList(1, 3).forEach(matcher -> matcher.node.pause());
            venue.simulator.runFor(11 * SECOND_NS);
        }

        for (int count = 0; count < orderCount; count += 10 * BATCH_SIZE) {
            int firstIndex = count;
            int cancelCount = Math.min(10 * BATCH_SIZE, orderCount - count);
            sendRequests(
                    heavy,
                    cancelCount,
                    index -> formatCancel("C" + (firstIndex + index), "A" + (firstIndex + index))
                            + (hasCancelParties ? LONG_PARTIES : ""));
            List<String> responses = venue.receiveMessages(heavy, cancelCount);
            if (hasCancelParties) {
                assertThat(responses.stream()
                                .filter(response -> !response.contains(isOutage ? "|150=6|" : "|150=4|")
                                        || !response.contains(LONG_PARTIES))
                                .limit(1))
                        .isEmpty();
            }
        }
        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();

        venue.cluster.waitUntil(
                "the cancels are applied",
                () -> venue.cluster.matchers.getFirst().getGauge("resting_orders") == 0);
        venue.simulator.runFor(SECOND_NS);
        assertThat(venue.getLeaderGauge("report_store_bytes")).isLessThan(DISK_BUDGET_BYTES * maxStorePercent / 100);
        assertThat(venue.getLeaderGauge("disk_required_bytes")).isLessThan(DISK_BUDGET_BYTES);
        assertOtherFirmTrades();
    }

    @Test
    void hasRoomForBothReportsOfEachFillOfASweep() {
        List<ScriptedBroker> makers = List.of(heavy, venue.logOn(1));
        // The taker's firm holds 7 of 15 parts, so only the other one is restricted.
        for (int batch = 0; !isRestricted(); batch++) {
            venue.exchangeMessages(
                    makers.get(batch % 15 % 2),
                    100,
                    _ -> venue.addRoutingField(formatOrder(allocateId())) + LONG_PARTIES);
        }

        sendRequests(
                venue.logOn(3),
                1,
                _ -> venue.addRoutingField("D|11=SWEEP|55=SYM0|54=2|38=1000000|40=2|44=5|59=3") + LONG_PARTIES);

        venue.cluster.waitUntil("the sweep", () -> venue.getLeaderGauge("resting_orders") == 0);
        venue.simulator.runFor(SECOND_NS);
        // The rest is for the log and two images.
        assertThat(venue.getLeaderGauge("report_store_bytes")).isLessThan(DISK_BUDGET_BYTES * 80 / 100);
    }

    @Test
    void lowersAMemoryBudgetToWhatTheHandlesOfTheClOrdIdsCanAddress() {
        LimitedVenue large = new LimitedVenue(64L << 30, 0, SessionLimits.NONE);

        assertThat(large.cluster.findLeader().orElseThrow().getGauge("budget_bytes", "memory"))
                .isBetween(15L << 30, 17L << 30);
    }

    @Test
    void restrictsTheFirmWhoseReplacesFillTheMemory() {
        LimitedVenue small = new LimitedVenue(24 << 20, 0, SessionLimits.NONE);
        ScriptedBroker replacing = small.logOn(0);
        ScriptedBroker other = small.logOn(1);
        small.exchangeMessages(other, 50_000, index -> formatOrder("A" + index));
        small.exchangeMessages(replacing, 15_000, index -> formatOrder("A" + index));
        String parties = "|453=30" + "|448=%1$020d|447=D|452=1".repeat(30);

        for (int count = 0; small.getLeaderGauge("restricted_sessions") == 0; count += 100) {
            assertThat(count).as("replaces").isLessThan(15_000);
            int firstIndex = count;
            small.exchangeMessages(
                    replacing, 100, index -> (formatReplace("R%1$d", "A%1$d") + parties).formatted(firstIndex + index));
            small.simulator.runFor(100 * MILLISECOND_NS);
        }

        assertThat(small.exchangeMessage(other, formatOrder("B"))).contains("|150=0|");
        assertThat(small.exchangeMessage(replacing, formatOrder("B"))).contains("storage limit");
    }

    @Test
    void restrictsAFloodingFirmBeforeOneWhoseCancelsStillFit() {
        ScriptedBroker other = venue.logOn(1);
        venue.exchangeMessages(other, 50_000, index -> formatOrder("A" + index));

        floodUntilRestricted();

        assertThat(venue.exchangeMessage(other, formatOrder("B"))).contains("|150=0|");
        assertThat(venue.exchangeMessage(heavy, formatOrder("B"))).contains("storage limit");
    }

    @Test
    void restrictsNoOtherFirmWhileAPurgeIsCompacted() {
        ScriptedBroker other = venue.logOn(1);
        venue.exchangeMessages(other, 30_000, index -> formatOrder("A" + index));
        floodUntilRestricted();
        venue.simulator.runFor(SECOND_NS);
        venue.logOut(heavy);
        venue.disableFirm("F0");
        long storeBytes = venue.getLeaderGauge("report_store_bytes");
        venue.cluster.matchers.forEach(
                matcher -> matcher.node.getDisk().getFaults().hangOperations("state/compacted"));

        PurgeFirmReportsEncoder purge = new PurgeFirmReportsEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .firm("F0");
        venue.commitCommand(new UnsafeBuffer(purge.buffer(), 0, purge.limit()));

        for (int count = 0; count < 20; count++) {
            assertThat(venue.exchangeMessage(other, formatOrder(allocateId()))).contains("|150=0|");
            venue.simulator.runFor(50 * MILLISECOND_NS);
        }
        venue.cluster.repairAll();
        venue.cluster.waitUntil("the compaction", () -> venue.getLeaderGauge("report_store_bytes") < storeBytes / 2);
    }
}
