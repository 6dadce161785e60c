package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.control.operator.StoredMessage;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.ResponseBlocks;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.BusinessRejectDecoder;
import io.holdfast.protocol.sbe.CommitDelayDecoder;
import io.holdfast.protocol.sbe.FailoverDelayDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NumberedRunDecoder;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.PurgedReportDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ResponseBlockDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The messages of one session on one archived date. A first pass finds their numbers, which follow them in the files. */
final class ArchivedHistory {
    /** Bounds the search for a gateway that has never returned. */
    private static final int MAX_LATER_DAY_COUNT = 7;

    private final DateReader reader;
    private final SessionIdentities sessions;
    private final DelayIndex delays;
    private final String senderCompId;
    private final List<TrailMerger.Numbering> numberings = new ArrayList<>();
    private final TrailAmender amender = new TrailAmender();

    /** The index of the session's last report before the date, or -1 if the date numbers none of its reports. */
    private final long baseReportIndex;

    private boolean isComplete;

    /** Runs the first pass, which also fills {@code sessions} and {@code delays}. */
    ArchivedHistory(DateReader reader, SessionIdentities sessions, DelayIndex delays, String senderCompId) {
        this.delays = delays;
        this.reader = reader;
        this.sessions = sessions;
        this.senderCompId = senderCompId;
        Pass pass = new Pass(this::addNumbering, (_, _) -> {});
        isComplete = reader.readItems((message, isOfDay) -> {
            amender.addAmendment(message, sessions.findSessionId(senderCompId), isOfDay);
            addDelay(message);
            pass.onItem(message, isOfDay);
        });
        baseReportIndex = pass.foundBaseIndex;
        if (baseReportIndex < 0 && pass.reportCount > 0) {
            amender.markUnindexedReports();
        }
    }

    /** Takes what the next days have of a gateway that returned, or a reset that came, after the date's seal. */
    void addLaterAmendments(Archive archive) {
        List<ArchiveFile> laterDays = archive.listFilesAfter(reader.getLastDayNumber());
        int sessionId = sessions.findSessionId(senderCompId);
        List<TrailMerger.Numbering> laterNumberings = new ArrayList<>();
        amender.markSealed();
        for (int index = 0;
                index < Math.min(laterDays.size(), MAX_LATER_DAY_COUNT) && amender.awaitsAmendments();
                index++) {
            ArchiveFile file = laterDays.get(index);
            if (file.day().dayNumber() != reader.getLastDayNumber() + 1 + index) {
                break;
            }
            Pass pass = new Pass(laterNumberings::add, /* onReport= */ null);
            try {
                isComplete &= archive.readDay(file, new SessionIdentities(), (message, isOfDay) -> {
                    amender.addAmendment(message, sessionId, /* isOfDay= */ false);
                    pass.onItem(message, isOfDay);
                });
            } catch (CommandException _) {
                // A damaged later day leaves the doubt, which fails the command after its output.
                break;
            }
        }
        long closeTimeNs = archive.getCatalog()
                .closeTimes()
                .getTimeNs(reader.getFiles().getLast().day());
        amender.findContinuedSeqNum()
                .ifPresent(seqNum -> addContinuedNumberings(laterNumberings, seqNum, sessionId, closeTimeNs));
    }

    /**
     * A gateway that was lost at the seal and has kept the session commits its journal as a later day's runs. Those from {@code firstSeqNum}
     * on are of this date, up to a reset, a repeat or a response after the close. A run of later reports has no effect.
     */
    private void addContinuedNumberings(
            List<TrailMerger.Numbering> laterNumberings, long firstSeqNum, int sessionId, long closeTimeNs) {
        long nextSeqNum = firstSeqNum;
        for (TrailMerger.Numbering numbering : laterNumberings) {
            long endSeqNum;
            boolean isOfDate;
            switch (numbering) {
                case TrailMerger.Run run -> {
                    endSeqNum = run.firstSeqNum() + run.endIndex() - run.firstIndex();
                    isOfDate = !run.isPossResend();
                }
                case TrailMerger.LocalMessage(StoredMessage message) -> {
                    endSeqNum = message.seqNum() + 1;
                    isOfDate = !message.isPossResend()
                            && new AuditRecord(sessions, delays, sessionId, message).getTransactTimeNs() <= closeTimeNs;
                }
            }
            if (endSeqNum <= firstSeqNum && nextSeqNum == firstSeqNum) {
                // The files of two days overlap.
                continue;
            }
            if (!isOfDate || endSeqNum <= nextSeqNum) {
                return;
            }
            addNumbering(numbering);
            nextSeqNum = endSeqNum;
        }
    }

