package io.holdfast.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.holdfast.config.BrokerEntry;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;

/** One FIX 4.4 session that sends what a test tells it and records what it receives. Fields are separated by '|'. */
final class ScriptedBroker implements ConnectionHandler {
    private static final char SEPARATOR = '\u0001';
    private static final Pattern TRAILER_PATTERN = Pattern.compile(SEPARATOR + "10=\\d{3}" + SEPARATOR);
    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    private final Simulator simulator;
    private final BrokerEntry entry;
    private final SimulatedNode node;
    private final UnsafeBuffer chunk = new UnsafeBuffer(new byte[64 * 1024]);
    private final StringBuilder input = new StringBuilder();
    private final StringBuilder output = new StringBuilder();
    private InetSocketAddress address;
    private Connection connection;
    private int lastSeqNum;
    private long clockOffsetNs;
    private boolean allowsClose;
    private boolean isClosed;

    ScriptedBroker(Simulator simulator, BrokerEntry entry) {
        this.simulator = simulator;
        this.entry = entry;
        address = InetSocketAddress.createUnresolved(entry.host(), entry.port());
        node = simulator.addNode("broker", environment -> {
            connection = environment.getNetwork().connect(address, this);
            return _ -> 0;
        });
    }

    /** Drops the current connection and its messages, and sends a Logon on a new one. */
    void logOn(boolean isReset) {
        openConnection();
        lastSeqNum = isReset ? 0 : lastSeqNum;
        sendLogon("141=" + (isReset ? "Y" : "N"));
    }

    /** Like {@link #logOn}, at either address and with any {@code fields}. The gateway may close this and later connections. */
    void tryLogOn(boolean isAtBackup, int seqNum, String fields) {
        address = InetSocketAddress.createUnresolved(entry.host(), isAtBackup ? entry.backupPort() : entry.port());
        allowsClose = true;
        if (node.isRunning()) {
            closeConnection();
            simulator.runFor(Durations.MILLISECOND_NS);
        }
        openConnection();
        lastSeqNum = seqNum - 1;
        sendLogon(fields);
    }

    /** The gateway may close this and later connections. */
    void allowClose() {
        allowsClose = true;
    }

    SimulatedNode getNode() {
        return node;
    }

    int getNextSeqNum() {
        return lastSeqNum + 1;
    }

    void setNextSeqNum(int seqNum) {
        lastSeqNum = seqNum - 1;
    }

    boolean isClosed() {
        return isClosed;
    }

    void setClockOffsetNs(long clockOffsetNs) {
        this.clockOffsetNs = clockOffsetNs;
    }

    /** Unlike {@link #disconnect}, this tells the gateway at once. */
    void closeConnection() {
        node.execute(() -> connection.close());
    }

    void setReadEnabled(boolean isEnabled) {
        node.execute(() -> connection.setReadEnabled(isEnabled));
    }

    private void openConnection() {
        if (node.isRunning()) {
            node.kill();
        }
        input.setLength(0);
        isClosed = false;
        node.start();
    }

    void sendLogon(String fields) {
        sendMessage(
                "A",
                "98=0|108=30|" + fields + "|553=" + entry.username() + "|554="
                        + entry.password().text());
    }

    void disconnect() {
        node.kill();
    }

    /** Like {@link #logOn}, at the backup address, which later Logons use too. */
    void logOnAtBackup(boolean isReset) {
        address = InetSocketAddress.createUnresolved(entry.backupHost(), entry.backupPort());
        logOn(isReset);
    }

    /** Sends a message with PossDupFlag(43)=Y under the earlier MsgSeqNum {@code seqNum}. */
    void resendMessage(int seqNum, String msgType, String fields) {
        int highestSeqNum = lastSeqNum;
        lastSeqNum = seqNum - 1;
        String origSendingTime = TIMESTAMP_FORMAT.format(Instant.EPOCH.plusNanos(SimulatedNode.START_EPOCH_NS));
        sendMessage(msgType, "43=Y|122=" + origSendingTime + "|" + fields);
        lastSeqNum = highestSeqNum;
    }

    /** Adds the header, the trailer and, to an order request, TransactTime. */
    void sendMessage(String msgType, String fields) {
        queueMessage(msgType, fields);
        flushOutput();
    }

    /** Like {@link #sendMessage}, for a message that leaves at the next {@link #flushOutput}. */
    void queueMessage(String msgType, String fields) {
        String timestamp = TIMESTAMP_FORMAT.format(
                Instant.EPOCH.plusNanos(SimulatedNode.START_EPOCH_NS + simulator.getNowNs() + clockOffsetNs));
        String body = "35=%s|49=%s|56=%s|34=%d|52=%s|%s|"
                .formatted(msgType, entry.senderCompId(), entry.targetCompId(), ++lastSeqNum, timestamp, fields);
        if (List.of("D", "F", "G", "q").contains(msgType)) {
            body += "60=" + timestamp + "|";
        }
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', SEPARATOR);
        output.append(message)
                .append("10=%03d".formatted(message.chars().sum() % 256))
                .append(SEPARATOR);
    }

    void flushOutput() {
        node.execute(this::onWritable);
    }

    /** Returns the messages of the current connection that contain {@code field}, such as "35=8". */
    List<String> listMessages(String field) {
        return Arrays.stream(input.toString().replace(SEPARATOR, '|').split("(?=8=FIX)"))
                .filter(message -> message.contains("|" + field + "|"))
                .toList();
    }

    /** Removes and returns the complete messages that have arrived. */
    List<String> takeMessages() {
        List<String> messages = new ArrayList<>();
        Matcher trailer = TRAILER_PATTERN.matcher(input);
        int start = 0;
        for (; trailer.find(); start = trailer.end()) {
            messages.add(input.substring(start, trailer.end()).replace(SEPARATOR, '|'));
        }
        input.delete(0, start);
        return messages;
    }

    @Override
    public void onReadable() {
        int byteCount = connection.read(chunk, 0, chunk.capacity());
        if (byteCount < 0 && allowsClose) {
            isClosed = true;
            connection.close();
            return;
        }
        if (byteCount < 0) {
            throw new AssertionError("the gateway has closed the connection after: " + input);
        }
        input.append(chunk.getStringWithoutLengthAscii(0, byteCount));
    }

    @Override
    public void onWritable() {
        if (isClosed) {
            output.setLength(0);
        } else if (!output.isEmpty()) {
            UnsafeBuffer bytes = new UnsafeBuffer(output.toString().getBytes(US_ASCII));
            output.delete(0, connection.write(bytes, 0, bytes.capacity()));
        }
    }
}
