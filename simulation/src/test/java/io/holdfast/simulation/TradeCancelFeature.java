package io.holdfast.simulation;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.CancelTradeEncoder;
import io.holdfast.protocol.sbe.ListTradesEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OpenDayDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** In half of the seeds the operator reads the day's trades from the leader, and cancels some, of which half twice. */
final class TradeCancelFeature implements MarketFeature {
    private static final long MAX_INTERVAL_NS = 400 * Durations.MILLISECOND_NS;

    private final RandomGenerator random;
    private final Set<Long> requestedTradeIds = new HashSet<>();
    private final List<Long> confirmedTradeIds = new ArrayList<>();
    private long endNs;
    private long cursor;

    TradeCancelFeature(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public void scheduleCommands(Simulation simulation) {
        if (random.nextBoolean()) {
            endNs = simulation.simulator.getNowNs() + simulation.load.duration().toNanos();
            scheduleListing(simulation);
        }
    }

    @Override
    public void checkRun(Simulation simulation) {
        Set<Long> reportedTradeIds = new HashSet<>();
        Event event = new Event();
        for (SessionHistory history : simulation.getRecording().sessions()) {
            for (int index = 1; index < history.getEventCount(); index++) {
                if (history.getEvent(index, event).getType() == EventType.EXECUTION_REPORT
                        && event.getExecType() == Codes.TRADE_CANCEL) {
                    reportedTradeIds.add(event.getTradeId());
                }
            }
        }
        if (!requestedTradeIds.containsAll(reportedTradeIds)
                || !reportedTradeIds.containsAll(confirmedTradeIds)
                || Set.copyOf(confirmedTradeIds).size() != confirmedTradeIds.size()) {
            simulation.report.addFailure("trade cancels: requested %s, confirmed %s, reported %s"
                    .formatted(requestedTradeIds, confirmedTradeIds, reportedTradeIds));
        }
    }

    private void scheduleListing(Simulation simulation) {
        simulation.simulator.schedule(random.nextLong(MAX_INTERVAL_NS), () -> {
            if (simulation.simulator.getNowNs() < endNs) {
                simulation.cluster.findLeader().ifPresent(leader -> listTrades(simulation, leader));
                scheduleListing(simulation);
            }
        });
    }

    private void listTrades(Simulation simulation, MatcherMember leader) {
        ListTradesEncoder query = new ListTradesEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .cursor(cursor);
        SimulatedOperator.sendMessage(
                simulation.simulator, leader, new UnsafeBuffer(query.buffer(), 0, query.limit()), reply -> {
                    if (Messages.getTemplateId(reply, 0) == ResultPageDecoder.TEMPLATE_ID) {
                        onPage(
                                simulation,
                                new ResultPageDecoder().wrapAndApplyHeader(reply, 0, new MessageHeaderDecoder()));
                    }
                });
    }

    private void onPage(Simulation simulation, ResultPageDecoder page) {
        cursor = Math.max(cursor, page.nextCursor());
        DirectBuffer bytes = new UnsafeBuffer();
        page.wrapItems(bytes);
        List<? extends DirectBuffer> items = Messages.splitItems(bytes);
        int dayNumber = new OpenDayDecoder()
                .wrapAndApplyHeader(items.getFirst(), 0, new MessageHeaderDecoder())
                .dayNumber();
        List<List<ReportDecoder>> trades = items.stream()
                .filter(item -> Messages.getTemplateId(item, 0) == ReportDecoder.TEMPLATE_ID)
                .map(item -> new ReportDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder()))
                .filter(report -> report.execType() == Codes.TRADE)
                .sorted(Comparator.comparing(fill -> fill.side() != Codes.BUY))
                .collect(Collectors.groupingBy(ReportDecoder::tradeId, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(fills -> fills.size() == 2)
                .toList();
        if (trades.isEmpty()) {
            return;
        }
        List<ReportDecoder> fills = Draws.drawValue(random, trades);
        long tradeId = fills.getFirst().tradeId();
        DirectBuffer command = encodeCancel(dayNumber, fills.getFirst(), fills.getLast());
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            simulation.simulator.schedule(
                    random.nextLong(MAX_INTERVAL_NS), () -> cancelTrade(simulation, tradeId, command));
        }
    }

    private void cancelTrade(Simulation simulation, long tradeId, DirectBuffer command) {
        if (simulation.simulator.getNowNs() < endNs) {
            requestedTradeIds.add(tradeId);
            simulation
                    .cluster
                    .findLeader()
                    .ifPresent(leader -> SimulatedOperator.commitCommand(
                            simulation.simulator, leader, command, () -> confirmedTradeIds.add(tradeId)));
        }
    }

    private static DirectBuffer encodeCancel(int dayNumber, ReportDecoder buy, ReportDecoder sell) {
        CancelTradeEncoder command = new CancelTradeEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .dayNumber(dayNumber)
                .tradeId(buy.tradeId())
                .price(buy.lastPrice())
                .quantity(buy.lastQuantity())
                .buySessionId(buy.sessionId())
                .buyOrderId(buy.orderId())
                .buyExecId(buy.execId())
                .sellSessionId(sell.sessionId())
                .sellOrderId(sell.orderId())
                .sellExecId(sell.execId())
                .previousTradeId(TradeFields.getPreviousTradeId(buy))
                .previousPrice(TradeFields.getPreviousPrice(buy))
                .reason("simulation");
        return new UnsafeBuffer(command.buffer(), 0, command.limit());
    }
}