    /** Returns the session's messages of at most {@code maxDayCount} consecutive days before the date, if {@code archive} has any. */
    Optional<ArchivedHistory> openEarlierDays(Archive archive, int maxDayCount) {
        int firstDayNumber = getFirstDayNumber();
        List<ArchiveFile> files = archive.listFilesAfter(firstDayNumber - maxDayCount - 1).stream()
                .filter(file -> file.day().dayNumber() < firstDayNumber)
                .toList();
        SessionIdentities earlierSessions = new SessionIdentities();
        return DateReader.createReaders(archive, files, earlierSessions).stream()
                .filter(earlierReader -> earlierReader.getLastDayNumber() == firstDayNumber - 1)
                .findFirst()
                .map(earlierReader ->
                        new ArchivedHistory(earlierReader, earlierSessions, new DelayIndex(), senderCompId));
    }

    int getFirstDayNumber() {
        return reader.getFiles().getFirst().day().dayNumber();
    }

    LongStream listCloseTimesNs(CloseTimes closeTimes) {
        return reader.getFiles().stream().mapToLong(file -> closeTimes.getTimeNs(file.day()));
    }

    void readMessages(Consumer<StoredMessage> consumer) {
        amender.readMessages(this::readUnamendedMessages, consumer);
    }

    private void readUnamendedMessages(Consumer<StoredMessage> consumer) {
        TrailMerger merger = new TrailMerger(numberings, consumer);
        reader.readItems(new Pass(_ -> {}, (report, reportCount) -> {
            if (baseReportIndex < 0) {
                consumer.accept(new StoredMessage(0, 0, false, report));
            } else {
                merger.addReport(baseReportIndex + reportCount, copyMessage(report));
            }
        }));
        merger.finishTrail();
    }

    TrailAmender getAmender() {
        return amender;
    }

    boolean isComplete() {
        return isComplete;
    }

    private void addDelay(DirectBuffer message) {
        switch (Messages.getTemplateId(message, 0)) {
            case FailoverDelayDecoder.TEMPLATE_ID -> delays.addFailoverDelay(message);
            case CommitDelayDecoder.TEMPLATE_ID -> delays.addCommitDelay(message);
            default -> {}
        }
    }

    private void addNumbering(TrailMerger.Numbering numbering) {
        if (numbering instanceof TrailMerger.Run run
                && !numberings.isEmpty()
                && numberings.getLast() instanceof TrailMerger.Run last
                && last.isContinuedBy(run)) {
            numberings.removeLast();
        }
        numberings.add(numbering);
    }

    /** A kept message would otherwise keep its whole block in memory. */
    static DirectBuffer copyMessage(DirectBuffer message) {
        byte[] bytes = new byte[message.capacity()];
        message.getBytes(0, bytes);
        return new UnsafeBuffer(bytes);
    }

    private final class Pass implements ItemDecoder.ItemHandler {
        private static final int NO_RECIPIENT = -2;

        private final MessageHeaderDecoder header = new MessageHeaderDecoder();
        private final NumberedRunDecoder run = new NumberedRunDecoder();
        private final ReportDecoder report = new ReportDecoder();
        private final Consumer<TrailMerger.Numbering> onNumbering;

        /** Gets each report of the date, with the number of the session's reports so far. Null if only the numberings are needed. */
        private final @Nullable ObjLongConsumer<DirectBuffer> onReport;

