package io.holdfast.cli.records;

import io.holdfast.cli.operator.StoredMessage;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BusinessRejectDecoder;
import io.holdfast.protocol.sbe.FailoverDelayDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NumberedRunDecoder;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.PurgedReportDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** The messages of one session on one archived day. A first pass finds their numbers, which follow them in the file. */
final class ArchivedHistory {
    private record Run(long firstSeqNum, long endReportIndex, boolean isPossResend) {}

    private final Archive archive;
    private final ArchiveFile file;
    private final SessionIdentities sessions;
    private final FailoverIndex failovers;
    private final String senderCompId;
    private final NavigableMap<Long, Run> runsByFirstReportIndex = new TreeMap<>();

    /** The index of the session's last report before the file, or -1 if the file numbers none of its reports. */
    private long baseReportIndex = -1;

    private boolean isComplete;

    ArchivedHistory(
            Archive archive,
            ArchiveFile file,
            SessionIdentities sessions,
            FailoverIndex failovers,
            String senderCompId) {
        this.failovers = failovers;
        this.archive = archive;
        this.file = file;
        this.sessions = sessions;
        this.senderCompId = senderCompId;
    }

    /** The reports of the first call lack their numbers. */
    void readMessages(Consumer<StoredMessage> consumer) {
        isComplete = archive.readDay(file, sessions, new Pass(consumer));
    }

    boolean isComplete() {
        return isComplete;
    }

    /** A report that a reset has numbered again keeps its first number. */
    private void addRun(NumberedRunDecoder run) {
        Map.Entry<Long, Run> last = runsByFirstReportIndex.lastEntry();
        long firstIndex = Math.max(run.firstReportIndex(), last == null ? 0 : last.getValue().endReportIndex);
        long endIndex = run.firstReportIndex() + run.reportCount();
        if (firstIndex < endIndex) {
            long firstSeqNum = run.firstSeqNum() + firstIndex - run.firstReportIndex();
            runsByFirstReportIndex.put(firstIndex, new Run(firstSeqNum, endIndex, run.possResend() == Flag.TRUE));
        }
    }

    private StoredMessage numberReport(long reportCount, DirectBuffer report) {
        long reportIndex = baseReportIndex < 0 ? 0 : baseReportIndex + reportCount;
        Map.Entry<Long, Run> entry = runsByFirstReportIndex.floorEntry(reportIndex);
        if (entry == null || reportIndex >= entry.getValue().endReportIndex) {
            return new StoredMessage(0, reportIndex, false, report);
        }
        Run run = entry.getValue();
        return new StoredMessage(run.firstSeqNum + reportIndex - entry.getKey(), reportIndex, run.isPossResend, report);
    }

    private final class Pass implements ItemDecoder.ItemHandler {
        private static final int NO_RECIPIENT = -2;

        private final MessageHeaderDecoder header = new MessageHeaderDecoder();
        private final NumberedRunDecoder run = new NumberedRunDecoder();
        private final ReportDecoder report = new ReportDecoder();
        private final Consumer<StoredMessage> consumer;
        private int nextRecipientId = NO_RECIPIENT;
        private long reportCount;

        Pass(Consumer<StoredMessage> consumer) {
            this.consumer = consumer;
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
                        baseReportIndex = run.lastReportIndex() - reportCount;
                        addRun(run);
                    }
                }
                case ReportDecoder.TEMPLATE_ID -> {
                    report.wrapAndApplyHeader(message, 0, header);
                    if (recipientId == NO_RECIPIENT ? isReportFor(sessionId) : recipientId == sessionId) {
                        reportCount++;
                        if (isOfDay) {
                            consumer.accept(numberReport(reportCount, message));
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
                case PendingNoticeDecoder.TEMPLATE_ID, BusinessRejectDecoder.TEMPLATE_ID -> {
                    if (isOfDay && recipientId == sessionId) {
                        consumer.accept(new StoredMessage(run.firstSeqNum(), 0, false, message));
                    }
                }
                case FailoverDelayDecoder.TEMPLATE_ID -> failovers.addDelay(message);
                default -> {}
            }
        }

        private boolean isReportFor(int sessionId) {
            return report.sessionId() == sessionId
                    || sessions.findIdentity(sessionId, report.execId())
                            .filter(SessionIdentity::isDropCopy)
                            .filter(session ->
                                    Messages.isOrderEvent(report) && session.isDropCopyOf(sessions.getOwner(report)))
                            .isPresent();
        }
    }
}
