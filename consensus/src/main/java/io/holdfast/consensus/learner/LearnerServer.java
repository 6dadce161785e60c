package io.holdfast.consensus.learner;

import io.holdfast.consensus.repair.RepairServer;
import io.holdfast.consensus.sbe.ChunkRequestDecoder;
import io.holdfast.consensus.sbe.LearnerProbeDecoder;
import io.holdfast.consensus.sbe.LearnerSubscriptionDecoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.consensus.sbe.RepairRequestDecoder;
import io.holdfast.consensus.sbe.SnapshotRequestDecoder;
import io.holdfast.consensus.snapshot.SnapshotManager;
import io.holdfast.consensus.snapshot.SnapshotServer;
import io.holdfast.consensus.storage.Entries;
import io.holdfast.consensus.storage.EntryRange;
import io.holdfast.consensus.storage.LogReader;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.consensus.wire.Inbox;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.MalformedMessageException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Serves a voter's confirmable entries, snapshots and repairs to learners. Nothing that a learner does reaches the protocol or holds
 * back the log.
 */
public final class LearnerServer implements LinkHandler {
    /** Every learner's ID is below it. */
    public static final int MAX_LEARNER_COUNT = 16;

    static final long NOT_SUBSCRIBED = -1;

    private static final int MAX_QUEUED_BYTES = 256 * 1024;

    /** Leaves the disk and the network to the commits. A learner applies entries more slowly anyway. */
    private static final long CATCH_UP_BYTES_PER_SECOND = 128 << 20;

    /** One learner's position. It outlasts the link, because its reader has buffers. */
    private static final class Cursor {
        final int learner;
        final LogReader reader;
        final IoPacer pacer;
        long sentIndex = NOT_SUBSCRIBED;
        long probeTimeNs;
        long probeReceivedNs;
        boolean isUpdateDue;

        Cursor(int learner, LogReader reader, IoPacer pacer) {
            this.pacer = pacer;
            this.learner = learner;
            this.reader = reader;
        }
    }

    private final Outbox outbox = new Outbox(MAX_LEARNER_COUNT);
    private final Inbox inbox = new Inbox();
    private final EntryRange range = new EntryRange();
    private final List<Cursor> cursors = new ArrayList<>();
    private final Environment environment;
    private final Clock clock;
    private final LogStore log;
    private final VoterView voter;
    private final SnapshotServer snapshotServer;
    private final RepairServer repairServer;
    private final int maxMessageBytes;

    public LearnerServer(
            Environment environment, LogStore log, SnapshotManager snapshots, StorageLimits limits, VoterView voter) {
        this.environment = environment;
        this.log = log;
        this.voter = voter;
        clock = environment.getClock();
        maxMessageBytes = limits.getChunkBytes();
        snapshotServer = new SnapshotServer(
                log,
                snapshots,
                outbox,
                environment.getDisk(),
                environment.createWorker("learner-snapshot"),
                limits,
                MAX_LEARNER_COUNT);
        repairServer = new RepairServer(log, snapshots, outbox);
    }

    @Override
    public void onLinkOpened(Link link) {
        int learner = link.getPeer().index();
        if (learner >= MAX_LEARNER_COUNT) {
            link.close("the ID of " + link.getPeer() + " is not below " + MAX_LEARNER_COUNT);
            return;
        }
        outbox.setLink(learner, link);
        Cursor cursor = getCursor(learner);
        cursor.sentIndex = NOT_SUBSCRIBED;
        cursor.probeTimeNs = LearnerLog.NEVER;
        cursor.isUpdateDue = true;
    }

