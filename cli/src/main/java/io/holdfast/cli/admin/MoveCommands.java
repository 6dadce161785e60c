package io.holdfast.cli.admin;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ConfigException;
import io.holdfast.config.GatewayBackups;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.SessionMoves;
import io.holdfast.control.operator.SessionMoves.Move;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that make sessions log on at another gateway. */
public final class MoveCommands {
    private MoveCommands() {}

    /** A command with {@code --reconnect-timeout}. */
    abstract static class MoveCommand extends AdminCommand {
        private static final int MAX_RECONNECT_TIMEOUT_S = 3600;

        @Option(
                names = "--reconnect-timeout",
                paramLabel = "SECONDS",
                description = "How long cancel-on-disconnect waits for each session's next Logon.")
        private int reconnectTimeoutS = SessionMoves.DEFAULT_RECONNECT_TIMEOUT_S;

        SessionMoves createMoves(ClusterFile file, OperatorClient client) {
            if (reconnectTimeoutS < 0 || reconnectTimeoutS > MAX_RECONNECT_TIMEOUT_S) {
                throw new IllegalArgumentException(
                        "--reconnect-timeout is " + reconnectTimeoutS + "; expected 0 to " + MAX_RECONNECT_TIMEOUT_S);
            }
            return new SessionMoves(client, file.config(), reconnectTimeoutS);
        }
    }

    /** {@code holdfast drain-gateway}. */
    @Command(
            name = "drain-gateway",
            description = "Close a gateway's FIX port, log its sessions out, and wait until it has none.")
    public static final class DrainGateway extends MoveCommand {
        @Parameters(paramLabel = "GATEWAY", description = "For example gateway-0.")
        private String gatewayName = "";

        @Option(names = "--undo", description = "Open the port again.")
        private boolean isUndo;

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            NodeId gateway = NodeNames.parseNode(file.config(), NodeId.Kind.GATEWAY, gatewayName);
            if (isUndo) {
                createMoves(file, client).undoDrain(gateway);
            } else {
                createMoves(file, client)
                        .drainGateway(
                                gateway, FileStatus.isPresent(file.getBrokersPath()) ? file.readBrokers() : List.of());
            }
            output.printResult(
                    gateway + (isUndo ? " accepts Logons." : " is drained."),
                    new Row().addValue("node", gateway.toString()).addValue("draining", !isUndo));
        }
    }

    @Command(
            name = "rebalance",
            description = "Move each session that is logged on elsewhere back to its gateway in brokers.csv.")
    static final class Rebalance extends MoveCommand {
        @Option(names = "--dry-run", description = "Only list those sessions.")
        private boolean isDryRun;

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            SessionMoves mover = createMoves(file, client);
            List<Move> moves = mover.listMoves(file.readBrokers());
            if (!isDryRun) {
                mover.startMoves(moves);
            }
            output.printRows(moves.stream()
                    .map(move -> new Row()
                            .addValue("sender_comp_id", move.senderCompId())
                            .addValue("gateway", move.current().toString())
                            .addValue("primary", move.target().toString())
                            .addValue("movable", move.isPossible()))
                    .toList());
        }
    }

    @Command(
            name = "move",
            description =
                    "Give a session another primary gateway in brokers.csv, and log it out so that it goes there.")
    static final class MoveSession extends MoveCommand {
        @Parameters(index = "0", paramLabel = "SESSION", description = "The broker's SenderCompID.")
        private String senderCompId = "";

        @Parameters(
                index = "1",
                paramLabel = "GATEWAY",
                description = "The broker's engine must already have its address.")
        private String gatewayName = "";

        @Override
        boolean needsConfigLock() {
            return true;
        }

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            // No node checks the role unless the session needs a Logout.
            client.refuseReadOnlyRole("the move of " + senderCompId);
            NodeId gateway = NodeNames.parseNode(file.config(), NodeId.Kind.GATEWAY, gatewayName);
            BrokerEntry broker = file.readBrokers().stream()
                    .filter(row -> row.senderCompId().equals(senderCompId))
                    .findFirst()
                    .orElseThrow(
                            () -> new ConfigException(file.getBrokersPath(), "has no row for '" + senderCompId + "'"))
                    .withPrimary(file.config().gateways(), gateway.index());
            SessionMoves mover = createMoves(file, client);
            List<Move> moves = mover.listMoves(List.of(broker));
            if (!moves.stream().allMatch(Move::isPossible)) {
                throw new CommandException(
                        CommandException.REFUSED, gateway + " accepts no Logon; nothing was changed");
            }
            mover.startMoves(moves);
            BrokersFile.putBroker(file.getBrokersPath(), broker);
            output.printResult(
                    senderCompId + " now has the primary address " + broker.host() + ":" + broker.port()
                            + " and the backup " + broker.backupHost() + ":" + broker.backupPort()
                            + (moves.isEmpty() ? "." : ". It gets a Logout."),
                    new Row()
                            .addValue("sender_comp_id", senderCompId)
                            .addValue("gateway", broker.gateway())
                            .addValue("logged_out", !moves.isEmpty()));
        }
    }

    @Command(
            name = "assign-backups",
            description = "Give each session in brokers.csv whose addresses are at one site a backup at another.")
    static final class AssignBackups extends AdminCommand {
        @Override
        boolean needsConfigLock() {
            return true;
        }

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            client.refuseReadOnlyRole("assigning backup addresses");
            List<GatewayConfig> gateways = file.config().gateways();
            GatewayBackups backups = new GatewayBackups(gateways);
            List<BrokerEntry> brokers = new ArrayList<>(file.readBrokers());
            List<Row> changes = new ArrayList<>();
            for (int index = 0; index < brokers.size(); index++) {
                BrokerEntry broker = brokers.get(index);
                if (backups.needsOtherBackup(broker)) {
                    BrokerEntry changed = broker.withBackup(gateways.get(
                            backups.findBackup(broker.findPrimaryIndex(gateways).orElseThrow())));
                    brokers.set(index, changed);
                    changes.add(new Row()
                            .addValue("sender_comp_id", changed.senderCompId())
                            .addValue("backup_host", changed.backupHost())
                            .addValue("backup_port", changed.backupPort()));
                }
            }
            if (!changes.isEmpty()) {
                BrokersFile.writeBrokers(file.getBrokersPath(), brokers);
            }
            output.printRows(changes);
        }
    }
}
