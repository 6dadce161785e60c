package io.holdfast.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.Certificates;
import io.holdfast.config.Metrics;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.sbe.NodeState;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MonitoringServerTest {
    private static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(1);

    private static final int MAX_CONNECTION_COUNT = 64;
    private static final String SCRAPE_REQUEST = "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n";

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(1);

    private final int port = ports.getBasePort();
    private final Metrics metrics = new Metrics();
    private final MonitoringServer server = new MonitoringServer(
            new Clock() {
                @Override
                public long getNanoTime() {
                    return nowNs;
                }

                @Override
                public long getEpochNanos() {
                    return nowNs;
                }
            },
            new Certificates(Map.of(
                    "fix_tls",
                    new Certificates.Validity(
                            Path.of("fix.p12"), Instant.EPOCH, Instant.EPOCH.plus(CERTIFICATE_LIFETIME)))));
    private volatile long nowNs;

    @BeforeAll
    static void limitConnections() {
        MonitoringServer.limitConnections(MAX_CONNECTION_COUNT);
    }

    @BeforeEach
    void startServer() {
        server.startListening("127.0.0.1", port);
        server.publishMetrics(metrics);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void exportsEveryKindOfMetric() throws Exception {
        metrics.addCounter("disconnects", "Closed.", "reason", "logout").add(2);
        metrics.addCounter("disconnects", "Closed.", "reason", "timeout").increment();
        metrics.addGauge("sessions", "Open.").setValue(7);
        metrics.addGauge("damage", "Open.", "data", "log").setValue(3);
        metrics.addGauge("damage", "Open.", "data", "reports").setValue(4);
        Metrics.Histogram histogram = metrics.addHistogram("response_seconds", "Latency.");
        histogram.recordDuration(32_000);
        histogram.recordDuration(32_001);
        histogram.recordDuration(Duration.ofMinutes(1).toNanos());

        assertThat(fetchPath("/metrics").body())
                .contains(
                        "holdfast_disconnects_total{reason=\"logout\"} 2",
                        "holdfast_disconnects_total{reason=\"timeout\"} 1",
                        "holdfast_sessions 7",
                        "holdfast_damage{data=\"log\"} 3",
                        "holdfast_damage{data=\"reports\"} 4",
                        "holdfast_response_seconds_bucket{le=\"3.2E-5\"} 1",
                        "holdfast_response_seconds_bucket{le=\"8.388608\"} 2",
                        "holdfast_response_seconds_count 3",
                        "holdfast_node_state{state=\"recovering\"} 1");
    }

    @Test
    void separatesHealthFromReadiness() throws Exception {
        nowNs = Duration.ofMinutes(1).toNanos();
        server.recordIteration(nowNs);
        assertThat(fetchPath("/health").statusCode()).isEqualTo(200);
        assertThat(fetchPath("/ready").statusCode()).isEqualTo(503);
        metrics.setNodeState(NodeState.FOLLOWER);
        assertThat(fetchPath("/ready").statusCode()).isEqualTo(200);

        nowNs = Duration.ofMinutes(2).toNanos();
        assertThat(fetchPath("/health").statusCode()).isEqualTo(503);
        assertThat(fetchPath("/ready").body()).isEqualTo("stalled\n");
    }

    @Test
    void failsReadinessOnceTheCertificateHasExpired() throws Exception {
        metrics.setNodeState(NodeState.READY);
        nowNs = CERTIFICATE_LIFETIME.toNanos();
        server.recordIteration(nowNs);
        assertThat(fetchPath("/ready").statusCode()).isEqualTo(200);

        nowNs = CERTIFICATE_LIFETIME.toNanos() + 1;
        assertThat(fetchPath("/ready").statusCode()).isEqualTo(503);
        assertThat(fetchPath("/health").statusCode()).isEqualTo(200);
    }

    @Test
    void failsReadinessOfNodeThatIsNotServing() throws Exception {
        metrics.setNodeState(NodeState.LEADER);
        metrics.setServing(false);
        assertThat(fetchPath("/ready").statusCode()).isEqualTo(503);
        metrics.setServing(true);
        assertThat(fetchPath("/ready").statusCode()).isEqualTo(200);

        nowNs = Duration.ofSeconds(2).toNanos();
        assertThat(fetchPath("/ready").body()).isEqualTo("not serving\n");
        assertThat(fetchPath("/health").statusCode()).isEqualTo(200);
    }

    @Test
    void failsScrapeWhileEventLoopIsStalled() throws Exception {
        metrics.setNodeState(NodeState.LEADER);
        nowNs = Duration.ofSeconds(6).toNanos();
        assertThat(fetchPath("/metrics").statusCode()).isEqualTo(500);

        server.recordIteration(nowNs);
        assertThat(fetchPath("/metrics").body()).contains("holdfast_node_state{state=\"leader\"} 1");
    }

    @Test
    void servesProbesAfterMoreAbortedScrapesThanConnections() throws Exception {
        addLargeMetrics();
        for (int index = 0; index < 2 * MAX_CONNECTION_COUNT; index++) {
            try (Socket socket = startUnreadScrapes(1)) {
                assertThat(socket.getInputStream().read()).isEqualTo('H');
                socket.setSoLinger(true, 0);
            }
        }

        assertThat(fetchPath("/health").statusCode()).isEqualTo(200);
    }

    @Test
    void servesProbesWhileClientsDoNotReadTheirScrapes() throws Exception {
        addLargeMetrics();
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 16; index++) {
                sockets.add(startUnreadScrapes(3));
                assertThat(sockets.getLast().getInputStream().read()).isEqualTo('H');
            }

            assertThat(fetchPath("/health").statusCode()).isEqualTo(200);
        } finally {
            CloseHelper.closeAll(sockets);
        }
    }

    @Test
    void negotiatesOpenMetricsAndCompression() throws Exception {
        assertThat(fetchPath("/metrics", "Accept", "application/openmetrics-text; version=1.0.0")
                        .body())
                .endsWith("# EOF\n");
        assertThat(fetchPath("/metrics", "Accept-Encoding", "gzip").headers().firstValue("Content-Encoding"))
                .contains("gzip");
    }

    /** A response is then longer than the kernel's buffers, so its write blocks. */
    private void addLargeMetrics() {
        metrics.addGauge("large", "Large.", "label", "x".repeat(5_000_000));
    }

    private Socket startUnreadScrapes(int scrapeCount) throws Exception {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout(60_000);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket.getOutputStream().write(SCRAPE_REQUEST.repeat(scrapeCount).getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    private HttpResponse<String> fetchPath(String path) throws Exception {
        return fetchPath(path, "Accept", "*/*");
    }

    private HttpResponse<String> fetchPath(String path, String headerName, String headerValue) throws Exception {
        try (HttpClient client =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                    .header(headerName, headerValue)
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }
}
