package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Checks the session layer of one history, and yields its application messages as a FIX engine would deliver them: in
 * MsgSeqNum order, once each.
 */
final class SequenceChecker {

    /** In a sort key, orders a gap fill before the other messages with its number. */
    private static final long NOT_GAP_FILL = 1L << 31;

    private static final int NO_POSITION = -1;

    private final SessionHistory history;
    private final long epochOffsetNs;
    private final CheckOptions options;
    private final Findings findings;
    private final Event event = new Event();
    private final Event original = new Event();
    private final IntArrayList messages = new IntArrayList();
    private final IntArrayList gapFilledMessages = new IntArrayList();
    private final IntArrayList discardedIndexes = new IntArrayList();

    private final EngineQueue engineQueue = new EngineQueue();

    /** MsgSeqNum and event index of each message received since the last reset. */
    private final long[] sortKeys;

    private int sortKeyCount;
    private int highestSeqNum;
    private int logonCount;
    private int address = -1;
    private boolean hasPossResend;
    private boolean followsTakeover;
    private long connectNs = Long.MIN_VALUE;

    /** When the last connection that got a Logon reply began. That Logon has made up for every earlier loss of a disk. */
    private long loggedOnConnectNs = Long.MIN_VALUE;

    /** The event indexes of the moves, the resets, the refused Logons and the connections after a lost disk. */
    private final NavigableSet<Integer> takeoverIndexes = new TreeSet<>();

    private final NavigableSet<Integer> logonIndexes = new TreeSet<>();

    /** The event indexes of the Logons that followed a move or a lost disk. */
    private final BitSet takeoverLogonIndexes = new BitSet();

    /** The event indexes of the messages that a resend has delivered, which proves that they are committed. */
    private final BitSet resentIndexes = new BitSet();

    /** The event indexes of unrequested duplicates of the previous message, which a gateway sends in place of a Heartbeat. */
    private final BitSet keepAliveIndexes = new BitSet();

    /** The MsgSeqNum of the last received message, or 0 if a ResendRequest has followed it. */
    private int previousSeqNum;

    /** The numbers since the last reset for which the engine has counted the Logout of a refused Logon. */
    private final IntHashSet skippedSeqNums = new IntHashSet();

    /** Those since the last Logon reply or the broker's own reset, which belong to the numbering of the next reply. */
    private final IntHashSet recentSkippedSeqNums = new IntHashSet();

    private boolean hasSentResetFlag;
    private boolean isLogonUnanswered;

    /** The event indexes of the moves that left a Logon unanswered at the other gateway, which may refuse it once, at any later time. */
    private final NavigableSet<Integer> abandonmentIndexes = new TreeSet<>();

    SequenceChecker(SessionHistory history, long epochOffsetNs, CheckOptions options, Findings findings) {
        this.history = history;
        this.epochOffsetNs = epochOffsetNs;
        this.options = options;
        this.findings = findings;
        this.sortKeys = new long[history.getEventCount()];
    }

    /** Returns the event indexes of the distinct application messages. */
    int[] checkSequence() {
        for (int index = 0; index < history.getEventCount(); index++) {
            history.getEvent(index, event);
            countSessionEvent();
            if (event.getType().isReceived()) {
                checkArrival();
            }
        }
        checkNumbering(/* isScheduledReset= */ false);
        LongHashSet repeatedExecIds = new LongHashSet();
        int[] distinctMessages = hasPossResend ? removeRepeats(repeatedExecIds) : messages.toIntArray();
        checkGapFilledMessages(repeatedExecIds);
        return distinctMessages;
    }

    /** Returns the event indexes of the messages that waited behind a gap at a scheduled reset. Requires {@link #checkSequence}. */
    int[] getDiscardedIndexes() {
        return discardedIndexes.toIntArray();
    }

    /** Returns true if a move, a lost disk, a refused Logon or a reset came between the first transmission of {@code message} and {@code index}. */
    private boolean hasTakeoverBetween(Event message, int index) {
        Integer takeoverIndex = takeoverIndexes.lower(index);
        // Distinct status messages can have equal bodies, so their original is unknown.
        boolean isOriginalUnknown =
                message.hasFlag(Event.POSS_DUP) || message.getType().isMarketStatus();
        return takeoverIndex != null && (isOriginalUnknown || takeoverIndex > message.getIndex());
    }

