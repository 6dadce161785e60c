package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.LimitedVenue.formatCancel;
import static io.holdfast.simulation.LimitedVenue.formatOrder;
import static io.holdfast.simulation.LimitedVenue.formatStatus;
import static io.holdfast.simulation.LimitedVenue.sendRequests;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cancels of a firm that a storage budget restricts. */
class StorageLimitCancelScenarioTest extends StorageLimitScenario {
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
    void executesAMassCancelOnceAfterAFlood() {
        venue.exchangeMessage(heavy, formatOrder("A0"));
        floodWithRefusals();

        heavy.sendMessage("q", "11=Q|530=7");

        assertThat(venue.receiveMessages(heavy, 2).getFirst()).contains("|531=7|");
        assertThat(venue.exchangeMessage(heavy, "q|97=Y|11=Q|530=7")).contains("|531=0|", "ClOrdID");
        assertThat(venue.exchangeMessage(heavy, "q|11=FUTILE|530=7")).contains("|35=r|", "|531=7|");
    }

    @Test
    void acceptsACancelThatNamesARefusedCancelAfterAFlood() {
        fillOrderPartlyAndFlood();
        venue.exchangeMessage(heavy, formatCancel("C", "A0").replace("54=1", "54=2"));

        String answer = venue.exchangeMessage(heavy, formatCancel("END", "C"));

        assertThat(answer).contains("|150=4|");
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
}
