package io.holdfast.engine;

import io.holdfast.engine.session.SessionSummary;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.SessionStateEncoder;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Reads the gateways' registrations, the sessions and their held requests. See {@link Engine} for the rules of all queries. */
public final class SessionQueries {
    private static final int LOCAL_MESSAGE_BYTES = 128;

    private final Supplier<EngineState> stateSource;

    SessionQueries(Supplier<EngineState> stateSource) {
        this.stateSource = stateSource;
    }

    /** Returns 0 if the client never registered. */
    public int getClientEpoch(int clientId) {
        return getState().clients.getEpoch(clientId);
    }

    public long getClientIncarnation(int clientId) {
        return getState().clients.getIncarnation(clientId);
    }

    public long getLastRequestNumber(int clientId) {
        return getState().clients.getLastRequestNumber(clientId);
    }

    /** Returns the gateways that the log has added and retired. */
    public GatewaySet getGateways() {
        return getState().gateways.toGatewaySet();
    }

    /** Returns a number that changes with {@link #getGateways}. */
    public long getGatewayChangeCount() {
        return getState().gateways.getChangeCount();
    }

    /** Returns the SenderCompIDs of the sessions that have not logged on since a drain or a move. */
    public List<String> listAbsentSessions() {
        return getState()
                .movingSessions
                .streamAbsentSessions()
                .mapToObj(sessionId -> getSessionSummary(sessionId).senderCompId())
                .toList();
    }

    public long countAbsentSessions() {
        return getState().movingSessions.streamAbsentSessions().count();
    }

    public boolean isDropCopy(int sessionId) {
        return getState().directory.isDropCopy(sessionId);
    }

    /** Firm IDs are dense from 0. */
    public int getFirmId(int sessionId) {
        return getState().directory.getFirmId(sessionId);
    }

    public String getFirmName(int sessionId) {
        return getState().directory.getFirmName(getFirmId(sessionId));
    }

    public long countReports(int sessionId) {
        return getState().streams.countReports(sessionId);
    }

    public int getFirmCount() {
        return getState().directory.getFirmCount();
    }

    /** Covers the session's orders, its ClOrdIDs, and the indexes of its reports and local messages. */
    public long estimateMemoryBytes(int sessionId) {
        EngineState state = getState();
        return state.matching.getSessionBytes(sessionId)
                + state.streams.getMemoryBytes(sessionId)
                + 3 * Long.BYTES * state.runs.countRuns(sessionId);
    }

    /** Covers the session's part of the report store. A drop copy pays for its copies as for its own answers. */
    public long estimateStoreBytes(int sessionId) {
        return getState().streams.estimateReportBytes(sessionId)
                + LOCAL_MESSAGE_BYTES * getState().runs.countRuns(sessionId)
                + getState().runs.estimateBlockBytes(sessionId);
    }

    /** Includes the orders of a bulk cancel until they are reported. */
    public int getRestingOrderCount(int sessionId) {
        return getState().matching.getRestingOrderCount(sessionId);
    }

    /** Tells whether a mass status or SecurityList request of the session is queued or being answered. */
    public boolean hasStatusJobs(int sessionId) {
        return getState().matching.hasStatusJobs(sessionId);
    }

    /** Returns the emptyTimeNs of the session's last OrderRateState, or 0. */
    public long getOrderRateEmptyTimeNs(int sessionId) {
        return getState().orderRates.getEmptyTimeNs(sessionId);
    }

    public int getSessionCount() {
        return getState().directory.getSessionCount();
    }

    /** Tells whether a ClientLost for {@code clientId} would fire cancel-on-disconnect for some session. */
    public boolean servesCancelOnDisconnect(int clientId) {
        EngineState state = getState();
        return IntStream.range(0, getSessionCount())
                .anyMatch(sessionId -> findConnectedClientId(sessionId) == clientId
                        && state.sessions.isServed(sessionId)
                        && state.matching.cancelsOnDisconnect(sessionId));
    }

    public long countDisconnectedDropCopies() {
        EngineState state = getState();
        return IntStream.range(0, getSessionCount())
                .filter(sessionId -> state.directory.isDropCopy(sessionId)
                        && !state.sessions.isServed(sessionId)
                        && state.directory.readDefinition(sessionId).enabled() == Flag.TRUE)
                .count();
    }

