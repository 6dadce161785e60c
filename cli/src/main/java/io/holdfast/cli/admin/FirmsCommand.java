package io.holdfast.cli.admin;

import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.FirmInfo;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code holdfast firms}. A block is in no file, so that no later {@code apply-config} can lift it by accident. */
@Command(
        name = "firms",
        description = "List the firms, block one with the kill switch, or free its disk space.",
        subcommands = {
            FirmsCommand.ListFirms.class,
            FirmsCommand.Block.class,
            FirmsCommand.Unblock.class,
            FirmsCommand.Purge.class
        })
public final class FirmsCommand {
    private FirmsCommand() {}

    @Command(name = "list", description = "Print whether each firm is blocked, its limits and its notionals.")
    static final class ListFirms extends AdminCommand {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            output.printRows(
                    client.listFirms().stream().map(ListFirms::createRow).toList());
        }

        private static Row createRow(FirmInfo firm) {
            long limit = firm.definition().maxOpenNotional();
            long executedLimit = firm.definition().maxExecutedNotional();
            return new Row()
                    .addValue("firm", firm.definition().firm())
                    .addValue("blocked", firm.isBlocked())
                    .addValue("max_open_notional", limit == 0 ? null : limit)
                    .addValue("open_notional", limit == 0 && executedLimit == 0 ? null : firm.openNotional())
                    .addValue("max_executed_notional", executedLimit == 0 ? null : executedLimit)
                    .addValue("executed_notional", firm.executedNotional());
        }
    }

    /** A command that acts on one firm. */
    abstract static class FirmChange extends AdminCommand {
        @Parameters(paramLabel = "FIRM", description = "As in the firm column of sessions.csv.")
        private String firm = "";

        String getFirm() {
            if (firm.length() > SessionDefinition.MAX_NAME_LENGTH) {
                throw new IllegalArgumentException(
                        "FIRM is longer than " + SessionDefinition.MAX_NAME_LENGTH + " characters");
            }
            return firm;
        }

        void setBlocked(OperatorClient client, boolean isBlocked, String text) {
            client.commitCommand(
                    Requests.encodeSetFirmBlocked(getFirm(), isBlocked), "the change of the firm '" + firm + "'");
            output.printResult(text, new Row().addValue("firm", firm).addValue("blocked", isBlocked));
        }
    }

    @Command(name = "block", description = "The kill switch: cancel a firm's open orders and refuse its new ones.")
    static final class Block extends FirmChange {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            setBlocked(client, true, "Blocked " + getFirm() + ". Its open orders are cancelled.");
        }
    }

    @Command(
            name = "purge",
            description = "Delete today's status answers and refusals of a firm whose sessions are all disabled.")
    static final class Purge extends FirmChange {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            client.commitCommand(
                    Requests.encodePurgeFirmReports(getFirm()),
                    "the purge of '" + getFirm()
                            + "', which needs all of its sessions disabled and no running purge or close,");
            output.printResult(
                    "Purging " + getFirm() + ". The disk space is free after each matcher's next snapshots.",
                    new Row().addValue("firm", getFirm()));
        }
    }

    @Command(name = "unblock", description = "Accept a blocked firm's orders again.")
    static final class Unblock extends FirmChange {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            setBlocked(client, false, "Unblocked " + getFirm() + ".");
        }
    }
}
