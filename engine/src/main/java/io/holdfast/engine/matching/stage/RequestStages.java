package io.holdfast.engine.matching.stage;

import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.engine.pipeline.Stage;
import io.holdfast.platform.SpinWait;
import java.util.function.BooleanSupplier;

/** The match thread's end of the stages before it. */
public final class RequestStages {
    public final ClOrdIdIndex clOrdIdIndex;

    private final RequestGroupRing ring;
    private final RequestDecoder decoder;
    private final IndexStage indexStage;
    private long takenCount;
    private long resolvedCount;
    private boolean isIndexBeingCaptured;

    public RequestStages(StateMemory memory, PipelineConfig config) {
        ring = new RequestGroupRing(config);
        decoder = new RequestDecoder(ring);
        indexStage = new IndexStage(memory, ring);
        clOrdIdIndex = new ClOrdIdIndex(indexStage);
    }

    public RequestDecoder getDecoder() {
        return decoder;
    }

    public Stage getIndexStage() {
        return indexStage;
    }

    /** Frees the previous group and returns the next. {@code decodeStep} tries to decode it on this thread. */
    public RequestGroup takeGroup(BooleanSupplier decodeStep) {
        releaseGroup();
        for (int attemptCount = 0;
                resolvedCount == takenCount && (resolvedCount = ring.resolvedCount.getValue()) == takenCount;
                attemptCount++) {
            if (!(isNextGroupDecoded() ? indexStage.tryRunStep() : decodeStep.getAsBoolean())) {
                SpinWait.backOff(attemptCount);
            }
        }
        return ring.getGroup(takenCount++);
    }

    /** Lets the lookups that follow use what the index stage has found for a request. */
    public void startRequest(RequestGroup group, int index) {
        clOrdIdIndex.startRequest(group, index);
    }

    public boolean isNextGroupDecoded() {
        return ring.decodedCount.getValue() > takenCount;
    }

    public void releaseGroup() {
        ring.matchedCount.setValue(takenCount);
        clOrdIdIndex.unlock();
    }

    /** Must precede a capture of the memory. Only this thread may copy pages, so it keeps the index until that is captured. */
    public void prepareCapture() {
        clOrdIdIndex.lockIndex();
        clOrdIdIndex.unlock();
        if (!isIndexBeingCaptured) {
            isIndexBeingCaptured = true;
            indexStage.excludeHelpers();
        }
    }

    /** Applies the queued changes, and keeps the index until the next group or {@link #releaseIndex}. */
    public void lockIndex() {
        clOrdIdIndex.lockIndex();
    }

    /** Gives the index back to the helpers after a query or a capture. */
    public void releaseIndex() {
        clOrdIdIndex.unlock();
        if (isIndexBeingCaptured && !indexStage.index.isBeingCaptured()) {
            isIndexBeingCaptured = false;
            indexStage.admitHelpers();
        }
    }
}
