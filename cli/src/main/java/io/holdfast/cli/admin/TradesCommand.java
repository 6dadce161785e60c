package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OpenDayTrades;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.Trade;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code holdfast trades}. */
@Command(name = "trades", description = "Cancel a trade of the open day.", subcommands = TradesCommand.Cancel.class)
public final class TradesCommand {
    private TradesCommand() {}

    @Command(name = "cancel", description = "Cancel a trade. Its quantity does not return to the book.")
    static final class Cancel extends AdminCommand {
        @Parameters(
                paramLabel = "TRADE_ID",
                description = "SecondaryExecID(527) of its fills.",
                showDefaultValue = CommandLine.Help.Visibility.NEVER)
        private long tradeId;

        @Mixin
        private final ReasonOption reasonOption = new ReasonOption();

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            String reason = reasonOption.getReason();
            if (reason.isBlank()) {
                throw new IllegalArgumentException("trades cancel needs --reason");
            }
            String description = "the cancel of trade " + tradeId;
            client.refuseReadOnlyRole(description);
            Trade trade = OpenDayTrades.findTrade(client, tradeId);
            client.commitCommand(Requests.encodeCancelTrade(trade, reason), description);
            String price = InstrumentsFile.formatPrice(trade.price());
            output.printResult(
                    "Cancelled trade %d: %d %s at %s.".formatted(tradeId, trade.quantity(), trade.symbol(), price),
                    new Row()
                            .addValue("trade_id", tradeId)
                            .addValue("symbol", trade.symbol())
                            .addValue("price", price)
                            .addValue("quantity", trade.quantity())
                            .addValue("buy_order_id", trade.buy().orderId())
                            .addValue("sell_order_id", trade.sell().orderId()));
        }
    }
}
