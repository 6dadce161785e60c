package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import picocli.CommandLine.Command;

/** The commands that act on many orders. The cluster does the work in bounded steps after it has committed one. */
public final class VenueCommands {
    private VenueCommands() {}

    /** {@code holdfast cancel-firm}. */
    @Command(name = "cancel-firm", description = "Cancel every open order of a firm.")
    public static final class CancelFirm extends FirmsCommand.FirmChange {

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            String firm = getFirm();
            client.commitCommand(Requests.encodeCancelFirmOrders(firm), "the cancel for the firm '" + firm + "'");
            output.printResult("Cancelling the open orders of " + firm + ".", new Row().addValue("firm", firm));
        }
    }

    /** {@code holdfast resume}. */
    @Command(name = "resume", description = "Accept new orders again after a restore or a forced recovery.")
    public static final class Resume extends AdminCommand {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            client.commitCommand(Requests.encodeResumeTrading(), "the resumption");
            output.printResult(
                    "New orders are accepted within the trading hours.", new Row().addValue("resumed", true));
        }
    }

    /** {@code holdfast close-day}. */
    @Command(name = "close-day", description = "End the trading day now: day orders expire and GTC orders carry over.")
    public static final class CloseDay extends AdminCommand {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            client.commitCommand(Requests.encodeCloseDay(), "the close of the day");
            output.printResult("Closing the trading day.", new Row().addValue("closed", true));
        }
    }
}
