package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.agrona.collections.Int2IntHashMap;

/**
 * Decides whether the matchers may lack what a gateway recorded for one session without a majority: a refusal, or a request
 * with a pending notice. All indexes are those of the session's events.
 */
final class GatewayRecords {

    /** While no node is faulty, a gateway must learn a record of another one within this time. */
    private static final long RELOAD_TIMEOUT_NS = 1_000_000_000L;

    /** A gateway that has a leader for this time must have settled every request that it had received before. */
    private static final long COMMIT_TIMEOUT_NS = 3_000_000_000L;

    private final SessionHistory history;
    private final GatewayFaults.Lookup gateways;
    private final Event event = new Event();
    private final NavigableMap<Integer, Integer> addressesByConnectIndex = new TreeMap<>();
    private final NavigableSet<Integer> logonIndexes = new TreeSet<>();
    private final NavigableSet<Integer> resendRequestIndexes = new TreeSet<>();
    private final NavigableSet<Integer> resetIndexes = new TreeSet<>();

    /** The first pending notice of each request, unless it arrived in a resend. */
    private final Int2IntHashMap noticeIndexes = new Int2IntHashMap(0);

    /** The first pending notice or BusinessMessageReject of each request, unless it arrived in a resend. */
    private final Int2IntHashMap localResponseIndexes = new Int2IntHashMap(0);

    GatewayRecords(SessionHistory history, GatewayFaults.Lookup gateways) {
        this.history = history;
        this.gateways = gateways;
        addressesByConnectIndex.put(0, 0);
        for (int index = 0; index < history.getEventCount(); index++) {
            EventType type = history.getEvent(index, event).getType();
            if (type == EventType.CONNECTED) {
                addressesByConnectIndex.put(index, (int) event.getCode());
            } else if (type == EventType.LOGON) {
                logonIndexes.add(index);
                if (event.hasFlag(Event.RESET)) {
                    resetIndexes.add(index);
                }
            } else if (type == EventType.RESEND_REQUEST) {
                resendRequestIndexes.add(index);
            } else if (isLocalResponse(event) && !event.hasFlag(Event.POSS_DUP)) {
                localResponseIndexes.putIfAbsent(event.getLink(), index);
                if (event.isPendingNotice()) {
                    noticeIndexes.putIfAbsent(event.getLink(), index);
                }
            }
        }
    }

    /** Returns whether a gateway may have sent {@code message} without a majority. */
    static boolean isLocalResponse(Event message) {
        return message.isPendingNotice() || message.getType() == EventType.BUSINESS_REJECT;
    }

    boolean hasLocalResponse(int requestIndex, int limitIndex) {
        return findLocalResponseIndex(requestIndex, limitIndex) != 0;
    }

    /** Returns the request's first notice or BusinessMessageReject if it precedes {@code limitIndex}, or 0. */
    int findLocalResponseIndex(int requestIndex, int limitIndex) {
        int responseIndex = localResponseIndexes.get(requestIndex);
        return responseIndex < limitIndex ? responseIndex : 0;
    }

    boolean isOneConnection(int firstIndex, int lastIndex) {
        return getConnectIndex(firstIndex) == getConnectIndex(lastIndex);
    }

    /** Returns whether a journal that has the request may have been lost, down or cut off before {@code reportIndex}. */
    boolean mayMissJournal(int requestIndex, int reportIndex) {
        int responseIndex = localResponseIndexes.get(requestIndex);
        if (responseIndex != 0 && responseIndex < reportIndex) {
            return mayMissResponse(requestIndex, reportIndex);
        }
        Interval interval = getInterval(requestIndex, reportIndex);
        Collection<Integer> addresses = listAddresses(requestIndex, reportIndex);
        return !isOneConnection(requestIndex, reportIndex)
                && addresses.stream()
                        .map(this::getFaults)
                        .anyMatch(faults -> faults.mayLoseDisk(interval)
                                || (addresses.size() > 1 && faults.mayBeUnreachable(interval)));
    }

    /**
     * Returns whether the request's first notice or BusinessMessageReject may have been uncommitted at the next Logon, and
     * that Logon is not after {@code reportIndex}.
     */
    boolean mayMissResponse(int requestIndex, int reportIndex) {
        int responseIndex = localResponseIndexes.get(requestIndex);
        Integer logonIndex = logonIndexes.higher(responseIndex);
        if (responseIndex == 0 || logonIndex == null || logonIndex > reportIndex) {
            return false;
        }
        GatewayFaults faults = getFaultsAt(responseIndex);
        Interval interval = getInterval(requestIndex, logonIndex);
        return faults.mayLoseDisk(interval)
                || (listAddresses(responseIndex, logonIndex).size() > 1 && faults.mayBeUnreachable(interval));
    }

