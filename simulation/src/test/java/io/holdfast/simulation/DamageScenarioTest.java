package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.sbe.CheckpointDecoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.protocol.ClusterVersion;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Damage on all three matchers at once, which leaves one good copy of each record, or none. */
class DamageScenarioTest {
    /** Keeps the reports of two damaged orders in blocks that no report spans. */
    private static final int ORDER_DISTANCE = 70;

    private static final int ORDER_COUNT = 4 * ORDER_DISTANCE;
    private static final long SCRUB_TIME_NS = 6 * SECOND_NS;
    private static final String LOG = "raft/";
    private static final String REPORTS = "state/reports-";
    private static final String COMPRESSED = "state/compressed-";
    private static final String IMAGE = "state/snapshot-";

    static Stream<Arguments> listRecordDamage() {
        return Stream.of(
                Arguments.of(LOG, FileDamage.FLIPPED_BIT),
                Arguments.of(LOG, FileDamage.BAD_BLOCK),
                Arguments.of(REPORTS, FileDamage.FLIPPED_BIT),
                Arguments.of(REPORTS, FileDamage.BAD_BLOCK),
                Arguments.of(COMPRESSED, FileDamage.FLIPPED_BIT));
    }

    static Stream<Arguments> listFileLosses() {
        return Stream.of(
                Arguments.of(REPORTS, FileDamage.TRUNCATION),
                Arguments.of(REPORTS, FileDamage.REMOVAL),
                Arguments.of(COMPRESSED, FileDamage.TRUNCATION),
                Arguments.of(COMPRESSED, FileDamage.REMOVAL),
                Arguments.of(IMAGE, FileDamage.TRUNCATION),
                Arguments.of(IMAGE, FileDamage.REMOVAL));
    }

    /** The second round destroys the copies that the first one left, so it passes only after a real repair. */
    @ParameterizedTest
    @MethodSource("listRecordDamage")
    void repairsEachRecordFromItsOnlyGoodCopy(String pathPrefix, FileDamage damage) {
        ScriptedVenue venue = createStoppedVenue(pathPrefix);
        for (int round = 0; round < 2; round++) {
            for (MatcherMember matcher : venue.cluster.matchers) {
                for (int record = 0; record < 3; record++) {
                    if ((record + round) % 3 != matcher.id.index()) {
                        damageOrder(matcher, pathPrefix, (record + 1) * ORDER_DISTANCE, damage);
                    }
                }
            }
            venue.restartMatchers();
            venue.simulator.runFor(SCRUB_TIME_NS);
        }

        venue.assertNothingLost();
    }

    @ParameterizedTest
    @MethodSource("listFileLosses")
    void restoresFileFromItsOnlyGoodCopy(String pathPrefix, FileDamage damage) {
        ScriptedVenue venue = createStoppedVenue(pathPrefix);
        venue.cluster
                .matchers
                .subList(0, 2)
                .forEach(matcher -> damageOrder(matcher, pathPrefix, ORDER_DISTANCE, damage));

        venue.restartMatchers();
        venue.cluster.waitUntilLive();

        venue.assertNothingLost();
    }

    @ParameterizedTest
    @MethodSource({"listRecordDamage", "listFileLosses"})
    void stopsWithFileNameAndDeletesNothingWithoutGoodCopy(String pathPrefix, FileDamage damage) {
        ScriptedVenue venue = createStoppedVenue(pathPrefix);
        List<MatcherMember> matchers = venue.cluster.matchers;
        SimulatedDisk.Image backup = matchers.getFirst().node.getDisk().captureImage();
        List<String> paths = matchers.stream()
                .map(matcher -> damageOrder(matcher, pathPrefix, ORDER_DISTANCE, damage))
                .toList();
        List<Map<String, String>> files = matchers.stream()
                .map(matcher -> readOrderData(matcher, pathPrefix))
                .toList();

        venue.restartMatchers();
        venue.simulator.runFor(SCRUB_TIME_NS);

        for (MatcherMember matcher : matchers) {
            assertThat(matcher.node.getStopReason().orElse(matcher.toString())).contains(paths.get(matcher.id.index()));
            Map<String, String> filesAfter = ScriptedVenue.readFiles(matcher);
            files.get(matcher.id.index())
                    .forEach((path, data) -> assertThat(
                                    filesAfter.getOrDefault(path, "").startsWith(data))
                            .as("%s of %s is unchanged", path, matcher.id)
                            .isTrue());
        }
        matchers.getFirst().node.getDisk().restoreImage(backup);
        venue.restartMatchers();
        venue.cluster.waitUntilLive();
        venue.assertNothingLost();
    }

