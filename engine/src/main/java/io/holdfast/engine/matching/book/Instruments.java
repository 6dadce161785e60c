package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TickTable;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.Flag;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The instrument definitions: replicated records, and a heap copy of them for lookups. */
public final class Instruments {
    private static final int RECORD_SIZE = 64;
    private static final int FILE_FINGERPRINT = 0;
    private static final int TICK_SIZE = 8;
    private static final int LOT_SIZE = 16;
    private static final int MIN_PRICE = 24;
    private static final int MAX_PRICE = 32;
    private static final int MAX_QUANTITY = 40;
    /** 0, {@link #HALTED_VALUE}, or from cluster version 5 {@link #DELISTED_VALUE}. */
    private static final int HALTED = 48;

    private static final int SYMBOL = 52;
    private static final int BID_BOOK = 56;
    private static final int ASK_BOOK = 60;

    private static final int HALTED_VALUE = 1;
    private static final int DELISTED_VALUE = 2;

    private final RecordPool records;
    private final TextPool texts;
    private final PriceLevels levels;
    private final PriceBands bands;
    private final StaticBands staticBands;
    private final TickTables tickTables;
    private final AuctionTable auctions;
    /** By instrument index. Such an order may be in no level. */
    private final IntPredicate hasAuctionOnlyOrders;

    private final ActiveVersion version;
    private final Consumer<Instrument> listener;
    private final SymbolTable symbols = new SymbolTable();
    private final SymbolLoss symbolLoss;
    private final IdentifierIndex identifierIndex;
    private final BitSet delistedIndexes = new BitSet();

    public Instruments(
            StateMemory memory,
            TextPool texts,
            PriceLevels levels,
            PriceBands bands,
            AuctionTable auctions,
            IntPredicate hasAuctionOnlyOrders,
            Consumer<Instrument> listener) {
        this.hasAuctionOnlyOrders = hasAuctionOnlyOrders;
        this.auctions = auctions;
        this.bands = bands;
        this.staticBands = new StaticBands(memory);
        this.tickTables = new TickTables(memory);
        this.version = new ActiveVersion(memory);
        this.listener = listener;
        this.records = new RecordPool(memory, "matching.instruments", RECORD_SIZE);
        this.symbolLoss = new SymbolLoss(records, version);
        this.identifierIndex = new IdentifierIndex(memory, symbols);
        this.texts = texts;
        this.levels = levels;
        for (int index = 1; index <= records.getHighestRecord(); index++) {
            loadInstrument(index);
        }
    }

    public StaticBands getStaticBands() {
        return staticBands;
    }

    public int getCount() {
        return symbols.getCount();
    }

    /** Leaves out the superseded instruments. */
    public int countSymbols() {
        return symbols.countSymbols();
    }

    /** Tells whether a later instrument has the same symbol, which only a {@link SymbolLoss} causes. */
    public boolean isSuperseded(int index) {
        return symbols.isSuperseded(index);
    }

    public void onVersionRaised(int leaderSchemaVersion) {
        symbolLoss.onVersionRaised(leaderSchemaVersion);
    }

    public Instrument getInstrument(int index) {
        return symbols.getInstrument(index);
    }

    public @Nullable Instrument findInstrument(Text symbol) {
        return hideIfLost(symbols.findInstrument(symbol));
    }

    /** Saves the lookup if the first {@code definitionCount} definitions, which gave {@code symbol} the {@code index}, are all. */
    public @Nullable Instrument findInstrument(Text symbol, int index, long definitionCount) {
        return index != 0 && definitionCount == symbols.getPutCount()
                ? hideIfLost(symbols.getInstrument(index))
                : findInstrument(symbol);
    }

    private @Nullable Instrument hideIfLost(@Nullable Instrument instrument) {
        return instrument != null && symbolLoss.isLost(instrument, getCount()) ? null : instrument;
    }

