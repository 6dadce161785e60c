package io.holdfast.cli.admin;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.ListedInstrument;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.config.file.RestrictionsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.RowChange;
import io.holdfast.control.operator.RowEditor;
import io.holdfast.platform.FileStatus;
import io.holdfast.protocol.AuctionTimes;
import io.holdfast.protocol.sbe.AuctionKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast instruments}. Each change is committed first, and then written to instruments.csv if that is here. */
@Command(
        name = "instruments",
        description = "List, add, adjust or delist instruments, or set their phase, without a restart.",
        subcommands = {
            InstrumentsCommand.ListInstruments.class,
            InstrumentsCommand.Add.class,
            AdjustCommand.class,
            DelistCommand.class,
            PhaseCommand.class,
            InstrumentsCommand.Halt.class,
            InstrumentsCommand.Resume.class
        })
public final class InstrumentsCommand {
    private InstrumentsCommand() {}

    private static Row createRow(InstrumentDefinition instrument, OptionalLong activePrice) {
        Map<String, String> columns = InstrumentsFile.toRow(instrument);
        return new Row()
                .addValue("symbol", instrument.symbol())
                .addValue("tick_size", InstrumentsFile.formatPrice(instrument.tickSize()))
                .addValue("lot_size", instrument.lotSize())
                .addValue("min_price", InstrumentsFile.formatPrice(instrument.minPrice()))
                .addValue("max_price", InstrumentsFile.formatPrice(instrument.maxPrice()))
                .addValue("max_quantity", instrument.maxQuantity())
                .addValue("halted", instrument.halted())
                .addValue("band_percent", columns.get("band_percent"))
                .addValue(
                        "reference_price",
                        activePrice.isPresent() ? InstrumentsFile.formatPrice(activePrice.getAsLong()) : null)
                .addValue("configured_reference_price", columns.get("reference_price"))
                .addValue("isin", columns.get("isin"))
                .addValue("currency", columns.get("currency"))
                .addValue("mic", columns.get("mic"))
                .addValue("tick_table", columns.get("tick_table"))
                .addValue("static_band_percent", columns.get("static_band_percent"));
    }

    @Command(name = "list", description = "Print the committed instruments.")
    static final class ListInstruments extends AdminCommand {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            output.printRows(client.listInstrumentStates().stream()
                    .map(ListInstruments::createListedRow)
                    .toList());
        }

        private static Row createListedRow(ListedInstrument listed) {
            boolean hasAuction = listed.auctionKind() != AuctionKind.NONE;
            long endTimeNs = listed.auctionEndTimeNs();
            boolean hasEnd = hasAuction && endTimeNs != AuctionTimes.NEVER && endTimeNs != AuctionTimes.IMMEDIATELY;
            String phase = hasAuction ? "auction" : "continuous";
            return createRow(listed.definition(), listed.activeReferencePrice())
                    .addValue(
                            "static_reference_price",
                            listed.staticReferencePrice() == 0
                                    ? null
                                    : InstrumentsFile.formatPrice(listed.staticReferencePrice()))
                    .addValue(
                            "phase",
                            listed.definition().delisted()
                                    ? "delisted"
                                    : listed.definition().halted() ? "halted" : phase)
                    .addValue(
                            "auction", hasAuction ? listed.auctionKind().name().toLowerCase(Locale.ROOT) : null)
                    .addValue("auction_end", hasEnd ? Output.formatTime(endTimeNs) : null);
        }
    }

    /** A command that changes one instrument. */
    abstract static class Change extends AdminCommand {
        @Parameters(paramLabel = "SYMBOL", description = "The instrument's symbol.")
        String symbol = "";

        @Override
        boolean needsConfigLock() {
            return true;
        }

        void setHalted(ClusterFile file, OperatorClient client, boolean isHalted) {
            defineInstrument(
                    file,
                    client,
                    isHalted ? "Halted" : "Resumed",
                    Map.of(),
                    committed -> committed
                            .map(PhaseCommand::requireListed)
                            .orElseThrow(() -> new CommandException(
                                    CommandException.REFUSED, "there is no instrument '" + symbol + "'"))
                            .withHalted(isHalted));
            RestrictionsFile.ofSibling(file.path())
                    .setRestricted(List.of(RowChange.Kind.INSTRUMENT.formatSubject(symbol)), isHalted);
        }

        /** {@code change} gets the committed definition of the symbol, if there is one. */
        void defineInstrument(
                ClusterFile file,
                OperatorClient client,
                String verb,
                Map<String, String> statedColumns,
                Function<Optional<InstrumentDefinition>, InstrumentDefinition> change) {
            RowEditor.commitEdit(file, client, "the change of " + symbol, leader -> {
                Optional<ListedInstrument> current = client.listInstrumentStates(leader).stream()
                        .filter(committed -> committed.definition().symbol().equals(symbol))
                        .findFirst();
                InstrumentDefinition instrument = change.apply(current.map(ListedInstrument::definition));
                long definedPrice = instrument.band().referencePrice();
                OptionalLong activePrice = current.map(ListedInstrument::activeReferencePrice)
                        .orElse(definedPrice > 0 ? OptionalLong.of(definedPrice) : OptionalLong.empty());
                return new RowEditor.Edit(Requests.encodeDefinition(instrument::encodeCommand), () -> {
                    output.printResult(verb + " " + symbol + ".", createRow(instrument, activePrice));
                    if (FileStatus.isPresent(file.instrumentsPath())) {
                        if (current.isPresent()) {
                            InstrumentsFile.putColumn(file.instrumentsPath(), List.of(instrument), "halted");
                        } else {
                            InstrumentsFile.putInstrument(file.instrumentsPath(), instrument);
                            AdjustCommand.saveStatedMinPrice(file, instrument, statedColumns);
                        }
                    }
                });
            });
        }
    }

    @Command(name = "add", description = "Add an instrument.")
    static final class Add extends Change {
        @Option(names = "--tick-size", defaultValue = "0.01", paramLabel = "PRICE", description = "The price step.")
        private String tickSize = "";

        @Option(names = "--lot-size", defaultValue = "1", paramLabel = "N", description = "The quantity step.")
        private String lotSize = "";

        @Option(names = "--set", paramLabel = "COLUMN=VALUE", description = "An optional column of instruments.csv.")
        private Map<String, String> columns = Map.of();

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            Map<String, String> row = new LinkedHashMap<>(columns);
            row.putAll(Map.of("symbol", symbol, "tick_size", tickSize, "lot_size", lotSize));
            InstrumentDefinition instrument = InstrumentsFile.parseRow(row);
            symbol = instrument.symbol();
            client.queryLeader().requireVersion(instrument.getRequiredVersion(), "a column of --set");
            defineInstrument(file, client, "Added", columns, committed -> {
                if (committed.isPresent()) {
                    throw new CommandException(
                            CommandException.REFUSED, "the instrument " + symbol + " already exists");
                }
                return instrument;
            });
        }
    }

    @Command(name = "halt", description = "Refuse new orders and replaces. Resting orders stay and can be cancelled.")
    static final class Halt extends Change {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            setHalted(file, client, true);
        }
    }

    @Command(name = "resume", description = "End a halt.")
    static final class Resume extends Change {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            setHalted(file, client, false);
        }
    }
}
