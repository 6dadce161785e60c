package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.control.operator.AuditSource;
import io.holdfast.control.operator.OpenDayTrades;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast export}. It streams, so a day of any size takes constant memory. */
@Command(
        name = "export",
        description = "Write a closed date's trades or order events, or the open day's trades, to standard output.")
public final class ExportCommand implements Runnable {

    private enum Content {
        TRADES,
        ORDERS
    }

    @Parameters(
            paramLabel = "trades|orders",
            description = "One row for each side of a trade, or for each event of an order.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    private Content content = Content.TRADES;

    @Option(
            names = "--date",
            paramLabel = "YYYY-MM-DD",
            description = "The date of the close. Without it, the trades since the last close.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    private @Nullable LocalDate date;

    @Option(names = "--format", paramLabel = "csv|jsonl", description = "CSV with a header, or JSON Lines.")
    private RowWriter.Format format = RowWriter.Format.CSV;

    @Mixin
    private final ArchiveOptions archiveOptions = new ArchiveOptions();

    @Override
    public void run() {
        if (date != null) {
            exportDate(date);
        } else if (content == Content.TRADES && !archiveOptions.hasDirectory() && !archiveOptions.hasLearner()) {
            archiveOptions.useClient(this::exportOpenDay);
        } else {
            throw new IllegalArgumentException("orders, --archive and --learner need --date");
        }
    }

    private void exportOpenDay(OperatorClient client) {
        AuditSource source = new AuditSource(client);
        OpenDayTrades trades = source.openTrades();
        // The listing's end is fixed by now, so these include every session in it.
        SessionIdentities sessions = new SessionIdentities();
        source.listArchivedSessions().forEach(sessions::addArchivedSession);
        RowWriter writer = new RowWriter(format, ReportRows.listExportColumns(), System.out);
        try {
            for (ReportDecoder report = trades.readNextReport(); report != null; report = trades.readNextReport()) {
                writer.writeRow(ReportRows.createExportRow(sessions.getOwner(report), report));
            }
        } finally {
            writer.finishOutput();
        }
        trades.requireComplete();
        source.findWarning().ifPresent(warning -> {
            throw new CommandException(CommandException.UNAVAILABLE, warning);
        });
        sessions.getDataLosses().requireNoLoss(loss -> loss.dayNumber() == trades.getDayNumber());
    }

    private void exportDate(LocalDate date) {
        archiveOptions.useArchive(archive -> {
            List<ArchiveFile> files = archive.findDays(date);
            RowWriter writer = new RowWriter(format, ReportRows.listExportColumns(), System.out);
            SessionIdentities sessions = new SessionIdentities();
            try {
                Archive.requireComplete(exportDays(archive, date, files, sessions, writer), date);
            } finally {
                writer.finishOutput();
            }
            archive.requireWholeDate(date);
            sessions.getDataLosses().addLosses(archive.listLaterLosses(date));
            sessions.getDataLosses().requireNoLoss(DataLosses.selectDate(archive.getCatalog(), date));
        });
    }

    private boolean exportDays(
            Archive archive, LocalDate date, List<ArchiveFile> files, SessionIdentities sessions, RowWriter writer) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        ReportDecoder report = new ReportDecoder();
        boolean isComplete = true;
        List<DateReader> readers = DateReader.createReaders(archive, files, sessions);
        for (DateReader reader : readers) {
            isComplete &= reader.readItems((message, isOfDay) -> {
                if (isOfDay
                        && Messages.getTemplateId(message, 0) == ReportDecoder.TEMPLATE_ID
                        && isSelected(report.wrapAndApplyHeader(message, 0, header))) {
                    writer.writeRow(ReportRows.createExportRow(sessions.getOwner(report), report));
                }
            });
        }
        // A lost record also leaves its order open, and has its own error.
        if (isComplete && content == Content.ORDERS) {
            readers.forEach(DateReader::requireAllExpiries);
        }
        if (isComplete
                && readers.stream().anyMatch(reader -> reader.getOldRecords().hasImportedReports())) {
            throw new CommandException(
                    date
                            + " may have rows from before cluster version 3: their firm is the session's at the upgrade, and their time may be of an earlier date");
        }
        return isComplete;
    }

    private boolean isSelected(ReportDecoder report) {
        return content == Content.TRADES ? TradeFields.isTradeReport(report.execType()) : Messages.isOrderEvent(report);
    }
}
