package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In an outage, the owner of order X sends cancels whose records take its gateway's link several seconds. Then a seller tries to trade with X. */
class DeferredRecordsScenarioTest {
    private static final int FUTILE_CANCEL_COUNT = 12_000;
    private static final long BITS_PER_SECOND = 2_000_000;
    private static final long SELL_INTERVAL_MS = 20;
    private static final String CANCEL_OF_X = "41=X|55=SYM0|54=1";
    private static final String CANCEL_OF_UNKNOWN_ORDER = "41=UNKNOWN|55=SYM0|54=1";

    private final List<String> cancelIds = new ArrayList<>();
    private SessionVenue venue;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void letsOtherSessionsTradeAheadOfFutileCancels(boolean isSellerAtSameGateway) {
        startOutage(SessionVenue.Policy.NONE, isSellerAtSameGateway);
        sendCancels(1, CANCEL_OF_X);
        sendCancels(FUTILE_CANCEL_COUNT / 2, CANCEL_OF_X);
        venue.broker.sendMessage("D", "11=REFUSED|55=SYM0|54=1|38=1|40=2|44=5");
        sendCancels(FUTILE_CANCEL_COUNT / 4, "41=REFUSED|55=SYM0|54=1");
        sendCancels(FUTILE_CANCEL_COUNT / 4, CANCEL_OF_UNKNOWN_ORDER);

        sellUntilAccepted();

        assertThat(venue.broker.listMessages("35=9").size()).isLessThan(FUTILE_CANCEL_COUNT / 2);
        assertEachCancelHasOneOutcomeInOrder();
        assertThat(venue.requestOrdStatus()).isEqualTo("4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"11=FIRST|41=X|55=SYM0|54=2", "11=FIRST|41=X|55=OTHER|54=1", "11=X|41=X|55=SYM0|54=1"})
    void waitsForTheRepeatOfACancelThatWillBeRejected(String firstCancel) {
        startOutage(SessionVenue.Policy.NONE, /* isSellerAtSameGateway= */ false);
        venue.broker.sendMessage("F", firstCancel);
        sendCancels(FUTILE_CANCEL_COUNT, CANCEL_OF_UNKNOWN_ORDER);
        sendCancels(1, CANCEL_OF_X);

        sellUntilAccepted();
    }

    @ParameterizedTest
    @ValueSource(strings = {"D", "G"})
    void waitsForTheCancelOfARefusedRequestThatLeadsToALiveOrder(String msgType) {
        startOutage(SessionVenue.Policy.NONE, /* isSellerAtSameGateway= */ false);
        sendCancels(FUTILE_CANCEL_COUNT, CANCEL_OF_UNKNOWN_ORDER);
        boolean isReplace = msgType.equals("G");
        venue.broker.sendMessage(msgType, (isReplace ? "11=R|41=X" : "11=X") + "|55=SYM0|54=1|38=900|40=2|44=5");
        sendCancels(1, isReplace ? "41=R|55=SYM0|54=1" : CANCEL_OF_X);

        sellUntilAccepted();
    }

    @Test
    void waitsForACancelThatIsStillQueuedAtTheEndOfTheOutage() {
        startOutage(SessionVenue.Policy.NONE, /* isSellerAtSameGateway= */ false);
        sendCancels(FUTILE_CANCEL_COUNT, CANCEL_OF_UNKNOWN_ORDER);
        venue.runForMs(3000);
        sendCancels(1, CANCEL_OF_X);
        venue.runForMs(100);

        endOutage();
        sellUntilAcceptedWithoutFill();
    }

    @Test
    void waitsForACancelOnDisconnect() {
        startOutage(SessionVenue.Policy.CANCEL_ON_DISCONNECT, /* isSellerAtSameGateway= */ false);
        sendCancels(FUTILE_CANCEL_COUNT, CANCEL_OF_UNKNOWN_ORDER);
        venue.runForMs(3000);
        venue.broker.closeConnection();

        sellUntilAccepted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsBothSessionsInOrderIfTheDeferralEndsEarly(boolean doesGatewayRestart) {
        startOutage(SessionVenue.Policy.NONE, /* isSellerAtSameGateway= */ true);
        sendCancels(1, CANCEL_OF_X);
        sendCancels(FUTILE_CANCEL_COUNT, CANCEL_OF_UNKNOWN_ORDER);
        venue.getSeller().sendMessage("F", "11=HELD|" + CANCEL_OF_UNKNOWN_ORDER);
        sellUntilAccepted();
        int sellerSeqNum =
                SessionVenue.getSeqNum(venue.getSeller().listMessages("35=8").getLast());

        if (doesGatewayRestart) {
            venue.broker.allowClose();
            venue.primary.kill();
            venue.primary.start();
        } else {
            venue.broker.sendMessage("q", "11=ALL|530=7");
            assertEachCancelHasOneOutcomeInOrder();
        }
        venue.endFaults();

        ScriptedBroker seller = venue.getSeller();
        seller.tryLogOn(/* isAtBackup= */ true, seller.getNextSeqNum(), "141=N");
        venue.runForMs(1000);
        seller.sendMessage("2", "7=1|16=" + sellerSeqNum);
        venue.runForMs(1000);
        assertThat(seller.listMessages("11=HELD"))
                .satisfiesExactly(
                        notice -> assertThat(notice).contains("|150=6|"),
                        outcome -> assertThat(outcome).contains("|35=9|"));
    }

    private void startOutage(SessionVenue.Policy policy, boolean isSellerAtSameGateway) {
        venue = new SessionVenue(policy);
        venue.getSeller().tryLogOn(/* isAtBackup= */ isSellerAtSameGateway, 1, "141=Y");
        venue.runForMs(100);
        venue.cluster.matchers.forEach(matcher -> matcher.node.kill());
        venue.runForMs(500);
    }

    private void sendCancels(int count, String fields) {
        IntStream.range(0, count).forEach(_ -> {
            cancelIds.add("C" + cancelIds.size());
            venue.broker.sendMessage("F", "11=" + cancelIds.getLast() + "|" + fields);
        });
    }

    private void sellUntilAccepted() {
        venue.runForMs(3000);
        endOutage();
        sellUntilAcceptedWithoutFill();
    }

    private void endOutage() {
        venue.cluster.repairAll();
        venue.cluster.matchers.forEach(matcher -> venue.simulator
                .getNetwork()
                .setLinkConditions(
                        venue.primary, matcher.node, LinkConditions.IDEAL.withBitsPerSecond(BITS_PER_SECOND)));
    }

    private void sellUntilAcceptedWithoutFill() {
        ScriptedBroker seller = venue.getSeller();
        for (int index = 0; index < 2000 && seller.listMessages("150=0").isEmpty(); index++) {
            seller.sendMessage("D", "11=S" + index + "|55=SYM0|54=2|38=1|40=2|44=5|59=3");
            venue.runForMs(SELL_INTERVAL_MS);
        }
        venue.runForMs(500);

        assertThat(seller.listMessages("150=0")).isNotEmpty();
        assertThat(seller.listMessages("150=F")).as("the fills").isEmpty();
    }

    private void assertEachCancelHasOneOutcomeInOrder() {
        venue.runForMs(40_000);

        assertThat(venue.listAllMessages().stream()
                        .filter(message -> message.contains("|35=9|") || message.contains("|150=4|"))
                        .map(message -> SessionVenue.getField(message, 11))
                        .toList())
                .isEqualTo(cancelIds);
    }
}
