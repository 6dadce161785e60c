package io.holdfast.cli.local;

import io.holdfast.cli.CommandException;
import io.holdfast.config.file.ClusterPlan;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused ports below 16,384, the lowest usual start of the ephemeral range, so that no outgoing connection can take one later. */
public final class FreePorts {
    private FreePorts() {}

    /** Returns the first of {@link ClusterPlan#PORT_COUNT} free ports. */
    public static int findBasePort() {
        return ThreadLocalRandom.current()
                .ints(100, 7_000, 15_800)
                .filter(basePort -> IntStream.range(basePort, basePort + ClusterPlan.PORT_COUNT)
                        .allMatch(FreePorts::isFree))
                .findFirst()
                .orElseThrow(() -> new CommandException("found no range of free ports"));
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}
