package io.holdfast.control.operator;

import io.holdfast.config.FirmDefinition;
import io.holdfast.protocol.sbe.FirmInfoDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** The committed state of one firm. The notionals are in whole currency units, and the open one is 0 for a firm without a limit. */
public record FirmInfo(FirmDefinition definition, boolean isBlocked, long openNotional, long executedNotional) {
    static FirmInfo decodeMessage(DirectBuffer message) {
        FirmInfoDecoder decoder = new FirmInfoDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        return new FirmInfo(
                new FirmDefinition(
                        decoder.firm(), decoder.maxOpenNotional(), Math.max(0, decoder.maxExecutedNotional())),
                decoder.blocked() == Flag.TRUE,
                decoder.openNotional(),
                Math.max(0, decoder.executedNotional()));
    }
}
