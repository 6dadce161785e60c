package io.holdfast.matcher.archive;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.TradingDay;
import io.holdfast.engine.Engine;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.engine.archive.DayId;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.sbe.ArchiveProgressDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReadArchiveBlockDecoder;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps a file of every sealed day that has not been removed, and serves its blocks to peers and operators. */
public final class ArchiveService {
    private static final long PLAN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_PENDING_READ_COUNT = 16;
    private static final int MAX_ZONE_DIFFERENCE_DAYS = 2;

    /** A closed day, with the size of this matcher's file. The flags are those of ClosedDayInfo. */
    public record DayInfo(
            ArchiveFile file,
            long closeTimeNs,
            boolean isRemoved,
            boolean isDamaged,
            boolean isMissing,
            boolean isReclaimed) {}

    private final Engine engine;
    private final Replica replica;
    private final ZoneId timeZone;
    private final ScrubCounters counters = new ScrubCounters();
    private final ArchiveDirectory directory;
    private final ArchivePeers peers;
    private final ArchiveWriter writer;
    private final ArchiveScrubber scrubber;
    private boolean isListing;
    private boolean isListed;
    private long nextPlanNs = Long.MIN_VALUE;
    private long requiredBytes;
    private long openDayBytes;
    private int pendingReadCount;

    /** A learner's {@code matcherIndex} is the number of matchers. Its files count in no majority. */
    public ArchiveService(
            ClusterConfig config,
            int matcherIndex,
            IntSupplier retiredSet,
            Environment environment,
            Engine engine,
            Replica replica) {
        this.engine = engine;
        this.replica = replica;
        TradingDay tradingDay = config.matcherSettings().tradingDay();
        timeZone = tradingDay == null ? ZoneOffset.UTC : tradingDay.timeZone();
        directory = new ArchiveDirectory(environment);
        peers = new ArchivePeers(
                environment.getClock(), matcherIndex, config.matchers().size(), retiredSet, this::serveBlock);
        BlockSource encoder = new ReadAheadSource(engine.getArchive()::encodeBlock, engine.getArchive()::countBlocks);
        writer = new ArchiveWriter(
                environment,
                directory,
                encoder.withFallback(peers::fetchBlock),
                this::getFileSizeIfBlockIsLost,
                counters);
        scrubber = new ArchiveScrubber(environment, directory, counters, writer::addFile);
    }

    public static Class<?>[] getPeerMessageTypes() {
        return new Class<?>[] {ArchiveProgressDecoder.class, ReadArchiveBlockDecoder.class, ResultPageDecoder.class};
    }

    public LinkHandler getPeerHandler() {
        return peers;
    }

