package io.holdfast.engine;

import io.holdfast.engine.archive.TradeIndex;
import io.holdfast.engine.matching.report.ReportSink;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.session.LastTradeCancels;
import io.holdfast.engine.session.ReportStreams;
import io.holdfast.engine.session.RunRecorder;
import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;

/** Stores each report once, and appends it to its session's stream and to those of the firm's and the venue's drop copies. */
final class ReportRouter implements ReportSink {

    private static final byte EXEC_TYPE_REJECTED = '8';
    private static final byte EXEC_TYPE_ORDER_STATUS = 'I';

    private final ReportStore store;
    private final ReportStreams streams;
    private final RunRecorder runRecorder;
    private final SessionDirectory directory;
    private final VenueState venue;
    private final TradeIndex tradeIndex;
    private final LastTradeCancels lastTradeCancels;
    private final EngineListener listener;
    private final ReportDecoder report = new ReportDecoder();

    ReportRouter(
            ReportStore store,
            ReportStreams streams,
            RunRecorder runRecorder,
            SessionDirectory directory,
            VenueState venue,
            TradeIndex tradeIndex,
            LastTradeCancels lastTradeCancels,
            EngineListener listener) {
        this.tradeIndex = tradeIndex;
        this.lastTradeCancels = lastTradeCancels;
        this.store = store;
        this.streams = streams;
        this.runRecorder = runRecorder;
        this.directory = directory;
        this.venue = venue;
        this.listener = listener;
    }

    @Override
    public void onReport(int sessionId, DirectBuffer buffer, int offset, int length) {
        boolean mayHaveDropCopy = directory.mayHaveDropCopy(sessionId);
        boolean isDropCopy = mayHaveDropCopy && directory.isDropCopy(sessionId);
        if (isDropCopy) {
            // The answer to its mass status names the session that owns the order.
            runRecorder.storeRecipient(sessionId, 0);
        }
        long locator = store.appendMessage(buffer, offset, length, sessionId);
        venue.recordReport();
        boolean hasVenueDropCopy = directory.hasVenueDropCopy();
        boolean isCopied = (mayHaveDropCopy || hasVenueDropCopy) && !isDropCopy && isOrderEvent(buffer, offset);
        byte execType = getExecType(buffer, offset);
        if (TradeFields.isTradeReport(execType)) {
            tradeIndex.onTradeReport(Locator.getPosition(locator));
        }
        long reportIndex = (execType == EXEC_TYPE_REJECTED || execType == EXEC_TYPE_ORDER_STATUS) && !isCopied
                ? streams.appendPurgeableReport(sessionId, locator)
                : streams.appendReport(sessionId, locator);
        if (execType == TradeFields.EXEC_TYPE_TRADE_CANCEL) {
            lastTradeCancels.onTradeCancel(sessionId, reportIndex);
        }
        listener.onReportAppended(sessionId, reportIndex, buffer, offset, length);
        if (isCopied) {
            if (mayHaveDropCopy) {
                copyReport(
                        directory.getDropCopySessions(sessionId), SessionDirectory.NOT_FOUND, locator, buffer, offset);
            }
            if (hasVenueDropCopy) {
                copyReport(directory.getVenueDropCopies(), directory.getFirmId(sessionId), locator, buffer, offset);
            }
        }
    }

    @Override
    public void onUnstoredAnswer(int sessionId, DirectBuffer buffer, int offset, int length) {
        listener.onUnstoredAnswer(sessionId, buffer, offset, length);
    }

    @Override
    public boolean isVenueDropCopy(int sessionId) {
        return directory.getVenueDropCopies().containsInt(sessionId);
    }

    @Override
    public long countRetainedReports(int sessionId) {
        return streams.countReports(sessionId);
    }

    @Override
    public void prefetchStreams(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        streams.prefetchStreams(sessionIds, sessionCount, queue);
        directory.prefetchRows(sessionIds, sessionCount, queue);
    }

    @Override
    public void prefetchStreamEnds(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        streams.prefetchStreamEnds(sessionIds, sessionCount, queue);
    }

    private void copyReport(IntArrayList copyIds, int excludedFirmId, long locator, DirectBuffer buffer, int offset) {
        for (int i = 0; i < copyIds.size(); i++) {
            int copyId = copyIds.getInt(i);
            if (directory.getFirmId(copyId) != excludedFirmId
                    && (!directory.isTradesOnly(copyId) || TradeFields.isTradeReport(getExecType(buffer, offset)))) {
                listener.onReportAppended(
                        copyId,
                        streams.appendReport(copyId, locator),
                        buffer,
                        offset,
                        Locator.getMessageLength(locator));
            }
        }
    }

    private static byte getExecType(DirectBuffer buffer, int offset) {
        return buffer.getByte(offset + Messages.HEADER_LENGTH + ReportDecoder.execTypeEncodingOffset());
    }

    private boolean isOrderEvent(DirectBuffer buffer, int offset) {
        report.wrap(buffer, offset + Messages.HEADER_LENGTH, ReportDecoder.BLOCK_LENGTH, ReportDecoder.SCHEMA_VERSION);
        return Messages.isOrderEvent(report);
    }
}
