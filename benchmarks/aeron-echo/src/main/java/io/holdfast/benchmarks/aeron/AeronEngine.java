package io.holdfast.benchmarks.aeron;

import io.holdfast.benchmarks.harness.ClusterLayout;
import io.holdfast.benchmarks.harness.EchoBenchmark;
import io.holdfast.benchmarks.harness.EchoClient;
import io.holdfast.benchmarks.harness.EchoEngine;
import java.util.Arrays;
import java.util.List;

/** Entry point. The first argument is {@code aeron} or {@code aeron-config}, which selects the {@link Timers}. */
public record AeronEngine(String name) implements EchoEngine {
    public static void main(String[] arguments) {
        System.exit(EchoBenchmark.executeCommandLine(
                new AeronEngine(arguments[0]), Arrays.copyOfRange(arguments, 1, arguments.length)));
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public List<String> getReplicaCommand() {
        Timers timers = name.equals("aeron-config") ? Timers.CONFIGURED : Timers.PER_STATE;
        return List.of(AeronReplica.class.getName(), timers.name());
    }

    @Override
    public EchoClient connectClient(ClusterLayout layout, EchoClient.Listener listener) {
        return new AeronEchoClient(layout, listener);
    }
}
