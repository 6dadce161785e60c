package io.holdfast.cli.admin;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.config.file.RestrictionsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.MarketClient;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.RowChange;
import io.holdfast.control.operator.RowEditor;
import io.holdfast.platform.FileStatus;
import io.holdfast.protocol.sbe.InstrumentPhase;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast instruments phase}. A halt is part of the definitions, so it is written to instruments.csv if that is here. */
@Command(name = "phase", description = "Set the trading phase of some or all instruments, in one log entry.")
final class PhaseCommand extends AdminCommand {
    enum Phase {
        CONTINUOUS,
        HALTED,
        AUCTION,
        CLOSING_AUCTION
    }

    @Parameters(index = "0", paramLabel = "PHASE", description = "auction, closing_auction, continuous or halted.")
    private Phase phase = Phase.HALTED;

    @Parameters(index = "1..*", paramLabel = "SYMBOL", description = "The instruments' symbols.")
    private List<String> symbols = List.of();

    @Option(names = "--all", description = "Select every instrument.")
    private boolean selectsAll;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "End the auction by itself after this time.")
    private @Nullable Integer durationS;

    @Mixin
    private final ReasonOption reason = new ReasonOption();

    @Override
    boolean needsConfigLock() {
        return true;
    }

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        if (selectsAll != symbols.isEmpty()) {
            throw new IllegalArgumentException("expected either SYMBOL or --all");
        }
        DirectBuffer command = MarketClient.encodeSetPhase(
                InstrumentPhase.valueOf(phase.name()), getDuration(), symbols, reason.getReason());
        MarketClient.requireSupport(client.queryLeader());
        RowEditor.commitEdit(file, client, "the change of the phase", leader -> {
            List<InstrumentDefinition> instruments = client.listInstruments(leader);
            MarketClient.requireSymbols(instruments, symbols);
            List<InstrumentDefinition> selected = instruments.stream()
                    .filter(instrument -> selectsAll ? !instrument.delisted() : symbols.contains(instrument.symbol()))
                    .map(PhaseCommand::requireListed)
                    .map(instrument -> instrument.withHalted(phase == Phase.HALTED))
                    .toList();
            return new RowEditor.Edit(command, () -> {
                saveHalts(file, selected, phase == Phase.HALTED);
                printResult(selected.size(), phase == Phase.CONTINUOUS ? waitForUncross(client, selected) : 0);
            });
        });
    }

    static InstrumentDefinition requireListed(InstrumentDefinition instrument) {
        if (instrument.delisted()) {
            throw new CommandException(
                    CommandException.REFUSED,
                    instrument.symbol() + " is delisted; 'instruments adjust --set delisted=false' lists it again");
        }
        return instrument;
    }

    private Duration getDuration() {
        if (durationS == null) {
            return Duration.ZERO;
        }
        if (phase == Phase.CONTINUOUS
                || phase == Phase.HALTED
                || durationS < 1
                || durationS > Duration.ofDays(1).toSeconds()) {
            throw new IllegalArgumentException("--duration needs an auction, and a value from 1 to 86400");
        }
        return Duration.ofSeconds(durationS);
    }

    /** Returns how many auctions remain, as they do while the venue is closed. */
    private static long waitForUncross(OperatorClient client, List<InstrumentDefinition> instruments) {
        MarketClient market = new MarketClient(client);
        Set<String> symbols =
                instruments.stream().map(InstrumentDefinition::symbol).collect(Collectors.toSet());
        market.waitForUncross(symbols);
        return market.countAuctions(symbols);
    }

    private void printResult(int instrumentCount, long remainingAuctionCount) {
        String name = phase.name().toLowerCase(Locale.ROOT);
        Row row = new Row().addValue("phase", name).addValue("instruments", instrumentCount);
        output.printResult(
                "The phase of " + instrumentCount + (instrumentCount == 1 ? " instrument" : " instruments") + " is "
                        + name
                        + (remainingAuctionCount == 0
                                ? "."
                                : ", but " + remainingAuctionCount
                                        + " remain in an auction. Nothing uncrosses while the venue is closed."),
                phase == Phase.CONTINUOUS ? row.addValue("remaining_auctions", remainingAuctionCount) : row);
    }

    static void saveHalts(ClusterFile file, List<InstrumentDefinition> instruments, boolean isHalted) {
        if (FileStatus.isPresent(file.instrumentsPath())) {
            InstrumentsFile.putColumn(file.instrumentsPath(), instruments, "halted");
        }
        RestrictionsFile.ofSibling(file.path())
                .setRestricted(
                        instruments.stream()
                                .map(instrument -> RowChange.Kind.INSTRUMENT.formatSubject(instrument.symbol()))
                                .toList(),
                        isHalted);
    }
}
