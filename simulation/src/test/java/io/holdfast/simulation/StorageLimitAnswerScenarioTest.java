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

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The delivery and the resends of the answers to a firm that a storage budget restricts. */
class StorageLimitAnswerScenarioTest extends StorageLimitScenario {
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
            venue.logOutWithConfirmation(heavy);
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
        venue.logOutWithConfirmation(heavy);
        assertThat(venue.exchangeMessages(
                        venue.logOn(0, seed % 2),
                        halfCount,
                        index -> formatCancel(allocateId(), lastIds[halfCount + index])))
                .allMatch(response -> response.contains("|150=4|"));
        assertOtherFirmTrades();
        venue.cluster.compareReplicas();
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
}