    private void countSessionEvent() {
        switch (event.getType()) {
            case CONNECTED -> {
                if (address >= 0 && (address != event.getCode() || mayHaveLostDisk())) {
                    allowRepeats();
                    followsTakeover = true;
                }
                if (isLogonUnanswered && address != event.getCode()) {
                    abandonmentIndexes.add(event.getIndex());
                }
                isLogonUnanswered = false;
                address = event.getCode();
                connectNs = event.getTimeNs();
            }
            case SENT_LOGON -> {
                isLogonUnanswered = true;
                hasSentResetFlag = event.hasFlag(Event.RESET);
                if (event.getCode() != 0) {
                    // An invalid Logon is refused even if its Logout is never read.
                    allowRepeats();
                }
                if (event.getSeqNum() == 1) {
                    recentSkippedSeqNums.clear();
                }
            }
            case LOGON_REFUSED -> recordRefusal();
            case LOGON -> recordLogon();
            case DISCONNECTED -> {
                engineQueue.endConnection();
                countDisconnect();
            }
            case SENT_RESEND_REQUEST -> {
                previousSeqNum = 0;
                if (event.getCode() != 0) {
                    findings.incrementCounter(Counter.BROKER_RESEND_REQUESTS);
                }
            }
            case RESEND_REQUEST -> findings.incrementCounter(Counter.VENUE_RESEND_REQUESTS);
            case TIMED_OUT -> findings.addViolation(ViolationKind.SESSION_TIMED_OUT, event, describeLastExchange());
            case GARBLED_INPUT -> findings.addViolation(ViolationKind.PROTOCOL_ERROR, event, "malformed message");
            case UNEXPECTED_MESSAGE -> {
                findings.incrementCounter(Counter.SESSION_REJECTS);
                findings.addViolation(ViolationKind.PROTOCOL_ERROR, event, "35=" + (char) event.getCode());
            }
            default -> {}
        }
    }

    /** Uses up an abandoned Logon, if its late refusal explains a repeat at {@code index} on a later connection than {@code message}. */
    private boolean tryAssumeLateRefusal(Event message, int index) {
        Integer logonIndex = logonIndexes.lower(index);
        if (logonIndex == null
                || logonIndex < message.getIndex()
                || abandonmentIndexes.headSet(logonIndex, false).pollFirst() == null) {
            return false;
        }
        takeoverIndexes.add(logonIndex);
        return true;
    }

    private void recordLogon() {
        isLogonUnanswered = false;
        loggedOnConnectNs = connectNs;
        takeoverLogonIndexes.set(event.getIndex(), !logonIndexes.isEmpty() && followsTakeover);
        followsTakeover = false;
        logonIndexes.add(event.getIndex());
    }

    private void recordRefusal() {
        isLogonUnanswered = false;
        findings.incrementCounter(Counter.REFUSED_LOGONS);
        allowRepeats();
        recentSkippedSeqNums.add(event.getRangeBegin());
        if (event.getSeqNum() != 0 && event.getSeqNum() <= highestSeqNum) {
            findings.addViolation(
                    ViolationKind.SEQUENCE_NUMBER_REUSED,
                    event,
                    "numbers through " + highestSeqNum + " are already used");
        }
        highestSeqNum = Math.max(highestSeqNum, event.getSeqNum());
    }

    /** A Logon at the same gateway, with an intact disk, follows the commit of all that the gateway has sent. */
    private boolean mayBeUncommitted(Event localResponse) {
        Integer logonIndex = logonIndexes.higher(localResponse.getIndex());
        return logonIndex != null
                && takeoverLogonIndexes.get(logonIndex)
                && !resentIndexes.get(localResponse.getIndex());
    }

    private boolean mayHaveLostDisk() {
        return options.gateways()
                .getFaults(history.getProfile().name(), address)
                .mayLoseDisk(new GatewayFaults.Interval(loggedOnConnectNs, event.getTimeNs()));
    }

    private String describeLastExchange() {
        StringBuilder text = new StringBuilder("after");
        for (int index = Math.max(0, event.getIndex() - 3); index < event.getIndex(); index++) {
            text.append(" [").append(history.getEvent(index, original)).append(']');
        }
        return text.toString();
    }

    private void countDisconnect() {
        switch (event.getDisconnectReason()) {
            case LOGON_FAILED -> findings.incrementCounter(Counter.FAILED_LOGONS);
            case LOGOUT_BY_VENUE -> findings.incrementCounter(Counter.LOGOUTS);
            case CLOSED_BY_VENUE, SILENCE_TIMEOUT -> findings.incrementCounter(Counter.DISCONNECTS);
            case DELIBERATE, LOGOUT_BY_BROKER -> {}
        }
    }

