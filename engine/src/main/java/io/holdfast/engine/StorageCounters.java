package io.holdfast.engine;

import io.holdfast.platform.ScrubCounters;

/** What this replica has verified, found damaged and repaired in its report segments and its snapshot image. */
public record StorageCounters(ScrubCounters reports, ScrubCounters image) {}
