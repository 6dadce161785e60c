package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OperatorCommandDecoder;
import io.holdfast.protocol.sbe.OperatorCommandEncoder;
import io.holdfast.protocol.sbe.SetGatewayMembershipDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The operator commands that are in the log and not yet answered. */
final class PendingCommands {
    private static final int MAX_PENDING_COUNT = 1024;

    /** Bounds the commands in one entry, which every replica applies in one step. */
    private static final int MAX_COMMANDS_PER_ENTRY = 16;

    private record PendingCommand(Link link, long operatorCommandId, long term, boolean needsWitness) {}

    private record Result(PendingCommand command, CommandOutcome outcome, long affectedCount, long logIndex) {}

    private final Map<Long, PendingCommand> commandsById = new LinkedHashMap<>();
    private final OperatorCommandEncoder encoder = new OperatorCommandEncoder();
    private final Deque<Result> results = new ArrayDeque<>();
    private final LogProxy log;
    private final Proposer proposer;
    private long nextCommandId;
    private long entryNumber;
    private int entryCommandCount;

    /** Operators choose their IDs independently, so the log gets other ones, from a random {@code firstCommandId}. */
    PendingCommands(LogProxy log, Proposer proposer, long firstCommandId) {
        this.log = log;
        this.proposer = proposer;
        nextCommandId = firstCommandId;
    }

    /** Appends {@code request} with the name of the link's operator. Returns false on back pressure. */
    boolean submitCommand(Link link, OperatorCommandDecoder request, long term) {
        if (entryNumber != proposer.getGatheredEntryNumber()) {
            entryNumber = proposer.getGatheredEntryNumber();
            entryCommandCount = 0;
        }
        DirectBuffer payload = new UnsafeBuffer();
        request.wrapPayload(payload);
        ExpandableArrayBuffer command = new ExpandableArrayBuffer();
        encoder.wrapAndApplyHeader(command, 0, new MessageHeaderEncoder())
                .commandId(nextCommandId)
                .operatorName(link.getPeerCredential().name())
                .expectedRevision(request.expectedRevision())
                .nextRevision(request.nextRevision())
                .requestId(request.requestId())
                .putPayload(payload, 0, payload.capacity());
        if (commandsById.size() + results.size() == MAX_PENDING_COUNT
                || entryCommandCount == MAX_COMMANDS_PER_ENTRY
                || !proposer.appendCommand(command, 0, encoder.limit())) {
            return false;
        }
        entryCommandCount++;
        commandsById.put(
                nextCommandId++, new PendingCommand(link, request.commandId(), term, !isGatewayAddition(payload)));
        return true;
    }

    void onCommandApplied(long commandId, CommandOutcome outcome, long affectedCount) {
        PendingCommand command = commandsById.remove(commandId);
        if (command == null) {
            return;
        }
        if (command.needsWitness()) {
            results.add(new Result(
                    command, outcome, affectedCount, outcome == CommandOutcome.OK ? log.getCommitIndex() : 0));
        } else {
            // The earlier results may wait for the gateway that this command adds.
            results.addFirst(new Result(command, outcome, affectedCount, /* logIndex= */ 0));
        }
    }

    /** Sends the results in order. That of a change waits until the log allows it to be confirmed. */
    void sendResults() {
        while (!results.isEmpty() && log.isConfirmable(results.element().logIndex())) {
            Result result = results.remove();
            OperatorReplies.sendResult(
                    result.command().link(),
                    result.command().operatorCommandId(),
                    result.outcome(),
                    result.affectedCount());
        }
    }

    /** A command of an earlier term than an applied entry's can never commit, so a retry cannot repeat it. */
    void onEntryApplied(long term) {
        while (!commandsById.isEmpty()) {
            Map.Entry<Long, PendingCommand> oldest =
                    commandsById.entrySet().iterator().next();
            if (oldest.getValue().term() >= term) {
                return;
            }
            onCommandApplied(oldest.getKey(), CommandOutcome.NOT_LEADER, 0);
        }
    }

    /** Closes the links of the commands whose outcome this node can no longer learn. */
    void abandonCommands(String reason) {
        for (PendingCommand command : commandsById.values()) {
            command.link().close(reason);
        }
        commandsById.clear();
    }

    /**
     * A bare majority without a gateway can confirm nothing until one is added. The loss of that entry does no harm, because
     * cluster.toml and the gateway itself announce the addition too.
     */
    private static boolean isGatewayAddition(DirectBuffer payload) {
        return Messages.getTemplateId(payload, 0) == SetGatewayMembershipDecoder.TEMPLATE_ID
                && new SetGatewayMembershipDecoder()
                                .wrapAndApplyHeader(payload, 0, new MessageHeaderDecoder())
                                .retiredRaw()
                        != Flag.TRUE.value();
    }
}
