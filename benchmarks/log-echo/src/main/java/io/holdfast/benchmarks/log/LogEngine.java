package io.holdfast.benchmarks.log;

import io.holdfast.benchmarks.harness.ClusterLayout;
import io.holdfast.benchmarks.harness.EchoBenchmark;
import io.holdfast.benchmarks.harness.EchoClient;
import io.holdfast.benchmarks.harness.EchoEngine;
import io.holdfast.platform.link.ClusterCredentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Entry point. The first argument is {@code jraft} or {@code holdfast}, which selects the log. */
public record LogEngine(String name) implements EchoEngine {
    static final ClusterCredentials CREDENTIALS =
            new ClusterCredentials("echo-benchmark", "loopback only".getBytes(StandardCharsets.US_ASCII));

    public static void main(String[] arguments) {
        System.exit(EchoBenchmark.executeCommandLine(
                new LogEngine(arguments[0]), Arrays.copyOfRange(arguments, 1, arguments.length)));
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public List<String> getReplicaCommand() {
        return List.of(LogEchoServer.class.getName(), name);
    }

    @Override
    public EchoClient connectClient(ClusterLayout layout, EchoClient.Listener listener) {
        return new LogEchoClient(layout, listener);
    }

    static List<InetSocketAddress> listAddresses(ClusterLayout layout) {
        return IntStream.range(0, layout.replicaCount())
                .mapToObj(index ->
                        new InetSocketAddress(InetAddress.ofLiteral(ClusterLayout.HOST), layout.getPort(index, 0)))
                .toList();
    }
}
