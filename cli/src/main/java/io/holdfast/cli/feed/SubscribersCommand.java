package io.holdfast.cli.feed;

import io.holdfast.config.ConfigException;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.SubscribersFile;
import io.holdfast.control.ConfigOption;
import io.holdfast.control.Output;
import io.holdfast.platform.FileStatus;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast subscribers}. It edits subscribers.csv, which the learners reload. */
@Command(
        name = "subscribers",
        description = "Add, list and revoke the logins of the order-by-order feed.",
        subcommands = {
            SubscribersCommand.Add.class,
            SubscribersCommand.ListSubscribers.class,
            SubscribersCommand.Revoke.class
        })
public final class SubscribersCommand {
    private SubscribersCommand() {}

    @Command(name = "add", description = "Add a subscriber, and write the file with its addresses and password.")
    static final class Add implements Runnable {
        @Mixin
        private final ConfigOption configOption = new ConfigOption();

        @Parameters(paramLabel = "USERNAME", description = "1 to 6 letters and digits.")
        private String username = "";

        @Option(
                names = "--output",
                required = true,
                paramLabel = "FILE",
                description = "A new file, in the format of feeds.csv.")
        private Path outputFile = Path.of("");

        @Override
        public void run() {
            configOption.runLocked(() -> {
                ClusterFile file = configOption.readFile();
                List<LearnerConfig> learners = file.requireLearners();
                if (FileStatus.isPresent(outputFile)) {
                    throw new ConfigException(outputFile, "already exists");
                }
                if (SubscribersFile.readSubscribers(file.getSubscribersPath()).hasSubscriber(username.strip())) {
                    throw new ConfigException(
                            file.getSubscribersPath(), "already has " + username + "; revoke it first");
                }
                SubscribersFile.addSubscriber(file.getSubscribersPath(), username, learners, outputFile);
                System.out.println("Copy " + file.getSubscribersPath() + " to every learner's host, and give "
                        + outputFile + " to the subscriber.");
            });
        }
    }

    @Command(name = "list", description = "List the usernames.")
    static final class ListSubscribers implements Runnable {
        @Mixin
        private final ConfigOption configOption = new ConfigOption();

        @Mixin
        private final Output output = new Output();

        @Override
        public void run() {
            output.printRows(
                    SubscribersFile.readSubscribers(configOption.readFile().getSubscribersPath())
                            .passwordHashesByUsername()
                            .keySet()
                            .stream()
                            .map(username -> new Output.Row().addValue("username", username))
                            .toList());
        }
    }

    @Command(name = "revoke", description = "Remove a subscriber. Each learner then closes its connections.")
    static final class Revoke implements Runnable {
        @Mixin
        private final ConfigOption configOption = new ConfigOption();

        @Parameters(paramLabel = "USERNAME", description = "A row of subscribers.csv.")
        private String username = "";

        @Override
        public void run() {
            configOption.runLocked(() -> {
                Path file = configOption.readFile().getSubscribersPath();
                SubscribersFile.removeSubscriber(file, username);
                System.out.println("Revoked " + username + ". Copy " + file + " to every learner's host.");
            });
        }
    }
}
