package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.SessionVenue.getField;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A request has the same outcome with and without an outage. Random requests share six ClOrdIDs across outages, reconnects
 * and closes, and every answer must name the order of a model in which an outage only refuses new orders and replaces.
 */
class OutageOutcomePropertyTest extends RestingOrderScenario {
    private static final int CL_ORD_ID_COUNT = 6;
    private static final int ROUND_COUNT = 10;

    private final Order noOrder = new Order();
    private final Map<String, Use> uses = new HashMap<>();
    private final List<Runnable> checks = new ArrayList<>();
    private final StringBuilder transcript = new StringBuilder();

    /** The ClOrdIDs that the gateway takes to be in use. */
    private final Set<String> knownClOrdIds = new HashSet<>();

    /** Those that this outage has used again, and those of the requests that have named one of them. */
    private final Set<String> repeatedClOrdIds = new HashSet<>();

    private RandomGenerator random;
    private boolean isOutage;
    private boolean hasMissedClose;
    private int requestCount;

    private static final class Order {
        private String orderId = "NONE";
        private boolean isOpen;
        private boolean isGoodTillCancel;
    }

    private record Use(Order order, boolean isReusable) {}

    static LongStream createSeeds() {
        return LongStream.concat(LongStream.rangeClosed(1, 40), LongStream.of(499));
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void leadsEveryClOrdIdToTheOrderOfItsFirstUse(long seed) {
        random = new SplittableRandom(seed);
        startVenue(ClusterVersion.LATEST);
        for (int round = 0; round < ROUND_COUNT; round++) {
            startRound();
            for (int count = random.nextInt(2, 9); count > 0; count--) {
                sendRandomRequest();
            }
            if (isOutage) {
                simulator.runFor(2 * SECOND_NS);
                endOutage();
            }
            simulator.runFor(400 * MILLISECOND_NS);
            checks.forEach(Runnable::run);
            checks.clear();
        }
    }

    private void startRound() {
        if (random.nextInt(5) == 0) {
            transcript.append("reconnect\n");
            logOn(false, false);
        }
        if (random.nextInt(3) == 0) {
            closeModelDay();
        }
        isOutage = random.nextInt(3) > 0;
        repeatedClOrdIds.clear();
        knownClOrdIds.retainAll(uses.keySet());
        hasMissedClose = isOutage && random.nextInt(3) == 0;
        transcript.append(isOutage ? "outage\n" : "no outage\n");
        if (isOutage) {
            cutOffPrimary();
        }
        if (hasMissedClose) {
            closeModelDay();
        }
    }

    private void closeModelDay() {
        transcript.append("close\n");
        closeDay();
        uses.values().removeIf(use -> !use.order().isOpen || !use.order().isGoodTillCancel);
    }

    private void sendRandomRequest() {
        String clOrdId = "K" + random.nextInt(CL_ORD_ID_COUNT);
        String origClOrdId = "K" + random.nextInt(CL_ORD_ID_COUNT);
        Use previous = uses.getOrDefault(clOrdId, new Use(noOrder, true));
        Order target = uses.getOrDefault(origClOrdId, new Use(noOrder, true)).order();
        Use use = switch (random.nextInt(8)) {
            case 0 -> sendStatusRequest(clOrdId, previous);
            case 1, 2, 3 -> sendNewOrder(clOrdId, previous.isReusable());
            case 4, 5 -> sendAmendment("G", clOrdId, origClOrdId, target, previous.isReusable());
            case 6 -> sendAmendment("F", clOrdId, origClOrdId, target, previous.isReusable());
            default -> {
                sendAmendment("F", "C" + requestCount, origClOrdId, target, true);
                yield previous;
            }
        };
        if (previous.isReusable()) {
            uses.put(clOrdId, use);
        }
        if (!use.isReusable()) {
            knownClOrdIds.add(clOrdId);
        }
    }

    private Use sendStatusRequest(String clOrdId, Use use) {
        if (!isOutage) {
            String routingField = sendRequest("H", "11=" + clOrdId + BUY);
            checks.add(() -> assertField(getOutcome(routingField), 37, use.order().orderId));
        }
        return use;
    }

    private Use sendNewOrder(String clOrdId, boolean isFree) {
        boolean isValid = random.nextInt(5) > 0;
        int timeInForce = List.of(0, 1, 1, 1, 3).get(random.nextInt(5));
        String routingField = sendRequest(
                "D", "11=%s%s|38=10|40=2|44=%s|59=%d".formatted(clOrdId, BUY, isValid ? "4" : "4.001", timeInForce));
        if (isOutage || !isFree || !isValid) {
            String expectedMsgType = isOutage ? "j" : "8";
            checks.add(() -> assertField(getOutcome(routingField), 35, expectedMsgType));
            return new Use(noOrder, isOutage);
        }
        Order order = new Order();
        order.isOpen = timeInForce != 3;
        order.isGoodTillCancel = timeInForce == 1;
        checks.add(() -> {
            String acknowledgement = broker.listMessages(routingField).getFirst();
            assertField(acknowledgement, 150, "0");
            order.orderId = getField(acknowledgement, 37);
        });
        return new Use(order, false);
    }

    private Use sendAmendment(String msgType, String clOrdId, String origClOrdId, Order target, boolean isFree) {
        boolean isCancel = msgType.equals("F");
        String routingField = sendRequest(
                msgType, "11=" + clOrdId + "|41=" + origClOrdId + BUY + (isCancel ? "" : "|38=20|40=2|44=4"));
        boolean namesRepeatedClOrdId = repeatedClOrdIds.contains(origClOrdId);
        if (namesRepeatedClOrdId || knownClOrdIds.contains(clOrdId)) {
            repeatedClOrdIds.add(clOrdId);
        }
        if (isOutage && !isCancel) {
            checks.add(() -> assertField(getOutcome(routingField), 380, "4"));
            return new Use(target, false);
        }
        boolean isAccepted = isFree && target.isOpen;
        target.isOpen &= !(isAccepted && isCancel);
        checks.add(() -> {
            assertField(getOutcome(routingField), 35, isAccepted ? "8" : "9");
            assertField(getOutcome(routingField), 37, target.orderId);
        });
        if (isOutage && !namesRepeatedClOrdId) {
            checks.add(() -> assertField(broker.listMessages(routingField).getFirst(), 150, "6"));
        }
        // After a missed close, the notice may show the last report of an order that the close has removed.
        if (isOutage && !(hasMissedClose && target.equals(noOrder))) {
            checks.add(() -> assertField(broker.listMessages(routingField).getFirst(), 37, target.orderId));
        }
        return new Use(target, false);
    }

    /** Returns the field that the request's answers have. */
    private String sendRequest(String msgType, String fields) {
        String subId = "R" + ++requestCount;
        transcript.append("  %s %s %s%n".formatted(subId, msgType, fields));
        broker.sendMessage(msgType, "50=" + subId + "|" + fields);
        return "57=" + subId;
    }

    private String getOutcome(String routingField) {
        return broker.listMessages(routingField).stream()
                .filter(message -> !message.contains("|150=6|"))
                .findFirst()
                .orElse(routingField);
    }

    private void assertField(String message, int tag, String expected) {
        assertThat(getField(message, tag))
                .as("tag %d of %s after%n%s", tag, message, transcript)
                .isEqualTo(expected);
    }
}
