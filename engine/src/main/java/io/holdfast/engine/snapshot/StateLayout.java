package io.holdfast.engine.snapshot;

import io.holdfast.protocol.ClusterVersion;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The layout version of each state region, and the cluster version from which an image must hold it. A change to a
 * region's fields raises its layout version, and needs a migration from the earlier one. StateLayoutTest enforces this.
 */
public final class StateLayout {
    private record Region(int layoutVersion, int sinceClusterVersion) {}

    /** What a region that is not listed has. */
    private static final Region UNRELEASED_REGION = new Region(1, ClusterVersion.LATEST);

    private static final Map<String, Region> REGIONS = new TreeMap<>();

    static {
        addRegions(new Region(1, ClusterVersion.V1), """
                checksum-history clients directory.definitions directory.firms directory.rows
                directory.sender-comp-ids matching.barriers matching.cancelSweeps matching.clOrdIds.buckets
                matching.clOrdIds.overflow matching.clOrdIds.seed matching.clOrdIds.texts matching.counters
                matching.instruments matching.levelNodes matching.levels matching.orders matching.reclaimer
                matching.sessions matching.statusJobs matching.statusQueues matching.sweepQueue
                matching.symbolBarriers matching.symbolBarriers.buckets matching.symbolBarriers.overflow
                matching.texts reclaim-cursor report-streams.free-nodes report-streams.lists report-streams.nodes
                sequence-runs.first-valid sequence-runs.free-nodes sequence-runs.lists sequence-runs.nodes sessions
                store.header store.mark-passes venue
                """);
        addRegions(new Region(1, ClusterVersion.V4), "held-requests.lost-epochs venue.day-start");
        addRegions(new Region(1, ClusterVersion.V5), "moving-sessions.entry-time");
        addRegions(new Region(1, ClusterVersion.V2), """
                budget.quota change-set.header change-set.rows cluster-version held-requests.applied
                held-requests.applied.free-nodes held-requests.applied.lists held-requests.applied.nodes
                held-requests.first-ranges
                held-requests.ranges held-requests.sessions matching.attributes
                matching.foregroundCredits matching.refusedClOrdIds matching.statusCredits retention retention.closed-days
                """);
        addRegions(new Region(1, ClusterVersion.V3), """
                matching.clOrdIds.bytes purge.cursor purge.sessions store.purge-generation store.purged-bytes
                reclaim-cursor.run sequence-runs.delivered sequence-runs.header
                archive.days archive.header archive.sessions failover-delays matching.dataLossTime sessions.epoch-floor
                held-requests.closes held-requests.range-applied held-requests.range-applied.free-nodes
                held-requests.range-applied.lists held-requests.range-applied.nodes held-requests.range-histories
                gateways moving-sessions matching.clOrdIds.links matching.ordersById matching.positions.clOrdIds matching.positions.sessions
                matching.calendar matching.firms matching.priceBands matching.statusChanges matching.subscribers
                matching.subscriptions matching.subscriptions.buckets matching.subscriptions.overflow matching.calendar.phaseEnd
                """);
        addRegions(new Region(1, ClusterVersion.V4), """
                definition-revision gateways.addresses venue.config-time venue.gateway-time
                archive.dates matching.latestDataLossTime matching.lostOrderIds
                sequence-runs.notices sessions.broker-clocks sessions.handover-requests sessions.logout-counts
                sessions.early-logout-counts sessions.lost-clients sessions.outage-phases sessions.provisional-logons
                drop-copies.own-reports matching.statusQueues.refused sessions.order-rates sessions.out-of-sequence-logouts
                sessions.failed-logons sessions.restart-report-indexes
                drop-copies.discarded.free-nodes drop-copies.discarded.lists drop-copies.discarded.nodes
                trail.amendments.free-nodes trail.amendments.lists trail.amendments.nodes
                trail.fenced-epochs.free-nodes trail.fenced-epochs.lists trail.fenced-epochs.nodes
                trail.unsent-numbers.free-nodes trail.unsent-numbers.lists trail.unsent-numbers.nodes
                """);
        addRegions(new Region(1, ClusterVersion.V4), """
                matching.supersededBarriers matching.supersededBarriers.buckets matching.supersededBarriers.overflow
                matching.supersededBarriers.sessions matching.positions.excessSeqNums matching.clOrdIds.displaced
                """);
    }

    private StateLayout() {}

    public static boolean isListed(String regionName) {
        return REGIONS.containsKey(regionName);
    }

    /** Tells whether an image of {@code clusterVersion} lists the region. An earlier release refuses any other. */
    static boolean isInImage(String regionName, int clusterVersion) {
        return REGIONS.getOrDefault(regionName, UNRELEASED_REGION).sinceClusterVersion
                <= Math.max(clusterVersion, ClusterVersion.V2);
    }

    public static int getLayoutVersion(String regionName) {
        return REGIONS.getOrDefault(regionName, UNRELEASED_REGION).layoutVersion;
    }

    /**
     * Describes the first reason why this release would misread an image.
     *
     * @param imageLayouts the layout version of each region of the image
     * @param clusterVersion the image's active cluster version
     * @param regionNames the regions that this release uses
     */
    public static Optional<String> findMismatch(
            Map<String, Integer> imageLayouts, int clusterVersion, Collection<String> regionNames) {
        for (Map.Entry<String, Integer> entry : imageLayouts.entrySet()) {
            String name = entry.getKey();
            if (!regionNames.contains(name)) {
                return Optional.of("has the unknown region " + name);
            }
            if (entry.getValue() != getLayoutVersion(name)) {
                return Optional.of("has layout version " + entry.getValue() + " of the region " + name + ", expected "
                        + getLayoutVersion(name));
            }
        }
        return regionNames.stream()
                .filter(name -> !imageLayouts.containsKey(name)
                        && REGIONS.getOrDefault(name, UNRELEASED_REGION).sinceClusterVersion <= clusterVersion)
                .findFirst()
                .map(name -> "lacks the region " + name + " of cluster version " + clusterVersion);
    }

    private static void addRegions(Region region, String names) {
        for (String name : names.strip().split("\\s+", -1)) {
            REGIONS.put(name, region);
        }
    }
}
