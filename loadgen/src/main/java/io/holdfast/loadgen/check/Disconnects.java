package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.DisconnectReason;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** Decides which disconnects of one session may have fired cancel-on-disconnect, and which must have. */
final class Disconnects {
    private record Disconnect(
            int index, DisconnectReason reason, Interval connection, boolean hasLogonReply, boolean hasMoveLogout) {}

    private final List<Fault> faults;
    private final GatewayRecords records;
    private final long maxClockErrorNs;
    private final boolean hasGatewayOutage;
    private final NavigableSet<Integer> possibleCauseIndexes = new TreeSet<>();

    /** The index of each logged-on connection's first event, by that of its Logout or disconnect. */
    private final NavigableMap<Integer, Integer> connectIndexesByEndIndex = new TreeMap<>();

    /** The last disconnect that must have fired and that a Logon followed, so that the broker has seen its cancels. */
    private int lastCertainCauseIndex;

    Disconnects(SessionHistory history, List<Fault> faults, GatewayRecords records, CheckOptions options) {
        this.faults = faults;
        this.records = records;
        this.maxClockErrorNs = options.maxClockError().toNanos();
        this.hasGatewayOutage = faults.stream().anyMatch(fault -> fault.gatewayOutageNs() > 0);
        List<Disconnect> disconnectsSinceLogon = new ArrayList<>();
        Event event = new Event();
        long connectNs = 0;
        int connectIndex = 0;
        boolean isConnected = false;
        boolean hasLogonReply = false;
        boolean hasMoveLogout = false;
        for (int index = 0; index < history.getEventCount(); index++) {
            switch (history.getEvent(index, event).getType()) {
                case CONNECTED -> {
                    connectNs = event.getTimeNs();
                    connectIndex = index;
                    isConnected = true;
                    hasLogonReply = false;
                    hasMoveLogout = false;
                }
                case LOGOUT -> {
                    hasMoveLogout = event.hasFlag(Event.MOVE_LOGOUT);
                    endConnection(index);
                }
                case DISCONNECTED -> {
                    endConnection(index);
                    if (isConnected) {
                        Interval connection = new Interval(connectNs, event.getTimeNs());
                        disconnectsSinceLogon.add(new Disconnect(
                                index, event.getDisconnectReason(), connection, hasLogonReply, hasMoveLogout));
                    }
                    isConnected = false;
                }
                case LOGON -> {
                    hasLogonReply = true;
                    connectIndexesByEndIndex.put(Integer.MAX_VALUE, connectIndex);
                    Interval logon = new Interval(connectNs, event.getTimeNs());
                    disconnectsSinceLogon.forEach(disconnect -> classifyDisconnect(disconnect, logon));
                    disconnectsSinceLogon.clear();
                }
                default -> {}
            }
        }
    }

    /** Returns whether cancel-on-disconnect may have fired between two events. */
    boolean mayCancelBetween(int firstIndex, int lastIndex) {
        return !possibleCauseIndexes.subSet(firstIndex, lastIndex).isEmpty()
                || connectIndexesByEndIndex.tailMap(firstIndex).entrySet().stream()
                        .anyMatch(connection -> mayLoseGateway(
                                Math.max(firstIndex, connection.getValue()), Math.min(lastIndex, connection.getKey())));
    }

    boolean mustCancelAfter(int index) {
        return index < lastCertainCauseIndex;
    }

    private void endConnection(int endIndex) {
        Integer connectIndex = connectIndexesByEndIndex.remove(Integer.MAX_VALUE);
        if (connectIndex != null) {
            connectIndexesByEndIndex.put(endIndex, connectIndex);
        }
    }

    private void classifyDisconnect(Disconnect disconnect, Interval nextLogon) {
        GatewayFaults gateway = records.getFaultsAt(disconnect.index());
        if (mayCancel(disconnect, gateway, nextLogon)) {
            possibleCauseIndexes.add(disconnect.index());
        }
        if (mustCancel(disconnect, gateway, nextLogon)) {
            lastCertainCauseIndex = disconnect.index();
        }
    }

    private boolean mayCancel(Disconnect disconnect, GatewayFaults gateway, Interval nextLogon) {
        Interval connection = disconnect.connection();
        if (disconnect.reason() == DisconnectReason.LOGON_FAILED) {
            // Only a fault can keep the reply to an accepted Logon from the broker.
            return gateway.mayHaveNodeFault(connection) || gateway.mayHaveFault(connection, faults);
        }
        return !disconnect.hasMoveLogout()
                || gateway.findReconnectDeadline(connection)
                        .map(deadline -> deadline.startNs() <= nextLogon.endNs() + maxClockErrorNs)
                        .orElse(true);
    }

    private boolean mustCancel(Disconnect disconnect, GatewayFaults gateway, Interval nextLogon) {
        if (!disconnect.hasLogonReply()) {
            return false;
        }
        // A gateway that cannot hear the broker keeps the connection, and may still end it for a drain.
        long disconnectNs = disconnect.connection().endNs();
        long endNs = gateway.mayHaveFault(new Interval(disconnectNs, disconnectNs), faults)
                ? nextLogon.endNs()
                : disconnectNs;
        Optional<Interval> deadline = gateway.findReconnectDeadline(
                new Interval(disconnect.connection().startNs(), endNs));
        DisconnectReason reason = disconnect.reason();
        boolean hasOtherLogout = !disconnect.hasMoveLogout()
                && (reason == DisconnectReason.LOGOUT_BY_VENUE || reason == DisconnectReason.LOGOUT_BY_BROKER);
        // A shutdown completes a drain that is in progress, with its timeout but with another text.
        boolean mayBeShutdown = reason == DisconnectReason.LOGOUT_BY_VENUE
                && gateway.mayBeUnreachable(new Interval(disconnectNs, disconnectNs));
        if (deadline.isEmpty() || (hasOtherLogout && !mayBeShutdown)) {
            return !disconnect.hasMoveLogout();
        }
        // The timeout runs in the log, so it is longer by the time for which nothing can be committed.
        Interval absence = new Interval(disconnectNs, nextLogon.startNs());
        long deadlineNs = deadline.get().endNs();
        return deadlineNs <= absence.startNs()
                || (deadlineNs + maxClockErrorNs < absence.endNs() && !gateway.mayLackLeader(absence));
    }

    /** Both events belong to one connection. */
    private boolean mayLoseGateway(int firstIndex, int lastIndex) {
        return hasGatewayOutage
                && firstIndex <= lastIndex
                && records.getFaultsAt(lastIndex).mayExceedLostTimeout(records.getInterval(firstIndex, lastIndex));
    }
}
