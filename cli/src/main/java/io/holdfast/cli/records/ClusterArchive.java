package io.holdfast.cli.records;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.Polling;
import io.holdfast.cli.operator.ClusterStatus;
import io.holdfast.cli.operator.NodeStatus;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.ClosedDayInfoDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Reads each block from any matcher that has an intact copy, from a follower if possible. It needs no leader. */
public final class ClusterArchive implements Archive {
    /** Ten times the venue's usual day takes about half an hour to archive. */
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofHours(1);

    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A closed day, and the matchers that have its file. */
    public record Day(ArchiveFile file, boolean isRemoved, List<NodeId> holders) {
        static Day decodeMessage(NodeId matcher, DirectBuffer item) {
            ClosedDayInfoDecoder info =
                    new ClosedDayInfoDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder());
            DayId id = new DayId(info.dayNumber(), info.sealTimeNs());
            return new Day(
                    new ArchiveFile(id, LocalDate.ofEpochDay(info.epochDay()), info.fileSize()),
                    info.removed() == Flag.TRUE,
                    info.fileSize() > 0 ? List.of(matcher) : List.of());
        }

        Day mergeWith(Day other) {
            return new Day(
                    holders.isEmpty() && other.file.day().sealTimeNs() != 0 ? other.file : file,
                    isRemoved || other.isRemoved,
                    Stream.concat(holders.stream(), other.holders.stream()).toList());
        }
    }

    private final OperatorClient client;
    private final List<NodeId> matchers = new ArrayList<>();
    private Instant leaderSeenTime = Instant.now();

    public ClusterArchive(OperatorClient client) {
        this.client = client;
    }

    /** Merges what the reachable matchers know. */
    public List<Day> listDays() {
        ClusterStatus status = client.queryMatchers();
        if (status.findLeader().isPresent()) {
            leaderSeenTime = Instant.now();
        }
        matchers.clear();
        Map<Integer, Day> days = new TreeMap<>();
        String failure = status.describeProblems();
        for (NodeStatus matcher : status.listMatchersForReading()) {
            try {
                client.listClosedDays(matcher.node())
                        .map(item -> Day.decodeMessage(matcher.node(), item))
                        .forEach(day -> days.merge(day.file.day().dayNumber(), day, Day::mergeWith));
                matchers.add(matcher.node());
            } catch (CommandException e) {
                failure = e.getMessage();
            }
        }
        if (matchers.isEmpty()) {
            throw new CommandException(CommandException.UNAVAILABLE, "no matcher has listed its archive: " + failure);
        }
        if (days.isEmpty()
                && status.findLeader()
                        .filter(leader -> leader.activeVersion() < ClusterVersion.V3)
                        .isPresent()) {
            throw new CommandException(
                    CommandException.REFUSED, "the archive starts with cluster version 3, which is not yet active");
        }
        return List.copyOf(days.values());
    }

    /** Waits for a day that is still being archived. */
    @Override
    public List<ArchiveFile> findDays(LocalDate date) {
        return waitForFiles(days -> selectDays(days, date));
    }

    /** Returns the days that {@code selector} takes from {@link #listDays}, once a matcher has the file of each. */
    public List<ArchiveFile> waitForFiles(UnaryOperator<List<Day>> selector) {
        Instant deadline = Instant.now().plus(ARCHIVE_TIMEOUT);
        while (true) {
            List<Day> days = selector.apply(listDays());
            if (days.stream().noneMatch(day -> day.holders.isEmpty())) {
                return days.stream().map(Day::file).toList();
            }
            if (Instant.now().isAfter(deadline) || Instant.now().isAfter(leaderSeenTime.plus(LEADER_TIMEOUT))) {
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        "no reachable matcher has archived "
                                + days.getLast().file.date() + " yet; see 'holdfast status'");
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    @Override
    public ArchiveBlock readBlock(ArchiveFile file, BlockAddress address) {
        List<String> failures = new ArrayList<>();
        while (failures.size() < matchers.size()) {
            NodeId matcher = matchers.getFirst();
            try {
                Optional<ArchiveBlock> block =
                        address.decodeResponse(client.readBytes(matcher, address::encodeRequest));
                if (block.isPresent()) {
                    return block.get();
                }
                failures.add(matcher + " has no intact copy");
            } catch (CommandException e) {
                failures.add(e.getMessage());
            }
            Collections.rotate(matchers, -1);
        }
        throw new CommandException(
                CommandException.UNAVAILABLE,
                "cannot read block " + address.index() + " of " + file.getPath() + ": " + String.join("; ", failures));
    }

    private static List<Day> selectDays(List<Day> allDays, LocalDate date) {
        Archive.requireDateInRange(date, allDays.stream().map(Day::file).toList());
        List<Day> days =
                allDays.stream().filter(day -> day.file.date().equals(date)).toList();
        if (days.stream().anyMatch(Day::isRemoved)) {
            throw new CommandException(
                    CommandException.REFUSED,
                    date + " has been moved out of the cluster; name its directory with --archive");
        }
        return days;
    }
}
