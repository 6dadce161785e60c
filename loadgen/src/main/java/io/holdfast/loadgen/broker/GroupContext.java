package io.holdfast.loadgen.broker;

import io.holdfast.config.SessionDefinition;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.workload.OrderGenerator;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Network;
import io.holdfast.platform.tls.TlsNetwork;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.agrona.concurrent.UnsafeBuffer;

/** What the sessions of one thread share. */
final class GroupContext {
    /** The limit on unanswered requests over all threads in the phases that run as fast as the venue answers. */
    private static final int TOTAL_WINDOW = 8192;

    private static final int AUDIT_WINDOW_DIVISOR = 4;

    private static final int DIRECT_BUFFER_LENGTH = 64 * 1024;
    private static final int HEAP_BUFFER_LENGTH = 16 * 1024;

    final Environment environment;
    final Network network;
    final LoadOptions options;
    final RandomGenerator random;
    final OrderGenerator generator;
    final GroupMetrics metrics;
    final MessageEncoder encoder;
    final MessageRecorder recorder;
    final UnsafeBuffer readBuffer;
    final FixMessage message = new FixMessage();

    /** The sessions with output to write, each at most once. */
    final Queue<BrokerSession> dirtySessions;

    // One flyweight for each use that can overlap with another.
    final Event appendedEvent = new Event();
    final Event scannedEvent = new Event();
    final Event requestEvent = new Event();

    private final Clock clock;
    private final int window;

    GroupContext(GroupPlan plan, Environment environment, GroupMetrics metrics, boolean usesDirectBuffers) {
        this.environment = environment;
        this.clock = environment.getClock();
        this.options = plan.options();
        SSLContext tlsContext = options.tlsContext();
        this.network = tlsContext == null ? environment.getNetwork() : new TlsNetwork(environment, tlsContext, false);
        this.random = plan.createRandom();
        this.generator = new OrderGenerator(options, plan.getTargetOrderCount(), random);
        this.metrics = metrics;
        ClOrdIdFormat clOrdIdFormat = new ClOrdIdFormat(plan.runId(), options.usesLongFields());
        List<SessionDefinition> definitions = options.venue().definitions();
        FieldSets fieldSets = new FieldSets(
                options.usesLongFields(),
                !definitions.isEmpty() && definitions.stream().allMatch(SessionDefinition::mifidFields));
        this.encoder = new MessageEncoder(options, clOrdIdFormat, fieldSets, allocateBuffer(usesDirectBuffers));
        this.recorder = new MessageRecorder(options.venue().instruments(), clOrdIdFormat, fieldSets);
        this.readBuffer = allocateBuffer(usesDirectBuffers);
        this.dirtySessions = new ArrayDeque<>(plan.sessions().size() + 1);
        this.window = TOTAL_WINDOW / plan.groupCount();
    }

    long getNowNs() {
        return clock.getNanoTime();
    }

    boolean isWindowOpen() {
        return metrics.getUnsettledCount() < window;
    }

    /** A status request that reads the order history takes up to ten times as long as an order. */
    int getAuditWindow() {
        return window / AUDIT_WINDOW_DIVISOR;
    }

    private static UnsafeBuffer allocateBuffer(boolean isDirect) {
        return new UnsafeBuffer(
                isDirect ? ByteBuffer.allocateDirect(DIRECT_BUFFER_LENGTH) : ByteBuffer.allocate(HEAP_BUFFER_LENGTH));
    }
}
