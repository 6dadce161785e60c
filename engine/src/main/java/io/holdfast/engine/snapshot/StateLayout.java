package io.holdfast.engine.snapshot;

import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.snapshot.RegionMigration.PageConverter;
import io.holdfast.protocol.ClusterVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The regions that an image of each cluster version holds, and their layout versions. An image has the layout of its cluster
 * version, so that a peer of the previous release can install it. A change to a region's fields needs {@link #withMigration},
 * which StateLayoutTest enforces. See "Changing the layout" in docs/storage.md.
 */
public final class StateLayout {
    private record Region(int firstLayoutVersion, int sinceClusterVersion) {}

    /** What a region that is not listed has. */
    private static final Region UNRELEASED_REGION = new Region(1, ClusterVersion.LATEST);

    /** The layout of this release. Its migrations and removals are appended here. */
    public static final StateLayout CURRENT = new StateLayout().withRemoval("matching.ordersById", ClusterVersion.V5);

    private final Map<String, Region> regions = new TreeMap<>();
    private final Map<String, List<RegionMigration>> migrations = new TreeMap<>();
    private final Map<String, Integer> removalVersions = new TreeMap<>();

    private StateLayout() {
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
        addRegions(
                new Region(1, ClusterVersion.V5),
                "matching.statusCredits.chargeTimes matching.foregroundCredits.chargeTimes");
        addRegions(new Region(1, ClusterVersion.V4), "held-requests.lost-epochs venue.day-start");
        addRegions(new Region(1, ClusterVersion.V6), """
                held-requests.refusals held-requests.refusals.free-nodes held-requests.refusals.lists
                held-requests.refusals.nodes held-requests.range-floors held-requests.range-refusals
                held-requests.range-refusals.free-nodes held-requests.range-refusals.lists held-requests.range-refusals.nodes
                """);
        addRegions(new Region(1, ClusterVersion.V5), "sessions.confirmations sessions.logon-history");
        addRegions(
                new Region(1, ClusterVersion.V6),
                "sequence-runs.last-purged sessions.kept-runs sessions.last-trade-cancels sessions.unconfirmed-times");
        addRegions(new Region(1, ClusterVersion.V5), """
                moving-sessions.entry-time
                matching.orderExtensions matching.orderExtensions.buckets matching.orderExtensions.overflow
                """);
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
        addRegions(new Region(1, ClusterVersion.V5), "feed.session directory.mifid-changes");
        addRegions(new Region(1, ClusterVersion.V5), "quarantine.requests");
        addRegions(new Region(1, ClusterVersion.V5), "matching.commandResults matching.symbolBarriers.latest");
        addRegions(
                new Region(1, ClusterVersion.V5),
                "matching.cancelledTrades matching.tradeIndex venue.close-date-shift");
        addRegions(
                new Region(1, ClusterVersion.V5),
                "matching.auctionSchedule matching.calendar.earlyClose matching.staticBands");
        addRegions(new Region(1, ClusterVersion.V5), "matching.instruments.tickTables");
        addRegions(new Region(1, ClusterVersion.V6), """
                archive.trade-dates archive.data-loss matching.calendar.deferredClose matching.uncrossAllocation
                matching.refillCredits matching.refillCredits.chargeTimes matching.firms.reserves
                """);
        addRegions(new Region(1, ClusterVersion.V5), "matching.instruments.identifiers matching.auctions");
        addRegions(
                new Region(1, ClusterVersion.V5),
                "matching.auctionOnlyOrders.free-nodes matching.auctionOnlyOrders.lists matching.auctionOnlyOrders.nodes");
        addRegions(new Region(1, ClusterVersion.V5), """
                history.header history.sessions history.restored history.shadowed-clordids
                history.index history.index.pages history.index.pending
                history.report-leaves.free-nodes history.report-leaves.lists history.report-leaves.nodes
                history.resident-reports.free-nodes history.resident-reports.lists history.resident-reports.nodes
                """);
        addRegions(new Region(1, ClusterVersion.V5), "commit-delays venue.close-exec-id");
        addRegions(new Region(1, ClusterVersion.V5), "budget.suspension-barriers matching.barriers.expiredDay");
    }

    private StateLayout(StateLayout source) {
        regions.putAll(source.regions);
        migrations.putAll(source.migrations);
        removalVersions.putAll(source.removalVersions);
    }

    /** Returns a layout whose images hold a further region from {@code clusterVersion} on. */
    public StateLayout withRegion(String regionName, int clusterVersion) {
        StateLayout layout = new StateLayout(this);
        layout.regions.put(regionName, new Region(1, clusterVersion));
        return layout;
    }

