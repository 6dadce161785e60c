package io.holdfast.systemtests.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.FixSocket;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.SAME_THREAD)
class LogonLimitsTest {
    private static final int MAX_PENDING_LOGONS = 8;
    private static final int MAX_FAILED_LOGONS = 3;

    @AutoClose
    private static TestCluster cluster;

    private static InetSocketAddress gateway;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(1, 1, """
                [fix]
                logon_timeout_ms = 3000
                max_pending_logons = %d
                max_failed_logons_per_minute = %d
                """.formatted(MAX_PENDING_LOGONS, MAX_FAILED_LOGONS));
        gateway = cluster.getFixAddress(0);
    }

    @Test
    void closesConnectionThatSendsNoWholeLogon() {
        try (FixSocket socket = new FixSocket(gateway)) {
            socket.writeText("8=FIX.4.4|9=100|35=A|");

            socket.expectDisconnect();
        }
    }

    @Test
    void closesOldestIdleConnectionsAtLimit() {
        TestSession session = cluster.addSession();
        List<FixClient> clients = Stream.generate(() -> new FixClient(session))
                .limit(MAX_PENDING_LOGONS + 1)
                .toList();
        clients.forEach(client -> client.connectTo(gateway));

        clients.getFirst().expectDisconnect();

        // This connection would have timed out with the first one, so the first was closed by the limit.
        clients.get(1).expectResponse("35=A|98=0|108=30|" + session.formatCredentials(), "35=A");
        clients.forEach(FixClient::close);
    }

    @Test
    void locksOutOnlySessionWithTooManyFailedLogons() {
        TestSession session = cluster.addSession();
        for (int count = 0; count < MAX_FAILED_LOGONS; count++) {
            expectRefusal(session, "553=" + session.senderCompId() + "|554=wrong");
        }

        expectRefusal(session, session.formatCredentials());

        cluster.logOnNewSession(0).logOut();
    }

    @Test
    void refusesLogonWithoutValidCredentials() {
        TestSession session = cluster.addSession();

        expectRefusal(session, "553=" + session.senderCompId());
        expectRefusal(session, "553=other|554=" + session.password());

        assertThat(cluster.findSession(session).nextOutboundSeqNum()).isEqualTo(1);
    }

    @Test
    void refusesDisabledSession() {
        TestSession session = cluster.addSession("enabled=false");

        expectRefusal(session, session.formatCredentials());
    }

    @Test
    void acceptsPasswordAsRawDataOnFix42() {
        try (FixClient client = new FixClient(cluster.addSession("begin_string=FIX.4.2"))) {
            String password = client.getSession().password();
            client.connectTo(gateway);

            client.expectResponse("35=A|98=0|108=30|95=" + password.length() + "|96=" + password, "35=A|8=FIX.4.2");
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 5", "1, A", "120, A", "121, 5"})
    void limitsHeartbeatInterval(int seconds, String replyMsgType) {
        try (FixClient client = new FixClient(cluster.addSession())) {
            client.sendLogon(gateway, "108=" + seconds);

            client.expectMessage("35=" + replyMsgType);
        }
    }

    private static void expectRefusal(TestSession session, String credentials) {
        try (FixClient client = new FixClient(session)) {
            client.connectTo(gateway);
            client.sendMessage("35=A|98=0|108=30|" + credentials);
            client.expectDisconnect();
        }
    }
}