    /** Corrects the instrument that the symbol of a request has selected, if it has an ISIN, a currency or a MIC. */
    public void applyIdentifiers(Request request) {
        if (request.tryTakeIdentifiers()) {
            identifierIndex.applyIdentifiers(request, /* comparesIsinAlone= */ version.isAtLeast(ClusterVersion.V6));
            if (version.isAtLeast(ClusterVersion.V6)) {
                identifierIndex.checkScopeOfAllSymbols(request);
            }
        }
    }

    /** Lets the instrument of the order that a request names decide among those that fit its ISIN. */
    public void resolveAmbiguousIsin(Request request, int orderInstrumentIndex) {
        if (orderInstrumentIndex != 0) {
            identifierIndex.selectIfMatching(request, orderInstrumentIndex);
        }
    }

    public @Nullable Instrument findInstrument(DefineInstrumentDecoder definition) {
        return findInstrument(decodeSymbol(definition));
    }

    /** Checks {@code definition} as if {@code addedCount} new instruments had been defined before it. */
    public DefinitionConflict findConflict(DefineInstrumentDecoder definition, int addedCount) {
        Text symbol = decodeSymbol(definition);
        if (symbol.isEmpty()
                || definition.symbolLength() != symbol.getLength()
                || !hasValidLimits(definition)
                || !hasValidBand(definition)
                || !decodeTickTable(definition).isValidFor(definition.tickSize())
                || !StaticBands.isValidDefinition(definition)) {
            return DefinitionConflict.INVALID;
        }
        Instrument existing = findInstrument(symbol);
        if (existing == null) {
            return addedCount >= Orders.MAX_INSTRUMENT_INDEX - getCount()
                    ? DefinitionConflict.CAPACITY
                    : DefinitionConflict.NONE;
        }
        // Level keys are in ticks, and a resting price must stay valid.
        return !isImported(definition, existing)
                        && (definition.tickSize() != existing.tickSize()
                                || !decodeTickTable(definition).equals(existing.tickTable()))
                        && !cancelsOrders(definition)
                        && hasRestingOrders(existing)
                ? DefinitionConflict.TICK_SIZE_WITH_ORDERS
                : DefinitionConflict.NONE;
    }

    /** Tells whether the instrument's open orders must be cancelled before {@code definition} is applied. */
    public boolean cancelsOrders(DefineInstrumentDecoder definition) {
        if (isDelisted(definition)) {
            Instrument existing = findInstrument(definition);
            return existing != null && !isImported(definition, existing);
        }
        return definition.cancelsOrdersRaw() == Flag.TRUE.value() && version.isAtLeast(ClusterVersion.V5);
    }

    public boolean isDelisted(DefineInstrumentDecoder definition) {
        return definition.delistedRaw() == Flag.TRUE.value() && version.isAtLeast(ClusterVersion.V5);
    }

    /** Returns the first index from {@code firstIndex} on that is not delisted, which may be above {@link #getCount}. */
    public int skipDelisted(int firstIndex) {
        return delistedIndexes.nextClearBit(firstIndex);
    }

    public int countDelisted() {
        return delistedIndexes.cardinality();
    }

    public CommandOutcome defineInstrument(DefineInstrumentDecoder definition) {
        DefinitionConflict conflict = findConflict(definition, 0);
        if (conflict != DefinitionConflict.NONE) {
            return conflict == DefinitionConflict.INVALID ? CommandOutcome.INVALID : CommandOutcome.CONFLICT;
        }
        Text symbol = decodeSymbol(definition);
        Instrument existing = findInstrument(symbol);
        if (existing == null) {
            storeDefinition(createRecord(symbol), definition);
        } else if (!isImported(definition, existing)) {
            storeDefinition(existing.index(), definition);
        }
        return CommandOutcome.OK;
    }