    private void allowRepeats() {
        takeoverIndexes.add(event.getIndex());
    }

    private void checkArrival() {
        EventType type = event.getType();
        if (type == EventType.LOGON) {
            startConnection();
        }
        int seqNum = event.getSeqNum();
        if (seqNum <= highestSeqNum && !event.hasFlag(Event.POSS_DUP)) {
            findings.addViolation(
                    type == EventType.LOGON ? ViolationKind.LOGON_NUMBER_TOO_LOW : ViolationKind.SEQUENCE_NUMBER_REUSED,
                    event,
                    "numbers through " + highestSeqNum + " are already used");
        }
        if (event.hasFlag(Event.LONG_TEXT)) {
            findings.addViolation(
                    ViolationKind.TEXT_TOO_LONG, event, "Text(58) exceeds " + Codes.MAX_TEXT_LENGTH + " characters");
        }
        engineQueue.addMessage(event);
        boolean isGapFill = type == EventType.GAP_FILL;
        keepAliveIndexes.set(event.getIndex(), seqNum == previousSeqNum);
        previousSeqNum = seqNum;
        highestSeqNum = Math.max(highestSeqNum, isGapFill ? event.getRangeEnd() - 1 : seqNum);
        hasPossResend |= event.hasFlag(Event.POSS_RESEND);
        sortKeys[sortKeyCount++] = (long) seqNum << Integer.SIZE | (isGapFill ? 0 : NOT_GAP_FILL) | event.getIndex();
    }

    private void startConnection() {
        findings.incrementCounter(Counter.LOGONS);
        if (event.hasFlag(Event.RESET) && logonCount > 0) {
            int logonIndex = event.getIndex();
            allowRepeats();
            checkNumbering(/* isScheduledReset= */ !hasSentResetFlag);
            history.getEvent(logonIndex, event);
        }
        logonCount++;
        skippedSeqNums.addAll(recentSkippedSeqNums);
        recentSkippedSeqNums.forEachInt(engineQueue::skipNumber);
        recentSkippedSeqNums.clear();
    }

    /** Sweeps the messages since the last reset in MsgSeqNum order. A scheduled reset discards what waits behind a gap. */
    private void checkNumbering(boolean isScheduledReset) {
        Arrays.sort(sortKeys, 0, sortKeyCount);
        int nextSeqNum = 1;
        int gapFillEnd = 0;
        history.getEvent(0, original);
        for (int position = 0; position < sortKeyCount; position++) {
            history.getEvent((int) sortKeys[position] & Integer.MAX_VALUE, event);
            int seqNum = event.getSeqNum();
            while (nextSeqNum < seqNum && skippedSeqNums.contains(nextSeqNum)) {
                nextSeqNum++;
            }
            if (seqNum > nextSeqNum) {
                if (isScheduledReset) {
                    for (; position < sortKeyCount; position++) {
                        discardedIndexes.addInt((int) sortKeys[position] & Integer.MAX_VALUE);
                    }
                    break;
                }
                findings.addViolation(ViolationKind.UNFILLED_GAP, event, "expected MsgSeqNum " + nextSeqNum);
            }
            if (event.getType() == EventType.GAP_FILL) {
                gapFillEnd = Math.max(gapFillEnd, event.getRangeEnd());
            } else if (seqNum == original.getSeqNum()) {
                compareWithOriginal();
            } else {
                acceptOriginal(seqNum < gapFillEnd);
            }
            if (event.getType().isReceivedApplicationMessage()
                    && event.hasFlag(Event.POSS_DUP)
                    && !keepAliveIndexes.get(event.getIndex())) {
                resentIndexes.set(original.getIndex());
            }
            nextSeqNum = Math.max(nextSeqNum, Math.max(seqNum + 1, gapFillEnd));
        }
        skippedSeqNums.clear();
        engineQueue.resetNumbers();
        sortKeyCount = 0;
        highestSeqNum = 0;
    }

    private void acceptOriginal(boolean isGapFilled) {
        history.getEvent(event.getIndex(), original);
        if (event.getType().isReceivedApplicationMessage()) {
            messages.addInt(event.getIndex());
            if (isGapFilled) {
                gapFilledMessages.addInt(event.getIndex());
            }
        }
    }

    private void compareWithOriginal() {
        findings.incrementCounter(Counter.RESENT_MESSAGES_COMPARED);
        if (event.hasFlag(Event.POSS_DUP) && !hasSameBody(/* ignoresPendingStatus= */ false)) {
            findings.addViolation(ViolationKind.RESENT_BODY_DIFFERS, event, "the original is " + original);
        }
    }

