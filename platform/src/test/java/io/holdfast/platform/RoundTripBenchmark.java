package io.holdfast.platform;

import io.holdfast.platform.link.ClusterCredentials;
import io.holdfast.platform.link.Keyring;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.tls.TestCertificates;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Measures the loopback round trip of one link between two event loops. See journal/decisions/event-loop.md. */
public final class RoundTripBenchmark {
    private static final int SAMPLE_COUNT = 20_000;
    private static final UnsafeBuffer MESSAGE = new UnsafeBuffer(new byte[128]);
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Scenario(String name, EventLoop.Options options, boolean usesWorker, boolean usesTls) {}

    private final long[] samplesNs = new long[SAMPLE_COUNT];
    private int sampleIndex = -SAMPLE_COUNT;
    private long sendNs;
    private long allocatedBytes;
    private Link serverLink;

    private RoundTripBenchmark() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        EventLoop.Options spinning = new EventLoop.Options(50_000, 20_000);
        List<Scenario> scenarios = List.of(
                new Scenario("block", EventLoop.Options.BLOCKING, false, false),
                new Scenario("spin", spinning, false, false),
                new Scenario("block + worker", EventLoop.Options.BLOCKING, true, false),
                new Scenario("spin + parked worker", new EventLoop.Options(50_000, 0), true, false),
                new Scenario("spin + worker", spinning, true, false),
                new Scenario("spin + TLS", spinning, false, true));
        for (int round = 0; round < 3; round++) {
            for (Scenario scenario : scenarios) {
                new RoundTripBenchmark().runScenario(scenario);
            }
        }
    }

    private void runScenario(Scenario scenario) throws IOException, InterruptedException {
        Keyring keyring = Keyring.ofSharedSecret(new byte[] {1});
        ClusterCredentials credentials = new ClusterCredentials(
                "benchmark",
                () -> keyring,
                0,
                1,
                1,
                scenario.usesTls() ? TestCertificates.createTrustedContext("TLSv1.3") : null);
        InetSocketAddress address = EventLoopTest.findFreeAddress();
        try (EventLoop serverLoop = new EventLoop(scenario.options());
                EventLoop clientLoop = new EventLoop(scenario.options())) {
            Worker worker = serverLoop.createWorker("echo");
            Runnable reply = () -> sendMessage(serverLink);
            Worker.Task task = new CallbackTask(() -> {}, reply);
            Runnable onRequest = scenario.usesWorker() ? () -> worker.submit(task) : reply;
            LinkTransport server = new LinkTransport(serverLoop, NodeId.ofMatcher(0), credentials);
            server.listen(address, new Handler(link -> serverLink = link, _ -> onRequest.run()));
            LinkTransport client = new LinkTransport(clientLoop, NodeId.ofGateway(0), credentials);
            client.dial(
                    NodeId.ofMatcher(0),
                    address,
                    new Handler(this::sendRequest, link -> recordReply(link, clientLoop)));
            Thread serverThread = Thread.ofPlatform().start(() -> serverLoop.run(server));
            clientLoop.run(client);
            serverLoop.stop();
            serverThread.join();
        }
        Arrays.sort(samplesNs);
        System.out.printf(
                "%-22s p50 %6.1f us, p99 %7.1f us, %6.1f bytes allocated per round trip%n",
                scenario.name(),
                samplesNs[SAMPLE_COUNT / 2] / 1e3,
                samplesNs[SAMPLE_COUNT * 99 / 100] / 1e3,
                (double) allocatedBytes / SAMPLE_COUNT);
    }

    private void sendRequest(Link link) {
        sendNs = System.nanoTime();
        sendMessage(link);
    }

    private static void sendMessage(Link link) {
        link.offer(MESSAGE, 0, MESSAGE.capacity());
        link.flush();
    }

    /** A negative {@code sampleIndex} is the warm-up. */
    private void recordReply(Link link, EventLoop loop) {
        if (sampleIndex >= 0) {
            samplesNs[sampleIndex] = System.nanoTime() - sendNs;
        }
        sampleIndex++;
        if (sampleIndex == 0 || sampleIndex == SAMPLE_COUNT) {
            allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes;
        }
        if (sampleIndex == SAMPLE_COUNT) {
            loop.stop();
        } else {
            sendRequest(link);
        }
    }

    private record Handler(Consumer<Link> openListener, Consumer<Link> messageListener) implements LinkHandler {
        @Override
        public void onLinkOpened(Link link) {
            openListener.accept(link);
        }

        @Override
        public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
            messageListener.accept(link);
            return true;
        }

        @Override
        public void onLinkClosed(Link link, String reason) {
            throw new IllegalStateException(link + " closed: " + reason);
        }
    }
}