    /** Throws {@link MalformedMessageException}. */
    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (!outbox.isCurrent(link) || !inbox.wrapMessage(buffer, offset, length)) {
            return true;
        }
        int learner = link.getPeer().index();
        DirectBuffer message = inbox.getMessage();
        MessageHeaderDecoder header = inbox.getHeader();
        switch (header.templateId()) {
            case LearnerSubscriptionDecoder.TEMPLATE_ID ->
                getCursor(learner).sentIndex = new LearnerSubscriptionDecoder()
                        .wrapAndApplyHeader(message, 0, header)
                        .previousIndex();
            case LearnerProbeDecoder.TEMPLATE_ID -> {
                Cursor cursor = getCursor(learner);
                cursor.probeTimeNs = new LearnerProbeDecoder()
                        .wrapAndApplyHeader(message, 0, header)
                        .probeTimeNs();
                cursor.probeReceivedNs = clock.getNanoTime();
                cursor.isUpdateDue = true;
            }
            case SnapshotRequestDecoder.TEMPLATE_ID ->
                snapshotServer.onSnapshotRequest(
                        learner,
                        new SnapshotRequestDecoder().wrapAndApplyHeader(message, 0, header),
                        clock.getNanoTime());
            case ChunkRequestDecoder.TEMPLATE_ID ->
                snapshotServer.onChunkRequest(
                        learner, new ChunkRequestDecoder().wrapAndApplyHeader(message, 0, header), clock.getNanoTime());
            case RepairRequestDecoder.TEMPLATE_ID ->
                repairServer.onRequest(learner, new RepairRequestDecoder().wrapAndApplyHeader(message, 0, header));
            default -> throw new MalformedMessageException("a learner sent template " + header.templateId());
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        if (outbox.isCurrent(link)) {
            outbox.setLink(link.getPeer().index(), null);
        }
    }

    /** Sends each learner at most one message, and returns how many held entries. */
    public int doWork() {
        repairServer.doWork(/* isRepairExhausted= */ false);
        int workCount = 0;
        for (int i = 0; i < cursors.size(); i++) {
            Cursor cursor = cursors.get(i);
            if (outbox.getQueuedBytes(cursor.learner) < MAX_QUEUED_BYTES) {
                workCount += sendUpdate(cursor);
            }
        }
        return workCount;
    }

    private int sendUpdate(Cursor cursor) {
        long confirmableIndex = voter.getConfirmableIndex();
        if (confirmableIndex < log.getBaseIndex()) {
            return 0;
        }
        int length = 0;
        long lastIndex = cursor.sentIndex;
        if (lastIndex >= log.getBaseIndex()
                && lastIndex < confirmableIndex
                && cursor.pacer.isDue(clock.getNanoTime())
                && cursor.reader.read(lastIndex + 1, maxMessageBytes, range)) {
            for (; lastIndex < Math.min(range.getLastIndex(), confirmableIndex); lastIndex++) {
                length += Entries.getEncodedLength(range.getBuffer(), range.getOffset() + length);
            }
        } else if (!cursor.isUpdateDue) {
            return 0;
        }
        cursor.isUpdateDue = false;
        outbox.startLearnerUpdate()
                .confirmableIndex(confirmableIndex)
                .confirmableTerm(log.getEntryTerm(confirmableIndex))
                .leaderConfirmableIndex(voter.getLeaderConfirmableIndex())
                .baseIndex(log.getBaseIndex())
                .probeTimeNs(computeLearnerAsOfNs(cursor))
                .previousTerm(length == 0 ? 0 : log.getEntryTerm(cursor.sentIndex))
                .rank((short) voter.getSourceRank());
        if (!outbox.sendLearnerUpdate(cursor.learner, range.getBuffer(), range.getOffset(), length) || length == 0) {
            return 0;
        }
        cursor.sentIndex = lastIndex;
        if (lastIndex < confirmableIndex) {
            cursor.pacer.onTransferred(length, clock.getNanoTime());
        }
        return 1;
    }

    /** Converts {@link VoterView#getLeaderConfirmableAsOfNs} to the learner's clock. The probe's transit makes it too early. */
    private long computeLearnerAsOfNs(Cursor cursor) {
        long asOfNs = Math.min(voter.getLeaderConfirmableAsOfNs(), cursor.probeReceivedNs);
        if (asOfNs == LearnerLog.NEVER || cursor.probeTimeNs == LearnerLog.NEVER) {
            return LearnerLog.NEVER;
        }
        return cursor.probeTimeNs - (cursor.probeReceivedNs - asOfNs);
    }

    private Cursor getCursor(int learner) {
        return cursors.stream()
                .filter(cursor -> cursor.learner == learner)
                .findFirst()
                .orElseGet(() -> {
                    cursors.add(new Cursor(
                            learner, log.createReader(1), new IoPacer(environment, CATCH_UP_BYTES_PER_SECOND)));
                    return cursors.getLast();
                });
    }
}
