package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CheckDefinitionsDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefinitionCheckEncoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers CheckDefinitions, the dry run of a change set, from the leader's state. */
final class DefinitionChecks {
    private DefinitionChecks() {}

    static void sendChecks(Link link, CheckDefinitionsDecoder request, Engine engine, Replica replica) {
        if (!replica.isLeader() || !engine.isVersionServed()) {
            OperatorReplies.sendResult(link, request.commandId(), CommandOutcome.NOT_LEADER);
            return;
        }
        DirectBuffer rows = new UnsafeBuffer();
        request.wrapRows(rows);
        UnsafeBuffer item = new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + DefinitionCheckEncoder.BLOCK_LENGTH]);
        DefinitionCheckEncoder check =
                new DefinitionCheckEncoder().wrapAndApplyHeader(item, 0, new MessageHeaderEncoder());
        ExpandableArrayBuffer items = new ExpandableArrayBuffer();
        int length = 0;
        for (DefinitionConflict conflict : engine.getVenue().checkDefinitions(rows, request.addedInstrumentCount())) {
            check.conflict(conflict);
            length = Messages.putItem(items, length, item, 0, item.capacity());
        }
        OperatorReplies.sendPage(link, request.commandId(), 0, items, length);
    }
}
