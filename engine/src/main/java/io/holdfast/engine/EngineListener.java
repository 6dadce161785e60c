package io.holdfast.engine;

import io.holdfast.engine.session.SessionListener;
import io.holdfast.protocol.BookListener;
import io.holdfast.protocol.sbe.CommandOutcome;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Receives the engine's events on the event loop of every replica. It may call the engine's queries, and no more. */
public interface EngineListener extends SessionListener {
    /** Returns null on a replica that publishes no market data. Any thread may call it. */
    default @Nullable BookListener getBookListener() {
        return null;
    }

    /** The bytes are valid during the call. A drop copy is a further call with its own session and index. */
    default void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {}

    /** An answer that a gateway of release 0.3.0 has asked not to store, before cluster version 5. The bytes are valid during the call. */
    default void onUnstoredAnswer(int sessionId, DirectBuffer buffer, int offset, int length) {}

    /** A gateway's record holds {@code responseCount} BusinessRejects or PendingNotices, in {@code length} bytes for the report store. */
    default void onGatewayResponse(int sessionId, int responseCount, int length) {}

    default void onFirmSuspended(int firmId) {}

    /** A request of the session has made this replica read a block of the order history from disk. */
    default void onHistoryRead(int sessionId) {}

    /** Lets the listener load what these sessions' next reports need into the CPU cache. An ID may be invalid. */
    default void onReportsExpected(int[] sessionIds, int sessionCount) {}

    /** A held request that a gateway has refused gets no report. With {@code isLate}, it arrives after a later Logon of its session. */
    default void onHeldRefusal(int sessionId, boolean isLate) {}

    /** The day has closed, or log time has stepped back to before its start. Called before any later command is applied. */
    default void onDayStartChanged() {}

    /** Also called for a repeated registration. */
    default void onClientRegistered(int clientId) {}

    /** Called after the batch's reports, also if none of its requests was new. */
    default void onBatchApplied(int clientId) {}

    /** A held request that another node than its gateway has forwarded. {@code ageNs} is that of its CommitHeldCopies. */
    default void onCopyApplied(long ageNs) {}

    default void onSessionDefined(int sessionId, long version) {}

    default void onCommandApplied(long commandId, CommandOutcome outcome, long affectedCount) {}

    /** Follows {@link #onCommandApplied}, except for a repeat, with the OperatorCommand, the time of its entry, and its old and new values if known. */
    default void onOperatorCommand(
            long timestampNs, DirectBuffer buffer, int offset, CommandOutcome outcome, String change) {}

    /** This replica's reports differ from the leader's, so it must stop. */
    default void onChecksumMismatch(long logIndex, long expected, long actual) {}

    /** Called for the first entry after a forced recovery. */
    default void onDataLossRecorded() {}

    /** The snapshot image is damaged, so a new snapshot must replace it. */
    default void onSnapshotDamaged() {}

    /** Files of a closed day or with purged reports are obsolete, and are deleted once a later snapshot is retained. */
    default void onReportsFreed() {}
}