    public int countLoggedOnSessions() {
        return (int) IntStream.range(0, getSessionCount())
                .filter(getState().sessions::isLoggedOn)
                .count();
    }

    /** Returns -1 for an unknown {@code senderCompId}. */
    public int findSessionId(String senderCompId) {
        return getState().directory.findSessionId(senderCompId);
    }

    /** Returns 0 for a session that is unknown or has never logged on. */
    public int getSessionEpoch(int sessionId) {
        return getState().sessions.getEpoch(sessionId);
    }

    /** Returns the number after the last one that the session's committed records cover. */
    public long getNextSeqNum(int sessionId) {
        return getState().sessions.getNextSeqNum(sessionId);
    }

    /** Tells whether a defined session is logged on at a gateway that is not lost. */
    public boolean isServed(int sessionId) {
        return getState().sessions.isServed(sessionId);
    }

    /** Returns the gateway at which a defined session is logged on, or -1. */
    public int findConnectedClientId(int sessionId) {
        return getState().sessions.findConnectedClientId(sessionId);
    }

    public boolean isLogoutRequired(int sessionId) {
        return getSessionEpoch(sessionId) > 0 && getState().sessions.isLogoutRequired(sessionId);
    }

    /** Tells whether a Logon waits for the end of the session's last connection. */
    public boolean isHandoverRequired(int sessionId) {
        return getSessionEpoch(sessionId) > 0 && getState().sessions.isHandoverRequired(sessionId);
    }

    /** Tells whether the well-formed HeldRequest {@code message} would change nothing. */
    public boolean isHeldRequestSettled(DirectBuffer message) {
        return getState().heldRequests.isSettled(message);
    }

    /** Tells whether a Logon waits for the end of the session's last connection, or for its held requests. */
    public boolean isLogonWaiting(int sessionId) {
        return getSessionEpoch(sessionId) > 0 && getState().sessions.isLogonWaiting(sessionId);
    }

    /** Tells whether some node may yet bring an earlier held request of the same session. */
    public boolean lacksHeldPredecessor(DirectBuffer message) {
        return getState().heldRequests.lacksPredecessor(message);
    }

    /** Returns the gateway that may yet submit an earlier held request of the same session, or -1. */
    public int findHeldPredecessorOwner(DirectBuffer message) {
        return getState().heldRequests.findPredecessorOwner(message);
    }

    public long getDirectoryVersion() {
        return getState().directory.getDirectoryVersion();
    }

    /** Returns the session with the lowest version above {@code version}, or -1. */
    public int findSessionChangedAfter(long version) {
        return getState().directory.findSessionChangedAfter(version);
    }

    public long getSessionVersion(int sessionId) {
        return getState().directory.getVersion(sessionId);
    }

    public SessionSummary getSessionSummary(int sessionId) {
        return getState().sessions.getSummary(sessionId, getState().venue.getSequenceLease());
    }

    public boolean hasPendingSweep(int sessionId) {
        return getSessionEpoch(sessionId) > 0 && getState().matching.hasPendingSweep(sessionId);
    }

    /** Writes the SessionState for {@code clientId}. An unknown session has epoch 0. */
    public int encodeSessionState(int sessionId, int clientId, MutableDirectBuffer buffer, int offset) {
        int length = getState().sessions.encodeState(sessionId, clientId, buffer, offset);
        new SessionStateEncoder()
                .wrap(buffer, offset + Messages.HEADER_LENGTH)
                .inboundResetEpoch(getState().heldRequests.getResetEpoch(sessionId))
                .sweepPending(Messages.toFlag(hasPendingSweep(sessionId)));
        return length + getState().heldRequests.encodeAppliedSeqNums(sessionId, buffer, offset + length);
    }

    /** Writes a SessionDefinition of less than 2 KiB. */
    public int encodeSessionDefinition(int sessionId, MutableDirectBuffer buffer, int offset) {
        return getState().directory.encodeDefinition(sessionId, buffer, offset);
    }

    private EngineState getState() {
        return stateSource.get();
    }
}
