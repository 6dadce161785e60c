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
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One firm fills a disk budget, and another holds almost nothing. */
class StorageLimitScenarioTest {
    private static final long DISK_BUDGET_BYTES = 200 << 20;
    private static final int REFUSAL_COUNT = 10_500;
    private static final int LIVE_ORDER_COUNT = 3000;
    private static final String LONG_PARTIES = "|453=30" + ("|448=" + "P".repeat(20) + "|447=D|452=1").repeat(30);

    private final LimitedVenue venue = new LimitedVenue(0, DISK_BUDGET_BYTES, SessionLimits.NONE);
    private final ScriptedBroker heavy = venue.logOn(0);
    private int lastId;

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

    @Test
    void answersEveryStatusRequestBetweenCancels() {
        venue.exchangeMessages(heavy, LIVE_ORDER_COUNT, index -> formatOrder("A" + index));
        floodUntilRestricted();

        sendRequests(
                heavy,
                2 * LIVE_ORDER_COUNT,
                index -> index % 2 == 0
                        ? venue.addRoutingField(formatStatus("A" + index / 2))
                        : formatCancel(allocateId(), "A" + index / 2));

        assertThat(venue.receiveMessages(heavy, 2 * LIVE_ORDER_COUNT).stream()
                        .filter(response -> !response.contains("|35=8|"))
                        .limit(1))
                .isEmpty();
    }

    @Test
    void losesNoAnswerWithItsLeader() {
        venue.exchangeMessages(heavy, BATCH_SIZE, index -> formatOrder("A" + index));
        floodUntilRestricted();
        MatcherMember leader = venue.cluster.findLeader().orElseThrow();
        venue.simulator
                .getNetwork()
                .setLinkConditions(
                        leader.node,
                        venue.cluster.gateways.getFirst().node,
                        LinkConditions.IDEAL.withDelayNs(10 * SECOND_NS));

        sendRequests(
                heavy,
                BATCH_SIZE,
                index -> index % 10 == 5 ? formatCancel("C" + index, "A" + index) : formatStatus("A" + index));
        venue.simulator.runFor(10 * MILLISECOND_NS);
        leader.node.powerOff();

        List<String> responses = venue.receiveMessages(heavy, BATCH_SIZE);
        for (int index = 0; index < BATCH_SIZE; index++) {
            assertThat(responses.get(index)).contains("|35=8|", "=A" + index + "|");
        }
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
    void resendsEveryAnswerOfARestrictedFirm() {
        floodUntilRestricted();
        String seqNum = venue.exchangeMessage(heavy, formatStatus("LAST")).replaceFirst(".*\\|34=(\\d+)\\|.*", "$1");

        String resend = venue.exchangeMessage(heavy, "2|7=" + seqNum + "|16=" + seqNum);

        assertThat(resend).contains("|11=LAST|");
    }

    @Test
    void recoversTheAnswerOfARestrictedFirmAfterADisconnect() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        floodWithRefusals();
        venue.cluster.matchers.subList(1, 3).forEach(matcher -> matcher.node.pause());
        sendRequests(heavy, 2, List.of(formatCancel("C0", "UNKNOWN"), formatCancel("C1", "A0"))::get);
        assertThat(venue.receiveMessages(heavy, 2)).allMatch(response -> response.contains("|150=6|"));
        heavy.disconnect();
        venue.simulator.runFor(SECOND_NS);
        venue.cluster.repairAll();
        venue.cluster.waitUntil(
                "the held cancels are applied",
                () -> venue.cluster.matchers.getFirst().getGauge("resting_orders") == 0);

        heavy.logOn(/* isReset= */ true);
        venue.simulator.runFor(SECOND_NS);

        List<String> outcomes = venue.receiveMessages(heavy, 1);
        assertThat(outcomes).anyMatch(outcome -> outcome.contains("|150=4|") && outcome.contains("|11=C1|"));
        assertThat(outcomes).anyMatch(outcome -> outcome.contains("|35=9|") && outcome.contains("|11=C0|"));
    }

