package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.IdentifierCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.sbe.RequestType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The instruments' ISINs, currencies and MICs: replicated records, and a heap index that applies those of a request. */
final class IdentifierIndex {
    private static final int RECORD_SIZE = 32;
    private static final Text NO_SYMBOL = Text.fromString(InstrumentIdentifiers.NO_SYMBOL);

    private final PagedRegion records;
    private final SymbolTable symbols;
    private final Int2ObjectHashMap<IdentifierCodes> codesByIndex = new Int2ObjectHashMap<>();

    /** An instrument stays under an ISIN that it no longer has, so each candidate is compared. */
    private final Long2ObjectHashMap<IntArrayList> indexesByIsinHash = new Long2ObjectHashMap<>();

    /** The codes of one instrument for each pair of currency and MIC, or null after a definition. */
    private @Nullable List<IdentifierCodes> codesOfMarkets;

    IdentifierIndex(StateMemory memory, SymbolTable symbols) {
        this.records = memory.getRegion("matching.instruments.identifiers");
        this.symbols = symbols;
    }

    InstrumentIdentifiers loadIdentifiers(int index) {
        byte[] bytes = new byte[InstrumentIdentifiers.ENCODED_LENGTH];
        records.getBytes((long) index * RECORD_SIZE, new UnsafeBuffer(bytes), 0, bytes.length);
        return InstrumentIdentifiers.decodeBytes(bytes);
    }

    void storeIdentifiers(int index, InstrumentIdentifiers identifiers) {
        if (!identifiers.equals(loadIdentifiers(index))) {
            records.putBytes(
                    (long) index * RECORD_SIZE,
                    new UnsafeBuffer(identifiers.encodeBytes()),
                    0,
                    InstrumentIdentifiers.ENCODED_LENGTH);
        }
    }

    void indexInstrument(Instrument instrument) {
        IdentifierCodes codes = IdentifierCodes.of(
                instrument.identifiers().withDefaultIsin(instrument.symbol().toString()));
        codesByIndex.put(instrument.index(), codes);
        codesOfMarkets = null;
        if (codes.hasIsin()) {
            IntArrayList indexes =
                    indexesByIsinHash.computeIfAbsent(codes.getIsinHash(), (long _) -> new IntArrayList());
            if (!indexes.containsInt(instrument.index())) {
                indexes.addInt(instrument.index());
            }
        }
    }

    /**
     * Selects the instrument of a request without a symbol, or deselects one that its identifiers contradict. A cancel with the right
     * symbol must work even if the identifiers have changed since its order's entry.
     *
     * @param comparesIsinAlone whether an ISIN is another instrument's even if the request's currency or MIC is not
     */
    void applyIdentifiers(Request request, boolean comparesIsinAlone) {
        Instrument instrument = request.instrument;
        if (instrument == null) {
            int index = request.symbol.equals(NO_SYMBOL) ? findOnlyIndex(request.identifiers) : 0;
            request.hasAmbiguousIsin = index < 0;
            if (index > 0) {
                selectInstrument(request, index);
            }
            return;
        }
        IdentifierCodes codes = getCodes(instrument.index());
        if (request.type != RequestType.CANCEL
                && (codes.contradicts(request.identifiers)
                        || (!codes.hasIsin()
                                && (comparesIsinAlone
                                        ? isListedIsin(request.identifiers)
                                        : findOnlyIndex(request.identifiers) != 0)))) {
            request.instrument = null;
            request.hasInstrumentMismatch = true;
        }
    }

    /** A mass request for all symbols cannot honour identifiers that only some instruments have. */
    void checkScopeOfAllSymbols(Request request) {
        if (request.symbol.isEmpty()
                && (request.type == RequestType.MASS_CANCEL || request.type == RequestType.MASS_STATUS)) {
            request.hasInstrumentMismatch = request.identifiers.hasIsin()
                    || getCodesOfMarkets().stream().anyMatch(request.identifiers::contradicts);
        }
    }

    void selectIfMatching(Request request, int index) {
        if (matchesIsin(index, request.identifiers)) {
            selectInstrument(request, index);
        }
    }

    private void selectInstrument(Request request, int index) {
        Instrument instrument = symbols.getInstrument(index);
        request.instrument = instrument;
        request.symbol.copyText(instrument.symbol());
    }

    private boolean matchesIsin(int index, IdentifierCodes requested) {
        IdentifierCodes codes = getCodes(index);
        return codes.hasIsin() && codes.hasSameIsin(requested) && !codes.contradicts(requested);
    }

    private List<IdentifierCodes> getCodesOfMarkets() {
        if (codesOfMarkets == null) {
            Long2ObjectHashMap<IdentifierCodes> codesByMarket = new Long2ObjectHashMap<>();
            codesByIndex.forEachInt((index, codes) -> {
                // A delisted instrument has no order, and brokers cannot list it.
                if (!symbols.getInstrument(index).isDelisted()) {
                    codesByMarket.put(codes.getMarketKey(), codes);
                }
            });
            codesOfMarkets = new ArrayList<>(codesByMarket.values());
        }
        return codesOfMarkets;
    }

    private boolean isListedIsin(IdentifierCodes requested) {
        IntArrayList candidates = indexesByIsinHash.get(requested.getIsinHash());
        for (int position = 0; candidates != null && position < candidates.size(); position++) {
            int index = candidates.getInt(position);
            if (getCodes(index).hasIsin() && getCodes(index).hasSameIsin(requested) && !symbols.isSuperseded(index)) {
                return true;
            }
        }
        return false;
    }

    private IdentifierCodes getCodes(int index) {
        return Objects.requireNonNull(codesByIndex.get(index));
    }

    /** Returns the instrument with the ISIN of {@code requested} that it does not contradict, 0 for none, or -1 for several. */
    private int findOnlyIndex(IdentifierCodes requested) {
        IntArrayList candidates = indexesByIsinHash.get(requested.getIsinHash());
        int result = 0;
        for (int position = 0; candidates != null && position < candidates.size(); position++) {
            int index = candidates.getInt(position);
            if (matchesIsin(index, requested) && !symbols.isSuperseded(index)) {
                result = result == 0 ? index : -1;
            }
        }
        return result;
    }
}
