package io.holdfast.cli.admin;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.config.file.CredentialsFile;
import io.holdfast.config.file.FeedsFile;
import io.holdfast.config.file.KeyFiles;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that add and remove learners. They only change files: a matcher serves every learner whose key it accepts. */
public final class LearnerCommands {
    private LearnerCommands() {}

    /** {@code holdfast add-learner}. */
    @Command(
            name = "add-learner",
            description = "Add a learner with the lowest free ID and a new key, without a restart of any node.")
    public static final class AddLearner extends AdminCommand {
        private static final String PORT_DESCRIPTION = "By default the one that init would assign.";

        @Option(names = "--host", required = true, paramLabel = "HOST", description = "The address that others dial.")
        private String host = "";

        @Option(
                names = "--bind-host",
                paramLabel = "HOST",
                description = "The address to listen on; --host by default.")
        private @Nullable String bindHost;

        @Option(names = "--admin-port", paramLabel = "PORT", description = PORT_DESCRIPTION)
        private @Nullable Integer adminPort;

        @Option(names = "--fix-port", paramLabel = "PORT", description = PORT_DESCRIPTION)
        private @Nullable Integer fixPort;

        @Option(names = "--binary-port", paramLabel = "PORT", description = PORT_DESCRIPTION)
        private @Nullable Integer binaryPort;

        @Option(names = "--metrics-port", paramLabel = "PORT", description = PORT_DESCRIPTION)
        private @Nullable Integer metricsPort;

        @Mixin
        private final SiteOption site = new SiteOption();

        @Override
        boolean needsConfigLock() {
            return true;
        }

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            client.refuseReadOnlyRole("adding a learner");
            LearnerConfig learner = createLearner(file.config());
            String name = learner.getNodeId().toString();
            KeyFiles keys = file.keyFiles();
            boolean needsKey = !keys.readCredentials().isEmpty();
            file.addLearner(learner, () -> {
                if (needsKey) {
                    keys.addCredential(name, CredentialsFile.formatRole(Credential.Role.NODE));
                }
            });
            FeedsFile.updateFeeds(ClusterFile.readFile(file.path()));
            output.printResult(
                    "Added " + name + ". Copy " + file.path() + (needsKey ? " and " + keys.credentialsPath() : "")
                            + " to every host, then start it on " + host
                            + (needsKey ? " with " + keys.getPrivateKeyPath(name) : "") + ".",
                    new Row().addValue("node", name).addValue("host", host));
        }

        private LearnerConfig createLearner(ClusterConfig config) {
            int id = IntStream.range(0, LearnerConfig.MAX_COUNT)
                    .filter(candidate -> !config.listNodes().contains(NodeId.ofLearner(candidate)))
                    .findFirst()
                    .orElseThrow(() -> new CommandException(
                            CommandException.REFUSED,
                            "the cluster has " + LearnerConfig.MAX_COUNT + " learners, which is the limit"));
            LearnerConfig defaults = ClusterPlan.planLearner(
                    id, host, config.matchers().getFirst().port());
            return new LearnerConfig(
                    id,
                    NodeAdminCommands.checkHost("--host", host),
                    bindHost == null ? host : NodeAdminCommands.checkHost("--bind-host", bindHost),
                    Objects.requireNonNullElse(adminPort, defaults.adminPort()),
                    Objects.requireNonNullElse(fixPort, defaults.fixPort()),
                    Objects.requireNonNullElse(binaryPort, defaults.binaryPort()),
                    Objects.requireNonNullElse(metricsPort, defaults.metricsPort()),
                    site.findName());
        }
    }

    /** {@code holdfast remove-learner}. */
    @Command(
            name = "remove-learner",
            description = "Remove a learner and revoke its key, without a restart of any node.")
    public static final class RemoveLearner extends AdminCommand {
        @Parameters(paramLabel = "LEARNER", description = "For example learner-1.")
        private String learnerName = "";

        @Override
        boolean needsConfigLock() {
            return true;
        }

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            NodeId learner = NodeNames.parseNode(file.config(), NodeId.Kind.LEARNER, learnerName);
            client.refuseReadOnlyRole("removing " + learner);
            KeyFiles keys = file.keyFiles();
            List<Credential> credentials = keys.readCredentials();
            file.removeLearner(learner.index(), () -> {
                if (!credentials.isEmpty()) {
                    keys.writeCredentials(credentials.stream()
                            .filter(credential -> !credential.name().equals(learner.toString()))
                            .toList());
                }
            });
            FeedsFile.updateFeeds(ClusterFile.readFile(file.path()));
            output.printResult(
                    "Removed " + learner + ". Stop it, and copy " + file.path()
                            + (credentials.isEmpty() ? "" : " and " + keys.credentialsPath()) + " to every host.",
                    new Row().addValue("node", learner.toString()));
        }
    }
}
