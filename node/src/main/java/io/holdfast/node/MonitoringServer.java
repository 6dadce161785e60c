package io.holdfast.node;

import com.sun.management.ThreadMXBean;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.holdfast.config.Certificates;
import io.holdfast.config.Metrics;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.sbe.NodeState;
import io.prometheus.metrics.exporter.common.PrometheusScrapeHandler;
import io.prometheus.metrics.exporter.httpserver.HttpExchangeAdapter;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code /metrics}, {@code /health} and {@code /ready} on its own threads, which take no lock that the event loop needs. */
final class MonitoringServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MonitoringServer.class);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(1);
    private static final long LOGGED_GAP_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final PrometheusScrapeHandler scrapeHandler = new PrometheusScrapeHandler(registry);

    /** Has a thread for each busy connection, so that a client that does not read delays no other. */
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("monitoring-", 0).daemon().factory());

    private final Clock clock;
    private final Certificates certificates;
    private final AtomicLong lastIterationNs;
    private volatile Metrics metrics = new Metrics();
    private @Nullable HttpServer server;

    /** {@code clock} is the event loop's, whose origin is its own. */
    MonitoringServer(Clock clock, Certificates certificates) {
        this.certificates = certificates;
        this.clock = clock;
        this.lastIterationNs = new AtomicLong(clock.getNanoTime());
    }

    /** Call it before the first server starts, because the JDK reads these properties once. */
    static void limitConnections(int maxConnectionCount) {
        System.setProperty("jdk.httpserver.maxConnections", Integer.toString(maxConnectionCount));
        // Scrapes fail while idle connections fill that limit, so those are closed after 5 s, and so are those that do
        // not read.
        System.setProperty("sun.net.httpserver.idleInterval", "5");
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        System.setProperty("sun.net.httpserver.maxRspTime", "5");
        System.setProperty("sun.net.httpserver.clockTick", "1000");
    }

    /** A {@code port} of 0 turns the endpoints off. A node that cannot listen still trades, and fails its scrapes. */
    void startListening(String host, int port) {
        if (port == 0) {
            return;
        }
        try {
            server = HttpServer.create(new InetSocketAddress(host, port), 0, "/", this::handleProbe);
            server.createContext("/metrics", this::handleScrape);
            server.setExecutor(executor);
            // The server's own thread inherits the daemon status.
            CompletableFuture.runAsync(server::start, executor).join();
        } catch (IOException e) {
            LOG.error("cannot serve metrics on {}:{}: {}", host, port, e.getMessage());
        }
    }

    /** Call it on the event loop's thread. */
    void publishMetrics(Metrics nodeMetrics) {
        metrics = nodeMetrics;
        lastIterationNs.setOpaque(clock.getNanoTime());
        MetricsCollector collector = new MetricsCollector(nodeMetrics);
        MultiCollector liveCollector = () -> {
            // The frozen values would say that the node serves, so the scrape fails instead.
            if (clock.getNanoTime() - lastIterationNs.getOpaque() >= STALL_TIMEOUT.toNanos()) {
                throw new IllegalStateException(
                        "the event loop has stalled for over " + STALL_TIMEOUT.toSeconds() + " s");
            }
            return collector.collect();
        };
        registry.register(liveCollector);
        long threadId = Thread.currentThread().threadId();
        Collector allocation = () -> createAllocationSnapshot(threadId);
        registry.register(allocation);
    }

    void recordIteration(long nowNs) {
        long gapNs = nowNs - lastIterationNs.getOpaque();
        lastIterationNs.setOpaque(nowNs);
        if (gapNs >= LOGGED_GAP_NS) {
            LOG.warn("the event loop stalled for {} ms", TimeUnit.NANOSECONDS.toMillis(gapNs));
        }
    }

    @Override
    public void close() {
        if (server != null) {
            server.stop(0);
        }
        executor.shutdownNow();
    }

    private static CounterSnapshot createAllocationSnapshot(long threadId) {
        long byteCount = ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getThreadAllocatedBytes(threadId);
        return CounterSnapshot.builder()
                .name("holdfast_event_loop_allocated_bytes")
                .help("Heap memory that the event loop's thread has allocated")
                .dataPoint(CounterDataPointSnapshot.builder()
                        .value((double) Math.max(0, byteCount))
                        .build())
                .build();
    }

    /** The JDK frees a connection only if the failed write's exception reaches it, and the library's handler would catch that. */
    private void handleScrape(HttpExchange exchange) throws IOException {
        scrapeHandler.handleRequest(new HttpExchangeAdapter(exchange) {
            @Override
            public void handleException(IOException e) throws IOException {
                throw e;
            }
        });
    }

    private void handleProbe(HttpExchange exchange) throws IOException {
        NodeState state = metrics.getNodeState();
        long gapNs = clock.getNanoTime() - lastIterationNs.getOpaque();
        boolean isAlive = gapNs < STALL_TIMEOUT.toNanos();
        boolean isServing = metrics.isServing()
                && gapNs < READY_TIMEOUT.toNanos()
                && certificates.findProblem(clock).isEmpty();
        String description = isAlive ? NodeStatus.formatState(state) : "stalled";
        if (isAlive && !isServing && NodeStatus.isServing(state)) {
            description = "not serving";
        }
        try (exchange) {
            switch (exchange.getRequestURI().getPath()) {
                case "/health" -> sendProbeResult(exchange, isAlive, description);
                case "/ready" -> sendProbeResult(exchange, isServing && NodeStatus.isServing(state), description);
                default -> sendText(exchange, HttpURLConnection.HTTP_NOT_FOUND, "paths: /metrics, /health, /ready");
            }
        }
    }

    private static void sendProbeResult(HttpExchange exchange, boolean isSuccess, String text) throws IOException {
        sendText(exchange, isSuccess ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE, text);
    }

    private static void sendText(HttpExchange exchange, int statusCode, String text) throws IOException {
        byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
        boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
        exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
        exchange.sendResponseHeaders(statusCode, hasBody ? body.length : -1);
        if (hasBody) {
            try (OutputStream output = exchange.getResponseBody()) {
                output.write(body);
            }
        }
    }
}
