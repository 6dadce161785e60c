package io.holdfast.config;

import io.holdfast.protocol.AuctionTimes;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;

/**
 * An instrument as a matcher lists it.
 *
 * @param activeReferencePrice the reference price in force; empty if there is none, or if the matcher's release does not tell
 * @param isReferencePriceCarriedOver whether that price was set before the last close
 * @param auctionEndTimeNs unless {@code auctionKind} is NONE, a log time or one of {@link AuctionTimes}
 */
public record ListedInstrument(
        InstrumentDefinition definition,
        OptionalLong activeReferencePrice,
        boolean isReferencePriceCarriedOver,
        long staticReferencePrice,
        AuctionKind auctionKind,
        long auctionEndTimeNs) {

    /** Reads the DefineInstrument whose header is at {@code offset}. */
    public static ListedInstrument decodeMessage(DirectBuffer buffer, int offset) {
        DefineInstrumentDecoder decoder =
                new DefineInstrumentDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        long activePrice = decoder.activeReferencePrice();
        return new ListedInstrument(
                InstrumentDefinition.decodeMessage(buffer, offset),
                activePrice > 0 ? OptionalLong.of(activePrice) : OptionalLong.empty(),
                decoder.isReferencePriceCarriedOver() == Flag.TRUE,
                Math.max(0, decoder.staticReferencePrice()),
                decoder.auctionKind() == AuctionKind.NULL_VAL ? AuctionKind.NONE : decoder.auctionKind(),
                decoder.auctionEndTimeNs());
    }

    /** Tells whether trades have moved the band away from a reference price that {@code row} repeats. */
    public boolean hasMovedFrom(InstrumentDefinition row) {
        long price = row.band().referencePrice();
        return price != 0 && price == definition.band().referencePrice() && activeReferencePrice.orElse(price) != price;
    }

    /** Tells whether an operator has ended the auction, whose uncross is yet to come. */
    public boolean awaitsUncross() {
        return auctionEndTimeNs == AuctionTimes.IMMEDIATELY && !definition.halted();
    }
}