    /** Returns a handler of ReadArchiveBlock for the links of learners. */
    public LinkHandler createLearnerHandler() {
        return new LinkHandler() {
            @Override
            public void onLinkOpened(Link link) {}

            @Override
            public void onLinkClosed(Link link, String reason) {}

            // The learner's timeout covers a request that is not served.
            @Override
            public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
                serveBlock(
                        link,
                        new ReadArchiveBlockDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder()));
                return true;
            }
        };
    }

    public ScrubCounters getCounters() {
        return counters;
    }

    /** Returns how many leading days the log may call archived. */
    public int getMajorityDayCount() {
        return peers.getMajorityDayCount();
    }

    /** Returns the disk space of the files, and that expected for the closed days without one. */
    public long getRequiredBytes() {
        return requiredBytes;
    }

    /** Returns the disk space expected for the file of the open day. */
    public long getOpenDayBytes() {
        return openDayBytes;
    }

    public @Nullable String findNote() {
        String failure = directory.getFailure();
        if (failure != null) {
            return "the archive cannot be updated: " + failure;
        }
        return replica.isServing() && isFetchingDays()
                ? "archived days are being copied from the other matchers"
                : writer.findWaitReason();
    }

    /** Lists the days from {@code firstDayNumber} on. A recovering replica may have files of days that it has not replayed. */
    public Stream<DayInfo> streamDays(int firstDayNumber) {
        ClosedDays days = engine.getArchive().getDays();
        Stream<ArchiveFile> laterFiles = replica.isServing()
                ? Stream.empty()
                : directory
                        .getFiles()
                        .tailMap(new DayId(Math.max(firstDayNumber, days.getClosedCount()), 0))
                        .values()
                        .stream();
        return Stream.concat(
                        IntStream.range(firstDayNumber, days.getClosedCount())
                                .mapToObj(days::getDayId)
                                .map(this::describeFile),
                        laterFiles)
                .map(file -> new DayInfo(
                        file,
                        days.getCloseTimeNs(file.day().dayNumber()),
                        file.day().dayNumber() < days.getRemovedCount(),
                        file.size() > 0 && writer.hasJob(file.day()),
                        isListed && isMissing(file.day()),
                        isListed
                                && file.day().dayNumber() < days.getClosedCount()
                                && engine.getArchive().isReclaimed(file.day().dayNumber())));
    }

    /** Returns the date to commit for a closed day: that of its file, if there is one. There is none before that is known. */
    public Optional<LocalDate> findDate(int dayNumber) {
        if (!isListed && directory.getFailure() == null) {
            return Optional.empty();
        }
        ClosedDays days = engine.getArchive().getDays();
        ArchiveFile file = describeFile(days.getDayId(dayNumber));
        LocalDate previousDate = days.getDate(Math.max(0, dayNumber - 1), timeZone);
        // A larger step back corrects a wrong clock, whose date must not pass to every later day.
        boolean followsZoneChange = file.size() == 0
                && previousDate.isAfter(file.date())
                && !previousDate.isAfter(file.date().plusDays(MAX_ZONE_DIFFERENCE_DAYS));
        return Optional.of(followsZoneChange ? previousDate : file.date());
    }

    /** Returns the earliest date of any close that this matcher has not applied. */
    public LocalDate getOpenDate() {
        return ClosedDays.toTradingDate(
                Math.min(replica.getLastEntryTimeNs(), engine.getArchive().getNextCloseTimeNs()), timeZone);
    }

    /** Tells whether a day that only peers hold is still to be copied. A day whose copying is blocked does not count. */
    public boolean isFetchingDays() {
        ClosedDays days = engine.getArchive().getDays();
        return directory.getFailure() == null
                && IntStream.range(days.getRemovedCount(), days.getArchivedCount())
                        .mapToObj(days::getDayId)
                        .anyMatch(day -> isMissing(day) && !writer.isBlockMissing(day));
    }

    /** Returns false, and does nothing, while too many reads are pending. */
    public boolean serveBlock(Link link, ReadArchiveBlockDecoder request) {
        if (pendingReadCount == MAX_PENDING_READ_COUNT) {
            return false;
        }
        pendingReadCount++;
        long commandId = request.commandId();
        BlockSource file = directory::readBlock;
        BlockAddress address = BlockAddress.decodeRequest(request);
        file.withFallback(engine.getArchive()::encodeSessionBlock).readBlock(address, block -> {
            pendingReadCount--;
            block.ifPresentOrElse(
                    found -> OperatorReplies.sendBytes(link, commandId, found.getBytes()),
                    () -> answerWithoutBlock(link, commandId, address.day()));
        });
        return true;
    }

    public void doWork(long nowNs) {
        if (nowNs >= nextPlanNs) {
            nextPlanNs = nowNs + PLAN_INTERVAL_NS;
            peers.pollTimer(nowNs);
            if (!isListed) {
                listFiles();
            } else if (replica.isServing()) {
                ClosedDays days = engine.getArchive().getDays();
                deleteRemovedDays(days);
                planFiles(days);
            }
        }
        // A replay has priority, and its state may still list days that have been removed.
        if (replica.isServing()) {
            writer.doWork(nowNs);
            scrubber.doWork(nowNs);
        }
    }

    /** The cursor of the answer is the size of the day's file. A peer's request shows damage before the scrub does. */
    private void answerWithoutBlock(Link link, long commandId, DayId day) {
        OperatorReplies.sendPage(link, commandId, directory.getFileSize(day), new UnsafeBuffer(new byte[0]), 0);
        ArchiveFile file = directory.getFiles().get(day);
        if (file != null && link.getPeer().kind() == NodeId.Kind.MATCHER) {
            writer.addFile(file);
        }
    }

    /** A block of a day that is not reclaimed is never lost, because it can still be computed. */
    private long getFileSizeIfBlockIsLost(DayId day) {
        boolean isReclaimed = day.dayNumber() < engine.getArchive().getDays().getArchivedCount()
                && engine.getArchive().isReclaimed(day.dayNumber());
        return isReclaimed ? peers.getFileSizeIfBlockIsLost() : 0;
    }

    private boolean isMissing(DayId day) {
        return directory.getFileSize(day) == 0 && engine.getArchive().isReclaimed(day.dayNumber());
    }

    private void listFiles() {
        if (!isListing) {
            isListing = true;
            directory.listFiles(isSuccessful -> {
                isListing = false;
                isListed = isSuccessful;
            });
        }
    }

    private void deleteRemovedDays(ClosedDays days) {
        writer.removeFilesBefore(days.getRemovedCount());
        for (ArchiveFile file : List.copyOf(directory
                .getFiles()
                .headMap(new DayId(days.getRemovedCount(), 0))
                .values())) {
            // A day that a forced recovery has lost was never copied.
            if (file.day().equals(days.getDayId(file.day().dayNumber()))) {
                directory.deleteFile(file);
            }
        }
    }

    private void planFiles(ClosedDays days) {
        int completeCount = days.getSealedCount();
        requiredBytes = 0;
        openDayBytes = engine.getArchive().estimateFileBytes(days.getClosedCount());
        for (int dayNumber = days.getRemovedCount(); dayNumber < days.getClosedCount(); dayNumber++) {
            DayId day = days.getDayId(dayNumber);
            ArchiveFile file = directory.getFiles().get(day);
            long size = file == null ? engine.getArchive().estimateFileBytes(dayNumber) : file.size();
            requiredBytes += size;
            if (file == null && dayNumber < days.getSealedCount()) {
                if (!days.needsDate(dayNumber)) {
                    writer.addFile(describeFile(day).withSize(size));
                }
                if (dayNumber >= days.getArchivedCount()) {
                    completeCount = Math.min(completeCount, dayNumber);
                }
            }
        }
        peers.announceDayCount(completeCount);
    }

    private ArchiveFile describeFile(DayId day) {
        return directory
                .getFiles()
                .getOrDefault(
                        day, new ArchiveFile(day, engine.getArchive().getDays().getDate(day.dayNumber(), timeZone), 0));
    }
}
