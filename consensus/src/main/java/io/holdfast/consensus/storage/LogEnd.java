package io.holdfast.consensus.storage;

/** What a batch records about the whole log at the time of its write. */
record LogEnd(HardState hardState, long commitIndex, long lastIndex, long lastTerm) {}