    @Test
    void resolvesTheClOrdIdOfEveryRefusedReplaceOfARestrictedFirm() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        floodWithRefusals();
        assertThat(venue.exchangeMessages(heavy, BATCH_SIZE, index -> formatReplace("R" + index, "A0")))
                .allMatch(response -> response.contains("|35=9|"));
        assertThat(venue.exchangeMessages(heavy, BATCH_SIZE, index -> formatStatus("R" + index)))
                .allMatch(response -> response.contains("|37=1|"));

        String outcome = venue.exchangeMessage(heavy, formatCancel("C0", "R0"));

        assertThat(outcome).contains("|150=4|");
    }

    @ParameterizedTest
    @CsvSource({"R0, false", "R0, true", "C0, false", "C0, true"})
    void cancelsAnOrderInAnOutageThroughAnEarlierRefusal(String origClOrdId, boolean movesToBackup) {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        floodWithRefusals();
        List<String> requests = List.of(
                formatReplace("R0", "A0"), formatCancel("C0", "R0").replace("54=1", "54=2"), formatReplace("R1", "C0"));
        assertThat(venue.exchangeMessages(heavy, requests.size(), requests::get))
                .allSatisfy(response -> assertThat(response).contains("|35=9|", "|37=1|"));
        if (movesToBackup) {
            venue.logOut(heavy);
        }
        ScriptedBroker broker = movesToBackup ? venue.logOn(0, 1) : heavy;
        venue.cluster.matchers.forEach(matcher -> matcher.node.pause());

        assertThat(venue.exchangeMessage(broker, formatCancel("END", origClOrdId)))
                .contains("|150=6|", "|37=1|");
        venue.cluster.repairAll();

        assertThat(venue.receiveMessages(broker, 1)).singleElement().asString().contains("|150=4|", "|37=1|");
        venue.cluster.compareReplicas();
    }

    @Test
    void refusesNoRepeatOfAnExecutedRequestAfterAFlood() {
        List<String> requests = List.of(formatOrder("A0"), formatReplace("R0", "A0"), formatOrder("UNSEEN"));
        IntFunction<String> formatRepeat = index -> requests.get(index).replaceFirst("\\|", "|97=Y|");
        venue.exchangeMessages(heavy, 2, requests::get);
        floodWithRefusals();

        assertThat(venue.exchangeMessages(heavy, 3, formatRepeat))
                .satisfiesExactly(
                        answer -> assertThat(answer).contains("|150=I|", "|151=20|"),
                        answer -> assertThat(answer).contains("|150=I|", "|151=20|"),
                        answer -> assertThat(answer).contains("|150=8|", "|11=UNSEEN|", "storage limit"));

        venue.cluster.matchers.subList(1, 3).forEach(matcher -> matcher.node.pause());
        sendRequests(heavy, 3, formatRepeat);
        venue.simulator.runFor(2 * SECOND_NS);
        List<String> notices = venue.receiveMessages(heavy, 2);
        assertThat(notices).noneMatch(response -> response.contains("|35=j|"));
        assertThat(notices).hasSize(3);
        venue.cluster.repairAll();

        assertThat(venue.receiveMessages(heavy, 3))
                .satisfiesExactly(
                        answer -> assertThat(answer).contains("|150=I|", "|151=20|"),
                        answer -> assertThat(answer).contains("|150=I|", "|151=20|"),
                        answer -> assertThat(answer).contains("|39=8|", "|11=UNSEEN|"));
        assertThat(venue.exchangeMessage(heavy, formatCancel("C0", "A0"))).contains("|150=4|");
    }

    @Test
    void executesAMassCancelOnceAfterAFlood() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        floodWithRefusals();

        heavy.sendMessage("q", "11=Q|530=7");

        assertThat(venue.receiveMessages(heavy, 2).getFirst()).contains("|531=7|");
        assertThat(venue.exchangeMessage(heavy, "q|97=Y|11=Q|530=7")).contains("|531=0|", "ClOrdID");
        assertThat(venue.exchangeMessage(heavy, "q|11=FUTILE|530=7")).contains("|35=r|", "|531=7|");
    }

    @Test
    void sendsTheOutcomesOfCancelsThatAnotherNodeCommitsAfterAFlood() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        floodWithRefusals();
        venue.cluster.matchers.forEach(matcher ->
                venue.simulator.getNetwork().partition(matcher.node, venue.cluster.gateways.getFirst().node));
        sendRequests(heavy, 2, List.of(formatCancel("C0", "UNKNOWN"), "q|11=C1|530=7")::get);
        assertThat(venue.receiveMessages(heavy, 2)).allMatch(response -> response.contains("|150=6|"));
        venue.simulator.runFor(3 * SECOND_NS);
        assertThat(venue.getLeaderGauge("resting_orders")).isZero();

        venue.cluster.repairAll();

        assertThat(venue.receiveMessages(heavy, 3))
                .satisfiesExactly(
                        outcome -> assertThat(outcome).contains("|35=9|", "|11=C0|"),
                        outcome -> assertThat(outcome).contains("|35=r|", "|11=C1|"),
                        outcome -> assertThat(outcome).contains("|150=4|", "|11=A0|"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsTheOutcomeOfEachRefusedCancelOnceAfterAPartition(boolean reachesMatchers) {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        floodWithRefusals();
        SimulatedNode gateway = venue.cluster.gateways.getFirst().node;
        for (ClusterMember member : venue.cluster.members) {
            venue.simulator.getNetwork().blockDirection(member.node, gateway);
            if (!reachesMatchers) {
                venue.simulator.getNetwork().blockDirection(gateway, member.node);
            }
        }
        assertThat(venue.exchangeMessages(heavy, 3, index -> formatCancel("C" + index, index == 0 ? "UNKNOWN" : "A0")))
                .allMatch(response -> response.contains("|150=6|"));
        venue.simulator.runFor(3 * SECOND_NS);

        venue.cluster.repairAll();
        venue.simulator.runFor(5 * SECOND_NS);
        venue.cluster.findLeader().orElseThrow().node.kill();
        venue.simulator.runFor(SECOND_NS);

        assertThat(venue.receiveMessages(heavy, 1))
                .satisfiesExactly(
                        outcome -> assertThat(outcome).contains("|35=9|", "|11=C0|"),
                        outcome -> assertThat(outcome).contains("|150=4|", "|11=C1|"),
                        outcome -> assertThat(outcome).contains("|35=9|", "|11=C2|"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"41=A0", "37=1"})
    void acceptsAReplaceThatEndsItsOrderAfterAFlood(String orderField) {
        fillOrderPartlyAndFlood();
        String replace = formatReplace("END", "A0").replace("38=20", "38=4").replace("41=A0", orderField);

        String answer = venue.exchangeMessages(heavy, 2, List.of(formatReplace("REFUSED", "A0"), replace)::get)
                .getLast();

        assertThat(answer).contains("|150=5|", "|39=2|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"41=A0", "37=1"})
    void acceptsAnEndingReplaceThatNamesAnUnansweredReplace(String orderField) {
        fillOrderPartlyAndFlood();
        List<String> replaces = List.of(
                formatReplace("R", "A0").replace("41=A0", orderField),
                formatReplace("END", "R").replace("38=20", "38=4"));

        String answer = venue.exchangeMessages(heavy, 2, replaces::get).getLast();

        assertThat(answer).contains("|150=5|", "|39=2|");
    }

    @Test
    void acceptsAnEndingReplaceThatNamesAnUnansweredRefusedCancel() {
        fillOrderPartly();
        floodWithRefusals(_ -> formatReplace(allocateId(), "A0"));
        List<String> requests = List.of(
                formatCancel("C", "A0").replace("54=1", "54=2"),
                formatReplace("END", "C").replace("38=20", "38=4"));

        String answer = venue.exchangeMessages(heavy, 2, requests::get).getLast();

        assertThat(answer).contains("|150=5|", "|39=2|");
    }

    @Test
    void acceptsACancelThatNamesARefusedCancelAfterAFlood() {
        fillOrderPartlyAndFlood();
        venue.exchangeMessage(heavy, formatCancel("C", "A0").replace("54=1", "54=2"));

        String answer = venue.exchangeMessage(heavy, formatCancel("END", "C"));

        assertThat(answer).contains("|150=4|");
    }

    @Test
    void acceptsAnEndingReplaceThatCrossesItsFill() {
        fillOrderPartlyAndFlood();

        assertThat(exchangeReplaceAcrossFill()).contains("|150=5|", "|39=2|", "|38=7|");
    }

    @Test
    void acceptsAnEndingReplaceThatCrossesItsFillAfterAThousandRefusedReductions() {
        fillOrderPartlyAndFlood();
        venue.exchangeMessages(
                heavy, 1000, _ -> formatReplace(allocateId(), "A0").replace("38=20", "38=9"));

        String answer = exchangeReplaceAcrossFill();

        assertThat(answer).contains("|150=5|", "|39=2|", "|38=7|");
    }

    /** Fills 3 more of A0, and returns the answer to a replace to that CumQty which the gateway reads before the fill's report. */
    private String exchangeReplaceAcrossFill() {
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
    void keepsTheFieldsOfACancelWhileTheDiskHasRoomForThoseOfAllCancels() {
        venue.exchangeMessages(heavy, LIVE_ORDER_COUNT, index -> formatOrder("A" + index));
        floodWithRefusals();

        String cancel = venue.addRoutingField(formatCancel("C1", "A1")) + "|453=1|448=TRADER|447=D|452=12";

        assertThat(venue.exchangeMessage(heavy, cancel)).contains("|150=4|", "|57=D", "|448=TRADER|");
    }

    @Test
    void keepsTheRoutingAndRegulatoryFieldsOfARestrictedFirmsCancel() {
        venue.exchangeMessages(heavy, 10_000, index -> formatOrder("A" + index));
        floodWithRefusals();
        String parties = "|453=1|448=TRADER|447=D|452=12";
        assertThat(venue.exchangeMessage(heavy, formatCancel("C0", "A0") + parties))
                .contains("|150=4|", "|448=TRADER|");

        String report = venue.exchangeMessage(heavy, venue.addRoutingField(formatCancel("C1", "A1")) + parties);

        assertThat(report).contains("|150=4|", "|11=C1|");
        assertThat(report).contains("|57=D", "|448=TRADER|");
    }

    @Test
    void appliesACancelWithLongFieldsAfterThousandsOfThem() {
        floodWithLongCancels();

        String answer = venue.exchangeMessage(heavy, formatCancel("C0", "A0") + LONG_PARTIES);

        assertThat(answer).contains("|150=4|", LONG_PARTIES);
    }

    @Test
    void refusesNoResendOfAnAppliedCancelWithLongFields() {
        ScriptedBroker moving = venue.logOn(2, 1);
        venue.exchangeMessage(moving, formatOrder("M"));
        floodWithLongCancels();
        GatewayMember origin = venue.cluster.gateways.getLast();
        venue.cluster.matchers.forEach(matcher -> venue.simulator.getNetwork().partition(matcher.node, origin.node));
        String cancel = formatCancel("C", "M") + LONG_PARTIES;
        int seqNum = moving.getNextSeqNum();
        assertThat(venue.exchangeMessage(moving, cancel)).contains("|150=6|");
        moving.disconnect();
        origin.node.powerOff();
        venue.simulator.runFor(5 * SECOND_NS);
        moving.logOnAtBackup(/* isReset= */ false);
        venue.cluster.waitUntil(
                "the ResendRequest", () -> !moving.listMessages("35=2").isEmpty());

        moving.resendMessage(seqNum, "F", cancel.substring("F|".length()));
        venue.simulator.runFor(3 * SECOND_NS);

        assertThat(moving.listMessages("11=C")).singleElement().asString().contains("|150=4|");
        assertThat(moving.listMessages("35=j")).isEmpty();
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

    /** Whatever a restricted firm sends, it can cancel each order by the ClOrdID that it sent last. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void cancelsLiveOrdersInTimeBetweenRefusals(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        String[] lastIds = IntStream.range(0, LIVE_ORDER_COUNT)
                .mapToObj(index -> "A" + index)
                .toArray(String[]::new);
        venue.exchangeMessages(heavy, LIVE_ORDER_COUNT, index -> formatOrder(lastIds[index]));
        floodUntilRestricted();
        IntFunction<String> replaceOrder = index -> {
            String origClOrdId = lastIds[index];
            lastIds[index] = allocateId();
            return formatReplace(lastIds[index], origClOrdId);
        };
        IntFunction<String> drawRequest = _ -> venue.addRoutingField(
                switch (random.nextInt(8)) {
                    case 0 -> formatOrder(allocateId());
                    case 1 -> formatOrder(allocateId()).replace("D|", "D|97=Y|");
                    case 2 -> formatCancel(allocateId(), "UNKNOWN");
                    case 3 -> "q|11=" + allocateId() + "|530=1|55=SYM1";
                    case 4 -> formatStatus("A0");
                    default -> replaceOrder.apply(random.nextInt(LIVE_ORDER_COUNT));
                });

        exchangeInTime(10_000, drawRequest);
        exchangeInTime(LIVE_ORDER_COUNT, replaceOrder);

        assertThat(venue.exchangeMessage(heavy, formatCancel(allocateId(), "UNKNOWN")))
                .contains("|35=9|", "|102=1|");

        int halfCount = LIVE_ORDER_COUNT / 2;
        assertThat(exchangeInTime(
                        2 * halfCount,
                        index -> index < halfCount
                                ? replaceOrder.apply(index)
                                : formatCancel(allocateId(), lastIds[index - halfCount])))
                .filteredOn(response -> response.contains("|150=4|"))
                .hasSize(halfCount);
        venue.logOut(heavy);
        assertThat(venue.exchangeMessages(
                        venue.logOn(0, seed % 2),
                        halfCount,
                        index -> formatCancel(allocateId(), lastIds[halfCount + index])))
                .allMatch(response -> response.contains("|150=4|"));
        assertOtherFirmTrades();
        venue.cluster.compareReplicas();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesValidCancelsAfterThousandsOfFutileOnes(boolean isOutage) {
        venue.exchangeMessages(heavy, 2, index -> formatOrder("A" + index));
        floodUntilRestricted();
        exchangeInTime(
                10_000,
                index -> index % 2 == 0
                        ? formatCancel(allocateId(), "A0").replace("54=1", "54=2")
                        : "q|11=" + allocateId() + "|530=1|55=SYM1");
        assertThat(venue.exchangeMessage(heavy, "q|11=BY-PRODUCT|530=3")).contains("|35=r|", "|531=0|");
        List<String> requests =
                List.of(formatCancel("C0", "UNKNOWN"), formatCancel("C1", "A0"), "q|11=C2|530=1|55=SYM0");

        if (isOutage) {
            venue.cluster.matchers.subList(1, 3).forEach(matcher -> matcher.node.pause());
        }
        sendRequests(heavy, requests.size(), requests::get);
        if (isOutage) {
            assertThat(venue.receiveMessages(heavy, requests.size()))
                    .allMatch(response -> response.contains("|150=6|"));
            venue.cluster.repairAll();
        }

        venue.simulator.runFor(3 * SECOND_NS);
        assertThat(venue.receiveMessages(heavy, 4))
                .satisfiesExactly(
                        outcome -> assertThat(outcome).contains("|35=9|", "|11=C0|"),
                        outcome -> assertThat(outcome).contains("|150=4|", "|11=C1|"),
                        outcome -> assertThat(outcome).contains("|35=r|", "|11=C2|", "|531=1|"),
                        outcome -> assertThat(outcome).contains("|150=4|", "|11=A1|"));
    }

    private List<String> exchangeInTime(int requestCount, IntFunction<String> formatRequest) {
        long startNs = venue.simulator.getNowNs();
        sendRequests(heavy, requestCount, formatRequest);
        List<String> responses = venue.receiveMessages(heavy, requestCount);
        assertThat(venue.simulator.getNowNs() - startNs).isLessThan(2 * SECOND_NS);
        assertThat(responses.size()).isEqualTo(requestCount);
        return responses;
    }

    @Test
    void keepsTheOrderOfARefusedClOrdIdThatARestrictedFirmTriesToReuse() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        venue.cluster.matchers.forEach(matcher -> matcher.node.pause());
        venue.simulator.runFor(SECOND_NS);
        assertThat(venue.exchangeMessage(heavy, formatReplace("K", "A0"))).contains("|380=4|");
        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();
        floodWithRefusals();
        assertThat(venue.exchangeMessage(heavy, formatOrder("K"))).contains("|150=8|", "|103=6|");

        assertThat(venue.exchangeMessage(heavy, formatCancel("C0", "K"))).contains("|150=4|", "|37=1|");
    }

    private void floodUntilRestricted() {
        while (!isRestricted()) {
            venue.exchangeMessages(heavy, BATCH_SIZE, _ -> venue.formatLongRefusedOrder());
        }
        venue.exchangeMessages(heavy, REFUSAL_COUNT, _ -> formatStatus("UNKNOWN"));
    }

    /** Reaches 85% of the budget with refused cancels and replaces of the live order A0. */
    private void floodWithRefusals() {
        floodWithRefusals(index -> index % 2 == 0
                ? formatCancel(allocateId(), "A0").replace("54=1", "54=2")
                : formatReplace(allocateId(), "A0"));
    }

    private void floodWithRefusals(IntFunction<String> formatRequest) {
        floodUntilRestricted();
        do {
            exchangeInTime(BATCH_SIZE, index -> venue.addRoutingField(formatRequest.apply(index)));
            venue.simulator.runFor(50 * MILLISECOND_NS);
        } while (venue.getLeaderDiskUsageBytes() < DISK_BUDGET_BYTES * 85 / 100);
    }

    /** Reaches 85% of the budget, and sends cancels whose own fields take 2% of the budget. The order A0 stays open. */
    private void floodWithLongCancels() {
        venue.exchangeMessages(heavy, 15_000, index -> formatOrder("A" + index));
        floodWithRefusals();
        venue.exchangeMessages(heavy, 3000, index -> formatCancel(allocateId(), "A" + (index + 1)) + LONG_PARTIES);
    }

    private void fillOrderPartlyAndFlood() {
        fillOrderPartly();
        floodWithRefusals();
    }

    private void fillOrderPartly() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        venue.exchangeMessage(venue.logOn(1), "D|11=SELL|55=SYM0|54=2|38=4|40=2|44=5");
        venue.receiveMessages(heavy, 1);
    }

    private void assertOtherFirmTrades() {
        venue.simulator.runFor(SECOND_NS);
        assertThat(venue.exchangeMessage(venue.logOn(1), formatOrder("B"))).contains("|150=0|");
    }

    private boolean isRestricted() {
        return venue.getLeaderGauge("restricted_sessions") > 0;
    }

    private String allocateId() {
        return "ID" + ++lastId;
    }
}
