package io.holdfast.systemtests.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixSocket;
import io.holdfast.systemtests.fixture.FixText;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs one QuickFIX/J acceptance definition against a cluster, as described in docs/fix-conformance.md. */
final class DefinitionRunner implements AutoCloseable {
    private static final Pattern STEP = Pattern.compile("([iIeE])(?:(\\d),)?(.*)");
    private static final Pattern TIME = Pattern.compile("<TIME([+-]\\d+)?>");
    private static final Pattern SET_SESSION = Pattern.compile("SET_SESSION \\S+ NEXT(SENDER|TARGET)SEQNUM=(\\d+)");
    private static final long TIME_UNIT_MS = 1100;
    private static final int SECONDS_TIMESTAMP_LENGTH = "yyyyMMdd-HH:mm:ss".length();
    private static final Set<Integer> IGNORED_TAGS = Set.of(9, 10, 52, 58, 60, 122);
    private static final Set<Integer> ECHOED_TAGS = Set.of(8, 34, 35, 43, 49, 56, 11, 54, 55);

    /** Two characters like the definitions' own CompID, because some steps give an exact BodyLength. */
    private static final AtomicInteger NEXT_COMP_ID = new AtomicInteger(Character.MAX_RADIX);

    private final TestCluster cluster;
    private final Map<String, FixSocket> connections = new HashMap<>();
    private TestSession session;

    DefinitionRunner(TestCluster cluster) {
        this.cluster = cluster;
    }

    void runDefinition(List<String> lines) {
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replace(FixText.SOH, '|').strip();
            try {
                if (!line.isEmpty() && !line.startsWith("#")) {
                    runStep(line);
                }
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("line " + (index + 1) + ", " + line + ": " + e.getMessage(), e);
            }
        }
    }

    @Override
    public void close() {
        connections.values().forEach(FixSocket::close);
    }

    private void runStep(String line) {
        Matcher step = STEP.matcher(line);
        assertThat(step.matches()).as("the step is known").isTrue();
        String connectionId = step.group(2) == null ? "1" : step.group(2);
        String argument = step.group(3);
        switch (step.group(1)) {
            case "I" -> connections.get(connectionId).writeText(completeMessage(argument));
            case "E" -> expectMessage(connections.get(connectionId), argument);
            case "e" -> {
                connections.get(connectionId).expectDisconnect();
                connections.remove(connectionId).close();
            }
            default -> runCommand(connectionId, argument);
        }
    }

    private void runCommand(String connectionId, String command) {
        Matcher setSession = SET_SESSION.matcher(command);
        if (setSession.matches()) {
            long seqNum = Long.parseLong(setSession.group(2));
            boolean isOutbound = setSession.group(1).equals("SENDER");
            cluster.setSequenceNumbers(session, isOutbound ? 0 : seqNum, isOutbound ? seqNum : 0);
            return;
        }
        assertThat(command).isEqualTo("CONNECT");
        if (connections.isEmpty()) {
            // The definitions assume a sequence reset at each disconnect, which a new session provides.
            String compId = Integer.toString(NEXT_COMP_ID.getAndIncrement(), Character.MAX_RADIX);
            session = cluster.addSession("sender_comp_id=" + compId, "target_comp_id=ISLD");
        }
        connections.put(connectionId, new FixSocket(cluster.getFixAddress(0)));
    }

    /** Substitutes the time and the CompID, and adds the credentials, BodyLength and CheckSum where they are absent. */
    private String completeMessage(String template) {
        String text = TIME.matcher(replaceCompId(template)).replaceAll(time -> formatTime(time.group(1)));
        if (text.contains("|35=A|")) {
            text += session.formatCredentials() + "|";
        }
        if (!text.contains("|9=")) {
            int bodyIndex = text.indexOf('|') + 1;
            int bodyLimit = text.contains("|10=") ? text.indexOf("|10=") + 1 : text.length();
            text = text.substring(0, bodyIndex) + "9=" + (bodyLimit - bodyIndex) + "|" + text.substring(bodyIndex);
        }
        return text.contains("|10=") ? text : FixText.appendChecksum(text);
    }

    private void expectMessage(FixSocket connection, String template) {
        ReceivedMessage message =
                connection.readMessage().orElseThrow(() -> new AssertionError("the connection is closed"));
        Map<Integer, String> expected = FixText.parseFields(replaceCompId(template));
        Map<Integer, String> actual = new HashMap<>(message.fields());
        if (expected.get(35).equals("D")) {
            // The venue's one ExecutionReport for the order stands for its echo.
            expected.put(35, "8");
            expected.keySet().retainAll(ECHOED_TAGS);
            actual.keySet().retainAll(ECHOED_TAGS);
        } else if (expected.get(35).equals("1")) {
            actual.replace(112, expected.get(112));
        }
        expected.keySet().removeAll(IGNORED_TAGS);
        actual.keySet().removeAll(IGNORED_TAGS);
        assertThat(actual).withFailMessage("received %s", message).isEqualTo(expected);
    }

    private String replaceCompId(String template) {
        return template.replace("=TW|", "=" + session.senderCompId() + "|");
    }

    private static String formatTime(String shift) {
        long shiftMs = shift == null ? 0 : Long.parseLong(shift) * TIME_UNIT_MS;
        return FixText.formatTimestamp(Instant.now().plusMillis(shiftMs)).substring(0, SECONDS_TIMESTAMP_LENGTH);
    }
}
