package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.AuditSource;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.Membership;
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
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads each block from any matcher that has an intact copy, from a follower if possible. It needs no leader. Or it reads from one learner alone. */
public final class ClusterArchive implements Archive {
    /** Ten times the venue's usual day takes about half an hour to archive. */
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofHours(1);

    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Outlasts an election, during which no matcher can prove that it knows every close. */
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);

    /**
     * A closed day.
     *
     * @param holders the matchers that have its file
     * @param damagedSet the member set of the holders whose file waits for a repair
     * @param missingSet the member set of the matchers that can get the file only from a peer
     * @param reclaimedSet the member set of the matchers that cannot compute its blocks again
     */
    public record Day(
            ArchiveFile file,
            boolean isRemoved,
            List<NodeId> holders,
            int damagedSet,
            int missingSet,
            int reclaimedSet) {
        static Day decodeMessage(NodeId matcher, ClosedDayInfoDecoder info) {
            DayId id = CloseTimes.decodeDayId(info);
            // What a learner lacks says nothing about the cluster.
            int memberSet = Membership.toSet(List.of(matcher));
            return new Day(
                    new ArchiveFile(id, LocalDate.ofEpochDay(info.epochDay()), info.fileSize()),
                    info.removed() == Flag.TRUE,
                    info.fileSize() > 0 ? List.of(matcher) : List.of(),
                    info.damaged() == Flag.TRUE ? memberSet : 0,
                    info.missing() == Flag.TRUE ? memberSet : 0,
                    info.reclaimed() == Flag.TRUE ? memberSet : 0);
        }

        /** Tells whether every matcher has said that it neither has the file nor can write it. */
        public boolean isLost(Membership membership) {
            return !isRemoved && membership.getComplement(missingSet) == 0;
        }

        /** Ignores {@code other} if it is a day of an abandoned history that had the same number. */
        Day mergeWith(Day other) {
            if (file.day().sealTimeNs() != 0 && !file.day().equals(other.file.day())) {
                return this;
            }
            return new Day(
                    holders.isEmpty() ? other.file : file.withSize(Math.max(file.size(), other.file.size())),
                    isRemoved || other.isRemoved,
                    Stream.concat(holders.stream(), other.holders.stream()).toList(),
                    damagedSet | other.damagedSet,
                    missingSet | other.missingSet,
                    reclaimedSet | other.reclaimedSet);
        }

        /** Tells whether the day has a copy, but none on a majority without {@code matcherSet}. */
        boolean needsMatchers(Membership membership, int matcherSet) {
            int holderSet = holders.stream()
                    .mapToInt(holder -> Membership.toSet(holder.index()))
                    .sum();
            // If every copy is damaged, no repair may ever end, and each is still worth keeping.
            int countedSet = holderSet == damagedSet ? holderSet : holderSet & ~damagedSet;
            return !isRemoved && countedSet != 0 && !membership.isQuorum(countedSet & ~matcherSet);
        }
    }

    /**
     * What the reachable matchers knew at one time.
     *
     * @param openDate see {@link DayCatalog}
     * @param hasLeader whether a leader, which knows every close so far, was among them
     */
    public record Listing(List<Day> days, LocalDate openDate, CloseTimes closeTimes, boolean hasLeader) {
        /** Returns a catalog that stays true. It lacks the losses. */
        DayCatalog toCatalog() {
            return new DayCatalog(days.stream().map(Day::file).toList(), openDate, closeTimes);
        }

        /** Returns a catalog that is true until the next close. */
        DayCatalog toCurrentCatalog() {
            return new DayCatalog(toCatalog().days(), hasLeader ? LocalDate.MAX : openDate, closeTimes);
        }
    }

    private final OperatorClient client;
    private final @Nullable NodeId learner;
    private final List<NodeId> matchers = new ArrayList<>();

    /** Those of {@link #matchers} that can have marked a loss. A learner of release 0.4.0 does not list its sessions. */
    private final List<NodeId> lossSources = new ArrayList<>();

    private boolean isGatewayRequired;
    private Instant leaderSeenTime = Instant.now();
    private Listing lastListing = new Listing(List.of(), LocalDate.EPOCH, CloseTimes.UNKNOWN, /* hasLeader= */ false);

    public ClusterArchive(OperatorClient client) {
        this(client, null);
    }

    /** With a {@code learner}, the matchers are asked only for their status. */
    public ClusterArchive(OperatorClient client, @Nullable NodeId learner) {
        this.client = client;
        this.learner = learner;
    }

    public List<Day> listDays() {
        return fetchListing().days();
    }

    /** Returns the listing from which {@link #waitForFiles} took its result. */
    public Listing getLastListing() {
        return lastListing;
    }

    /** Names a day that would be left on less than a majority if {@code matcherSet} lost their disks. */
    public Optional<String> findStopObstacle(Membership membership, int matcherSet) {
        return listDays().stream()
                .filter(day -> day.needsMatchers(membership, matcherSet))
                .findFirst()
                .map(day -> "only " + day.holders + " have archived " + day.file.date()
                        + (day.damagedSet == 0 ? "" : ", with damage on " + Membership.formatSet(day.damagedSet))
                        + "; see 'holdfast archive list'");
    }

    /** Returns the days in the state of {@code matcher} alone. */
    public List<Day> listDaysOf(NodeId matcher) {
        return streamInfos(matcher)
                .map(info -> Day.decodeMessage(matcher, info))
                .toList();
    }

    /** Merges what the reachable matchers know. */
    Listing fetchListing() {
        ClusterStatus status = learner == null ? client.waitForMatchers() : client.queryMatchers();
        // Such a leader seals no day, so it gets the same timeout as an absent one.
        isGatewayRequired =
                status.findLeader().filter(NodeStatus::hasDeferredExpiriesNote).isPresent();
        if (status.findLeader().isPresent() && !isGatewayRequired) {
            leaderSeenTime = Instant.now();
        }
        matchers.clear();
        lossSources.clear();
        Map<Integer, Day> days = new TreeMap<>();
        ClusterStatus sources = learner == null ? status : waitForLearner(learner, status);
        String failure = sources.describeProblems();
        List<ClosedDayInfoDecoder> infos = new ArrayList<>();
        long openEpochDay = 0;
        boolean hasLeader = false;
        for (NodeStatus matcher : sources.listMatchersForReading()) {
            try {
                for (ClosedDayInfoDecoder info : streamInfos(matcher.node()).toList()) {
                    // Only recovering matchers follow the leader. A file that it does not list is of an abandoned
                    // history.
                    if (!hasLeader || days.containsKey(info.dayNumber())) {
                        days.merge(info.dayNumber(), Day.decodeMessage(matcher.node(), info), Day::mergeWith);
                    }
                    openEpochDay = Math.max(openEpochDay, info.openEpochDay());
                    infos.add(info);
                }
                hasLeader |= status.findLeader()
                        .filter(leader -> learner == null
                                ? matcher.equals(leader)
                                : matcher.appliedIndex() >= leader.commitIndex())
                        .isPresent();
                matchers.add(matcher.node());
                if (matcher.activeVersion() >= ClusterVersion.V6) {
                    lossSources.add(matcher.node());
                }
            } catch (CommandException e) {
                failure = e.getMessage();
            }
        }
        if (matchers.isEmpty()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    (learner == null ? "no matcher has" : learner + " has not") + " listed its archive: " + failure);
        }
        lastListing = new Listing(
                List.copyOf(days.values()),
                LocalDate.ofEpochDay(openEpochDay),
                CloseTimes.decodeMessages(infos),
                hasLeader);
        return lastListing;
    }

    /** Returns the status of {@code source}, if possible once it has applied all that the leader of {@code status} had committed. */
    private ClusterStatus waitForLearner(NodeId source, ClusterStatus status) {
        long commitIndex = status.findLeader().map(NodeStatus::commitIndex).orElse(0L);
        return new ClusterStatus(List.of(Polling.pollUntil(
                () -> client.queryNode(source), sample -> sample.appliedIndex() >= commitIndex, ELECTION_TIMEOUT)));
    }

    /** Waits for a day that is still being archived. */
    @Override
    public List<ArchiveFile> findDays(LocalDate date) {
        return Polling.pollUntil(
                () -> waitForFiles(_ -> selectDays(lastListing, date)),
                _ -> lastListing.toCurrentCatalog().coversDate(date),
                ELECTION_TIMEOUT);
    }

    @Override
    public List<ArchiveFile> listFilesAfter(int dayNumber) {
        return lastListing.days.stream()
                .filter(day -> !day.isRemoved
                        && !day.holders.isEmpty()
                        && day.file.day().dayNumber() > dayNumber)
                .map(Day::file)
                .toList();
    }

    @Override
    public DayCatalog getCatalog() {
        return lastListing.toCatalog();
    }

    /** Returns {@link #getCatalog} with the losses, so that it may be stored. */
    public DayCatalog fetchCatalog() {
        return getCatalog().withLosses(fetchLosses());
    }

    @Override
    public List<DataLosses.Loss> listLaterLosses(LocalDate date) {
        return fetchLosses();
    }

    /** Merges the losses that the matchers of the last listing know, because a follower may be behind. */
    List<DataLosses.Loss> fetchLosses() {
        SessionIdentities sessions = new SessionIdentities();
        List<String> failures = new ArrayList<>();
        for (NodeId matcher : lossSources) {
            try {
                AuditSource.listArchivedSessions(client, matcher).forEach(sessions::addArchivedSession);
            } catch (CommandException e) {
                failures.add(e.getMessage());
            }
        }
        if (!failures.isEmpty() && failures.size() == lossSources.size()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "cannot list the cluster's data losses: " + String.join("; ", failures));
        }
        return sessions.getDataLosses().listLosses();
    }

    @Override
    public void requireWholeDate(LocalDate date) {
        if (!lastListing.toCurrentCatalog().coversDate(date)) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "the output may be incomplete: " + (learner == null ? "there is no leader, and " : "") + matchers
                            + " may have missed a close on " + date);
        }
    }

    /** Returns the days that {@code selector} takes from {@link #listDays}, once a matcher has the file of each. */
    public List<ArchiveFile> waitForFiles(UnaryOperator<List<Day>> selector) {
        Instant deadline = Instant.now().plus(ARCHIVE_TIMEOUT);
        while (true) {
            List<Day> days = selector.apply(listDays());
            if (days.stream().noneMatch(day -> day.holders.isEmpty())) {
                return days.stream().map(Day::file).toList();
            }
            for (Day day : days) {
                if (day.holders.isEmpty() && day.missingSet != 0) {
                    throw new CommandException(
                            CommandException.UNAVAILABLE,
                            "no reachable matcher has " + day.file.getPath() + ", whose reports are reclaimed");
                }
            }
            if (learner != null
                    && streamInfos(learner)
                            .anyMatch(info -> info.missing() == Flag.TRUE
                                    && days.stream()
                                            .anyMatch(day -> day.file.day().dayNumber() == info.dayNumber()))) {
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        learner + " has not yet copied the archived days whose reports are reclaimed");
            }
            if (Instant.now().isAfter(deadline) || Instant.now().isAfter(leaderSeenTime.plus(LEADER_TIMEOUT))) {
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        "no reachable matcher has archived "
                                + days.getLast().file.date() + " yet; "
                                + (isGatewayRequired
                                        ? "start a gateway, so that the day's expiries are reported"
                                        : "see 'holdfast status'"));
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    @Override
    public ArchiveBlock readBlock(ArchiveFile file, BlockAddress address) {
        return findBlock(file, address, /* mayBeLost= */ false).orElseThrow();
    }

    /**
     * Like {@link #readBlocks}, but passes a block that no matcher has or can compute to {@code onLoss}, and goes on.
     *
     * @param isClusterLost whether the learner is the only replica that is left
     */
    public void readSurvivingBlocks(
            ArchiveFile file,
            Membership membership,
            boolean isClusterLost,
            Consumer<ArchiveBlock> consumer,
            Consumer<String> onLoss) {
        boolean mayBeLost = (isClusterLost && learner != null)
                ? streamInfos(learner)
                        .anyMatch(info -> info.dayNumber() == file.day().dayNumber() && info.reclaimed() == Flag.TRUE)
                : lastListing.days.stream()
                        .anyMatch(day -> day.file.equals(file) && membership.getComplement(day.reclaimedSet) == 0);
        BlockAddress address = BlockAddress.ofFirstBlock(file.day());
        boolean hasNext = true;
        while (hasNext) {
            Optional<ArchiveBlock> block = findBlock(file, address, mayBeLost);
            if (block.isPresent()) {
                consumer.accept(block.get());
                address = address.skipBlock(block.get());
                hasNext = !block.get().isLast();
            } else {
                requireNotRemoved(file);
                onLoss.accept("block " + address.index() + " of " + file.getPath());
                address = address.skipLostBlock();
                // The lost block may be the last one.
                hasNext = address.expectedOffset() < file.size();
            }
        }
    }

    /** The matchers also lack the blocks of a day that has been moved since the last listing. */
    private void requireNotRemoved(ArchiveFile file) {
        if (matchers.stream()
                .flatMap(matcher -> listDaysOf(matcher).stream())
                .anyMatch(day -> day.isRemoved && day.file.day().equals(file.day()))) {
            throw new CommandException("'archive move' has removed " + file.date() + " meanwhile; repeat the command");
        }
    }

    /** Returns nothing only if {@code mayBeLost} holds and every matcher has answered. */
    private Optional<ArchiveBlock> findBlock(ArchiveFile file, BlockAddress address, boolean mayBeLost) {
        List<String> failures = new ArrayList<>();
        boolean isLost = mayBeLost;
        while (failures.size() < matchers.size()) {
            NodeId matcher = matchers.getFirst();
            try {
                Optional<ArchiveBlock> block =
                        address.decodeResponse(client.readBytes(matcher, address::encodeRequest));
                if (block.isPresent()) {
                    return block;
                }
                failures.add(matcher + " has no intact copy");
            } catch (CommandException e) {
                failures.add(e.getMessage());
                isLost = false;
            }
            Collections.rotate(matchers, -1);
        }
        if (isLost) {
            return Optional.empty();
        }
        throw new CommandException(
                CommandException.UNAVAILABLE,
                "cannot read block " + address.index() + " of " + file.getPath() + ": " + String.join("; ", failures));
    }

    private Stream<ClosedDayInfoDecoder> streamInfos(NodeId matcher) {
        return client.listClosedDays(matcher)
                .map(item -> new ClosedDayInfoDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder()));
    }

    private static List<Day> selectDays(Listing listing, LocalDate date) {
        List<ArchiveFile> files = listing.toCatalog().selectDays(date);
        List<Day> days =
                listing.days.stream().filter(day -> files.contains(day.file)).toList();
        if (days.stream().anyMatch(Day::isRemoved)) {
            throw new CommandException(
                    CommandException.REFUSED,
                    date + " has been moved out of the cluster; name its directory with --archive");
        }
        return days;
    }
}
