package io.holdfast.cli.admin;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.RowEditor;
import io.holdfast.platform.FileStatus;
import io.holdfast.protocol.ClusterVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast instruments adjust}. Like the other changes, it is committed first, and then written to instruments.csv if that is here. */
@Command(
        name = "adjust",
        description =
                "For a corporate action or a new tick size: cancel an instrument's orders and change its columns, at once.")
final class AdjustCommand extends AdminCommand {
    @Parameters(paramLabel = "SYMBOL", description = "The instrument's symbol.")
    private String symbol = "";

    @Option(
            names = "--set",
            paramLabel = "COLUMN=VALUE",
            description = "A column of instruments.csv, such as reference_price.")
    private Map<String, String> columns = Map.of();

    @Mixin
    private final ReasonOption reasonOption = new ReasonOption();

    @Override
    boolean needsConfigLock() {
        return true;
    }

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        String reason = reasonOption.getReason();
        if (columns.containsKey("symbol") || columns.containsKey("halted")) {
            throw new IllegalArgumentException("--set cannot change symbol or halted");
        }
        long cancelledCount = commitAdjustment(file, client, symbol, columns, reason);
        output.printResult(
                "Adjusted " + symbol + ". Cancelled orders: " + cancelledCount + ".",
                new Row().addValue("symbol", symbol).addValue("cancelled_orders", cancelledCount));
    }

    /** Returns the count of cancelled orders. */
    static long commitAdjustment(
            ClusterFile file, OperatorClient client, String symbol, Map<String, String> columns, String reason) {
        client.queryLeader().requireVersion(ClusterVersion.V5, "the adjustment of an instrument");
        return RowEditor.commitEdit(file, client, "the adjustment of " + symbol, leader -> {
            InstrumentDefinition instrument = applyColumns(file, client.listInstruments(leader), symbol, columns);
            return new RowEditor.Edit(
                    Requests.encodeDefinition((buffer, offset) -> instrument.encodeAdjustment(
                            buffer, offset, columns.containsKey("reference_price"), reason)),
                    () -> writeColumns(file, instrument, columns));
        });
    }

    private static InstrumentDefinition applyColumns(
            ClusterFile file, List<InstrumentDefinition> instruments, String symbol, Map<String, String> columns) {
        InstrumentDefinition committed = instruments.stream()
                .filter(instrument -> instrument.symbol().equals(symbol))
                .findFirst()
                .orElseThrow(() ->
                        new CommandException(CommandException.REFUSED, "there is no instrument '" + symbol + "'"));
        Map<String, String> row = new LinkedHashMap<>(InstrumentsFile.toRow(committed));
        // Only a min_price that the file leaves to its default follows the tick size.
        if (columns.containsKey("tick_size")
                && FileStatus.isPresent(file.instrumentsPath())
                && InstrumentsFile.hasCell(file.instrumentsPath(), symbol, "min_price")) {
            row.put("min_price", InstrumentsFile.formatPrice(committed.minPrice()));
        }
        row.putAll(columns);
        return InstrumentsFile.parseRow(row);
    }

    /** Requires instruments.csv. {@code columns} are those of {@code --set}. */
    static void saveStatedMinPrice(ClusterFile file, InstrumentDefinition instrument, Map<String, String> columns) {
        if (!columns.getOrDefault("min_price", "").isBlank()) {
            InstrumentsFile.putMinPrice(file.instrumentsPath(), instrument);
        }
    }

    private static void writeColumns(ClusterFile file, InstrumentDefinition instrument, Map<String, String> columns) {
        if (FileStatus.isPresent(file.instrumentsPath())) {
            columns.keySet()
                    .forEach(column -> InstrumentsFile.putColumn(file.instrumentsPath(), List.of(instrument), column));
            saveStatedMinPrice(file, instrument, columns);
        }
        // An instrument that is listed again stays halted, although no column says so.
        if (instrument.halted() && columns.containsKey("delisted")) {
            PhaseCommand.saveHalts(file, List.of(instrument), /* isHalted= */ true);
        }
    }
}
