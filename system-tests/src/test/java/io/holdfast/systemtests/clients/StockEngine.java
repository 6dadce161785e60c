package io.holdfast.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.Polling;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.net.InetSocketAddress;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One session of a third-party initiator. Subclasses run the engine and report what its application sees. */
public abstract class StockEngine implements AutoCloseable {
    private final BlockingQueue<ReceivedMessage> applicationMessages = new LinkedBlockingQueue<>();
    private final List<ReceivedMessage> sessionMessages = new CopyOnWriteArrayList<>();
    private final List<Boolean> logonStates = new CopyOnWriteArrayList<>();
    private boolean isSendingAllowed;

    /** Sends an application message whose {@code fields} start with tag 35. */
    public abstract void sendMessage(String fields);

    @Override
    public abstract void close();

    public ReceivedMessage expectMessage(String fields) throws InterruptedException {
        ReceivedMessage message = applicationMessages.poll(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(message).as("%s after %s", fields, sessionMessages).isNotNull();
        return message.assertFields(fields);
    }

    public ReceivedMessage expectResponse(String request, String responseFields) throws InterruptedException {
        sendMessage(request);
        return expectMessage(responseFields);
    }

    public void waitUntilLoggedOn(int logonCount) {
        Polling.waitUntil(() -> Collections.frequency(logonStates, true) >= logonCount, TestCluster.TIMEOUT);
        assertThat(Collections.frequency(logonStates, true))
                .as("Logons in %s", sessionMessages)
                .isEqualTo(logonCount);
    }

    /** Waits until the engine has answered a TestRequest after {@code report}, and the venue has recorded that. */
    public void waitUntilConfirmed(ReceivedMessage report) {
        TestCluster.waitUntil(
                "the answer to a TestRequest",
                () -> sessionMessages.stream()
                        .anyMatch(message -> message.hasFields("35=0|49=" + report.getValue(56))
                                && !message.hasFields("112=")
                                && Long.parseLong(message.getValue(112)) > report.getSeqNum()));
        // The record of the venue's Heartbeat carries the confirmation.
        sendMessage("35=1|112=RECORDED");
        TestCluster.waitUntil(
                "the venue's Heartbeat",
                () -> sessionMessages.stream().anyMatch(message -> message.hasFields("35=0|112=RECORDED")));
    }

    /** Asserts that neither side has sent a session message of {@code msgTypes}. */
    public void assertNoSessionMessage(String... msgTypes) {
        assertThat(sessionMessages).noneMatch(message -> List.of(msgTypes).contains(message.getValue(35)));
    }

    public void assertNeverLoggedOut() {
        assertThat(logonStates).containsExactly(true);
    }

    /** Sends nothing from a Logout until the next Logon, as the FIX specification of the venue asks. */
    synchronized boolean trySendMessage(String fields) {
        if (isSendingAllowed) {
            sendMessage(fields);
        }
        return isSendingAllowed;
    }

    List<ReceivedMessage> listSessionMessages() {
        return List.copyOf(sessionMessages);
    }

    /** Takes an application message that has passed the engine's validation. */
    protected void onApplicationMessage(String wireText) {
        applicationMessages.add(ReceivedMessage.parseMessage(wireText));
    }

    /** Takes a session message of either direction. */
    protected void onSessionMessage(String wireText) {
        ReceivedMessage message = ReceivedMessage.parseMessage(wireText);
        sessionMessages.add(message);
        if (message.hasFields("35=5")) {
            setSendingAllowed(false);
        }
    }

    protected void onLogonState(boolean isLoggedOn) {
        setSendingAllowed(isLoggedOn);
        logonStates.add(isLoggedOn);
    }

    private synchronized void setSendingAllowed(boolean isAllowed) {
        isSendingAllowed = isAllowed;
    }

    /** Returns the settings file that both QuickFIX engines read. Its dictionary names are relative. */
    static String formatSettings(TestSession session, InetSocketAddress address) {
        String dictionarySettings = session.beginString().equals("FIXT.1.1")
                ? "DefaultApplVerID=FIX.5.0SP2\nTransportDataDictionary=FIXT11.xml\nAppDataDictionary=FIX50SP2.xml"
                : "DataDictionary=" + session.beginString().replace(".", "") + ".xml";
        return """
                [DEFAULT]
                ConnectionType=initiator
                ReconnectInterval=1
                StartTime=%tT
                EndTime=%<tT
                HeartBtInt=30
                UseDataDictionary=Y
                [SESSION]
                BeginString=%s
                SenderCompID=%s
                TargetCompID=%s
                SocketConnectHost=%s
                SocketConnectPort=%d
                %s
                """.formatted(
                        // The engine logs out and resets its numbers at this time, which no test may reach.
                        LocalTime.now(ZoneOffset.UTC).plusHours(12),
                        session.beginString(),
                        session.senderCompId(),
                        session.targetCompId(),
                        address.getHostString(),
                        address.getPort(),
                        dictionarySettings);
    }
}