    /** Follows a change of the {@link AuctionTable} too. Like any change by an operator, it keeps the fingerprint of the file's row. */
    public Instrument updatePhase(int index, boolean isHalted) {
        if (!getInstrument(index).isDelisted()) {
            records.putInt(index, HALTED, isHalted ? HALTED_VALUE : 0);
        }
        Instrument instrument = getInstrument(index)
                .withPhase(records.getInt(index, HALTED) != 0, auctions.getKind(index) != AuctionKind.NONE);
        symbols.replaceInstrument(instrument);
        return instrument;
    }

    public void closeDay() {
        for (int index = 1; canResetReferencePrices() && index <= getCount(); index++) {
            bands.carryOverReferencePrice(index);
            staticBands.setReferencePrice(index, bands.getReferencePrice(index));
        }
    }

    /** {@code position} is from 0 up to {@link #countSymbols}. */
    public void encodeInstrument(int position, DefineInstrumentEncoder encoder) {
        int index = symbols.findIndexAt(position);
        Instrument instrument = getInstrument(index);
        byte[] symbolField = new byte[1 + Text.MAX_LENGTH];
        instrument.symbol().encodeField(symbolField, 0);
        instrument.identifiers().encodeFields(encoder);
        staticBands.encodeBand(index, encoder);
        encoder.fileFingerprint(instrument.fileFingerprint())
                .tickSize(instrument.tickSize())
                .lotSize(instrument.lotSize())
                .minPrice(instrument.minPrice())
                .maxPrice(instrument.maxPrice())
                .maxQuantity(instrument.maxQuantity())
                .halted(Messages.toFlag(instrument.halted()))
                .bandBasisPoints(instrument.bandBasisPoints())
                .referencePrice(bands.getDefinedPrice(index))
                .resetsReferencePrice(Flag.FALSE)
                .activeReferencePrice(bands.getReferencePrice(index))
                .isReferencePriceCarriedOver(Messages.toFlag(bands.isCarriedOver(index)))
                .auctionKind(auctions.getKind(index))
                .auctionEndTimeNs(auctions.getEndTimeNs(index))
                .cancelsOrders(Flag.FALSE)
                .delisted(Messages.toFlag(instrument.isDelisted()))
                .putSymbol(symbolField, 1, instrument.symbol().getLength());
        instrument.tickTable().encodeField(encoder).reason("");
    }

    private TickTable decodeTickTable(DefineInstrumentDecoder definition) {
        return version.isAtLeast(ClusterVersion.V5) ? TickTable.decodeField(definition) : TickTable.NONE;
    }

    private static Text decodeSymbol(DefineInstrumentDecoder definition) {
        Text symbol = new Text();
        byte[] field = new byte[1 + Text.MAX_LENGTH];
        int length = Math.min(definition.sbeRewind().symbolLength(), Messages.MAX_SYMBOL_LENGTH);
        definition.buffer().getBytes(definition.limit(), field, 0, 1 + length);
        symbol.decodeField(field, 0, Messages.MAX_SYMBOL_LENGTH);
        return symbol;
    }

    /** Tells whether {@code definition} is a file row that was applied before. */
    private static boolean isImported(DefineInstrumentDecoder definition, Instrument existing) {
        return definition.fileFingerprint() != 0 && definition.fileFingerprint() == existing.fileFingerprint();
    }

    private static boolean hasValidLimits(DefineInstrumentDecoder definition) {
        return definition.tickSize() > 0
                && definition.lotSize() > 0
                && definition.minPrice() >= 0
                && definition.maxPrice() >= Math.max(definition.minPrice(), definition.tickSize())
                && definition.maxQuantity() >= definition.lotSize();
    }

    private boolean hasValidBand(DefineInstrumentDecoder definition) {
        return !hasBand(definition)
                || (definition.bandBasisPoints() <= Messages.MAX_BAND_BASIS_POINTS && definition.referencePrice() > 0);
    }

    private boolean hasBand(DefineInstrumentDecoder definition) {
        return definition.bandBasisPoints() > 0 && version.isAtLeast(ClusterVersion.V3);
    }

