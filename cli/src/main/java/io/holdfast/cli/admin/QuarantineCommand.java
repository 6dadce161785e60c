package io.holdfast.cli.admin;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output.Row;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.QuarantineClient;
import io.holdfast.control.operator.QuarantineProcedure;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.Membership;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.InstrumentIdentifiers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code holdfast quarantine}. It can be repeated. */
@Command(
        name = "quarantine",
        description = "Refuse the request that has stopped the matchers, halt its instrument, and let them resume.")
public final class QuarantineCommand extends AdminCommand {
    /** Each matcher must reach the entry, fail and restart, some only after another has. */
    private static final Duration EVIDENCE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(30);

    @Option(
            names = "--entry",
            required = true,
            paramLabel = "INDEX",
            description = "The log entry that `holdfast status` names.",
            showDefaultValue = Visibility.NEVER)
    private long entryIndex;

    static Row createRow(FailedRequest request) {
        return new Row()
                .addValue("entry", request.entryIndex())
                .addValue("session", request.session())
                .addValue("cl_ord_id", request.clOrdId())
                .addValue("symbol", request.symbol())
                .addValue("cause", request.cause());
    }

    @Override
    boolean needsConfigLock() {
        return true;
    }

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        if (entryIndex < 1) {
            throw new IllegalArgumentException("--entry is " + entryIndex + "; expected at least 1");
        }
        client.refuseReadOnlyRole("the quarantine");
        FailedRequest marker = quarantineRequest(new QuarantineProcedure(
                file.config(), new QuarantineClient(client, OperatorClient.STATUS_TIMEOUT), entryIndex));
        Predicate<ClusterStatus> hasResumed = status -> status.findLeader()
                .filter(node -> node.appliedIndex() >= entryIndex)
                .isPresent();
        boolean namesSymbol = !marker.symbol().isEmpty() && !marker.symbol().equals(InstrumentIdentifiers.NO_SYMBOL);
        if (namesSymbol) {
            saveHalt(file, client, marker.symbol(), hasResumed.test(client.queryMatchers()));
        }
        // Each matcher that has stored the marker has dropped its note, so a majority with one means a further failure.
        Predicate<ClusterStatus> hasFailedAgain =
                status -> file.config().getMembership().isQuorum(Membership.toSet(status.listStoppedNodes()));
        ClusterStatus status = Polling.pollUntil(client::queryMatchers, hasResumed.or(hasFailedAgain), RESUME_TIMEOUT);
        String haltText = namesSymbol
                ? " Its instrument " + marker.symbol() + " is halted."
                : hasResumed.test(status)
                        ? saveUnsavedHalts(file, client)
                        : " Repeat the command after the matchers have resumed, to save its instrument's halt.";
        output.printResult(
                "Quarantined " + marker.describeRequest() + "."
                        + haltText
                        + (hasResumed.test(status)
                                ? " The matchers have resumed."
                                : " The matchers have not yet resumed: " + status.describeProblems()),
                createRow(marker).addValue("resumed", hasResumed.test(status)));
    }

    /** Otherwise the next `apply-config` would end the halt. A repeated command may follow the instrument's resumption. */
    private static void saveHalt(ClusterFile file, OperatorClient client, String symbol, boolean hasResumed) {
        Stream<InstrumentDefinition> instruments = hasResumed
                ? client.listInstruments().stream().filter(InstrumentDefinition::halted)
                : readListedInstruments(file).stream().map(instrument -> instrument.withHalted(true));
        List<InstrumentDefinition> halted = instruments
                .filter(instrument -> instrument.symbol().equals(symbol))
                .toList();
        if (!halted.isEmpty()) {
            PhaseCommand.saveHalts(file, halted, /* isHalted= */ true);
        }
    }

    /** Only the engine knows the instrument of a request by ISIN or by OrderID. Returns the text for the result. */
    private static String saveUnsavedHalts(ClusterFile file, OperatorClient client) {
        Set<String> savedSymbols = readListedInstruments(file).stream()
                .filter(InstrumentDefinition::halted)
                .map(InstrumentDefinition::symbol)
                .collect(Collectors.toSet());
        List<InstrumentDefinition> halted = client.listInstruments().stream()
                .filter(instrument -> instrument.halted() && !savedSymbols.contains(instrument.symbol()))
                .toList();
        if (halted.isEmpty()) {
            return "";
        }
        PhaseCommand.saveHalts(file, halted, /* isHalted= */ true);
        return halted.stream().map(InstrumentDefinition::symbol).collect(Collectors.joining(", ", " Halted: ", "."));
    }

    private static List<InstrumentDefinition> readListedInstruments(ClusterFile file) {
        return FileStatus.isPresent(file.instrumentsPath())
                ? InstrumentsFile.readInstruments(file.instrumentsPath())
                : List.of();
    }

    private static FailedRequest quarantineRequest(QuarantineProcedure procedure) {
        Instant deadline = Instant.now().plus(EVIDENCE_TIMEOUT);
        while (true) {
            try {
                return procedure.quarantineRequest();
            } catch (CommandException e) {
                if (e.getExitCode() != CommandException.UNAVAILABLE
                        || Instant.now().isAfter(deadline)) {
                    throw e;
                }
                Polling.sleepFor(RETRY_DELAY);
            }
        }
    }
}