    /** Returns whether every record of a request may have been lost, or unreachable between two later events. */
    boolean mayMissRecord(int requestIndex, int firstIndex, int lastIndex) {
        if (!mayMissJournal(requestIndex, lastIndex)) {
            return false;
        }
        int responseIndex = localResponseIndexes.get(requestIndex);
        if (responseIndex == 0 || responseIndex > firstIndex) {
            return true;
        }
        GatewayFaults faults = getFaultsAt(responseIndex);
        Interval readInterval = getInterval(firstIndex, lastIndex);
        if (getFaultsAt(lastIndex).mayLackLeader(readInterval)) {
            // A node that has returned may still be waiting to submit its records.
            return true;
        }
        int noticeIndex = noticeIndexes.get(requestIndex);
        return (faults.mayLoseDisk(getInterval(requestIndex, lastIndex)) || faults.mayBeUnreachable(readInterval))
                && (noticeIndex != responseIndex || mayMissCopies(requestIndex, noticeIndex, readInterval));
    }

    /** Like {@link #mayMissRecord}, for a gateway that must have loaded the record before {@code firstIndex}. */
    boolean mayMissRecordInCache(int requestIndex, int firstIndex, int lastIndex) {
        if (!mayMissJournal(requestIndex, lastIndex)) {
            return false;
        }
        int responseIndex = localResponseIndexes.get(requestIndex);
        return responseIndex == 0
                || getFaultsAt(responseIndex).mayLoseDisk(getInterval(requestIndex, lastIndex))
                || mayLackReload(responseIndex, firstIndex, lastIndex);
    }

    /** Returns whether faults may have kept what was recorded at {@code recordIndex} from a cache until {@code firstIndex}. */
    boolean mayLackReload(int recordIndex, int firstIndex, int lastIndex) {
        GatewayFaults origin = getFaultsAt(recordIndex);
        Interval interval = getInterval(recordIndex, firstIndex);
        return LongStream.iterate(
                        interval.startNs() + RELOAD_TIMEOUT_NS,
                        endNs -> endNs < interval.endNs(),
                        endNs -> endNs + RELOAD_TIMEOUT_NS / 4)
                .mapToObj(endNs -> new Interval(endNs - RELOAD_TIMEOUT_NS, endNs))
                .allMatch(window ->
                        origin.mayLackLeader(window) || getFaultsAt(lastIndex).mayLackLeader(window));
    }

    /** Returns the largest clock error of the gateways that the session used between two events. */
    long getMaxClockErrorNs(int firstIndex, int lastIndex) {
        long endNs = history.getEvent(lastIndex, event).getTimeNs();
        return listAddresses(firstIndex, lastIndex).stream()
                .mapToLong(address -> getFaults(address).getMaxClockErrorNs(endNs))
                .max()
                .orElse(0);
    }

    /** Returns whether all copies of the request may have been unreachable at the session's next Logon. */
    boolean mayMissCopiesAtLogon(int requestIndex, int outcomeIndex) {
        int noticeIndex = noticeIndexes.get(requestIndex);
        if (noticeIndex == 0) {
            // The gateway may have failed between its journal write and its copies, in either order.
            return mayMissJournal(requestIndex, outcomeIndex);
        }
        // The venue may have accepted a Logon whose reply never arrived, so each attempt counts.
        Integer connectIndex = addressesByConnectIndex.higherKey(noticeIndex);
        Integer logonIndex = logonIndexes.higher(noticeIndex);
        return connectIndex != null
                && logonIndex != null
                && logonIndex < outcomeIndex
                && mayMissJournal(requestIndex, logonIndex)
                && mayMissCopies(requestIndex, noticeIndex, getInterval(connectIndex, logonIndex));
    }

    /**
     * Returns when the venue repeated a ResendRequest that the broker had discarded, if the request waited behind that gap.
     * Without a repeat, returns when it was due. Otherwise returns 0.
     */
    long findRepeatedResendRequestNs(int requestIndex) {
        int seqNum = history.getEvent(requestIndex, event).getSeqNum();
        Integer gapIndex = resendRequestIndexes.lower(requestIndex);
        if (gapIndex == null || !isOneConnection(gapIndex, requestIndex)) {
            // The request has crossed the connection's first ResendRequest.
            gapIndex = resendRequestIndexes.higher(requestIndex);
            if (gapIndex == null
                    || !isOneConnection(requestIndex, gapIndex)
                    || history.getEvent(gapIndex, event).getRangeBegin() > seqNum) {
                return 0;
            }
        }
        if (history.getEvent(gapIndex, event).getCode() != Codes.DISCARDED_RESEND_REQUEST) {
            return 0;
        }
        Integer nextIndex = resendRequestIndexes.higher(gapIndex);
        return nextIndex != null && isOneConnection(requestIndex, nextIndex)
                ? history.getEvent(nextIndex, event).getTimeNs()
                : findRepeatDeadlineNs(gapIndex);
    }

