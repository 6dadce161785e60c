package io.holdfast.config;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TickTable;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** One instrument: a row of instruments.csv. Prices are in units of 1e-8. */
public record InstrumentDefinition(
        String symbol,
        long tickSize,
        long lotSize,
        long minPrice,
        long maxPrice,
        long maxQuantity,
        boolean halted,
        PriceBand band,
        InstrumentIdentifiers identifiers,
        TickTable tickTable,
        boolean delisted) {
    public static final long DEFAULT_MAX_PRICE = 1_000_000 * Messages.PRICE_SCALE;
    public static final long DEFAULT_MAX_QUANTITY = 1_000_000;

    /** Upper bound on an encoded DefineInstrument. */
    public static final int MAX_ENCODED_LENGTH = 1024;

    /** A delisted instrument is also halted. */
    public InstrumentDefinition {
        halted |= delisted;
    }

    /** Creates a trading instrument whose lowest price is one tick. */
    public InstrumentDefinition(String symbol, long tickSize, long lotSize) {
        this(symbol, tickSize, lotSize, tickSize, DEFAULT_MAX_PRICE, DEFAULT_MAX_QUANTITY, false, PriceBand.NONE);
    }

    /** Creates an instrument without identifiers or a tick table. */
    public InstrumentDefinition(
            String symbol,
            long tickSize,
            long lotSize,
            long minPrice,
            long maxPrice,
            long maxQuantity,
            boolean halted,
            PriceBand band) {
        this(
                symbol,
                tickSize,
                lotSize,
                minPrice,
                maxPrice,
                maxQuantity,
                halted,
                band,
                InstrumentIdentifiers.NONE,
                TickTable.NONE,
                false);
    }

    /** Reads the DefineInstrument whose header is at {@code offset}. */
    public static InstrumentDefinition decodeMessage(DirectBuffer buffer, int offset) {
        DefineInstrumentDecoder decoder =
                new DefineInstrumentDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        return new InstrumentDefinition(
                decoder.symbol(),
                decoder.tickSize(),
                decoder.lotSize(),
                decoder.minPrice(),
                decoder.maxPrice(),
                decoder.maxQuantity(),
                decoder.halted() == Flag.TRUE,
                new PriceBand(
                        Math.max(0, decoder.bandBasisPoints()),
                        Math.max(0, decoder.referencePrice()),
                        Math.max(0, decoder.staticBandBasisPoints()),
                        Math.max(0, decoder.volatilityAuctionS())),
                InstrumentIdentifiers.decodeFields(decoder),
                TickTable.decodeField(decoder),
                decoder.delisted() == Flag.TRUE);
    }

    /** Writes a DefineInstrument with the fingerprint of this row, and returns its length, header included. */
    public int encodeFileRow(MutableDirectBuffer buffer, int offset) {
        int length = encodeCommand(buffer, offset);
        new DefineInstrumentEncoder()
                .wrap(buffer, offset + Messages.HEADER_LENGTH)
                .fileFingerprint(Fingerprints.computeFingerprint(buffer, offset, length));
        return length;
    }

    /** Writes a DefineInstrument without a fingerprint, which always applies, and returns its length, header included. */
    public int encodeCommand(MutableDirectBuffer buffer, int offset) {
        return encodeMessage(buffer, offset, Flag.FALSE, Flag.FALSE, "");
    }

    /** Writes a command that centres the band on its reference price even if that equals the committed one. */
    public int encodeReferencePriceReset(MutableDirectBuffer buffer, int offset) {
        return encodeMessage(buffer, offset, Flag.TRUE, Flag.FALSE, "");
    }

    /** Writes a command that first cancels the instrument's open orders. */
    public int encodeAdjustment(MutableDirectBuffer buffer, int offset, boolean resetsReferencePrice, String reason) {
        return encodeMessage(buffer, offset, Messages.toFlag(resetsReferencePrice), Flag.TRUE, reason);
    }

    private int encodeMessage(
            MutableDirectBuffer buffer, int offset, Flag resetsReferencePrice, Flag cancelsOrders, String reason) {
        DefineInstrumentEncoder encoder = new DefineInstrumentEncoder()
                .wrapAndApplyHeader(buffer, offset, new MessageHeaderEncoder())
                .fileFingerprint(0)
                .tickSize(tickSize)
                .lotSize(lotSize)
                .minPrice(minPrice)
                .maxPrice(maxPrice)
                .maxQuantity(maxQuantity)
                .halted(Messages.toFlag(halted))
                .bandBasisPoints(band.basisPoints())
                .referencePrice(band.referencePrice())
                .resetsReferencePrice(resetsReferencePrice)
                .activeReferencePrice(0)
                .staticBandBasisPoints(band.staticBasisPoints())
                .volatilityAuctionS(band.volatilityAuctionSeconds())
                .staticReferencePrice(0)
                .isReferencePriceCarriedOver(Flag.FALSE)
                .auctionKind(AuctionKind.NONE)
                .auctionEndTimeNs(0)
                .cancelsOrders(cancelsOrders)
                .delisted(Messages.toFlag(delisted))
                .symbol(symbol);
        tickTable.encodeField(encoder).reason(reason);
        identifiers.encodeFields(encoder);
        return Messages.HEADER_LENGTH + encoder.encodedLength();
    }

    public InstrumentDefinition withSymbol(String newSymbol) {
        return copyWith(newSymbol, halted, band, identifiers);
    }

    public InstrumentDefinition withHalted(boolean newHalted) {
        return copyWith(symbol, newHalted, band, identifiers);
    }

    public InstrumentDefinition withBand(PriceBand newBand) {
        return copyWith(symbol, halted, newBand, identifiers);
    }

    public InstrumentDefinition withIdentifiers(InstrumentIdentifiers newIdentifiers) {
        return copyWith(symbol, halted, band, newIdentifiers);
    }

    /** Returns the lowest cluster version that keeps every column. */
    public int getRequiredVersion() {
        boolean hasReferencePriceOnly = band.basisPoints() == 0 && band.referencePrice() != 0;
        return hasReferencePriceOnly
                        || delisted
                        || band.staticBasisPoints() != 0
                        || !tickTable.equals(TickTable.NONE)
                        || !identifiers.equals(InstrumentIdentifiers.NONE)
                ? ClusterVersion.V5
                : ClusterVersion.MIN_SERVED;
    }

    private InstrumentDefinition copyWith(
            String newSymbol, boolean newHalted, PriceBand newBand, InstrumentIdentifiers newIdentifiers) {
        return new InstrumentDefinition(
                newSymbol,
                tickSize,
                lotSize,
                minPrice,
                maxPrice,
                maxQuantity,
                newHalted,
                newBand,
                newIdentifiers,
                tickTable,
                delisted);
    }
}
