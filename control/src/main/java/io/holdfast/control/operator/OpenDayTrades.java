package io.holdfast.control.operator;

import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OpenDayDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.Collections;
import java.util.Iterator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the open day's fills and trade cancels from one matcher, in match order and up to the time of its construction. */
public final class OpenDayTrades {
    private static final byte SIDE_BUY = '1';

    private final OperatorClient client;
    private final NodeId matcher;
    private final int dayNumber;
    private final long endPosition;
    private Iterator<? extends DirectBuffer> items = Collections.emptyIterator();
    private long nextCursor;
    private boolean hasLostRecord;

    /** The reports of some trades before {@code firstTradeId} are read too. */
    OpenDayTrades(OperatorClient client, NodeStatus matcher, long firstTradeId) {
        if (matcher.activeVersion() < ClusterVersion.V5) {
            throw new CommandException(
                    CommandException.REFUSED,
                    "the open day's trades need cluster version " + ClusterVersion.V5 + ", and version "
                            + matcher.activeVersion() + " is active");
        }
        this.client = client;
        this.matcher = matcher.node();
        OpenDayDecoder day = readPage(Requests.createListTrades(0, firstTradeId, 0));
        dayNumber = day.dayNumber();
        endPosition = day.endPosition();
    }

    /** Returns the trade as the leader has it, also if it has been cancelled. */
    public static Trade findTrade(OperatorClient client, long tradeId) {
        return client.callWithLeader(leader -> new OpenDayTrades(client, leader, tradeId).readTrade(tradeId));
    }

    public int getDayNumber() {
        return dayNumber;
    }

    /** Returns null at the end. */
    public @Nullable ReportDecoder readNextReport() {
        while (items.hasNext() || nextCursor != 0) {
            if (!items.hasNext()) {
                if (readPage(Requests.createListTrades(nextCursor, 0, endPosition))
                                .dayNumber()
                        != dayNumber) {
                    throw new CommandException(CommandException.REFUSED, "the trading day closed during the command");
                }
                continue;
            }
            DirectBuffer item = items.next();
            if (Messages.getTemplateId(item, 0) == ReportDecoder.TEMPLATE_ID) {
                return new ReportDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder());
            }
            hasLostRecord = true;
        }
        return null;
    }

    /** Fails the command if a record among those read so far is missing. */
    public void requireComplete() {
        if (hasLostRecord) {
            throw new CommandException(
                    "trades may be missing, because every matcher has lost a record of the open day");
        }
    }

    private Trade readTrade(long tradeId) {
        Trade.Fill buy = null;
        Trade.Fill sell = null;
        long previousTradeId = 0;
        long previousPrice = 0;
        for (ReportDecoder report = readNextReport();
                report != null && report.tradeId() <= tradeId;
                report = readNextReport()) {
            if (report.tradeId() != tradeId || report.execType() != TradeFields.EXEC_TYPE_TRADE) {
                continue;
            }
            Trade.Fill fill = new Trade.Fill(report.sessionId(), report.orderId(), report.execId());
            if (report.side() == SIDE_BUY) {
                buy = fill;
                previousTradeId = TradeFields.getPreviousTradeId(report);
                previousPrice = TradeFields.getPreviousPrice(report);
            } else {
                sell = fill;
            }
            if (buy != null && sell != null) {
                report.skipClOrdId();
                report.skipOrigClOrdId();
                return new Trade(
                        dayNumber,
                        tradeId,
                        report.symbol(),
                        report.lastPrice(),
                        report.lastQuantity(),
                        buy,
                        sell,
                        previousTradeId,
                        previousPrice);
            }
        }
        requireComplete();
        throw new CommandException(CommandException.REFUSED, "the open day has no trade with the ID " + tradeId);
    }

    private OpenDayDecoder readPage(Requests.NodeRequest request) {
        OperatorClient.Page page = client.readPage(matcher, request);
        nextCursor = page.nextCursor();
        items = Messages.splitItems(page.items()).iterator();
        return new OpenDayDecoder().wrapAndApplyHeader(items.next(), 0, new MessageHeaderDecoder());
    }
}
