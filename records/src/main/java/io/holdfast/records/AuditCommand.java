package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.control.Output;
import io.holdfast.control.operator.AuditSource;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.StoredMessage;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.protocol.sbe.ClosedDayInfoDecoder;
import io.holdfast.protocol.sbe.Flag;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast audit}. It streams the reports. */
@Command(
        name = "audit",
        description = "Print the retained or archived messages of a session or of one order, as FIX or JSON lines.")
public final class AuditCommand implements Runnable {
    private static final int FIRST_SEARCH_DAY_COUNT = 7;
    private static final int SEARCH_GROWTH_FACTOR = 4;
    private static final String OLD_VERSION_DOUBT =
            "it may begin before cluster version 4, so messages may be missing or differ from those sent";

    @Parameters(paramLabel = "SESSION", description = "The broker's SenderCompID.")
    private String senderCompId = "";

    @Option(names = "--cl-ord-id", paramLabel = "ID", description = "Only the order that ever had this ClOrdID(11).")
    private @Nullable String clOrdId;

    @Option(names = "--order-id", paramLabel = "ID", description = "Only the order with this OrderID(37).")
    private @Nullable Long orderId;

    @Option(names = "--date", paramLabel = "YYYY-MM-DD", description = "Read the archive of this closed date.")
    private @Nullable LocalDate date;

    @Option(names = "--explain", description = "Add when and where each request was received, as --json does.")
    private boolean isExplained;

    @Mixin
    private final ArchiveOptions archiveOptions = new ArchiveOptions();

    @Mixin
    private final Output output = new Output();

    private final SessionIdentities sessions = new SessionIdentities();
    private final DelayIndex delays = new DelayIndex();
    private final TrailCheck trailCheck = new TrailCheck();

    /** Reads the session's messages in the order sent, as often as it is called. */
    private interface History {
        void readMessages(Consumer<StoredMessage> consumer);
    }

    @Override
    public void run() {
        LocalDate archivedDate = date;
        if (archivedDate != null) {
            archiveOptions.useArchive(archive -> printArchivedDate(archive, archivedDate));
        } else if (archiveOptions.hasDirectory()) {
            throw new IllegalArgumentException("--archive needs --date");
        } else if (archiveOptions.hasLearner()) {
            throw new IllegalArgumentException("--learner needs --date");
        } else {
            archiveOptions.useClient(this::printRetainedDays);
        }
    }

    private void printRetainedDays(OperatorClient client) {
        AuditSource source = new AuditSource(client);
        source.findWarning().ifPresent(warning -> System.err.println("holdfast: " + warning));
        source.listArchivedSessions().forEach(sessions::addArchivedSession);
        source.listFailoverDelays().forEach(delays::addFailoverDelay);
        source.listCommitDelays().forEach(delays::addCommitDelay);
        int sessionId = getSessionId();
        TrailAmender amender = new TrailAmender();
        source.listAmendments(sessionId)
                .forEach(message -> amender.addAmendment(message, sessionId, /* isOfDay= */ true));
        trailCheck.addAmender(amender);
        List<ClosedDayInfoDecoder> closedDays = source.listClosedDays();
        long retainedSinceNs = closedDays.stream()
                .filter(day -> day.reclaimed() == Flag.TRUE)
                .mapToLong(ClosedDayInfoDecoder::closeTimeNs)
                .max()
                .orElse(0);
        if (!sessions.provesVersion4At(retainedSinceNs)) {
            trailCheck.addDoubt(OLD_VERSION_DOUBT);
        }
        sessions.getDataLosses()
                .describeLosses(loss -> closedDays.stream()
                        .noneMatch(day -> day.dayNumber() == loss.dayNumber() && day.reclaimed() == Flag.TRUE))
                .ifPresent(trailCheck::addDoubt);
        History history = consumer -> amender.readMessages(source.openHistory(sessionId)::readMessages, consumer);
        printMessages(history, createSelector(history, () -> CloseTimes.listTimesNs(closedDays)));
        trailCheck.requireExactTrail();
    }

