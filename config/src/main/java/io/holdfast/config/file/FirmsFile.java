package io.holdfast.config.file;

import io.holdfast.config.FirmDefinition;
import io.holdfast.config.SessionDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The format of firms.csv. */
public final class FirmsFile {
    public static final String FILE_NAME = "firms.csv";

    private static final CsvFormat FORMAT = new CsvFormat(
            List.of("firm"), List.of("max_open_notional", "max_executed_notional"), TextFiles.Access.OWNER);

    private FirmsFile() {}

    /** Each firm must have one of {@code sessions}, because the limit of a misspelt firm would protect nobody. */
    public static List<FirmDefinition> readFirms(Path file, List<SessionDefinition> sessions) {
        Set<String> knownFirms = sessions.stream().map(SessionDefinition::firm).collect(Collectors.toSet());
        return FORMAT.readRows(file, row -> {
            if (!knownFirms.contains(row.getText("firm"))) {
                throw row.createValueError("firm", "the firm of a session, in the same letter case");
            }
            return new FirmDefinition(
                    row.getText("firm"),
                    row.getLong("max_open_notional", 0, SessionsFile.MAX_LIMIT, 0),
                    row.getLong("max_executed_notional", 0, SessionsFile.MAX_LIMIT, 0));
        });
    }

    public static void writeFirms(Path file, List<FirmDefinition> firms) {
        FORMAT.writeRows(file, firms.stream().map(FirmsFile::toRow).toList());
    }

    public static Map<String, String> toRow(FirmDefinition firm) {
        Map<String, String> row = FORMAT.createRow(firm.firm());
        CsvFormat.putOptional(row, "max_open_notional", firm.maxOpenNotional(), 0L);
        CsvFormat.putOptional(row, "max_executed_notional", firm.maxExecutedNotional(), 0L);
        return row;
    }
}
