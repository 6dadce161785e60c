package io.holdfast.cli.chaos;

import io.holdfast.protocol.ClusterVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/**
 * The faults of one node's machine, which {@code holdfast chaos} writes to a file that the node polls.
 *
 * @param maxClusterVersion the release that the node stands for; it is read only at the start
 */
record MachineFaults(DeviceState deviceState, long clockOffsetNs, int maxClusterVersion) {
    static final MachineFaults NONE = new MachineFaults(DeviceState.HEALTHY, 0, ClusterVersion.LATEST);

    /** What the disk does with an operation. */
    enum DeviceState {
        HEALTHY,
        HUNG,
        HUNG_SYNC,
        FAILING_READS,
        FAILING_WRITES,
        FAILING_SYNC
    }

    static MachineFaults readFile(Path path) {
        try {
            String[] fields = Files.readString(path).split(" ", -1);
            return new MachineFaults(
                    DeviceState.valueOf(fields[0]), Long.parseLong(fields[1]), Integer.parseInt(fields[2]));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path + ": " + e, e);
        }
    }

    /** Replaces {@code path} atomically. */
    void writeFile(Path path) {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        try {
            Files.writeString(temporaryPath, deviceState + " " + clockOffsetNs + " " + maxClusterVersion);
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path + ": " + e, e);
        }
    }

    MachineFaults withDeviceState(DeviceState state) {
        return new MachineFaults(state, clockOffsetNs, maxClusterVersion);
    }

    MachineFaults withClockOffset(Duration offset) {
        return new MachineFaults(deviceState, offset.toNanos(), maxClusterVersion);
    }

    MachineFaults withMaxClusterVersion(int version) {
        return new MachineFaults(deviceState, clockOffsetNs, version);
    }
}
