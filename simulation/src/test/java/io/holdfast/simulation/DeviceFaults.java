package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.simulation.FaultHistory.StoredData;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes a disk slow, full, hung or failing for a time. None of these changes what the disk has confirmed. */
final class DeviceFaults {
    private static final List<String> MATCHER_PATH_PREFIXES = List.of("", "", "raft/", "state/");

    private final RunReport report;
    private final FaultTimeline timeline;
    private final RandomGenerator random;

    DeviceFaults(RunReport report, FaultTimeline timeline, RandomGenerator random) {
        this.report = report;
        this.timeline = timeline;
        this.random = random;
    }

    void slowDownDisk(ClusterMember member, long durationNs) {
        long latencyNs = random.nextLong(random.nextBoolean() ? 20 * MILLISECOND_NS : 500 * MILLISECOND_NS);
        timeline.markFault(member, 0);
        member.faults.recordNodeFault(durationNs + latencyNs);
        member.node.getDisk().setExtraLatencyNs(latencyNs);
        if (member instanceof GatewayMember gateway) {
            timeline.markOutagesWithoutMajority(gateway, durationNs + latencyNs, () -> !timeline.hasEnded());
        }
        timeline.scheduleRepair(durationNs, () -> member.node.getDisk().setExtraLatencyNs(0));
    }

    void fillDisk(ClusterMember member, long durationNs) {
        member.allowStop(StopCause.FULL_DISK);
        member.node.getDisk().setFull(true);
        if (member instanceof GatewayMember gateway) {
            // Held requests go to a preallocated file.
            gateway.onDeviceFault(List.of(StoredData.RECORDS));
        }
        scheduleRepair(member, durationNs, () -> member.node.getDisk().setFull(false));
    }

    void hangDisk(ClusterMember member, long durationNs) {
        timeline.markFault(member, 0);
        member.faults.recordNodeFault(durationNs);
        DiskFaults faults = member.node.getDisk().getFaults();
        DiskOperation[] operations = switch (random.nextInt(4)) {
            case 0 -> new DiskOperation[] {DiskOperation.SYNC};
            case 1 -> new DiskOperation[] {DiskOperation.READ};
            default -> DiskOperation.values();
        };
        faults.hangOperations(drawPathPrefix(member, operations), operations);
        if (member instanceof GatewayMember gateway) {
            timeline.markOutagesWithoutMajority(gateway, durationNs, faults::isAnyActive);
        }
        timeline.scheduleRepair(durationNs, faults::releaseOperations);
    }

    void failWrites(ClusterMember member, long durationNs) {
        failOperations(member, random.nextBoolean() ? DiskOperation.SYNC : DiskOperation.WRITE, durationNs);
    }

    /** A supervisor restarts the node once while the errors may last, without a reboot that would empty the page cache. */
    void failOperations(ClusterMember member, DiskOperation operation, long durationNs) {
        member.allowStop(StopCause.IO_ERROR);
        DiskFaults faults = member.node.getDisk().getFaults();
        long failureCount = Draws.drawValue(random, List.of(1L, 3L, DiskFaults.PERSISTENT));
        faults.failOperations(failureCount, drawPathPrefix(member, operation), operation);
        if (member instanceof GatewayMember gateway) {
            gateway.onDeviceFault(List.of(StoredData.RECORDS, StoredData.HELD_REQUESTS));
            if (failureCount == DiskFaults.PERSISTENT) {
                timeline.markOutagesWithoutMajority(gateway, durationNs, faults::isAnyActive);
            }
        }
        timeline.scheduleRepair(random.nextLong(Math.min(durationNs + 1, SECOND_NS)), member::startIfStopped);
        scheduleRepair(member, durationNs, faults::clearFailures);
    }

    private void scheduleRepair(ClusterMember member, long durationNs, Runnable repair) {
        timeline.markFault(member, 0);
        member.faults.recordNodeFault(durationNs);
        timeline.scheduleRepair(durationNs, () -> {
            repair.run();
            member.startIfStopped();
        });
    }

    private String drawPathPrefix(ClusterMember member, DiskOperation... operations) {
        String prefix = member instanceof MatcherMember ? Draws.drawValue(random, MATCHER_PATH_PREFIXES) : "";
        report.printTrace(() -> member.id + ": " + Arrays.toString(operations) + " of " + prefix + "*");
        return prefix;
    }
}
