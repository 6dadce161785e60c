package io.holdfast.consensus.repair;

import io.holdfast.consensus.sbe.RepairRequestDecoder;
import io.holdfast.consensus.snapshot.SnapshotManager;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.RepairReader;
import io.holdfast.consensus.wire.Outbox;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Answers the members' requests for entries in turn, in any role, and also while this replica awaits a repair itself. */
public final class RepairServer {
    private record Request(int member, long requestId, long firstIndex, long lastIndex, long term) {}

    private final LogStore log;
    private final SnapshotManager snapshots;
    private final Outbox outbox;
    private final RepairReader reader;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private @Nullable Request current;

    public RepairServer(LogStore log, SnapshotManager snapshots, Outbox outbox) {
        this.log = log;
        this.snapshots = snapshots;
        this.outbox = outbox;
        reader = log.createRepairReader();
    }

    public void onRequest(int member, RepairRequestDecoder request) {
        requests.removeIf(queued -> queued.member() == member);
        requests.add(
                new Request(member, request.requestId(), request.firstIndex(), request.lastIndex(), request.term()));
    }

    /** {@code isRepairExhausted} tells whether no peer has what this replica lacks itself. */
    public void doWork(boolean isRepairExhausted) {
        while (current != null || !requests.isEmpty()) {
            if (current == null) {
                current = requests.remove();
                reader.startRead(current.firstIndex(), current.lastIndex(), current.term());
            }
            if (!reader.continueRead()) {
                return;
            }
            RepairResult result =
                    reader.getLength() > 0 ? RepairResult.ENTRIES : explainAbsence(current, isRepairExhausted);
            outbox.sendRepairResponse(
                    current.member(),
                    current.requestId(),
                    result.code,
                    reader.getPreviousTerm(),
                    reader.getEntries(),
                    reader.getLength());
            current = null;
        }
    }

    /** DAMAGED can stop the other member, so it is the answer only if no load, replay or repair here can change it. */
    private RepairResult explainAbsence(Request request, boolean isRepairExhausted) {
        if (snapshots.hasApplied(request.lastIndex())) {
            return RepairResult.APPLIED;
        }
        if (request.lastIndex() >= log.getBaseIndex() && !log.hasEntry(request.lastIndex(), request.term())) {
            return RepairResult.ABSENT;
        }
        boolean needsOnlyState = request.firstIndex() > request.lastIndex();
        boolean mayApply = snapshots.getDamage() == null
                && (needsOnlyState || request.lastIndex() <= log.getSnapshot().index());
        boolean mayRepair = log.getGap() != null
                && !isRepairExhausted
                && (needsOnlyState || request.lastIndex() < log.getBaseIndex());
        return snapshots.isLoading() || mayApply || mayRepair ? RepairResult.UNKNOWN : RepairResult.DAMAGED;
    }
}