    private boolean canResetReferencePrices() {
        return version.isAtLeast(ClusterVersion.V5);
    }

    private boolean hasRestingOrders(Instrument instrument) {
        return levels.getBestLevel(instrument.bidBook()) != 0
                || levels.getBestLevel(instrument.askBook()) != 0
                || hasAuctionOnlyOrders.test(instrument.index());
    }

    private int createRecord(Text symbol) {
        int index = records.allocateRecord();
        records.putInt(index, SYMBOL, texts.addText(0, symbol, index));
        records.putInt(index, BID_BOOK, levels.createBook());
        records.putInt(index, ASK_BOOK, levels.createBook());
        return index;
    }

    private void storeDefinition(int index, DefineInstrumentDecoder definition) {
        // An operator's change keeps the fingerprint, so that importing the unchanged file does not undo it.
        if (definition.fileFingerprint() != 0) {
            records.putLong(index, FILE_FINGERPRINT, definition.fileFingerprint());
        }
        records.putLong(index, TICK_SIZE, definition.tickSize());
        tickTables.storeTable(index, decodeTickTable(definition));
        records.putLong(index, LOT_SIZE, definition.lotSize());
        records.putLong(index, MIN_PRICE, definition.minPrice());
        records.putLong(index, MAX_PRICE, definition.maxPrice());
        records.putLong(index, MAX_QUANTITY, definition.maxQuantity());
        records.putInt(
                index,
                HALTED,
                isDelisted(definition) ? DELISTED_VALUE : definition.halted() == Flag.TRUE ? HALTED_VALUE : 0);
        if (version.isAtLeast(ClusterVersion.V5)) {
            identifierIndex.storeIdentifiers(index, InstrumentIdentifiers.decodeFields(definition));
        }
        boolean movesBands = definition.referencePrice() != bands.getDefinedPrice(index)
                || definition.resetsReferencePrice() == Flag.TRUE;
        if (hasBand(definition) || (definition.referencePrice() > 0 && version.isAtLeast(ClusterVersion.V5))) {
            bands.defineBand(index, Math.max(0, definition.bandBasisPoints()), definition.referencePrice());
            if (definition.resetsReferencePrice() == Flag.TRUE && canResetReferencePrices()) {
                bands.setReferencePrice(index, definition.referencePrice());
            }
        } else if (definition.actingVersion() >= DefineInstrumentDecoder.bandBasisPointsSinceVersion()) {
            // A halt by the command of an earlier release says nothing about the band.
            bands.defineBand(index, 0, 0);
        }
        if (version.isAtLeast(ClusterVersion.V5)) {
            staticBands.defineBand(index, definition, bands.getReferencePrice(index), movesBands);
        }
        loadInstrument(index);
    }

    private void loadInstrument(int index) {
        staticBands.loadBand(index);
        Instrument instrument = new Instrument(
                index,
                texts.loadText(records.getInt(index, SYMBOL), new Text()),
                records.getLong(index, FILE_FINGERPRINT),
                records.getLong(index, TICK_SIZE),
                records.getLong(index, LOT_SIZE),
                records.getLong(index, MIN_PRICE),
                records.getLong(index, MAX_PRICE),
                records.getLong(index, MAX_QUANTITY),
                records.getInt(index, HALTED) != 0,
                records.getInt(index, HALTED) == DELISTED_VALUE,
                auctions.getKind(index) != AuctionKind.NONE,
                bands.getBasisPoints(index),
                records.getInt(index, BID_BOOK),
                records.getInt(index, ASK_BOOK),
                identifierIndex.loadIdentifiers(index),
                tickTables.loadTable(index));
        delistedIndexes.set(index, instrument.isDelisted());
        symbols.putInstrument(instrument);
        identifierIndex.indexInstrument(instrument);
        listener.accept(instrument);
    }
}
