package io.holdfast.loadgen.mock;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/** A small, correct venue with one firm, into which a test can plant one bug. */
public final class MockVenue implements Agent {
    public static final String DROP_COPY = "COPY";

    private static final String CANCEL_ON_DISCONNECT = "S1";
    private static final String PASSWORD = "password";
    private static final String HOST = "127.0.0.1";

    /** Runs {@code action} in place of sending the first report that matches {@code trigger}. */
    public record Bug(Predicate<Message> trigger, BiConsumer<MockSession, Message> action) {}

    public Bug bug;

    /** Connections to this port get no answer. */
    public int silentPort;

    private final Map<String, MockSession> sessions = new TreeMap<>();
    private final MockExchange exchange;

    public MockVenue(Environment environment, int... ports) {
        exchange = new MockExchange(this::publishReport, environment.getClock());
        for (int port : ports) {
            environment
                    .getNetwork()
                    .listen(InetSocketAddress.createUnresolved(HOST, port), connection -> new Reader(connection, port));
        }
    }

    public static VenueDescription createDescription(int primaryPort, int backupPort) {
        List<String> names = List.of("S0", CANCEL_ON_DISCONNECT, "S2", "S3", DROP_COPY);
        return VenueDescription.of(
                names.stream()
                        .map(name -> new BrokerEntry(
                                name,
                                "VENUE",
                                "FIRM",
                                "gateway-0",
                                HOST,
                                primaryPort,
                                HOST,
                                backupPort,
                                name,
                                new Secret(PASSWORD)))
                        .toList(),
                List.of(new InstrumentDefinition("AAA", 1_000_000, 1), new InstrumentDefinition("BBB", 5_000_000, 10)),
                names.stream().map(MockVenue::createDefinition).toList());
    }

    @Override
    public int doWork(long nowNs) {
        List.copyOf(sessions.values()).forEach(session -> session.flushOutput(nowNs));
        return 0;
    }

    private static SessionDefinition createDefinition(String name) {
        PasswordHash hash = PasswordHash.hashPassword(PASSWORD, new SplittableRandom(1));
        return new SessionDefinition(
                name,
                "VENUE",
                "FIRM",
                name,
                hash,
                FixVersion.FIX_4_4,
                true,
                name.equals(DROP_COPY),
                name.equals(CANCEL_ON_DISCONNECT),
                false,
                SelfTradePolicy.ALLOW,
                SessionLimits.NONE,
                /* statusMessages= */ false);
    }

    private MockSession getSession(String name) {
        return sessions.computeIfAbsent(
                name,
                _ -> new MockSession(name, session -> {
                    if (name.equals(CANCEL_ON_DISCONNECT)) {
                        exchange.cancelDayOrders(session);
                    }
                }));
    }

    private void publishReport(MockSession session, Message report) {
        Message copy = report.copy().set(797, "Y");
        deliverReport(session, report);
        if (copy.has(35, "8") && "045F".contains(copy.get(150))) {
            deliverReport(getSession(DROP_COPY), copy);
        }
    }

    private void deliverReport(MockSession session, Message report) {
        if (bug != null && bug.trigger().test(report)) {
            Bug triggered = bug;
            bug = null;
            triggered.action().accept(session, report);
            return;
        }
        session.sendMessage(report);
        if (session.deferredReport != null && report.has(150, "0")) {
            session.sendMessage(session.deferredReport);
            session.deferredReport = null;
        }
    }

    private final class Reader implements ConnectionHandler {
        private static final String TRAILER_START = "\u000110=";
        private static final int TRAILER_LENGTH = 8;

        private final Connection connection;
        private final int port;
        private final byte[] bytes = new byte[4096];
        private final StringBuilder input = new StringBuilder();
        private MockSession session;

        Reader(Connection connection, int port) {
            this.connection = connection;
            this.port = port;
        }

        @Override
        public void onReadable() {
            int readCount = connection.read(new UnsafeBuffer(bytes), 0, bytes.length);
            if (readCount < 0) {
                connection.close();
                if (session != null && session.usesConnection(connection)) {
                    session.closeConnection();
                }
            } else if (session != null && (session.isSilent || port == silentPort)) {
                session.isSilent |= session.usesConnection(connection);
            } else if (port != silentPort) {
                input.append(new String(bytes, 0, readCount, StandardCharsets.ISO_8859_1));
                dispatchMessages();
            }
        }

        @Override
        public void onWritable() {}

        private void dispatchMessages() {
            int trailer;
            while ((trailer = input.indexOf(TRAILER_START)) >= 0 && trailer + TRAILER_LENGTH <= input.length()) {
                Message message = Message.parseText(input.substring(0, trailer));
                input.delete(0, trailer + TRAILER_LENGTH);
                if (message.has(35, "A") && message.has(554, PASSWORD)) {
                    session = getSession(message.get(49));
                    session.acceptLogon(connection, message);
                } else if (session.usesConnection(connection) && session.acceptMessage(message)) {
                    exchange.executeRequest(session, message);
                }
            }
        }
    }
}
