package io.holdfast.loadgen.mock;

import io.holdfast.platform.Connection;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** The acceptor side of one session. Its state is public, so that a test can corrupt it. */
public final class MockSession {
    public final String name;
    public final Map<Integer, Message> storedMessages = new HashMap<>();
    public int nextSeqNum = 1;
    public int nextInboundSeqNum = 1;
    public boolean ignoresResendRequests;
    public long stalledUntilNs = Long.MIN_VALUE;

    /** Sent after the next report. */
    public Message deferredReport;

    /** The current connection carries nothing more, in either direction. */
    boolean isSilent;

    private final StringBuilder output = new StringBuilder();
    private final Consumer<MockSession> disconnectHandler;
    private Connection connection;
    private int unwrittenSeqNum = 1;
    private boolean closesAfterOutput;

    MockSession(String name, Consumer<MockSession> disconnectHandler) {
        this.name = name;
        this.disconnectHandler = disconnectHandler;
    }

    /** Numbers {@code message}, and sends it if the broker is connected. */
    public void sendMessage(Message message) {
        if ("89rj".contains(message.get(35))) {
            storedMessages.put(nextSeqNum, message);
        }
        if (connection != null && !closesAfterOutput) {
            output.append(message.encodeText(name, nextSeqNum, false));
            unwrittenSeqNum = nextSeqNum + 1;
        }
        nextSeqNum++;
    }

    public void closeConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
            output.setLength(0);
            closesAfterOutput = false;
            isSilent = false;
            disconnectHandler.accept(this);
        }
    }

    boolean usesConnection(Connection candidate) {
        return candidate.equals(connection);
    }

    void acceptLogon(Connection newConnection, Message logon) {
        closeConnection();
        connection = newConnection;
        Map<Integer, Message> oldMessages = new HashMap<>(storedMessages);
        int firstUnwritten = unwrittenSeqNum;
        int oldLimit = logon.has(141, "Y") ? nextSeqNum : 0;
        if (logon.has(141, "Y")) {
            storedMessages.clear();
            nextSeqNum = 1;
            nextInboundSeqNum = 1;
        }
        nextInboundSeqNum += logon.getInt(34) == nextInboundSeqNum ? 1 : 0;
        boolean usesNextExpected = logon.get(789) != null;
        int replySeqNum = nextSeqNum;
        sendMessage(Message.ofType("A").set(141, logon.get(141)).set(789, usesNextExpected ? nextInboundSeqNum : null));
        for (int seqNum = firstUnwritten; seqNum < oldLimit; seqNum++) {
            if (oldMessages.containsKey(seqNum)) {
                sendMessage(oldMessages.get(seqNum));
            }
        }
        if (usesNextExpected) {
            resendMessages(logon.getInt(789), replySeqNum - 1);
        } else if (logon.getInt(34) > nextInboundSeqNum) {
            sendMessage(Message.ofType("2").set(7, nextInboundSeqNum).set(16, 0));
        }
    }

    /** Handles the session layer, and returns true if {@code message} is the next request. */
    boolean acceptMessage(Message message) {
        boolean isNext = message.getInt(34) == nextInboundSeqNum;
        if (isNext) {
            nextInboundSeqNum = message.has(35, "4") ? message.getInt(36) : nextInboundSeqNum + 1;
        }
        switch (message.get(35)) {
            case "1" -> sendMessage(Message.ofType("0").set(112, message.get(112)));
            case "2" -> resendMessages(message.getInt(7), message.has(16, "0") ? nextSeqNum - 1 : message.getInt(16));
            case "5" -> {
                sendMessage(Message.ofType("5"));
                closesAfterOutput = true;
            }
            case "0", "4" -> {}
            default -> {
                return isNext;
            }
        }
        return false;
    }

    void flushOutput(long nowNs) {
        if (connection != null && !isSilent && !output.isEmpty() && nowNs >= stalledUntilNs) {
            byte[] bytes = output.toString().getBytes(StandardCharsets.ISO_8859_1);
            int writtenCount = connection.write(new UnsafeBuffer(bytes), 0, bytes.length);
            output.delete(0, Math.max(0, writtenCount));
            if (writtenCount < 0 || (closesAfterOutput && output.isEmpty())) {
                closeConnection();
            }
        }
    }

    private void resendMessages(int beginSeqNum, int endSeqNum) {
        for (int seqNum = beginSeqNum; seqNum <= endSeqNum && !ignoresResendRequests; seqNum++) {
            Message gapFill = Message.ofType("4").set(123, "Y").set(36, seqNum + 1);
            output.append(storedMessages.getOrDefault(seqNum, gapFill).encodeText(name, seqNum, true));
        }
    }
}
