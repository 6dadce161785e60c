package io.holdfast.engine.snapshot;

import org.agrona.MutableDirectBuffer;

/**
 * Converts a region between two consecutive layout versions. The memory always has the latest layout. A change that moves data
 * between pages needs a new region instead, which the activation of its cluster version fills.
 *
 * @param clusterVersion the first version whose images have the later layout
 * @param upgrade runs when an image with the earlier layout is loaded
 * @param downgrade runs when an image of an earlier cluster version is written, and is the inverse of {@code upgrade} on every
 *     state that those versions can reach
 */
public record RegionMigration(int clusterVersion, PageConverter upgrade, PageConverter downgrade) {
    /** A pure function, because pages come in any order and on several threads. It never sees a page of zeros. */
    @FunctionalInterface
    public interface PageConverter {
        /** Changes {@code page}, which lies at {@code address} of its region, in place. */
        void convertPage(long address, MutableDirectBuffer page);
    }
}
