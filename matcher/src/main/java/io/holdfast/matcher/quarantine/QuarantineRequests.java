package io.holdfast.matcher.quarantine;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.matcher.replica.MessageChecker;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.QuarantineDecoder;
import io.holdfast.protocol.sbe.QueryQuarantineDecoder;
import org.agrona.DirectBuffer;

/** Answers an operator's QueryQuarantine and Quarantine, and passes every other request to {@code service}. */
public record QuarantineRequests(QuarantineGuard guard, LinkHandler service) implements LinkHandler {
    @Override
    public void onLinkOpened(Link link) {
        service.onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId != QueryQuarantineDecoder.TEMPLATE_ID && templateId != QuarantineDecoder.TEMPLATE_ID) {
            return service.onMessage(link, buffer, offset, length);
        }
        new MessageChecker()
                .allowMessage(QueryQuarantineDecoder.class)
                .allowMessage(QuarantineDecoder.class)
                .checkMessage(buffer, offset, length);
        long commandId = buffer.getLong(offset + Messages.HEADER_LENGTH);
        if (templateId == QueryQuarantineDecoder.TEMPLATE_ID) {
            OperatorReplies.sendItem(link, commandId, guard.createReport().encodeMessage());
        } else {
            OperatorReplies.sendResult(
                    link, commandId, guard.applyCommand(FailedRequest.decodeMessage(buffer, offset)));
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        service.onLinkClosed(link, reason);
    }
}