        private int nextRecipientId = NO_RECIPIENT;
        private final Map<Long, List<DirectBuffer>> localMessagesByRun = new HashMap<>();
        private long reportCount;
        private long foundBaseIndex = -1;

        Pass(Consumer<TrailMerger.Numbering> onNumbering, @Nullable ObjLongConsumer<DirectBuffer> onReport) {
            this.onNumbering = onNumbering;
            this.onReport = onReport;
        }

        @Override
        public void onItem(DirectBuffer message, boolean isOfDay) {
            int sessionId = sessions.findSessionId(senderCompId);
            int recipientId = nextRecipientId;
            nextRecipientId = NO_RECIPIENT;
            switch (Messages.getTemplateId(message, 0)) {
                case NumberedRunDecoder.TEMPLATE_ID -> {
                    run.wrapAndApplyHeader(message, 0, header);
                    nextRecipientId = run.reportCount() == 0 ? run.sessionId() : NO_RECIPIENT;
                    if (run.sessionId() == sessionId) {
                        passRun();
                    }
                }
                case ReportDecoder.TEMPLATE_ID -> {
                    report.wrapAndApplyHeader(message, 0, header);
                    if (onReport != null
                            && (recipientId == NO_RECIPIENT ? isReportFor(sessionId) : recipientId == sessionId)) {
                        reportCount++;
                        if (isOfDay) {
                            onReport.accept(message, reportCount);
                        }
                    }
                }
                case PurgedReportDecoder.TEMPLATE_ID ->
                    reportCount += new PurgedReportDecoder()
                                            .wrapAndApplyHeader(message, 0, header)
                                            .sessionId()
                                    == sessionId
                            ? 1
                            : 0;
                case PendingNoticeDecoder.TEMPLATE_ID,
                        BusinessRejectDecoder.TEMPLATE_ID,
                        ResponseBlockDecoder.TEMPLATE_ID -> {
                    if (isOfDay && recipientId == sessionId) {
                        passLocalMessages(ResponseBlocks.splitMessages(message));
                    }
                }
                default -> {}
            }
        }

        private void passRun() {
            foundBaseIndex = run.lastReportIndex() - reportCount;
            if (run.reportCount() > 0) {
                onNumbering.accept(new TrailMerger.Run(
                        run.firstSeqNum(),
                        run.firstReportIndex(),
                        run.firstReportIndex() + run.reportCount(),
                        run.possResend() == Flag.TRUE,
                        run.pendingStatus(),
                        run.runIndex()));
            } else if (run.reportCount() < 0) {
                int skippedCount =
                        run.skippedCount() == NumberedRunDecoder.skippedCountNullValue() ? 0 : run.skippedCount();
                Optional.ofNullable(localMessagesByRun.get(run.firstReportIndex() + run.reportCount()))
                        .ifPresent(bodies -> passLocalMessages(bodies.subList(skippedCount, bodies.size())));
            }
        }

        private void passLocalMessages(List<DirectBuffer> bodies) {
            localMessagesByRun.put(run.firstReportIndex(), bodies);
            for (int index = 0; index < bodies.size(); index++) {
                onNumbering.accept(new TrailMerger.LocalMessage(new StoredMessage(
                        run.firstSeqNum() + index,
                        0,
                        run.possResend() == Flag.TRUE,
                        run.runIndex(),
                        bodies.get(index))));
            }
        }

        private Optional<SessionIdentity> findDropCopy(int sessionId) {
            return sessions.findIdentity(sessionId, report.execId()).filter(SessionIdentity::isDropCopy);
        }

        private boolean isReportFor(int sessionId) {
            return report.sessionId() == sessionId
                    || findDropCopy(sessionId)
                            .filter(session -> Messages.isOrderEvent(report)
                                    && (!session.isTradesOnly() || TradeFields.isTradeReport(report.execType()))
                                    && session.isDropCopyOf(sessions.getOwner(report)))
                            .isPresent();
        }
    }
}
