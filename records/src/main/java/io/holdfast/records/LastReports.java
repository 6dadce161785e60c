package io.holdfast.records;

import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.AuditSource;
import io.holdfast.control.operator.SessionInfo;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import java.io.PrintStream;
import java.util.List;

/** Writes the boundary of a data loss: one CSV row for each session, with the last report that has survived. */
public final class LastReports {
    private LastReports() {}

    /** The columns are those of {@code export}. A session without a retained report has only its name and its firm. */
    public static void writeRows(AuditSource source, PrintStream stream) {
        List<String> columns = ReportRows.listExportColumns();
        RowWriter writer = new RowWriter(RowWriter.Format.CSV, columns, stream);
        for (SessionInfo session : source.listSessions().toList()) {
            Row row = new Row();
            columns.forEach(column -> row.addValue(column, null));
            source.findLastReport(session).ifPresent(message -> {
                ReportDecoder report =
                        new ReportDecoder().wrapAndApplyHeader(message.body(), 0, new MessageHeaderDecoder());
                ReportRows.addReportValues(row.addValue("time", Output.formatTime(report.transactTimeNs())), report);
                if (report.kind() != ReportKind.EXECUTION) {
                    // The engine numbers every report, but only an ExecutionReport shows that number as ExecID(17).
                    row.addValue("exec_id", null);
                }
            });
            writer.writeRow(row.addValue("session", session.definition().senderCompId())
                    .addValue("firm", session.definition().firm()));
        }
        writer.finishOutput();
    }
}
