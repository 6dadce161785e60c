package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.time.LocalDate;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast export}. It streams, so a day of any size takes constant memory. */
@Command(name = "export", description = "Write the trades or the order events of a closed date to standard output.")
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
            required = true,
            paramLabel = "YYYY-MM-DD",
            description = "The date of the close.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    private LocalDate date = LocalDate.EPOCH;

    @Option(names = "--format", paramLabel = "csv|jsonl", description = "CSV with a header, or JSON Lines.")
    private RowWriter.Format format = RowWriter.Format.CSV;

    @Mixin
    private final ArchiveOptions archiveOptions = new ArchiveOptions();

    @Override
    public void run() {
        archiveOptions.useArchive(archive -> {
            List<ArchiveFile> files = archive.findDays(date);
            RowWriter writer = new RowWriter(format, ReportRows.listExportColumns(), System.out);
            try {
                Archive.requireComplete(exportDays(archive, files, writer), date);
            } finally {
                writer.finishOutput();
            }
            archive.requireWholeDate(date);
        });
    }

    private boolean exportDays(Archive archive, List<ArchiveFile> files, RowWriter writer) {
        SessionIdentities sessions = new SessionIdentities();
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
