package io.holdfast.benchmarks.aeron;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;

/** Returns each committed message to its sender. It has no state, so the other callbacks have nothing to do. */
final class EchoService implements ClusteredService {
    private IdleStrategy idleStrategy = AeronTuning.createIdleStrategy();

    @Override
    public void onStart(Cluster cluster, Image snapshotImage) {
        idleStrategy = cluster.idleStrategy();
    }

    @Override
    public void onSessionMessage(
            ClientSession session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        idleStrategy.reset();
        while (isRetryable(session.offer(buffer, offset, length))) {
            idleStrategy.idle();
        }
    }

    private static boolean isRetryable(long offerResult) {
        return offerResult == Publication.BACK_PRESSURED || offerResult == Publication.ADMIN_ACTION;
    }

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason closeReason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onTakeSnapshot(ExclusivePublication snapshotPublication) {}

    @Override
    public void onRoleChange(Cluster.Role newRole) {}

    @Override
    public void onTerminate(Cluster cluster) {}
}
