package io.holdfast.engine;

import io.holdfast.engine.memory.StateMemory;

/** The length of a state's last snapshot image, and the memory that the state used when that was captured. */
record ImageSize(long fileBytes, long usedStateBytes) {
    /** Assumes that what the state has gained since does not compress. */
    long estimateNextFileBytes(StateMemory memory) {
        return fileBytes + Math.max(0, memory.getUsedBytes() - usedStateBytes);
    }
}
