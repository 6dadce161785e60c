package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.SharedCluster;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What {@code sessions list} and {@code sessions refusals} tell the operator about a broker that cannot log on. */
@ExtendWith(SharedCluster.class)
class RefusedLogonTest {
    private final TestCluster cluster;
    private final TestSession session;
    private final String compId;

    RefusedLogonTest(TestCluster cluster) {
        this.cluster = cluster;
        session = cluster.addSession();
        compId = session.senderCompId();
    }

    @Test
    void namesExpectedAndReceivedIdentityOfLastAttemptAtAnyGateway() {
        assertThat(getLastRefusal()).isNull();

        sendRefusedLogon(new TestSession("FIX.4.2", compId, "VENUE", "", session.password()), 0);
        assertThat(getLastRefusal()).isEqualTo("BeginString(8): expected 'FIX.4.4', received 'FIX.4.2'");

        sendRefusedLogon(new TestSession("FIX.4.4", compId, "OTHER\u001b[2J\n", "", session.password()), 1);
        assertThat(getLastRefusal()).isEqualTo("TargetCompID(56): expected 'VENUE', received 'OTHER?[2J?'");
    }

    @Test
    void printsNoPassword() {
        sendRefusedMessage("35=A|98=0|108=30|553=" + compId + "|554=" + session.password() + "x");
        assertThat(getLastRefusal()).isEqualTo("Password(554) is wrong");

        sendRefusedMessage("35=A|98=0|108=30|553=" + session.password() + "|554=" + compId);
        assertThat(getLastRefusal()).startsWith("Username(553): expected").doesNotContain(session.password());

        sendRefusedMessage("35=A|98=0|108=30|553=NOBODY|554=" + session.password());
        assertThat(getLastRefusal()).isEqualTo("Username(553): expected '" + compId + "', received 'NOBODY'");
    }

    @Test
    void namesSequenceNumbersAndInvalidFields() {
        cluster.setSequenceNumbers(session, 40, 50);
        try (FixClient broker = new FixClient(session)) {
            broker.sendLogon(cluster.getFixAddress(0), "108=30");
            TestCluster.waitUntil("the refusal", () -> getLastRefusal() != null);
            assertThat(getLastRefusal()).startsWith("MsgSeqNum too low, expecting 40 but received 1");

            broker.setNextSeqNum(1);
            broker.sendLogon(cluster.getFixAddress(0), "108=500|141=Y");
            broker.expectMessage("35=5");
            assertThat(getLastRefusal())
                    .contains("HeartBtInt must be from 1 to 120", "108=500")
                    .doesNotContain(session.password());
        }
    }

    @Test
    void listsUnknownSenderCompIdAndOtherFirstMessage() {
        TestSession unknown = new TestSession("FIX.4.4", compId + "X", "VENUE", "", "secret");
        sendRefusedLogon(unknown, 0);
        sendRefusedLogon(unknown, 0);
        sendRefusedMessage("35=0");

        assertThat(findRow("refusals", compId + "X").toString())
                .contains("\"gateway\":\"gateway-0\"", "\"count\":2", "SenderCompID(49): expected that of a session");
        assertThat(getLastRefusal()).isEqualTo("MsgType(35): expected 'A', received '0'");
    }

    private void sendRefusedLogon(TestSession identity, int gatewayIndex) {
        try (FixClient broker = new FixClient(identity)) {
            broker.sendLogon(cluster.getFixAddress(gatewayIndex), "108=30");
            broker.expectDisconnect();
        }
    }

    private void sendRefusedMessage(String fields) {
        try (FixClient broker = new FixClient(session)) {
            broker.connectTo(cluster.getFixAddress(0));
            broker.sendMessage(fields);
            broker.expectDisconnect();
        }
    }

    private @Nullable String getLastRefusal() {
        return findRow("list", compId).get("last_refusal").textValue();
    }

    private JsonNode findRow(String command, String senderCompId) {
        return runCommand(cluster, "sessions", command, "--json")
                .parseJsonLines()
                .getFirst()
                .valueStream()
                .filter(row -> row.get("sender_comp_id").asText().equals(senderCompId))
                .findFirst()
                .orElseThrow();
    }
}
