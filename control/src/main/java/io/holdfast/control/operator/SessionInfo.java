package io.holdfast.control.operator;

import io.holdfast.config.SessionDefinition;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.SessionInfoDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The committed state of one FIX session.
 *
 * @param owner the gateway of the latest Logon, or null before the first
 * @param isLoggedOn whether its last connection has no recorded end
 * @param isServed whether it is logged on at a gateway that is not lost
 * @param backlogCount how many reports are not known to have been written to the broker's socket
 */
public record SessionInfo(
        int sessionId,
        SessionDefinition definition,
        @Nullable NodeId owner,
        boolean isLoggedOn,
        boolean isServed,
        long nextInboundSeqNum,
        long nextOutboundSeqNum,
        long lastReportIndex,
        long backlogCount) {
    static SessionInfo decodeMessage(DirectBuffer buffer) {
        SessionInfoDecoder decoder = new SessionInfoDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
        DirectBuffer definition = new UnsafeBuffer();
        decoder.wrapDefinition(definition);
        return new SessionInfo(
                decoder.sessionId(),
                SessionDefinition.decodeMessage(definition, 0),
                decoder.ownerClientId() < 0 ? null : NodeId.ofGateway(decoder.ownerClientId()),
                decoder.loggedOn() == Flag.TRUE,
                decoder.loggedOn() == Flag.TRUE && decoder.ownerLost() != Flag.TRUE,
                decoder.nextInboundSeqNum(),
                decoder.nextOutboundSeqNum(),
                decoder.lastReportIndex(),
                decoder.lastReportIndex() - decoder.deliveredReportIndex());
    }
}
