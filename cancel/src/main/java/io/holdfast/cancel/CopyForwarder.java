package io.holdfast.cancel;

import io.holdfast.protocol.sbe.CommitHeldCopiesEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldCopiesCommittedDecoder;
import io.holdfast.protocol.sbe.HeldCopiesDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Decides the fate of one gateway's copies: dropped once that gateway has committed them, else sent to the leader. */
final class CopyForwarder {
    /** Three progress intervals. Until then the gateway's own submissions spare the leader one copy from every node. */
    private static final long PROGRESS_TIMEOUT_NS = 150_000_000L;

    private static final long REPLY_TIMEOUT_NS = 100_000_000L;
    private static final long RETRY_DELAY_NS = 5_000_000L;

    final CopySpool spool;
    private final DeferredCopies deferredCopies;

    private final CommitHeldCopiesEncoder encoder = new CommitHeldCopiesEncoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private long forwardId;
    private long nextForwardNs;
    private long deferredUntilNs;
    private long expeditedUntilNs;
    private long incarnation;

    /** The spool has copies from an earlier process, of which the current one's progress says nothing. */
    private boolean hasEarlierCopies;

    private boolean isCommittedByGateway;

    /** How far the stream of the gateway's current process is committed. */
    private long committedPosition;

    CopyForwarder(CopySpool spool, int gatewayIndex, long nowNs) {
        this.spool = spool;
        deferredCopies = new DeferredCopies(spool);
        forwardId = (long) gatewayIndex << Integer.SIZE;
        nextForwardNs = nowNs;
        deferredUntilNs = nowNs;
        expeditedUntilNs = nowNs;
    }

    /** Stops leaving the copies to their gateway for a while. */
    CommitProgress expediteCopies(long nowNs) {
        expeditedUntilNs = nowNs + PROGRESS_TIMEOUT_NS;
        deferredCopies.rewindIfDue(/* isLogonWaiting= */ true, nowNs);
        CommitProgress progress = spool.getProgress();
        return new CommitProgress(
                progress.position(), progress.endPosition(), deferredCopies.getAwaitedSessionIds(nowNs));
    }

    /** Must be called before the requests of {@code copies} are added to the spool. */
    void onProgress(HeldCopiesDecoder copies, long nowNs) {
        hasEarlierCopies = !spool.isEmpty() && (hasEarlierCopies || copies.incarnation() != incarnation);
        incarnation = copies.incarnation();
        committedPosition = copies.committedPosition();
        isCommittedByGateway = !hasEarlierCopies && copies.committedPosition() >= copies.endPosition();
        if (!hasEarlierCopies && copies.hasLeader() == Flag.TRUE) {
            deferredUntilNs = nowNs + PROGRESS_TIMEOUT_NS;
        }
    }

    void onCommitted(HeldCopiesCommittedDecoder reply, long nowNs) {
        ByteBuffer head = spool.findHead();
        if (head != null && reply.forwardId() == forwardId) {
            int byteCount = Math.clamp(reply.byteCount(), 0, head.remaining());
            head.position(head.position() + byteCount);
            if (byteCount > 0) {
                byte[] bitmap = new byte[reply.deferredSessionIdsLength()];
                reply.getDeferredSessionIds(bitmap, 0, bitmap.length);
                deferredCopies.onHeadConsumed(BitSet.valueOf(bitmap), nowNs);
            }
            forwardId++;
            nextForwardNs = byteCount > 0 ? nowNs : nowNs + RETRY_DELAY_NS;
        }
    }

    /** {@code buffer} is scratch space. */
    void doWork(LeaderChannel leader, MutableDirectBuffer buffer, long nowNs) {
        if (isCommittedByGateway) {
            spool.dropCopies();
            forwardId++;
        } else if (!hasEarlierCopies && spool.skipCommittedCopies(committedPosition)) {
            forwardId++;
        }
        deferredCopies.rewindIfDue(/* isLogonWaiting= */ false, nowNs);
        spool.doWork(nowNs);
        if (!leader.hasLeader()) {
            deferredUntilNs = nowNs + PROGRESS_TIMEOUT_NS;
        }
        ByteBuffer head = spool.findHead();
        boolean isDeferred = nowNs - deferredUntilNs < 0 && nowNs - expeditedUntilNs >= 0;
        if (head != null && nowNs - nextForwardNs >= 0 && !isDeferred && leader.hasLeader()) {
            nextForwardNs = nowNs + REPLY_TIMEOUT_NS;
            encoder.wrapAndApplyHeader(buffer, 0, headerEncoder)
                    .forwardId(forwardId)
                    .previousPassAgeNs(deferredCopies.getPreviousPassAgeNs(nowNs))
                    .ageNs(spool.getAgeNs(nowNs))
                    .putRequests(new UnsafeBuffer(head), head.position(), head.remaining());
            leader.sendToLeader(buffer, encoder.limit());
        }
    }
}