    /**
     * The venue asks again after a resend that has gap-filled its ResendRequest. Returns the time of the last resent message on that
     * connection, or the maximum value without such a gap fill.
     */
    private long findRepeatDeadlineNs(int resendRequestIndex) {
        int seqNum = history.getEvent(resendRequestIndex, event).getSeqNum();
        long resentNs = Long.MAX_VALUE;
        for (int index = resendRequestIndex + 1;
                index < history.getEventCount() && isOneConnection(resendRequestIndex, index);
                index++) {
            EventType type = history.getEvent(index, event).getType();
            boolean coversRequest =
                    type == EventType.GAP_FILL && event.getSeqNum() <= seqNum && seqNum < event.getRangeEnd();
            if (coversRequest || (resentNs != Long.MAX_VALUE && type.isReceived() && event.hasFlag(Event.POSS_DUP))) {
                resentNs = event.getTimeNs();
            }
        }
        return resentNs;
    }

    /**
     * Returns whether the request's gateway may have failed before a reset, after which the broker cannot resend it. A failure
     * excuses nothing once the gateway has had a leader for {@link #COMMIT_TIMEOUT_NS} since the request and the last Logon.
     */
    boolean mayLoseRequestBeforeReset(int requestIndex) {
        Integer resetIndex = resetIndexes.higher(requestIndex);
        if (resetIndex == null) {
            return false;
        }
        GatewayFaults faults = getFaultsAt(requestIndex);
        Integer logonIndex = logonIndexes.lower(resetIndex);
        int lastSentIndex = logonIndex == null ? requestIndex : Math.max(requestIndex, logonIndex);
        Interval lastAttempt = getInterval(lastSentIndex, resetIndex);
        long endNs = history.getProfile().readsSlowly()
                ? lastAttempt.endNs()
                : LongStream.iterate(
                                lastAttempt.startNs() + COMMIT_TIMEOUT_NS,
                                timeNs -> timeNs < lastAttempt.endNs(),
                                timeNs -> timeNs + COMMIT_TIMEOUT_NS / 4)
                        .filter(timeNs -> !getFaultsAt(lastSentIndex)
                                .mayLackLeader(new Interval(timeNs - COMMIT_TIMEOUT_NS, timeNs)))
                        .findFirst()
                        .orElse(lastAttempt.endNs());
        Interval interval = new Interval(history.getEvent(requestIndex, event).getTimeNs(), endNs);
        return faults.mayLoseDisk(interval) || faults.mayBeUnreachable(interval);
    }

    /** Returns whether every disk with a copy of the request may have been lost. */
    boolean mayLoseAllCopies(int requestIndex) {
        // A notice that arrived only in a resend was committed, and so was its request.
        int noticeIndex = noticeIndexes.get(requestIndex);
        return noticeIndex != 0 && getFaultsAt(noticeIndex).mayLoseHeldRequest(getInterval(requestIndex, noticeIndex));
    }

    private boolean mayMissCopies(int requestIndex, int noticeIndex, Interval readInterval) {
        return getFaultsAt(noticeIndex).mayMissCopies(getInterval(requestIndex, noticeIndex), readInterval);
    }

    private Collection<Integer> listAddresses(int firstIndex, int lastIndex) {
        return Set.copyOf(addressesByConnectIndex
                .subMap(getConnectIndex(firstIndex), lastIndex)
                .values());
    }

    private int getConnectIndex(int index) {
        return Objects.requireNonNull(addressesByConnectIndex.floorKey(index));
    }

    /** Returns the faults of the gateway of the last connection at or before {@code index}. */
    GatewayFaults getFaultsAt(int index) {
        return getFaults(Objects.requireNonNull(addressesByConnectIndex.get(getConnectIndex(index))));
    }

    private GatewayFaults getFaults(int addressIndex) {
        return gateways.getFaults(history.getProfile().name(), addressIndex);
    }

    Interval getInterval(int firstIndex, int lastIndex) {
        return new Interval(
                history.getEvent(firstIndex, event).getTimeNs(),
                history.getEvent(lastIndex, event).getTimeNs());
    }
}
