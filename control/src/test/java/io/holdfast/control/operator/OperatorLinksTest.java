package io.holdfast.control.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.control.TlsFiles;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.CommandResultEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One request with a timeout of 1 s, in simulated time. */
class OperatorLinksTest {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final long TIMEOUT_NS = 1000 * MILLISECOND_NS;
    private static final long COMMAND_ID = 7;
    private static final NodeId MATCHER = NodeId.ofMatcher(0);

    private final Simulator simulator = new Simulator(1);
    private final CompletableFuture<DirectBuffer> reply = new CompletableFuture<>();

    @TempDir
    private Path directory;

    private int iterationCount;

    @ParameterizedTest
    @CsvSource({"false, 300", "true, 300", "false, 900", "true, 900"})
    void getsReplyAlthoughOwnStallsExceedTimeout(boolean usesTls, int stallMs) throws IOException {
        ClusterConfig config = createConfig(usesTls);
        startEchoServer(config);
        SimulatedNode operator = startOperator(config);

        while (!reply.isDone() && simulator.getNowNs() < 4 * TIMEOUT_NS) {
            int previousCount = iterationCount;
            assertThat(simulator.runUntil(() -> iterationCount > previousCount, TIMEOUT_NS))
                    .isTrue();
            operator.pause();
            simulator.runFor(stallMs * MILLISECOND_NS);
            operator.resume();
        }
        simulator.runFor(TIMEOUT_NS);

        assertThat(reply).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timesOutOnTimeAtPausedNode(boolean usesTls) throws IOException {
        ClusterConfig config = createConfig(usesTls);
        startEchoServer(config).pause();
        startOperator(config);

        simulator.runFor(TIMEOUT_NS - MILLISECOND_NS);
        assertThat(reply).isNotDone();
        simulator.runFor(50 * MILLISECOND_NS);
        assertThat(reply.exceptionNow()).isInstanceOf(TimeoutException.class);
    }

    private ClusterConfig createConfig(boolean usesTls) throws IOException {
        ClusterGenerator.generateCluster(directory, new ClusterPlan(1, 1, 1, 1, 1, 9000));
        Path path = directory.resolve(ClusterFile.FILE_NAME);
        if (usesTls) {
            TlsFiles.writeKeyStore(directory);
            Files.writeString(path, TlsFiles.SETTINGS, StandardOpenOption.APPEND);
        }
        return ClusterFile.readFile(path).config();
    }

    private SimulatedNode startEchoServer(ClusterConfig config) {
        SimulatedNode node = simulator.addNode(ClusterConfig.LOOPBACK_HOST, environment -> {
            LinkTransport transport = new LinkTransport(environment, MATCHER, config.createCredentials(MATCHER));
            transport.listen(config.getOperatorAddress(MATCHER), new EchoHandler());
            return nowNs -> {
                int workCount = transport.doWork(nowNs);
                transport.flushLinks();
                return workCount;
            };
        });
        node.start();
        simulator.runFor(MILLISECOND_NS);
        return node;
    }

    private SimulatedNode startOperator(ClusterConfig config) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[64]);
        new CommandResultEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .commandId(COMMAND_ID);
        SimulatedNode node = simulator.addNode("operator", environment -> {
            OperatorLinks links = new OperatorLinks(config, environment);
            long startNs = environment.getClock().getNanoTime();
            links.addRequest(MATCHER, new OperatorLinks.Request(COMMAND_ID, message, reply, startNs, TIMEOUT_NS));
            return nowNs -> {
                iterationCount++;
                return links.doWork(nowNs);
            };
        });
        node.start();
        return node;
    }

    private static final class EchoHandler implements LinkHandler {
        @Override
        public void onLinkOpened(Link link) {}

        @Override
        public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
            return link.offer(buffer, offset, length);
        }

        @Override
        public void onLinkClosed(Link link, String reason) {}
    }
}
