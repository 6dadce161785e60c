package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OperatorClient;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code holdfast instruments delist}. The instrument keeps its row and its symbol, which the records and status answers need. */
@Command(
        name = "delist",
        description = "Cancel an instrument's orders, refuse new ones, and leave it out of SecurityList.")
final class DelistCommand extends AdminCommand {
    @Parameters(paramLabel = "SYMBOL", description = "The instrument's symbol.")
    private String symbol = "";

    @Mixin
    private final ReasonOption reasonOption = new ReasonOption();

    @Override
    boolean needsConfigLock() {
        return true;
    }

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        long cancelledCount = AdjustCommand.commitAdjustment(
                file,
                client,
                symbol,
                new TreeMap<>(Map.of("delisted", "true", "halted", "true")),
                reasonOption.getReason());
        output.printResult(
                "Delisted " + symbol + ". Cancelled orders: " + cancelledCount + ".",
                new Row().addValue("symbol", symbol).addValue("cancelled_orders", cancelledCount));
    }
}
