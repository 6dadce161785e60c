package io.holdfast.node.fault;

import io.holdfast.protocol.ClusterVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The faults of one node's machine, which {@code holdfast chaos} and {@code holdfast bench} write to a file that the node
 * polls.
 *
 * @param maxClusterVersion the release that the node stands for; it is read only at the start
 * @param syncDelayNs added to each fsync
 * @param syncJitterNs the limit of a random time that is added to each fsync
 * @param diskCapacityBytes the size of the data directory beyond which a file cannot grow
 * @param startEpochNs when these faults replace the node's previous ones, so that several nodes can change at once
 */
public record MachineFaults(
        DeviceState deviceState,
        long clockOffsetNs,
        int maxClusterVersion,
        long syncDelayNs,
        long syncJitterNs,
        long diskCapacityBytes,
        NetworkFaults network,
        long startEpochNs) {
    public static final MachineFaults NONE = new MachineFaults(
            DeviceState.HEALTHY, 0, ClusterVersion.LATEST, 0, 0, Long.MAX_VALUE, NetworkFaults.NONE, 0);

    /** What the disk does with an operation. */
    public enum DeviceState {
        HEALTHY,
        HUNG,
        HUNG_SYNC,
        FAILING_READS,
        FAILING_WRITES,
        FAILING_SYNC
    }

    public MachineFaults withSyncDelay(Duration delay) {
        return new MachineFaults(
                deviceState,
                clockOffsetNs,
                maxClusterVersion,
                delay.toNanos(),
                syncJitterNs,
                diskCapacityBytes,
                network,
                startEpochNs);
    }

    public MachineFaults withSyncJitter(Duration limit) {
        return new MachineFaults(
                deviceState,
                clockOffsetNs,
                maxClusterVersion,
                syncDelayNs,
                limit.toNanos(),
                diskCapacityBytes,
                network,
                startEpochNs);
    }

    public MachineFaults withDiskCapacity(long byteCount) {
        return new MachineFaults(
                deviceState,
                clockOffsetNs,
                maxClusterVersion,
                syncDelayNs,
                syncJitterNs,
                byteCount,
                network,
                startEpochNs);
    }

    public MachineFaults withNetwork(NetworkFaults faults) {
        return new MachineFaults(
                deviceState,
                clockOffsetNs,
                maxClusterVersion,
                syncDelayNs,
                syncJitterNs,
                diskCapacityBytes,
                faults,
                startEpochNs);
    }

    public static MachineFaults readFile(Path path) {
        try {
            String[] fields = Files.readString(path).split(" ", -1);
            return new MachineFaults(
                    DeviceState.valueOf(fields[0]),
                    Long.parseLong(fields[1]),
                    Integer.parseInt(fields[2]),
                    Long.parseLong(fields[3]),
                    Long.parseLong(fields[4]),
                    Long.parseLong(fields[5]),
                    new NetworkFaults(
                            Arrays.stream(fields[6].split(",", -1))
                                    .filter(port -> !port.isEmpty())
                                    .map(Integer::valueOf)
                                    .toList(),
                            Boolean.parseBoolean(fields[7]),
                            Boolean.parseBoolean(fields[8]),
                            Long.parseLong(fields[9]),
                            Long.parseLong(fields[10])),
                    Long.parseLong(fields[11]));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path + ": " + e, e);
        }
    }

    /** Replaces {@code path} atomically. */
    public void writeFile(Path path) {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        String text = Stream.<Object>of(
                        deviceState,
                        clockOffsetNs,
                        maxClusterVersion,
                        syncDelayNs,
                        syncJitterNs,
                        diskCapacityBytes,
                        network.dialedPorts().stream().map(String::valueOf).collect(Collectors.joining(",")),
                        network.blocksSending(),
                        network.blocksReceiving(),
                        network.sendDelayNs(),
                        network.sendBitsPerSecond(),
                        startEpochNs)
                .map(String::valueOf)
                .collect(Collectors.joining(" "));
        try {
            Files.writeString(temporaryPath, text);
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path + ": " + e, e);
        }
    }

    public MachineFaults withDeviceState(DeviceState state) {
        return new MachineFaults(
                state,
                clockOffsetNs,
                maxClusterVersion,
                syncDelayNs,
                syncJitterNs,
                diskCapacityBytes,
                network,
                startEpochNs);
    }

    public MachineFaults withClockOffset(Duration offset) {
        return new MachineFaults(
                deviceState,
                offset.toNanos(),
                maxClusterVersion,
                syncDelayNs,
                syncJitterNs,
                diskCapacityBytes,
                network,
                startEpochNs);
    }

    public MachineFaults withMaxClusterVersion(int version) {
        return new MachineFaults(
                deviceState,
                clockOffsetNs,
                version,
                syncDelayNs,
                syncJitterNs,
                diskCapacityBytes,
                network,
                startEpochNs);
    }

    public MachineFaults withStartEpochNs(long epochNs) {
        return new MachineFaults(
                deviceState,
                clockOffsetNs,
                maxClusterVersion,
                syncDelayNs,
                syncJitterNs,
                diskCapacityBytes,
                network,
                epochNs);
    }
}
