package io.holdfast.cli;

import io.holdfast.cli.admin.ApplyConfigCommand;
import io.holdfast.cli.admin.ArchiveCommand;
import io.holdfast.cli.admin.BookCommand;
import io.holdfast.cli.admin.CanStopCommand;
import io.holdfast.cli.admin.CredentialsCommand;
import io.holdfast.cli.admin.ExplainCommand;
import io.holdfast.cli.admin.FirmsCommand;
import io.holdfast.cli.admin.HistoryCommand;
import io.holdfast.cli.admin.InstrumentsCommand;
import io.holdfast.cli.admin.LearnerCommands;
import io.holdfast.cli.admin.MembershipCommands;
import io.holdfast.cli.admin.MoveCommands;
import io.holdfast.cli.admin.NodeAdminCommands;
import io.holdfast.cli.admin.OrdersCommand;
import io.holdfast.cli.admin.QuarantineCommand;
import io.holdfast.cli.admin.ReplaceMatcherCommand;
import io.holdfast.cli.admin.RetireSiteCommand;
import io.holdfast.cli.admin.SessionsCommand;
import io.holdfast.cli.admin.StatusCommand;
import io.holdfast.cli.admin.TradesCommand;
import io.holdfast.cli.admin.VenueCommands;
import io.holdfast.cli.backup.BackupCommands;
import io.holdfast.cli.backup.StandbyCommands;
import io.holdfast.cli.feed.SubscribersCommand;
import io.holdfast.cli.feed.WatchCommand;
import io.holdfast.config.ConfigException;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output;
import io.holdfast.control.ReleaseVersion;
import io.holdfast.engine.snapshot.SnapshotReader;
import io.holdfast.node.NodeCommands;
import io.holdfast.node.local.InitCommand;
import io.holdfast.node.local.LocalCommand;
import io.holdfast.platform.DataDirectoryException;
import io.holdfast.platform.UnsupportedVersionException;
import io.holdfast.platform.logging.Logging;
import io.holdfast.records.AuditCommand;
import io.holdfast.records.ExportCommand;
import io.holdfast.testbed.bench.BenchCommand;
import io.holdfast.testbed.chaos.ChaosCommand;
import io.holdfast.testbed.demo.DemoCommand;
import io.holdfast.testbed.load.CheckCommand;
import io.holdfast.testbed.load.LoadCommand;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The {@code holdfast} command. Every error is one line on standard error and an exit code of {@link CommandException}. */
@Command(
        name = "holdfast",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = HoldfastCommand.VersionProvider.class,
        showDefaultValues = true,
        description = "A FIX gateway and a replicated matching engine.")
public final class HoldfastCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            InitCommand.class,
            LocalCommand.class,
            NodeCommands.Format.class,
            NodeCommands.Gateway.class,
            NodeCommands.Matcher.class,
            NodeCommands.Learner.class,
            StatusCommand.class,
            WatchCommand.class,
            LoadCommand.class,
            CheckCommand.class,
            BenchCommand.class,
            ChaosCommand.class,
            SessionsCommand.class,
            InstrumentsCommand.class,
            BookCommand.class,
            OrdersCommand.class,
            FirmsCommand.class,
            TradesCommand.class,
            ApplyConfigCommand.class,
            AuditCommand.class,
            ExportCommand.class,
            ArchiveCommand.class,
            BackupCommands.Backup.class,
            BackupCommands.Verify.class,
            BackupCommands.Restore.class,
            StandbyCommands.InitStandby.class,
            StandbyCommands.PromoteStandby.class,
            VenueCommands.Resume.class,
            VenueCommands.CancelFirm.class,
            VenueCommands.CloseDay.class,
            CredentialsCommand.class,
            SubscribersCommand.class,
            NodeAdminCommands.TransferLeader.class,
            CanStopCommand.class,
            HistoryCommand.class,
            ExplainCommand.class,
            MoveCommands.DrainGateway.class,
            MembershipCommands.AddGateway.class,
            MembershipCommands.RetireGateway.class,
            LearnerCommands.AddLearner.class,
            LearnerCommands.RemoveLearner.class,
            ReplaceMatcherCommand.class,
            RetireSiteCommand.class,
            NodeAdminCommands.Snapshot.class,
            QuarantineCommand.class,
            NodeAdminCommands.ConfirmDisks.class,
            NodeAdminCommands.ForceRecovery.class);

    private HoldfastCommand() {}

    public static void main(String[] arguments) {
        int exitCode = runCommand(arguments);
        Logging.flushAndStop();
        System.exit(exitCode);
    }

    /** Runs one command in this process and returns its exit code. */
    public static int runCommand(String... arguments) {
        Logging.initializeLoggers();
        Optional<StatusCommand> status = StatusCommand.parsePlainArguments(List.of(arguments));
        try {
            if (status.isEmpty()) {
                return parseAndRunCommand(arguments);
            }
            status.get().run();
            return 0;
        } catch (RuntimeException e) {
            return reportFailure(e);
        }
    }

    private static int parseAndRunCommand(String[] arguments) {
        CommandLine root = new CommandLine(new HoldfastCommand());
        selectSubcommands(arguments).forEach(root::addSubcommand);
        root.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
                .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception));
        try {
            return root.execute(arguments);
        } catch (LinkageError e) {
            // It throws the explanation if the native library is the cause.
            SnapshotReader.loadCompressionLibrary();
            throw e;
        }
    }

    /** Picocli inspects each subcommand by reflection, which is slow, so only the one named is added. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        List<Class<?>> namedSubcommands = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return namedSubcommands.isEmpty() ? SUBCOMMANDS : namedSubcommands;
    }

    private static int reportUsageError(ParameterException exception) {
        CommandLine commandLine = exception.getCommandLine();
        printError(exception.getMessage() + "; see '"
                + commandLine.getCommandSpec().qualifiedName() + " --help'");
        return CommandException.INVALID_INPUT;
    }

    private static int reportFailure(Exception exception) {
        LoggerFactory.getLogger(HoldfastCommand.class).debug("the command failed", exception);
        int exitCode = switch (exception) {
            case CommandException failure -> failure.getExitCode();
            case ConfigException _,
                    DataDirectoryException _,
                    UnsupportedVersionException _,
                    IllegalArgumentException _ -> CommandException.INVALID_INPUT;
            default -> CommandException.FAILED;
        };
        boolean isSelfExplanatory = exitCode != CommandException.FAILED
                || exception instanceof CommandException
                || exception instanceof UncheckedIOException;
        printError(isSelfExplanatory ? String.valueOf(exception.getMessage()) : exception.toString());
        return exitCode;
    }

    private static void printError(String message) {
        System.err.println("holdfast: " + Output.escapeControls(message));
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"holdfast " + ReleaseVersion.getVersion()};
        }
    }
}
