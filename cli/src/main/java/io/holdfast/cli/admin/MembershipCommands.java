package io.holdfast.cli.admin;

import io.holdfast.config.GatewayConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.CredentialsFile;
import io.holdfast.config.file.KeyFiles;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The commands that add and retire gateways. Each commits the change first, and then writes it to the files that are here.
 * cluster.toml comes last, so an interrupted command can be repeated.
 */
public final class MembershipCommands {
    private MembershipCommands() {}

    /** {@code holdfast add-gateway}. */
    @Command(
            name = "add-gateway",
            description = "Add a gateway with the next ID and a new key, without a restart of any node.")
    public static final class AddGateway extends AdminCommand {
        @Option(names = "--host", required = true, paramLabel = "HOST", description = "The address that others dial.")
        private String host = "";

        @Option(
                names = "--bind-host",
                paramLabel = "HOST",
                description = "The address to listen on; --host by default.")
        private @Nullable String bindHost;

        @Option(names = "--fix-port", paramLabel = "PORT", description = "By default the last gateway's plus 1.")
        private @Nullable Integer fixPort;

        @Option(names = "--admin-port", paramLabel = "PORT", description = "By default the last gateway's plus 1.")
        private @Nullable Integer adminPort;

        @Option(names = "--metrics-port", paramLabel = "PORT", description = "By default the last gateway's plus 1.")
        private @Nullable Integer metricsPort;

        @Mixin
        private final SiteOption site = new SiteOption();

        @Override
        boolean needsConfigLock() {
            return true;
        }

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            GatewayConfig last = file.config().gateways().getLast();
            GatewayConfig addresses = new GatewayConfig(
                    NodeAdminCommands.checkHost("--host", host),
                    bindHost == null ? host : NodeAdminCommands.checkHost("--bind-host", bindHost),
                    Objects.requireNonNullElse(fixPort, last.fixPort() + 1),
                    Objects.requireNonNullElse(adminPort, last.adminPort() + 1),
                    Objects.requireNonNullElse(metricsPort, last.metricsPort() == 0 ? 0 : last.metricsPort() + 1),
                    /* isRetired= */ false,
                    site.findName());
            NodeId gateway = NodeId.ofGateway(file.config().gateways().size());
            KeyFiles keys = file.keyFiles();
            boolean needsKey = !keys.readCredentials().isEmpty();
            file.addGateway(addresses, () -> {
                commitMembership(client, gateway, addresses);
                if (needsKey) {
                    keys.addCredential(gateway.toString(), CredentialsFile.formatRole(Credential.Role.NODE));
                }
            });
            output.printResult(
                    "Added " + gateway + ". Copy " + file.path() + (needsKey ? " and " + keys.credentialsPath() : "")
                            + " to every host, then start it on " + host
                            + (needsKey ? " with " + keys.getPrivateKeyPath(gateway.toString()) : "") + ".",
                    new Row()
                            .addValue("node", gateway.toString())
                            .addValue("host", host)
                            .addValue("fix_port", addresses.fixPort()));
        }
    }

    /** {@code holdfast retire-gateway}. */
    @Command(
            name = "retire-gateway",
            description = "Remove a stopped gateway from the cluster for good, without a restart of any node.")
    public static final class RetireGateway extends AdminCommand {
        @Parameters(paramLabel = "GATEWAY", description = "For example gateway-2.")
        private String gatewayName = "";

        @Override
        boolean needsConfigLock() {
            return true;
        }

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            NodeId gateway = NodeNames.parseNode(file.config(), NodeId.Kind.GATEWAY, gatewayName);
            GatewayRetirement retirement = new GatewayRetirement(file, List.of(gateway));
            if (client.getStatus(OperatorClient.STOPPED_NODE_TIMEOUT)
                            .getNode(gateway)
                            .state()
                    != null) {
                throw new CommandException(
                        CommandException.REFUSED, gateway + " is still running; drain and stop it first");
            }
            file.retireNodes(List.of(gateway), /* generation= */ 0, () -> retirement.commitRetirement(client));
            output.printResult(
                    "Retired " + gateway + ". " + retirement.describeNextSteps(),
                    new Row()
                            .addValue("node", gateway.toString())
                            .addValue("changed_sessions", retirement.listChangedSessions()));
        }
    }

    static void commitMembership(OperatorClient client, NodeId gateway, GatewayConfig addresses) {
        String description = (addresses.isRetired() ? "retiring " : "adding ") + gateway;
        client.commitCommand(Requests.encodeSetGatewayMembership(gateway.index(), addresses), description);
    }
}