    /** Returns a layout in which the region has its next layout version. */
    public StateLayout withMigration(String regionName, RegionMigration migration) {
        List<RegionMigration> chain = new ArrayList<>(getMigrations(regionName));
        if (!chain.isEmpty() && chain.getLast().clusterVersion() > migration.clusterVersion()) {
            throw new IllegalArgumentException("the region " + regionName + " has a migration after cluster version "
                    + migration.clusterVersion());
        }
        chain.add(migration);
        StateLayout layout = new StateLayout(this);
        layout.migrations.put(regionName, chain);
        return layout;
    }

    /**
     * Returns a layout in which the region ends with the activation of {@code clusterVersion}. Earlier images still hold it,
     * so its owner may be deleted only if no result of an earlier version depends on it.
     */
    public StateLayout withRemoval(String regionName, int clusterVersion) {
        StateLayout layout = new StateLayout(this);
        layout.removalVersions.put(regionName, clusterVersion);
        return layout;
    }

    public boolean isListed(String regionName) {
        return regions.containsKey(regionName);
    }

    /** Returns the version of the region in memory. */
    public int getLayoutVersion(String regionName) {
        return getRegion(regionName).firstLayoutVersion
                + getMigrations(regionName).size();
    }

    /**
     * Describes the first reason why this release would misread an image.
     *
     * @param imageLayouts the layout version of each region of the image
     * @param clusterVersion the image's active cluster version
     * @param regionNames the regions that this release uses
     */
    public Optional<String> findMismatch(
            Map<String, Integer> imageLayouts, int clusterVersion, Collection<String> regionNames) {
        for (Map.Entry<String, Integer> entry : imageLayouts.entrySet()) {
            String name = entry.getKey();
            if (isRemoved(name, clusterVersion) || !(regionNames.contains(name) || removalVersions.containsKey(name))) {
                return Optional.of("has the unknown region " + name);
            }
            if (!canLoad(name, entry.getValue())) {
                return Optional.of("has layout version " + entry.getValue() + " of the region " + name + ", expected "
                        + (migrations.containsKey(name) ? getRegion(name).firstLayoutVersion + " to " : "")
                        + getLayoutVersion(name));
            }
        }
        return regionNames.stream()
                .filter(name -> !imageLayouts.containsKey(name) && isInVersion(name, clusterVersion))
                .findFirst()
                .map(name -> "lacks the region " + name + " of cluster version " + clusterVersion);
    }

    /** Frees the regions that have ended by {@code clusterVersion}. No rule of that version may read them. */
    public void freeRemovedRegions(StateMemory memory, int clusterVersion) {
        memory.getRegionNames().stream()
                .filter(name -> isRemoved(name, clusterVersion))
                .forEach(name -> memory.getRegion(name).clearAfterCapture());
    }

    /** Returns the regions of an image. The release that introduced {@code clusterVersion} accepts exactly these. */
    List<String> listImageRegions(List<String> memoryRegionNames, int clusterVersion) {
        return Stream.concat(memoryRegionNames.stream(), removalVersions.keySet().stream())
                .distinct()
                .filter(name -> isInVersion(name, Math.max(clusterVersion, ClusterVersion.V2)))
                .toList();
    }

    int getImageLayoutVersion(String regionName, int clusterVersion) {
        return getLayoutVersion(regionName)
                - listDowngrades(regionName, clusterVersion).size();
    }

    /** Returns the conversions from the memory to an image of {@code clusterVersion}, in order. */
    List<PageConverter> listDowngrades(String regionName, int clusterVersion) {
        return getMigrations(regionName).reversed().stream()
                .filter(migration -> migration.clusterVersion() > clusterVersion)
                .map(RegionMigration::downgrade)
                .toList();
    }

    /** Returns the conversions from an image to the memory, in order; none for a version that {@link #findMismatch} refuses. */
    List<PageConverter> listUpgrades(String regionName, int layoutVersion) {
        return canLoad(regionName, layoutVersion)
                ? getMigrations(regionName).stream()
                        .skip(layoutVersion - getRegion(regionName).firstLayoutVersion)
                        .map(RegionMigration::upgrade)
                        .toList()
                : List.of();
    }

    private boolean canLoad(String regionName, int layoutVersion) {
        return layoutVersion >= getRegion(regionName).firstLayoutVersion
                && layoutVersion <= getLayoutVersion(regionName);
    }

    private boolean isInVersion(String regionName, int clusterVersion) {
        return getRegion(regionName).sinceClusterVersion <= clusterVersion && !isRemoved(regionName, clusterVersion);
    }

    private boolean isRemoved(String regionName, int clusterVersion) {
        return removalVersions.getOrDefault(regionName, Integer.MAX_VALUE) <= clusterVersion;
    }

    private Region getRegion(String regionName) {
        return regions.getOrDefault(regionName, UNRELEASED_REGION);
    }

    private List<RegionMigration> getMigrations(String regionName) {
        return migrations.getOrDefault(regionName, List.of());
    }

    private void addRegions(Region region, String names) {
        for (String name : names.strip().split("\\s+", -1)) {
            regions.put(name, region);
        }
    }
}
