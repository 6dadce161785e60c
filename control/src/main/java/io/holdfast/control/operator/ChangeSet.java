package io.holdfast.control.operator;

import io.holdfast.control.CommandException;
import io.holdfast.engine.StagedDefinitions;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefinitionCheckDecoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends rows to the cluster, which applies all of them or none. */
final class ChangeSet {
    /** Holds the longest row, and leaves room for the headers within the 4 KiB that a matcher accepts from an operator. */
    private static final int MAX_CHUNK_LENGTH = Messages.LENGTH_PREFIX_SIZE + Messages.MAX_ROW_LENGTH;

    /** Consecutive rows that fit one message. {@code addedInstrumentCount} counts those of the earlier chunks. */
    private record Chunk(int firstRowIndex, int addedInstrumentCount, DirectBuffer items) {}

    private final List<Chunk> chunks = new ArrayList<>();
    private final List<RowChange> rows;

    ChangeSet(List<RowChange> rows) {
        this.rows = rows;
        if (rows.stream().mapToLong(ChangeSet::getItemLength).sum() > StagedDefinitions.MAX_LENGTH) {
            throw new CommandException(
                    CommandException.INVALID_INPUT,
                    "the " + rows.size() + " changed rows exceed " + StagedDefinitions.MAX_LENGTH
                            + " bytes; apply them in parts");
        }
        int addedInstrumentCount = 0;
        for (int rowIndex = 0; rowIndex < rows.size() || chunks.isEmpty(); ) {
            UnsafeBuffer items = new UnsafeBuffer(new byte[MAX_CHUNK_LENGTH]);
            chunks.add(new Chunk(rowIndex, addedInstrumentCount, items));
            int length = 0;
            while (rowIndex < rows.size() && length + getItemLength(rows.get(rowIndex)) <= MAX_CHUNK_LENGTH) {
                RowChange row = rows.get(rowIndex++);
                length = Messages.putItem(
                        items, length, row.command(), 0, row.command().capacity());
                addedInstrumentCount += row.addsInstrument() ? 1 : 0;
            }
            items.wrap(items.byteArray(), 0, length);
        }
    }

    /** Describes each row that the leader would refuse now. */
    List<String> findConflicts(OperatorClient client) {
        return rows.isEmpty() ? List.of() : client.callWithLeader(leader -> checkRows(client, leader.node()));
    }

    /**
     * Returns OK, CONFLICT, STALE_REVISION, or NOT_FOUND if another change set has replaced this one. The repeat of an
     * attempt whose reply was lost gets that attempt's outcome.
     */
    CommandOutcome commitRows(OperatorClient client, DefinitionRevision revision) {
        long requestId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        return client.callWithLeader(leader -> stageAndCommitRows(client, leader.node(), revision, requestId));
    }

    private List<String> checkRows(OperatorClient client, NodeId leader) {
        List<String> conflicts = new ArrayList<>();
        for (Chunk chunk : chunks) {
            List<DirectBuffer> checks = client.streamItems(
                            leader, _ -> Requests.createCheckDefinitions(chunk.addedInstrumentCount(), chunk.items()))
                    .toList();
            for (int index = 0; index < checks.size(); index++) {
                DefinitionConflict conflict = new DefinitionCheckDecoder()
                        .wrapAndApplyHeader(checks.get(index), 0, new MessageHeaderDecoder())
                        .conflict();
                if (conflict != DefinitionConflict.NONE) {
                    conflicts.add(rows.get(chunk.firstRowIndex() + index).describeConflict(conflict));
                }
            }
        }
        return conflicts;
    }

    /** The commit's outcome is enough, because it is NOT_FOUND unless every row was staged. */
    private CommandOutcome stageAndCommitRows(
            OperatorClient client, NodeId leader, DefinitionRevision revision, long requestId) {
        long changeSetId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        List<Requests.NodeRequest> commands = new ArrayList<>();
        chunks.forEach(chunk -> commands.add(Requests.createOperatorCommand(
                Requests.encodeStageDefinitions(changeSetId, chunk.firstRowIndex(), chunk.items()))));
        commands.add(Requests.createOperatorCommand(
                Requests.encodeCommitDefinitions(changeSetId, rows.size()), revision, requestId));
        List<CommandOutcome> outcomes = client.commitRequests(leader, commands);
        if (outcomes.contains(CommandOutcome.NOT_LEADER)) {
            throw new UnservedRequestException("the leader changed");
        }
        return outcomes.getLast();
    }

    private static int getItemLength(RowChange row) {
        return Messages.LENGTH_PREFIX_SIZE + row.command().capacity();
    }
}
