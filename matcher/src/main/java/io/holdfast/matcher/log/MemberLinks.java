package io.holdfast.matcher.log;

import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.nio.ByteOrder;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** Splits the traffic between replicas: the log's schema stays on this loop, and the rest goes to the engine's services. */
public record MemberLinks(Supplier<LinkHandler> log, LinkHandler services) implements LinkHandler {
    @Override
    public void onLinkOpened(Link link) {
        services.onLinkOpened(link);
        log.get().onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (length < Messages.HEADER_LENGTH
                || buffer.getChar(offset + MessageHeaderDecoder.schemaIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN)
                        != MessageHeaderDecoder.SCHEMA_ID) {
            return log.get().onMessage(link, buffer, offset, length);
        }
        // Every service repeats its messages, so one that a stalled engine has no room for must not block the log's.
        services.onMessage(link, buffer, offset, length);
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        services.onLinkClosed(link, reason);
        log.get().onLinkClosed(link, reason);
    }
}
