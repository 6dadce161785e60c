package io.holdfast.loadgen.check;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.protocol.Messages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;

/** Checks the kill switch and the limits on notional against the reports of all sessions of one firm. */
final class FirmChecker {
    private record NotionalChange(long execId, long amount) {}

    private final String firm;
    private final List<CheckedSession> sessions;
    private final Findings findings;
    private final Event event = new Event();

    FirmChecker(String firm, List<CheckedSession> tradingSessions) {
        this.firm = firm;
        this.sessions = tradingSessions.stream()
                .filter(session -> session.getProfile().firm().equals(firm))
                .toList();
        this.findings = new Findings("firm " + firm);
    }

    /** Adds the changes up in the order of their ExecIDs. {@code limit} is in whole currency units, or 0 for none. */
    Findings checkOpenNotional(long limit, List<InstrumentDefinition> instruments) {
        List<NotionalChange> changes = new ArrayList<>();
        sessions.forEach(session -> addNotionalChanges(session, instruments, changes));
        changes.sort(Comparator.comparingLong(NotionalChange::execId));
        long openNotional = 0;
        for (NotionalChange change : changes) {
            openNotional += change.amount;
            long currencyUnits = Math.ceilDiv(openNotional, Messages.PRICE_SCALE);
            if (limit != 0 && change.amount > 0 && currencyUnits > limit) {
                findings.addViolation(
                        ViolationKind.FIRM_LIMIT_EXCEEDED,
                        () -> "17=%d raises the open notional of %s to %d, limit %d"
                                .formatted(change.execId, firm, currencyUnits, limit));
            }
        }
        return findings;
    }

    /** Takes a run within one trading day. */
    Findings checkExecutedNotional(long limit, List<InstrumentDefinition> instruments) {
        Long2LongHashMap notionalsByFill = new Long2LongHashMap(0);
        sessions.forEach(session -> session.forEachExecutionReport(report -> {
            boolean isBuy = report.getSide() == Codes.BUY;
            long fillKey = isBuy ? report.getTradeId() : -report.getTradeId();
            if (report.getExecType() == Codes.TRADE_CANCEL) {
                notionalsByFill.remove(fillKey);
            } else if (report.getExecType() == Codes.TRADE) {
                notionalsByFill.put(
                        fillKey,
                        report.getPriceTicks()
                                * instruments.get(report.getSymbol()).tickSize()
                                * report.getLastQuantity());
            }
        }));
        long currencyUnits = Math.ceilDiv(
                notionalsByFill.values().stream().mapToLong(Long::longValue).sum(), Messages.PRICE_SCALE);
        if (currencyUnits > limit) {
            findings.addViolation(
                    ViolationKind.FIRM_LIMIT_EXCEEDED,
                    () -> "%s has executed %d, limit %d".formatted(firm, currencyUnits, limit));
        }
        return findings;
    }

    Findings checkBlock(VenueRules.FirmBlock block) {
        for (CheckedSession session : sessions) {
            // From the OrderID of each open order that was accepted before the end of the block to its acknowledgement.
            Int2IntHashMap coveredOrders = new Int2IntHashMap(0);
            session.forEachExecutionReport(report -> {
                if (isAcceptance(report) && report.getTimeNs() < block.endNs()) {
                    coveredOrders.put(report.getOrderIdHash(), report.getIndex());
                    if (session.getEvent(report.getLink(), event).getWrittenNs() > block.startNs()) {
                        findings.addViolation(ViolationKind.KILL_SWITCH_IGNORED, report, "accepted while blocked");
                    }
                }
                if (VenueChecker.changesOrder(report) && report.getLeavesQuantity() == 0) {
                    coveredOrders.remove(report.getOrderIdHash());
                }
            });
            coveredOrders.forEachInt((_, index) -> findings.addViolation(
                    ViolationKind.KILL_SWITCH_IGNORED, session.getEvent(index, event), "never cancelled"));
        }
        return findings;
    }

    private void addNotionalChanges(
            CheckedSession session, List<InstrumentDefinition> instruments, List<NotionalChange> changes) {
        // Both by OrderID, for the orders that can rest.
        Long2LongHashMap prices = new Long2LongHashMap(0);
        Long2LongCounterMap notionals = new Long2LongCounterMap(0);
        session.forEachExecutionReport(report -> {
            if (isAcceptance(report)
                    && !new OrderState(session.getEvent(report.getLink(), event), report).isImmediate()) {
                prices.put(
                        report.getOrderIdHash(),
                        event.getPriceTicks()
                                * instruments.get(event.getSymbol()).tickSize());
            }
            if (VenueChecker.changesOrder(report) && prices.containsKey(report.getOrderIdHash())) {
                long amount = prices.get(report.getOrderIdHash()) * report.getLeavesQuantity()
                        - notionals.get(report.getOrderIdHash());
                notionals.getAndAdd(report.getOrderIdHash(), amount);
                changes.add(new NotionalChange(report.getExecId(), amount));
            }
        });
    }

    static boolean isAcceptance(Event report) {
        return report.getLink() != 0 && (report.getExecType() == Codes.NEW || report.getExecType() == Codes.REPLACED);
    }
}
