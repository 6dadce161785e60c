package io.holdfast.control.operator;

import io.holdfast.config.FirmDefinition;
import io.holdfast.protocol.sbe.FirmInfoDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** The committed state of one firm. {@code openNotional} is in whole currency units, and 0 for a firm without a limit. */
public record FirmInfo(FirmDefinition definition, boolean isBlocked, long openNotional) {
    static FirmInfo decodeMessage(DirectBuffer message) {
        FirmInfoDecoder decoder = new FirmInfoDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        return new FirmInfo(
                new FirmDefinition(decoder.firm(), decoder.maxOpenNotional()),
                decoder.blocked() == Flag.TRUE,
                decoder.openNotional());
    }
}
