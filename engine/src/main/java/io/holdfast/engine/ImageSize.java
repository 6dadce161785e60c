package io.holdfast.engine;

import io.holdfast.engine.memory.StateMemory;

/** The length of a state's last snapshot image, and the memory that the state used when that was captured. */
record ImageSize(long fileBytes, long usedStateBytes) {
    /** That of the venue's order flow. A nearly empty state compresses better than its later orders will. */
    private static final double MIN_SIZE_RATIO = 0.4;

    /** Assumes that what the state has gained since compresses as the rest did. See journal/decisions/restarts.md for the error's bound. */
    long estimateNextFileBytes(StateMemory memory) {
        double sizeRatio = Math.clamp((double) fileBytes / Math.max(1, usedStateBytes), MIN_SIZE_RATIO, 1);
        return fileBytes + (long) (sizeRatio * Math.max(0, memory.getUsedImageBytes() - usedStateBytes));
    }
}