    private static ScriptedVenue createStoppedVenue(String pathPrefix) {
        // From version 5, only the open segment stays uncompressed.
        int clusterVersion = pathPrefix.equals(REPORTS) ? ClusterVersion.V4 : ClusterVersion.LATEST;
        ScriptedVenue venue = new ScriptedVenue(/* truncatesLog= */ !pathPrefix.equals(LOG), clusterVersion);
        // The writer closes the third segment only once it has a block of the fourth.
        venue.enterOrders(pathPrefix.equals(COMPRESSED) ? ORDER_COUNT + ORDER_DISTANCE : ORDER_COUNT);
        if (!pathPrefix.equals(LOG)) {
            venue.cluster.matchers.forEach(matcher -> matcher.node.execute(matcher.getLog()::requestSnapshot));
        }
        venue.simulator.runFor(SECOND_NS);
        venue.cluster.matchers.forEach(matcher -> matcher.node.powerOff());
        return venue;
    }

    /** Damages the newest copy of the order's ClOrdID under {@code pathPrefix}, and returns the path of its file. */
    private static String damageOrder(MatcherMember matcher, String pathPrefix, int orderIndex, FileDamage damage) {
        if (pathPrefix.equals(COMPRESSED)) {
            String path = COMPRESSED + "%012d.dat".formatted(orderIndex / ORDER_DISTANCE - 1);
            SimulatedDisk disk = matcher.node.getDisk();
            damage.applyTo(disk, path, disk.getFileSize(path) / 2, new SplittableRandom(matcher.id.index()));
            return path;
        }
        // An image holds every order, in a layout of its own.
        String clOrdId = pathPrefix.equals(IMAGE) ? "ORDER" : ScriptedVenue.formatClOrdId(orderIndex);
        Map.Entry<String, String> file = ScriptedVenue.readFiles(matcher).entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(pathPrefix)
                        && entry.getValue().contains(clOrdId))
                .toList()
                .getLast();
        damage.applyTo(
                matcher.node.getDisk(),
                file.getKey(),
                file.getValue().lastIndexOf(clOrdId),
                new SplittableRandom(matcher.id.index()));
        return file.getKey();
    }

    /** Returns each file up to its last ClOrdID. A log may grow after that. */
    private static Map<String, String> readOrderData(MatcherMember matcher, String pathPrefix) {
        Map<String, String> files = ScriptedVenue.readFiles(matcher);
        // The segments before the log's start are free space, which a restarted matcher may reuse at once.
        String firstSegment = findFirstLogSegment(files);
        files.keySet().removeIf(path -> path.startsWith(LOG) && path.compareTo(firstSegment) < 0);
        // A matcher runs until it finds a lost report, and a new snapshot may replace its image and log meanwhile.
        files.keySet().removeIf(path -> pathPrefix.equals(REPORTS) && !path.startsWith(REPORTS));
        if (pathPrefix.equals(COMPRESSED)) {
            files.keySet().removeIf(path -> !path.startsWith(COMPRESSED));
            return files;
        }
        files.replaceAll((_, content) -> content.substring(0, content.lastIndexOf("ORDER-") + 1));
        return files;
    }

    private static String findFirstLogSegment(Map<String, String> files) {
        byte[] bytes = files.getOrDefault("raft/checkpoint", "").getBytes(StandardCharsets.ISO_8859_1);
        CheckpointDecoder checkpoint = new CheckpointDecoder()
                .wrapAndApplyHeader(new UnsafeBuffer(bytes), Integer.BYTES, new MessageHeaderDecoder());
        String path = "raft/%012d.log".formatted(checkpoint.startPosition() / checkpoint.segmentBytes());
        assertThat(files.keySet()).contains(path);
        return path;
    }
}
