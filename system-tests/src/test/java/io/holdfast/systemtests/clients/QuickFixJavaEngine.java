package io.holdfast.systemtests.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixText;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.ByteArrayInputStream;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldMap;
import quickfix.Group;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** A QuickFIX/J initiator in this process. */
public final class QuickFixJavaEngine extends StockEngine {
    private static final int[] PARTY_TAGS = {448, 447, 452, 2376};
    private static final int[] ORDER_ATTRIBUTE_TAGS = {2594, 2595};

    private final SocketInitiator initiator;

    /** Starts the engine with {@code extraSettings}, which are lines of its settings file. */
    public QuickFixJavaEngine(TestSession session, InetSocketAddress address, String extraSettings) throws ConfigError {
        SessionSettings settings = new SessionSettings(
                new ByteArrayInputStream((formatSettings(session, address) + extraSettings).getBytes(ISO_8859_1)));
        initiator = new SocketInitiator(
                new Application(session),
                new MemoryStoreFactory(),
                settings,
                new CompositeLogFactory(new LogFactory[0]),
                new DefaultMessageFactory());
        initiator.start();
    }

    @Override
    public void sendMessage(String fields) {
        Message message = new Message();
        Group party = new Group(453, 448, PARTY_TAGS);
        List<Group> groups = List.of(party, new Group(2593, 2594, ORDER_ATTRIBUTE_TAGS));
        FixText.parseFields(fields)
                .forEach((tag, value) -> groups.stream()
                        .filter(group -> Arrays.stream(group.getFieldOrder()).anyMatch(memberTag -> memberTag == tag))
                        .<FieldMap>map(group -> group)
                        .findFirst()
                        .orElse(tag == 35 ? message.getHeader() : message)
                        .setString(tag, value));
        groups.stream().filter(group -> !group.isEmpty()).forEach(message::addGroup);
        assertThat(initiator.getManagedSessions().getFirst().send(message))
                .as("sent %s", fields)
                .isTrue();
    }

    @Override
    public void close() {
        initiator.stop(true);
    }

    private final class Application extends ApplicationAdapter {
        private final TestSession session;

        Application(TestSession session) {
            this.session = session;
        }

        @Override
        public void onLogon(SessionID sessionId) {
            onLogonState(true);
        }

        @Override
        public void onLogout(SessionID sessionId) {
            onLogonState(false);
        }

        @Override
        public void toAdmin(Message message, SessionID sessionId) {
            if (message.getHeader().getOptionalString(35).orElseThrow().equals("A")) {
                message.setString(553, session.senderCompId());
                message.setString(554, session.password());
            }
            onSessionMessage(message.toString());
        }

        @Override
        public void fromAdmin(Message message, SessionID sessionId) {
            onSessionMessage(message.toString());
        }

        @Override
        public void fromApp(Message message, SessionID sessionId) {
            onApplicationMessage(message.toString());
        }
    }
}
