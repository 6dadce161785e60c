package io.holdfast.cli.admin;

import io.holdfast.config.ConfigException;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.CredentialsFile;
import io.holdfast.config.file.KeyFiles;
import io.holdfast.control.CommandException;
import io.holdfast.control.ConfigOption;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.link.Credential;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LoadedCredentialsDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast credentials}. Only {@code check} needs the cluster; the others edit files, which the nodes reload. */
@Command(
        name = "credentials",
        description = "Create, replace and revoke the keys of nodes and operators.",
        subcommands = {
            CredentialsCommand.Init.class,
            CredentialsCommand.Add.class,
            CredentialsCommand.Revoke.class,
            CredentialsCommand.Check.class
        })
public final class CredentialsCommand {
    private CredentialsCommand() {}

    /** A command that changes the key files. */
    abstract static class Edit implements Runnable {
        @Mixin
        private final ConfigOption configOption = new ConfigOption();

        @Override
        public final void run() {
            configOption.runLocked(() -> {
                ClusterFile file = configOption.readFile();
                System.out.println(editFiles(file, file.keyFiles()));
            });
        }

        /** Returns what to print. */
        abstract String editFiles(ClusterFile file, KeyFiles keys);
    }

    @Command(
            name = "init",
            description = "Give each node of a cluster with a shared secret a key, and add the operator admin.")
    static final class Init extends Edit {
        @Override
        String editFiles(ClusterFile file, KeyFiles keys) {
            if (FileStatus.isPresent(keys.credentialsPath())) {
                throw new ConfigException(
                        keys.credentialsPath(), "already exists; `holdfast credentials add` replaces a key");
            }
            keys.generateCredentials(file.config().listNodes());
            return "Wrote " + keys.credentialsPath()
                    + " and the private keys. Copy that file to every host, and each node's key to its own.";
        }
    }

    @Command(name = "add", description = "Generate a key for a new or an existing name. Earlier keys stay valid.")
    static final class Add extends Edit {
        @Parameters(paramLabel = "NAME", description = "An operator, or a node such as gateway-0.")
        private String name = "";

        @Option(names = "--role", paramLabel = "ROLE", description = "For a new operator: operator or read-only.")
        private @Nullable String role;

        @Override
        String editFiles(ClusterFile file, KeyFiles keys) {
            if (!FileStatus.isPresent(keys.credentialsPath())) {
                throw new ConfigException(keys.credentialsPath(), "no such file; run `holdfast credentials init`");
            }
            String owner = name.toLowerCase(Locale.ROOT);
            keys.addCredential(owner, selectRole(file, owner));
            return "Added a key for " + owner + ". Copy " + keys.credentialsPath() + " to every host, and then "
                    + keys.getPrivateKeyPath(owner) + " to its owner.";
        }

        private String selectRole(ClusterFile file, String owner) {
            Optional<String> currentRole = file.keyFiles().readCredentials().stream()
                    .filter(credential -> credential.name().equals(owner))
                    .map(credential -> CredentialsFile.formatRole(credential.role()))
                    .findFirst();
            if (CredentialsFile.isNodeName(owner)) {
                NodeNames.parseNode(file.config(), owner);
                currentRole = Optional.of(CredentialsFile.formatRole(Credential.Role.NODE));
            }
            if (role == null) {
                return currentRole.orElseThrow(
                        () -> new IllegalArgumentException("a new operator needs --role operator or --role read-only"));
            }
            if (!role.equalsIgnoreCase(currentRole.orElse(role))) {
                throw new IllegalArgumentException(owner + " has the role " + currentRole.orElseThrow() + "; edit "
                        + file.keyFiles().credentialsPath() + " to change an operator's role");
            }
            return role;
        }
    }

    @Command(
            name = "revoke",
            description = "Remove the keys of a name. Each node then closes the links that used them.")
    static final class Revoke extends Edit {
        @Parameters(paramLabel = "NAME", description = "An operator, or a node such as gateway-0.")
        private String name = "";

        @Option(names = "--keep-newest", description = "Keep the key that was added last, to finish a replacement.")
        private boolean keepsNewest;

        @Override
        String editFiles(ClusterFile file, KeyFiles keys) {
            List<Credential> credentials = new ArrayList<>(keys.readCredentials());
            List<Credential> owned = credentials.stream()
                    .filter(credential -> credential.name().equalsIgnoreCase(name))
                    .toList();
            if (owned.isEmpty()) {
                throw new ConfigException(keys.credentialsPath(), "has no row for '" + name + "'");
            }
            List<Credential> revoked = owned.subList(0, owned.size() - (keepsNewest ? 1 : 0));
            String owner = owned.getFirst().name();
            Optional<String> currentKey = keepsNewest ? keys.findPublicKey(owner) : Optional.empty();
            if (revoked.stream().anyMatch(credential -> currentKey.equals(Optional.of(credential.publicKey())))) {
                throw new ConfigException(
                        keys.credentialsPath(),
                        "the last row of " + owner + " is not the key in " + keys.getPrivateKeyPath(owner)
                                + "; move the row of " + currentKey.orElseThrow()
                                + " to the end, or delete that file if its key is the old one");
            }
            credentials.removeAll(revoked);
            keys.writeCredentials(credentials);
            return "Removed " + revoked.size() + " of " + owned.size() + " keys. Copy " + keys.credentialsPath()
                    + " to every host.";
        }
    }

    @Command(name = "check", description = "Check that every node has loaded this credentials.csv and its newest key.")
    static final class Check extends AdminCommand {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            List<Credential> credentials = file.keyFiles().readCredentials();
            Map<String, String> newestKeys = new HashMap<>();
            credentials.forEach(credential -> newestKeys.put(credential.name(), credential.publicKey()));
            List<Row> rows = new ArrayList<>();
            List<String> pendingNames = new ArrayList<>();
            for (NodeStatus node :
                    client.getStatus(OperatorClient.STATUS_TIMEOUT).nodes()) {
                String name = node.node().toString();
                Optional<LoadedCredentialsDecoder> loaded = queryCredentials(client, node);
                Optional<Boolean> hasFile =
                        loaded.map(reply -> reply.fingerprint() == Credential.computeFingerprint(credentials));
                Optional<Boolean> hasKey = loaded.map(reply -> reply.publicKey().equals(newestKeys.get(name)));
                rows.add(new Row()
                        .addValue("name", name)
                        .addValue("state", node.getStateName())
                        .addValue("same_file", hasFile.orElse(null))
                        .addValue("newest_key", hasKey.orElse(null))
                        .addValue(
                                "shared_secret",
                                loaded.map(reply -> reply.acceptsSharedSecret() == Flag.TRUE)
                                        .orElse(null)));
                if (!hasFile.orElse(false) || !hasKey.orElse(false)) {
                    pendingNames.add(name);
                }
            }
            output.printRows(rows);
            if (!pendingNames.isEmpty()) {
                throw new CommandException("the current files are not confirmed by " + String.join(", ", pendingNames));
            }
        }

        private static Optional<LoadedCredentialsDecoder> queryCredentials(OperatorClient client, NodeStatus node) {
            if (node.state() == null) {
                return Optional.empty();
            }
            return client
                    .requestItems(node.node(), Requests.createQueryCredentials(), OperatorClient.STATUS_TIMEOUT)
                    .join()
                    .stream()
                    .findFirst()
                    .map(item ->
                            new LoadedCredentialsDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder()));
        }
    }
}
