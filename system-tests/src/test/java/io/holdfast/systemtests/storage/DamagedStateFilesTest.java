package io.holdfast.systemtests.storage;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Report segments and snapshot images that are damaged, or of an unknown version, on every matcher at once. */
@Execution(ExecutionMode.SAME_THREAD)
class DamagedStateFilesTest {
    private static final List<NodeId> MATCHERS =
            IntStream.range(0, 3).mapToObj(NodeId::ofMatcher).toList();
    private static final String SEGMENT = "state/reports-000000000000.dat";
    private static final String SYMBOL = "SYM0000";
    private static final int ORDER_COUNT = 100;
    private static final int IMAGE_BLOCK_SIZE = 128 * 1024;
    private static final int VERSION_OFFSET = 8;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static FixClient broker;

    private static LocalCluster nodes;
    private static List<ReceivedMessage> reports;

    @BeforeAll
    static void storeReportsAndSnapshot() {
        cluster = TestCluster.startCluster(MATCHERS.size(), 1, "");
        nodes = cluster.getNodes();
        broker = cluster.logOnNewSession(0);
        reports =
                broker.expectResponses(ORDER_COUNT, index -> formatBuy(formatClOrdId(index), SYMBOL, 1, "5"), "150=0");
        runCommand(cluster, "snapshot").assertExitCode(0);
        MATCHERS.forEach(matcher ->
                waitUntil("the snapshot of " + matcher, () -> readLog(matcher).contains("Snapshot at entry")));
    }

    @Test
    void resendsAndAuditsEveryReportWithDifferentDamageOnEachMatcher() throws IOException {
        // After a restart the reports are no longer in memory.
        MATCHERS.forEach(nodes::killNode);
        String expectedSegment = readText(getSegment(MATCHERS.getFirst()));
        for (NodeId matcher : MATCHERS) {
            flipReportBit(matcher, 10 + matcher.index());
        }
        cluster.startAllNodes();
        assertNothingIsLost();

        for (NodeId matcher : MATCHERS) {
            waitUntil(
                    "the repair on " + matcher,
                    () -> readText(getSegment(matcher)).startsWith(expectedSegment.substring(0, 8192)));
        }
        for (NodeId matcher : MATCHERS) {
            flipReportBit(matcher, 20 + matcher.index());
        }
        assertThat(runCommand(cluster, "audit", broker.getSession().senderCompId())
                        .assertExitCode(0)
                        .lines())
                .filteredOn(line -> line.contains("|150=0|") && !line.contains("|34=0|"))
                .hasSize(ORDER_COUNT);
    }

    @Test
    void startsWithDamagedImageOnEachMatcher() throws IOException {
        MATCHERS.forEach(nodes::killNode);
        for (NodeId matcher : MATCHERS) {
            flipBit(getImage(matcher), 5000);
        }

        cluster.startAllNodes();

        assertNothingIsLost();
        for (NodeId matcher : MATCHERS) {
            Path image = getImage(matcher);
            // The image has one data block, which its parity block therefore repeats.
            waitUntil(
                    "the repair of " + image,
                    () -> readText(image).startsWith(readText(image).substring(IMAGE_BLOCK_SIZE)));
        }
    }

    @Test
    void stopsWithFileNameUntilOneCopyOfLostReportIsRestored() throws IOException {
        MATCHERS.forEach(nodes::killNode);
        for (NodeId matcher : MATCHERS) {
            flipReportBit(matcher, 50);
        }

        startAndWaitForExit();

        MATCHERS.forEach(matcher -> assertThat(readLog(matcher)).contains("intact copy of the report in " + SEGMENT));
        Path restoredSegment = getSegment(MATCHERS.getLast());
        flipBit(
                restoredSegment,
                readText(restoredSegment).indexOf(formatClOrdId(50).substring(1)) - 1);
        cluster.startAllNodes();
        assertNothingIsLost();
    }

    @Test
    void stopsOnUnknownImageVersionAndKeepsEveryOrderForRollback() throws IOException {
        MATCHERS.forEach(nodes::killNode);
        addToImageVersions(1);

        startAndWaitForExit();

        for (NodeId matcher : MATCHERS) {
            assertThat(readLog(matcher)).contains(getImage(matcher).getFileName() + " has format version");
        }
        addToImageVersions(-1);
        cluster.startAllNodes();
        assertNothingIsLost();
    }

    private static void assertNothingIsLost() {
        broker.sendMessage("35=2|7=" + reports.getFirst().getSeqNum() + "|16="
                + reports.getLast().getSeqNum());
        for (ReceivedMessage report : reports) {
            assertThat(broker.expectMessage("43=Y|34=" + report.getSeqNum()).getContent())
                    .isEqualTo(report.getContent());
        }
        broker.expectResponse(formatStatus(formatClOrdId(0), SYMBOL), "150=I|39=0");
    }

    private static void startAndWaitForExit() {
        MATCHERS.forEach(nodes::startNode);
        MATCHERS.forEach(matcher -> waitUntil(
                "the exit of " + matcher, () -> nodes.findProcess(matcher).isEmpty()));
    }

    private static void addToImageVersions(int delta) throws IOException {
        for (NodeId matcher : MATCHERS) {
            ByteBuffer bytes =
                    ByteBuffer.wrap(Files.readAllBytes(getImage(matcher))).order(ByteOrder.LITTLE_ENDIAN);
            for (int offset = 0; offset < bytes.capacity(); offset += IMAGE_BLOCK_SIZE) {
                bytes.putInt(offset + VERSION_OFFSET, bytes.getInt(offset + VERSION_OFFSET) + delta);
                CRC32C crc = new CRC32C();
                crc.update(bytes.array(), offset + Integer.BYTES, IMAGE_BLOCK_SIZE - Integer.BYTES);
                bytes.putInt(offset, (int) crc.getValue());
            }
            Files.write(getImage(matcher), bytes.array());
        }
    }

    private static void flipReportBit(NodeId matcher, int orderIndex) throws IOException {
        flipBit(getSegment(matcher), readText(getSegment(matcher)).indexOf(formatClOrdId(orderIndex)));
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] flipped = {(byte) (Files.readAllBytes(file)[offset] ^ 1)};
        try (var channel = Files.newByteChannel(file, StandardOpenOption.WRITE)) {
            channel.position(offset).write(ByteBuffer.wrap(flipped));
        }
    }

    private static String formatClOrdId(int orderIndex) {
        return "ORDER-%03d".formatted(orderIndex);
    }

    private static Path getSegment(NodeId matcher) {
        return nodes.getDataDirectory(matcher).resolve(SEGMENT);
    }

    private static Path getImage(NodeId matcher) throws IOException {
        try (Stream<Path> files = Files.list(getSegment(matcher).getParent())) {
            return files.filter(file -> file.getFileName().toString().startsWith("snapshot-"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static String readLog(NodeId matcher) {
        return readText(nodes.getLogFile(matcher));
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
