package io.holdfast.matcher.delivery;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntIntConsumer;

/** Counts the requests of one interval, and finds each firm's <em>spread</em>: its requests over those at its busiest gateway. */
final class FirmLoads {
    /** In a short interval it leaves out most sessions, for which the look-ups would take longer than their requests. */
    static final int SHORT_INTERVAL_MIN_COUNT = 4;

    private static final int MIN_SPREAD_PERCENT = 125;
    private static final int GATEWAY_BITS = 10;

    private final int minRequestCount;
    private final IntUnaryOperator firmIds;
    private final IntUnaryOperator gatewayIds;
    private final IntIntConsumer spreadListener;
    private final IntArrayList busySessionIds = new IntArrayList();
    private final Int2IntCounterMap countsByFirm = new Int2IntCounterMap(0);
    private final Int2IntCounterMap countsByFirmAndGateway = new Int2IntCounterMap(0);
    private final Int2IntCounterMap maxGatewayCountsByFirm = new Int2IntCounterMap(0);
    private int[] countsBySession = new int[0];

    /** The functions take a session ID. {@code spreadListener} gets one session of a firm, and its spread in percent. */
    FirmLoads(
            int minRequestCount, IntUnaryOperator firmIds, IntUnaryOperator gatewayIds, IntIntConsumer spreadListener) {
        this.minRequestCount = minRequestCount;
        this.firmIds = firmIds;
        this.gatewayIds = gatewayIds;
        this.spreadListener = spreadListener;
    }

    void countRequests(int sessionId, int requestCount) {
        if (sessionId >= countsBySession.length) {
            countsBySession = Arrays.copyOf(countsBySession, sessionId + sessionId / 8 + 1);
        }
        countsBySession[sessionId] += requestCount;
    }

    void clearCounts() {
        Arrays.fill(countsBySession, 0);
        clearSums();
    }

    void halveCounts() {
        Arrays.setAll(countsBySession, sessionId -> countsBySession[sessionId] / 2);
        clearSums();
    }

    private void clearSums() {
        busySessionIds.clear();
        countsByFirm.clear();
        countsByFirmAndGateway.clear();
    }

    /** Publishes the spreads, and returns the request count of the heaviest firm. */
    int finishInterval() {
        int heaviestCount = sumFirmCounts();
        publishSpreads(/* minCount= */ 0, MIN_SPREAD_PERCENT);
        return heaviestCount;
    }

    /** Passes on each firm that has at least an equal share of {@code totalCount}, among the firms with requests. */
    void publishHeavyFirms(int totalCount) {
        sumFirmCounts();
        publishSpreads((double) totalCount / countsByFirm.size(), /* minSpreadPercent= */ 100);
    }

    private int sumFirmCounts() {
        int heaviestCount = 0;
        for (int sessionId = 0; sessionId < countsBySession.length; sessionId++) {
            int count = countsBySession[sessionId];
            if (count >= minRequestCount) {
                int firmId = firmIds.applyAsInt(sessionId);
                int key = (firmId << GATEWAY_BITS) + gatewayIds.applyAsInt(sessionId);
                int gatewayCount = countsByFirmAndGateway.addAndGet(key, count);
                maxGatewayCountsByFirm.put(firmId, Math.max(gatewayCount, maxGatewayCountsByFirm.get(firmId)));
                heaviestCount = Math.max(heaviestCount, countsByFirm.addAndGet(firmId, count));
                busySessionIds.addInt(sessionId);
            }
        }
        return heaviestCount;
    }

    private void publishSpreads(double minCount, int minSpreadPercent) {
        for (int index = 0; index < busySessionIds.size(); index++) {
            int firmId = firmIds.applyAsInt(busySessionIds.getInt(index));
            int maxGatewayCount = maxGatewayCountsByFirm.remove(firmId);
            int spreadPercent = maxGatewayCount == 0 ? 0 : (int) (100L * countsByFirm.get(firmId) / maxGatewayCount);
            if (spreadPercent >= minSpreadPercent && countsByFirm.get(firmId) >= minCount) {
                spreadListener.accept(busySessionIds.getInt(index), spreadPercent);
            }
        }
    }
}
