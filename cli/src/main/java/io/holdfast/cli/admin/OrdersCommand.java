package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.MarketClient;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.OrderSelection;
import io.holdfast.fix.venue.ExpireDates;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.time.LocalDate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code holdfast orders}. */
@Command(
        name = "orders",
        description = "List or cancel the open orders that match all given options.",
        subcommands = {OrdersCommand.ListOrders.class, OrdersCommand.Cancel.class})
public final class OrdersCommand {
    private OrdersCommand() {}

    /** A command with the options that select orders. */
    abstract static class SelectingCommand extends AdminCommand {
        @Option(names = "--firm", paramLabel = "FIRM", description = "As in the firm column of sessions.csv.")
        private @Nullable String firm;

        @Option(names = "--session", paramLabel = "SENDER_COMP_ID", description = "The session that entered the order.")
        private @Nullable String senderCompId;

        @Option(names = "--symbol", paramLabel = "SYMBOL", description = "The instrument's symbol.")
        private @Nullable String symbol;

        @Option(names = "--order-id", paramLabel = "ID", description = "OrderID(37).")
        private @Nullable Long orderId;

        OrderSelection getSelection() {
            if (orderId != null && orderId <= 0) {
                throw new IllegalArgumentException("--order-id is " + orderId + ", expected a positive number");
            }
            return new OrderSelection(
                    getName("--firm", firm),
                    getName("--session", senderCompId),
                    getName("--symbol", symbol),
                    orderId == null ? 0 : orderId);
        }

        /** An unset shell variable must not widen a cancel. */
        private static String getName(String option, @Nullable String value) {
            if (value != null && value.isEmpty()) {
                throw new IllegalArgumentException(option + " is empty");
            }
            return value == null ? "" : value;
        }
    }

    @Command(name = "list", description = "Print the open orders, by OrderID.")
    static final class ListOrders extends SelectingCommand {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            output.printRows(new MarketClient(client)
                    .listOrders(getSelection()).stream()
                            .map(ListOrders::createRow)
                            .toList());
        }

        private static Row createRow(MarketClient.OpenOrder order) {
            ReportDecoder report = order.decodeReport();
            String clOrdId = report.clOrdId();
            report.skipOrigClOrdId();
            String symbol = report.symbol();
            String account = report.account();
            LocalDate expireDate = ExpireDates.findExpireDate(report);
            return new Row()
                    .addValue("order_id", Long.toString(report.orderId()))
                    .addValue("firm", order.session().firm())
                    .addValue("session", order.session().senderCompId())
                    .addValue("cl_ord_id", clOrdId)
                    .addValue("symbol", symbol)
                    .addValue("side", formatSide(report.side()))
                    .addValue("price", report.price() == 0 ? null : InstrumentsFile.formatPrice(report.price()))
                    .addValue("quantity", report.orderQuantity())
                    .addValue("filled_quantity", report.cumulativeQuantity())
                    .addValue("open_quantity", report.leavesQuantity())
                    .addValue(
                            "time_in_force",
                            expireDate == null
                                    ? report.timeInForce().name().toLowerCase(Locale.ROOT)
                                    : "good_till_date " + expireDate)
                    .addValue("account", account.isEmpty() ? null : account);
        }

        private static String formatSide(byte side) {
            return switch (side) {
                case '1' -> "buy";
                case '5' -> "sell_short";
                case '6' -> "sell_short_exempt";
                default -> "sell";
            };
        }
    }

    @Command(name = "cancel", description = "Cancel the open orders. Their sessions get a report for each.")
    static final class Cancel extends SelectingCommand {
        @Mixin
        private final ReasonOption reason = new ReasonOption();

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            OrderSelection selection = getSelection();
            if (selection.equals(OrderSelection.ALL_ORDERS)) {
                throw new IllegalArgumentException(
                        "expected at least one of --firm, --session, --symbol and --order-id");
            }
            long orderCount = new MarketClient(client).cancelOrders(selection, reason.getReason());
            output.printResult(
                    "Cancelled " + orderCount + (orderCount == 1 ? " order." : " orders."),
                    new Row().addValue("cancelled_orders", orderCount));
        }
    }
}
