package io.holdfast.cli.admin;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output.Row;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.MarketClient;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.QuarantineClient;
import io.holdfast.control.operator.QuarantineProcedure;
import io.holdfast.control.operator.RowEditor;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.Membership;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.sbe.InstrumentPhase;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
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
        if (!hasResumed.test(client.queryMatchers())) {
            saveHaltInAdvance(file, marker.symbol());
        }
        // Each matcher that has stored the marker has dropped its note, so a majority with one means a further failure.
        Predicate<ClusterStatus> hasFailedAgain =
                status -> file.config().getMembership().isQuorum(Membership.toSet(status.listStoppedNodes()));
        ClusterStatus status = Polling.pollUntil(client::queryMatchers, hasResumed.or(hasFailedAgain), RESUME_TIMEOUT);
        List<String> haltedSymbols = hasResumed.test(status) ? commitHalts(file, client, marker.symbol()) : List.of();
        output.printResult(
                "Quarantined " + marker.describeRequest() + "."
                        + (haltedSymbols.isEmpty()
                                ? ""
                                : " Its instrument " + String.join(" or ", haltedSymbols) + " is halted.")
                        + (hasResumed.test(status)
                                ? " The matchers have resumed."
                                : " Repeat the command to save its halt once the matchers have resumed: "
                                        + status.describeProblems()),
                createRow(marker).addValue("resumed", hasResumed.test(status)));
    }

    /** Otherwise the next `apply-config` would end the halt, if this command does not see the matchers resume. */
    private static void saveHaltInAdvance(ClusterFile file, String symbol) {
        List<InstrumentDefinition> halted = readListedInstruments(file).stream()
                .filter(instrument -> instrument.symbol().equals(symbol))
                .map(instrument -> instrument.withHalted(true))
                .toList();
        if (!halted.isEmpty()) {
            PhaseCommand.saveHalts(file, halted, /* isHalted= */ true);
        }
    }

    /**
     * Repeats the engine's halt as an operator's, which leaves the other copies of the files behind. Returns the symbols, which are
     * none if a repeated command follows the instrument's resumption.
     */
    private static List<String> commitHalts(ClusterFile file, OperatorClient client, String symbol) {
        // Only the engine knows the instrument of a request by ISIN or by OrderID: it is halted, but not in the file.
        boolean namesSymbol = !symbol.isEmpty() && !symbol.equals(InstrumentIdentifiers.NO_SYMBOL);
        Set<String> savedSymbols = readListedInstruments(file).stream()
                .filter(InstrumentDefinition::halted)
                .map(InstrumentDefinition::symbol)
                .collect(Collectors.toSet());
        List<InstrumentDefinition> halted = client.listInstruments().stream()
                .filter(instrument -> instrument.halted() && !instrument.delisted())
                .filter(instrument ->
                        namesSymbol ? instrument.symbol().equals(symbol) : !savedSymbols.contains(instrument.symbol()))
                .toList();
        for (InstrumentDefinition instrument : halted) {
            DirectBuffer command = MarketClient.encodeSetPhase(
                    InstrumentPhase.HALTED, Duration.ZERO, List.of(instrument.symbol()), "quarantine");
            RowEditor.commitEdit(
                    file,
                    client,
                    "the halt of " + instrument.symbol(),
                    _ -> new RowEditor.Edit(
                            command, () -> PhaseCommand.saveHalts(file, List.of(instrument), /* isHalted= */ true)));
        }
        return halted.stream().map(InstrumentDefinition::symbol).toList();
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
