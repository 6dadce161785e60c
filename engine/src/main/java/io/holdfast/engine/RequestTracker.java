package io.holdfast.engine;

import io.holdfast.engine.matching.MatchingEngine;
import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.QuarantinePhase;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Knows which order request the engine is working on, so that an exception or a hang can be attributed to it. A request takes one
 * or more steps, and its reports can leave the node only between two of them.
 */
public final class RequestTracker {
    private static final int NO_REQUEST = -1;

    /** Two equal samples mean that the engine is still working on one request, and has neither reported nor waited for the disk. */
    public record Progress(long entryIndex, int requestOffset, long lastExecId, long waitCount) {}

    private final MatchingEngine matching;
    private final SessionDirectory directory;
    private final Pipeline pipeline;

    /** The request's offset in the pipeline's buffer, during a step. A watchdog thread reads it. */
    private final AtomicInteger runningOffset = new AtomicInteger(NO_REQUEST);

    private int[] quarantinedOffsets = {};
    private long entryIndex;
    private int entryOffset;
    private int startedOffset;
    private long precedingExecId;
    private long releasedExecId;
    private long waitCount;

    RequestTracker(EngineState state, Pipeline pipeline) {
        matching = state.matching;
        directory = state.directory;
        this.pipeline = pipeline;
    }

    /** Names the requests that the next applied entry must refuse, by their offsets in it. */
    public void setQuarantinedOffsets(int[] offsets) {
        quarantinedOffsets = offsets;
    }

    /** Tells whether the state has the result of that request's quarantine. */
    public boolean hasQuarantined(FailedRequest request) {
        return matching.getQuarantine().hasRequest(request.entryIndex(), request.requestOffset());
    }

    /** Tells whether the current entry has got as far as {@code request}. */
    public boolean hasStarted(FailedRequest request) {
        return entryIndex == request.entryIndex() && startedOffset - entryOffset >= request.requestOffset();
    }

    /** Returns nothing between two steps. Any thread may call it. */
    public Optional<Progress> sampleProgress() {
        int offset = runningOffset.get();
        return offset == NO_REQUEST
                ? Optional.empty()
                : Optional.of(new Progress(entryIndex, offset - entryOffset, releasedExecId, waitCount));
    }

    /** Describes the request whose step has thrown or does not end, if there is one. Any thread may call it. */
    public Optional<FailedRequest> describeFailure(long entryTerm, String cause) {
        int offset = runningOffset.get();
        if (offset == NO_REQUEST) {
            return Optional.empty();
        }
        OrderRequestDecoder request =
                new OrderRequestDecoder().wrapAndApplyHeader(pipeline.getBuffer(), offset, new MessageHeaderDecoder());
        String clOrdId = request.clOrdId();
        String origClOrdId = request.origClOrdId();
        return Optional.of(new FailedRequest(
                QuarantinePhase.FAILED,
                entryTerm,
                entryIndex,
                offset - entryOffset,
                precedingExecId,
                releasedExecId > precedingExecId,
                directory.hasSession(request.sessionId()) ? directory.getSenderCompId(request.sessionId()) : "",
                // A query has its request ID in the second field.
                clOrdId.isEmpty() ? origClOrdId : clOrdId,
                request.symbol(),
                cause));
    }

    void setEntry(long index, int offset) {
        if (index != entryIndex) {
            startedOffset = NO_REQUEST;
        }
        entryIndex = index;
        entryOffset = offset;
    }

    /** {@code offset} is that of an OrderRequest in the pipeline's buffer. */
    void startRequest(int offset) {
        startedOffset = offset;
        precedingExecId = matching.getLastExecId();
        runningOffset.setOpaque(offset);
        for (int quarantinedOffset : quarantinedOffsets) {
            if (quarantinedOffset == offset - entryOffset) {
                matching.getQuarantine().markNextRequest(entryIndex, quarantinedOffset);
            }
        }
    }

    void resumeRequest() {
        releasedExecId = matching.getLastExecId();
        waitCount += matching.isRequestUnanswered() ? 1 : 0;
        runningOffset.setOpaque(startedOffset);
    }

    void finishStep() {
        runningOffset.setOpaque(NO_REQUEST);
    }
}
