package io.holdfast.config;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.DefineFirmEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.MutableDirectBuffer;

/** A row of firms.csv. The limits are in whole currency units, and 0 means none. */
public record FirmDefinition(String firm, long maxOpenNotional, long maxExecutedNotional) {
    /** Creates a firm without a limit on executed notional. */
    public FirmDefinition(String firm, long maxOpenNotional) {
        this(firm, maxOpenNotional, 0);
    }

    /** Writes a DefineFirm, and returns its length, header included. */
    public int encodeCommand(MutableDirectBuffer buffer, int offset) {
        return Messages.HEADER_LENGTH
                + new DefineFirmEncoder()
                        .wrapAndApplyHeader(buffer, offset, new MessageHeaderEncoder())
                        .maxOpenNotional(maxOpenNotional)
                        .maxExecutedNotional(maxExecutedNotional)
                        .firm(firm)
                        .encodedLength();
    }
}