    /** A pending OrdStatus(39) belongs to the connection with the notice, so a repeat on another one may lack it. */
    private boolean hasSameBody(boolean ignoresPendingStatus) {
        boolean hasPendingStatus = Codes.isPending(event.getOrdStatus()) || Codes.isPending(original.getOrdStatus());
        return (event.getOrdStatus() == original.getOrdStatus() || (ignoresPendingStatus && hasPendingStatus))
                && event.getType() == original.getType()
                && event.getBodyHash() == original.getBodyHash();
    }

    /**
     * Drops the reports with PossResend=Y that were seen before. Those without an ExecID are known by their body. A report that the
     * engine has dropped takes the position of its first repeat that the engine has not.
     */
    private int[] removeRepeats(LongHashSet repeatedIdentities) {
        Long2LongHashMap firstIndexes = new Long2LongHashMap(0);
        IntArrayList distinctMessages = new IntArrayList();
        Int2IntHashMap droppedPositions = new Int2IntHashMap(NO_POSITION);
        for (int position = 0; position < messages.size(); position++) {
            history.getEvent(messages.getInt(position), event);
            int firstIndex = (int) firstIndexes.putIfAbsent(getIdentity(), event.getIndex());
            if (firstIndex == 0 || !event.hasFlag(Event.POSS_RESEND)) {
                if (engineQueue.isDropped(event.getIndex())) {
                    droppedPositions.put(event.getIndex(), distinctMessages.size());
                }
                distinctMessages.addInt(event.getIndex());
                continue;
            }
            if (droppedPositions.containsKey(firstIndex) && !engineQueue.isDropped(event.getIndex())) {
                distinctMessages.setInt(droppedPositions.remove(firstIndex), NO_POSITION);
                distinctMessages.addInt(firstIndex);
            }
            findings.incrementCounter(Counter.REPEATED_REPORTS);
            repeatedIdentities.add(getIdentity());
            history.getEvent(firstIndex, original);
            if (!hasTakeoverBetween(original, event.getIndex()) && !tryAssumeLateRefusal(original, event.getIndex())) {
                findings.addViolation(
                        ViolationKind.ILLEGAL_REPEAT,
                        event,
                        "no move, lost disk, refused Logon or reset followed " + original);
            } else if (!hasSameBody(/* ignoresPendingStatus= */ true)) {
                findings.addViolation(ViolationKind.ILLEGAL_REPEAT, event, "the body differs from " + original);
            }
        }
        return Arrays.stream(distinctMessages.toIntArray())
                .filter(index -> index != NO_POSITION)
                .toArray();
    }

    private long getEarliestCreationNs() {
        if (event.getType() != EventType.EXECUTION_REPORT || event.isPendingNotice()) {
            return getRequestTimeNs();
        }
        long transactTimeNs = CheckedSession.getTransactEpochNs(event, epochOffsetNs) - epochOffsetNs;
        return Math.max(
                getRequestTimeNs(), transactTimeNs - options.maxClockError().toNanos());
    }

    /** Returns when the broker sent the request that {@link #event} refers to, or the start of the history. */
    private long getRequestTimeNs() {
        int requestIndex = history.getProfile().dropCopy() ? 0 : Math.max(event.getLink(), event.getClOrdId());
        return requestIndex == 0
                ? Long.MIN_VALUE
                : history.getEvent(requestIndex, original).getTimeNs();
    }

    private long getIdentity() {
        // A drop copy's ClOrdIDs are those of other sessions, so its links mean nothing.
        int link = history.getProfile().dropCopy() ? 0 : event.getLink();
        return event.getType() == EventType.EXECUTION_REPORT
                ? event.getExecId()
                : ~((long) link << Integer.SIZE | Integer.toUnsignedLong(event.getBodyHash()));
    }

    /** A gap fill may cover a message that was repeated, and after a takeover a local message that never reached the log. */
    private void checkGapFilledMessages(LongHashSet repeatedIdentities) {
        for (int position = 0; position < gapFilledMessages.size(); position++) {
            history.getEvent(gapFilledMessages.getInt(position), event);
            boolean mayBeGapFilled = repeatedIdentities.contains(getIdentity())
                    || (GatewayRecords.isLocalResponse(event) && mayBeUncommitted(event));
            if (!mayBeGapFilled && !options.events().mayReclaimReports(getEarliestCreationNs())) {
                findings.addViolation(ViolationKind.REPORT_GAP_FILLED, event, "a gap fill covers its number");
            }
        }
    }
}
