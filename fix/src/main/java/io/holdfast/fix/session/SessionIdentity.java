package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.FixVersion;
import java.nio.charset.StandardCharsets;

/** The version and CompIDs of one FIX session. */
public final class SessionIdentity {
    private final byte[] brokerCompId;
    private final byte[] venueCompId;
    private final SessionHeader outboundHeader;

    public SessionIdentity(FixVersion version, String brokerCompId, String venueCompId) {
        this.brokerCompId = brokerCompId.getBytes(StandardCharsets.ISO_8859_1);
        this.venueCompId = venueCompId.getBytes(StandardCharsets.ISO_8859_1);
        outboundHeader = new SessionHeader(version, venueCompId, brokerCompId);
    }

    public FixVersion getVersion() {
        return outboundHeader.getVersion();
    }

    public SessionHeader getOutboundHeader() {
        return outboundHeader;
    }

    public boolean matchesCompIds(FixMessage message) {
        return message.hasValue(Tags.SENDER_COMP_ID, brokerCompId)
                && message.hasValue(Tags.TARGET_COMP_ID, venueCompId);
    }
}