    void printArchivedDate(Archive archive, LocalDate archivedDate) {
        List<ArchiveFile> days = archive.findDays(archivedDate);
        if (days.isEmpty()) {
            throw new CommandException(CommandException.REFUSED, "no day closed on " + archivedDate);
        }
        List<DateReader> readers = DateReader.createReaders(archive, days, sessions);
        List<ArchivedHistory> histories = readers.stream()
                .map(reader -> new ArchivedHistory(reader, sessions, delays, senderCompId))
                .toList();
        for (ArchivedHistory history : histories) {
            history.addLaterAmendments(archive);
            trailCheck.addAmender(history.getAmender());
        }
        if (readers.stream().anyMatch(reader -> reader.getOldRecords().mayLackMessages())) {
            trailCheck.addDoubt(OLD_VERSION_DOUBT);
        }
        try {
            sessions.getDataLosses().addLosses(archive.listLaterLosses(archivedDate));
        } catch (CommandException e) {
            // The date's own messages are still printed.
            trailCheck.addDoubt(String.valueOf(e.getMessage()));
        }
        sessions.getDataLosses()
                .describeLosses(DataLosses.selectDate(archive.getCatalog(), archivedDate))
                .ifPresent(trailCheck::addDoubt);
        printMessages(joinHistories(histories), createDateSelector(archive, histories));
        Archive.requireComplete(histories.stream().allMatch(ArchivedHistory::isComplete), archivedDate);
        readers.forEach(DateReader::requireAllExpiries);
        archive.requireWholeDate(archivedDate);
        trailCheck.requireExactTrail();
    }

    /** A response may name a GTC order by a ClOrdID that only the messages of earlier days tie to that order. */
    private OrderSelector createDateSelector(Archive archive, List<ArchivedHistory> histories) {
        OrderSelector selector = createArchiveSelector(archive, histories);
        Set<String> unboundClOrdIds = selector.getUnboundClOrdIds();
        ArchivedHistory firstHistory = histories.getFirst();
        int firstDayNumber = firstHistory.getFirstDayNumber();
        boolean needsEarlierDays = !unboundClOrdIds.isEmpty();
        for (int dayCount = FIRST_SEARCH_DAY_COUNT; needsEarlierDays; dayCount *= SEARCH_GROWTH_FACTOR) {
            ArchivedHistory earlierDays =
                    firstHistory.openEarlierDays(archive, dayCount).orElse(null);
            if (earlierDays == null) {
                break;
            }
            selector = createArchiveSelector(
                    archive,
                    Stream.concat(Stream.of(earlierDays), histories.stream()).toList());
            readRecords(earlierDays::readMessages, selector::isSelected);
            firstDayNumber = earlierDays.getFirstDayNumber();
            needsEarlierDays = firstDayNumber == firstHistory.getFirstDayNumber() - dayCount
                    && selector.dependsOnEarlierMessages(unboundClOrdIds);
        }
        if (selector.dependsOnEarlierMessages(unboundClOrdIds) && (firstDayNumber > 0 || selector.hasEarlierOrders())) {
            trailCheck.addDoubt("a reject or notice may name this order by a ClOrdID from before day " + firstDayNumber
                    + ", and this archive lacks the day before it");
        }
        return selector;
    }

    private OrderSelector createArchiveSelector(Archive archive, List<ArchivedHistory> histories) {
        return createSelector(
                joinHistories(histories),
                () -> histories.stream()
                        .flatMapToLong(history ->
                                history.listCloseTimesNs(archive.getCatalog().closeTimes())));
    }

    private OrderSelector createSelector(History history, Supplier<LongStream> closeTimesNs) {
        OrderSelector selector = new OrderSelector(clOrdId, orderId);
        if (clOrdId != null || orderId != null) {
            selector.findOrderIds(consumer -> readRecords(history, consumer), closeTimesNs.get());
        }
        return selector;
    }

    private static History joinHistories(List<ArchivedHistory> histories) {
        return consumer -> histories.forEach(history -> history.readMessages(consumer));
    }

    private void readRecords(History history, Consumer<AuditRecord> consumer) {
        int sessionId = getSessionId();
        history.readMessages(message -> consumer.accept(new AuditRecord(sessions, delays, sessionId, message)));
    }

    private void printMessages(History history, OrderSelector selector) {
        AtomicBoolean isFound = new AtomicBoolean();
        readRecords(history, record -> {
            if (selector.isSelected(record)) {
                isFound.set(true);
                trailCheck.addPrintedMessage(record.message());
                output.printResult(record.formatFix() + (isExplained ? record.formatRequest() : ""), record.toRow());
            }
        });
        if (!isFound.get() && (clOrdId != null || orderId != null)) {
            trailCheck.requireExactTrail();
            throw new CommandException(CommandException.REFUSED, senderCompId + " has no stored report of that order");
        }
    }

    private int getSessionId() {
        int sessionId = sessions.findSessionId(senderCompId);
        if (sessionId < 0) {
            throw new CommandException(CommandException.REFUSED, "there is no session '" + senderCompId + "'");
        }
        return sessionId;
    }
}
