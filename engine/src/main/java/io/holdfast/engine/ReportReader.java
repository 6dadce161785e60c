package io.holdfast.engine;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.engine.matching.history.OrderHistory;
import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.MessageBatch;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FetchOpenOrdersDecoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OpenOrdersEncoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Serves reads of reports and open orders in constant memory. It changes no replicated state. */
final class ReportReader {
    /** The items of one response, which with its other fields stays within 64 KiB. */
    static final int MAX_PAGE_LENGTH = 63 * 1024;

    private static final int MAX_SCANS_PER_PAGE = 24;
    private static final int MAX_ITEM_LENGTH = Messages.LENGTH_PREFIX_SIZE + Messages.MAX_REQUEST_LENGTH;

    private static final long DAMAGED_READ_DELAY_NS = 10_000_000;

    private record DelayedResponse(long dueNs, Runnable respond) {}

    private final Queue<DelayedResponse> delayedResponses = new ArrayDeque<>();
    private final DamagedReadTimer damagedReadTimer = new DamagedReadTimer();
    private final Clock clock;
    private final int maxMessagesPerRead;
    private final List<ReadSlot> slots;
    private final MutableDirectBuffer report = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final MutableDirectBuffer openOrders = new ExpandableArrayBuffer();
    private int openOrdersLength;

    ReportReader(
            Environment environment, List<Worker> workers, Supplier<EngineState> stateSource, EngineConfig config) {
        this.clock = environment.getClock();
        int messageCount = config.maxMessagesPerRead();
        this.maxMessagesPerRead = messageCount;
        this.slots = workers.stream()
                .map(worker -> new ReadSlot(
                        new MessageBatch(environment.getDisk(), config.store().segmentSize(), messageCount),
                        messageCount,
                        state -> state.equals(stateSource.get()),
                        worker,
                        this::delayResponse,
                        locator -> damagedReadTimer.onReadFailed(locator, clock.getNanoTime())))
                .toList();
    }

    long measureStallNs(long nowNs) {
        long stallNs = 0;
        for (int i = 0; i < slots.size(); i++) {
            stallNs = Math.max(stallNs, slots.get(i).measureStallNs(nowNs));
        }
        return stallNs;
    }

    long measureDamageStallNs(long nowNs) {
        return damagedReadTimer.measureStallNs(nowNs);
    }

    void sendDelayedResponses(long nowNs) {
        while (!delayedResponses.isEmpty() && delayedResponses.element().dueNs <= nowNs) {
            delayedResponses.remove().respond.run();
        }
    }

    static boolean isInMemory(EngineState state, int sessionId, long reportIndex) {
        return state.directory.hasSession(sessionId)
                && reportIndex >= state.streams.getFirstRecentIndex(sessionId)
                && reportIndex <= state.streams.getLastReportIndex(sessionId)
                && state.store.isInMemory(state.streams.getLocator(sessionId, reportIndex));
    }

    long readRecentReports(EngineState state, int sessionId, long fromIndex, int maxCount, ReportConsumer consumer) {
        if (!isInMemory(state, sessionId, fromIndex)) {
            return fromIndex;
        }
        long endIndex = Math.min(fromIndex + maxCount, state.streams.getLastReportIndex(sessionId) + 1);
        long reportIndex = fromIndex;
        for (; reportIndex < endIndex; reportIndex++) {
            if (state.streams.isPurged(sessionId, reportIndex)) {
                continue;
            }
            long locator = state.streams.getLocator(sessionId, reportIndex);
            state.store.copyMessage(locator, report, 0);
            if (!consumer.onReport(sessionId, reportIndex, report, 0, Locator.getMessageLength(locator))) {
                break;
            }
        }
        return reportIndex;
    }

    @Nullable
    ReadSlot findIdleSlot() {
        for (int i = 0; i < slots.size(); i++) {
            if (slots.get(i).isIdle()) {
                return slots.get(i);
            }
        }
        return null;
    }

    int encodeOpenOrders(
            EngineState state,
            FetchOpenOrdersDecoder request,
            long timestampNs,
            MutableDirectBuffer buffer,
            int offset) {
        int sessionId = request.sessionId();
        boolean isKnown = state.directory.hasSession(sessionId)
                && state.sessions.getEpoch(sessionId) >= request.sessionEpoch()
                && state.sessions.getNextSeqNum(sessionId) >= request.minNextSeqNum();
        openOrdersLength = 0;
        long cursor = request.cursor();
        boolean isWaiting = false;
        if (isKnown && request.clOrdIdLength() > 0) {
            byte[] field = new byte[1 + Messages.MAX_CL_ORD_ID_LENGTH];
            field[0] = (byte) request.getClOrdId(field, 1, Messages.MAX_CL_ORD_ID_LENGTH);
            isWaiting = !state.matching.tryListOrder(
                    sessionId,
                    field,
                    timestampNs,
                    (_, source, sourceOffset, length) -> addOpenOrder(source, sourceOffset, length));
        } else if (isKnown) {
            cursor = scanOpenOrders(state, sessionId, cursor, timestampNs);
            isWaiting = cursor != 0 && cursor == request.cursor() && openOrdersLength == 0;
        }
        if (isWaiting && !state.matching.getHistory().isUnavailable()) {
            return 0;
        }
        isKnown &= !isWaiting;
        OpenOrdersEncoder encoder = new OpenOrdersEncoder()
                .wrapAndApplyHeader(buffer, offset, new MessageHeaderEncoder())
                .fetchId(request.fetchId())
                .sessionId(sessionId)
                .status(isKnown ? FetchStatus.OK : FetchStatus.NOT_YET)
                .cursor(cursor)
                .lastReportIndex(isKnown ? state.streams.getLastReportIndex(sessionId) : 0)
                .tradeCancelReportIndex(isKnown ? state.lastTradeCancels.getReportIndex(sessionId) : 0)
                .lacksClOrdIds(Messages.toFlag(!state.matching.canListAllClOrdIds()))
                .putOrders(openOrders, 0, openOrdersLength);
        return HEADER_LENGTH + encoder.encodedLength();
    }

    /** Most orders are far below the largest length, so further scans fill what the first has left of the page. */
    private long scanOpenOrders(EngineState state, int sessionId, long firstCursor, long timestampNs) {
        long cursor = firstCursor;
        int scanCount = 0;
        int maxItemCount = Math.min(maxMessagesPerRead, MAX_PAGE_LENGTH / MAX_ITEM_LENGTH);
        if (state.matching.getHistory().hasRecords(sessionId)) {
            maxItemCount = Math.max(maxItemCount, OrderHistory.MAX_ITEMS_PER_RECORD);
        }
        do {
            cursor = state.matching.scanOpenOrders(
                    sessionId,
                    cursor,
                    maxItemCount - Math.ceilDiv(openOrdersLength, MAX_ITEM_LENGTH),
                    timestampNs,
                    (_, source, sourceOffset, length) -> addOpenOrder(source, sourceOffset, length));
        } while (cursor != 0 && ++scanCount < MAX_SCANS_PER_PAGE);
        return cursor;
    }

    private void delayResponse(Runnable respond) {
        delayedResponses.add(new DelayedResponse(clock.getNanoTime() + DAMAGED_READ_DELAY_NS, respond));
    }

    private void addOpenOrder(DirectBuffer buffer, int offset, int length) {
        openOrdersLength = Messages.putItem(openOrders, openOrdersLength, buffer, offset, length);
    }
}
