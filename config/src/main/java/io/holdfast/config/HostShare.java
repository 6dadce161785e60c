package io.holdfast.config;

import com.sun.management.OperatingSystemMXBean;
import io.holdfast.platform.Disk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** Divides a host's memory and disk among its matchers, unless {@code settings} have a budget. */
public record HostShare(int matcherCount, int gatewayCount, StorageSettings settings) {
    private static final long MIB = 1024 * 1024;

    /** The rest is for the kernel and for other processes. */
    private static final int USABLE_MEMORY_PERCENT = 90;

    private static final long GATEWAY_MEMORY_BYTES = 512 * MIB;

    /** A matcher's heap, recent reports, log cache and snapshot buffers. */
    private static final long MATCHER_OVERHEAD_BYTES = 1536 * MIB;

    /** Ten days of the venue's peak size. */
    private static final long MAX_DERIVED_MEMORY_BYTES = 16_384 * MIB;

    /** Counts the nodes that cluster.toml puts on the host of a matcher. */
    public static HostShare ofMatcher(ClusterConfig config, int matcherIndex) {
        String host = config.matchers().get(matcherIndex).host();
        return new HostShare(
                (int) config.matchers().stream()
                        .filter(matcher -> matcher.host().equals(host))
                        .count(),
                (int) config.gateways().stream()
                        .filter(gateway -> !gateway.isRetired())
                        .filter(gateway -> gateway.host().equals(host))
                        .count(),
                config.matcherSettings().storage());
    }

    /** Returns the machine's physical memory, or a lower limit of this process's cgroup or one of its ancestors. */
    public static long detectMemoryBytes() {
        return Math.min(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
                CgroupMemoryLimit.readLimitBytes(Path.of("/proc/self")));
    }

    /** Returns the memory for one matcher's replicated state. */
    public long computeMemoryBudget(long hostMemoryBytes) {
        return settings.memoryBudgetBytes() != 0 ? settings.memoryBudgetBytes() : deriveMemoryBudget(hostMemoryBytes);
    }

    /** Like {@link #computeMemoryBudget}, without the setting. */
    public long deriveMemoryBudget(long hostMemoryBytes) {
        long usableBytes = hostMemoryBytes / 100 * USABLE_MEMORY_PERCENT;
        long matcherBytes = Math.max(
                (usableBytes - gatewayCount * GATEWAY_MEMORY_BYTES) / matcherCount,
                usableBytes / (matcherCount + gatewayCount));
        // Most of the overhead grows with the state, so a small host does not need all of it.
        return Math.min(Math.max(matcherBytes - MATCHER_OVERHEAD_BYTES, matcherBytes / 5), MAX_DERIVED_MEMORY_BYTES);
    }

    /**
     * Returns the disk space for one matcher's data directory. It blocks, and assumes one file system for each host.
     */
    public long measureDiskBudget(Disk disk) {
        long usableBytes = disk.getUsableBytes();
        if (usableBytes < MIB) {
            // The next write may fail, whatever the existing files hold.
            return 0;
        }
        long usedBytes = disk.getUsedBytes();
        return settings.diskBudgetBytes() == 0
                ? usedBytes + usableBytes / matcherCount
                : Math.min(settings.diskBudgetBytes(), usedBytes + usableBytes);
    }

    /**
     * Lowers the snapshot threshold to a quarter of the disk budget, so that the log alone cannot fill a small disk.
     */
    public MatcherSettings limitSnapshotThreshold(MatcherSettings matcherSettings, Disk disk) {
        return new MatcherSettings(
                matcherSettings.sequenceLease(),
                matcherSettings.gatewayLostTimeout(),
                matcherSettings.minFailureTimeout(),
                Math.min(matcherSettings.snapshotThresholdBytes(), Math.max(MIB, measureDiskBudget(disk) / 4)),
                matcherSettings.tradingDay(),
                matcherSettings.storage());
    }
}
