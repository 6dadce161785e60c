package io.holdfast.cancel;

import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.sbe.HeldCopiesCommittedDecoder;
import io.holdfast.protocol.sbe.HeldCopiesDecoder;
import io.holdfast.protocol.sbe.HeldCopiesStoredDecoder;
import io.holdfast.protocol.sbe.HeldCopiesStoredEncoder;
import io.holdfast.protocol.sbe.HeldProgressDecoder;
import io.holdfast.protocol.sbe.HeldProgressEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QueryHeldProgressDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The copies that one node holds for the gateways. */
public final class CopyStore {
    /** Upper bound on the requests of one HeldCopies, in bytes. */
    public static final int MAX_BATCH_LENGTH = 16 * 1024;

    /**
     * A batch that its gateway has read back from the journal has this value plus its stream position as its endPosition. Earlier
     * releases send a lower value, which is still above every position.
     */
    public static final long BACKLOG_POSITION_BASE = 3L << 61;

    private static final MessageLayout QUERY_LAYOUT = new MessageLayout(QueryHeldProgressDecoder.class);
    private static final MessageLayout PROGRESS_LAYOUT = new MessageLayout(HeldProgressDecoder.class);
    private static final MessageLayout COPIES_LAYOUT = new MessageLayout(HeldCopiesDecoder.class);
    private static final MessageLayout COMMITTED_LAYOUT = new MessageLayout(HeldCopiesCommittedDecoder.class);
    private static final MessageLayout STORED_LAYOUT = new MessageLayout(HeldCopiesStoredDecoder.class);

    private final Environment environment;
    private final int gatewayCount;
    private final LeaderChannel leader;
    private final Worker worker;
    private final Int2ObjectHashMap<CopyForwarder> forwardersByGateway = new Int2ObjectHashMap<>();

    /** Those whose spool is not empty, so that a node without copies does no work. */
    private final List<CopyForwarder> activeForwarders = new ArrayList<>();

    private final ExpandableArrayBuffer message = new ExpandableArrayBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    private volatile long freeBudgetBytes = Long.MAX_VALUE;

    /** Takes over the copies that an earlier process left on the disk. */
    public CopyStore(Environment environment, int gatewayCount, LeaderChannel leader) {
        this.environment = environment;
        this.gatewayCount = gatewayCount;
        this.leader = leader;
        worker = environment.createWorker("held-copies");
        for (int gatewayIndex : CopyFile.listGatewayIndexes(environment.getDisk())) {
            activateForwarder(gatewayIndex, CopyFile::getSize);
        }
    }

    /** Sets what the node's data directory leaves of its disk budget. The copies treat that like the file system's free space. */
    public void setFreeBudgetBytes(long byteCount) {
        freeBudgetBytes = byteCount;
    }

    /** Handles a HeldCopies from the gateway at {@code link}, and answers it once its requests are durable. */
    public void onCopies(Link link, DirectBuffer buffer, int offset, int length) {
        requireLayout(COPIES_LAYOUT, buffer, offset, length);
        HeldCopiesDecoder copies = new HeldCopiesDecoder().wrapAndApplyHeader(buffer, offset, header);
        if (copies.requestsLength() > MAX_BATCH_LENGTH) {
            throw new MalformedMessageException(
                    "requests has " + copies.requestsLength() + " bytes, expected at most " + MAX_BATCH_LENGTH);
        }
        CopyForwarder forwarder = activateForwarder(link.getPeer().index(), _ -> 0);
        long nowNs = environment.getClock().getNanoTime();
        forwarder.onProgress(copies, nowNs);
        byte[] batch = new byte[copies.requestsLength()];
        if (copies.getRequests(batch, 0, batch.length) > 0) {
            long endPosition = copies.endPosition();
            long streamPosition = endPosition - (endPosition >= BACKLOG_POSITION_BASE ? BACKLOG_POSITION_BASE : 0);
            forwarder.spool.addBatch(
                    batch, nowNs - Math.max(0, copies.ageNs()), streamPosition, () -> sendStored(link, endPosition));
        }
    }

    /** Stores requests of this node's own journal. Of batches that are written together, only the last has {@code onStored} run. */
    public void addBatch(int gatewayIndex, byte[] batch, Runnable onStored) {
        long holdTimeNs = environment.getClock().getNanoTime() - CopyAgeIndex.MAX_AGE_NS;
        activateForwarder(gatewayIndex, _ -> 0)
                .spool
                .addBatch(batch, holdTimeNs, /* streamPosition= */ Long.MAX_VALUE, onStored);
    }

    /** Stops retrying the writes of {@link #addBatch}, which must not be called again. */
    public void cancelWrites(int gatewayIndex) {
        activateForwarder(gatewayIndex, _ -> 0).spool.cancelWrites();
    }

    /** Handles a HeldCopiesCommitted. */
    public void onCommitted(DirectBuffer buffer, int offset, int length) {
        requireLayout(COMMITTED_LAYOUT, buffer, offset, length);
        HeldCopiesCommittedDecoder reply = new HeldCopiesCommittedDecoder().wrapAndApplyHeader(buffer, offset, header);
        long nowNs = environment.getClock().getNanoTime();
        activeForwarders.forEach(forwarder -> forwarder.onCommitted(reply, nowNs));
    }

    /** Returns the endPosition of another store's HeldCopiesStored. */
    public static long decodeStoredPosition(DirectBuffer buffer, int offset, int length) {
        requireLayout(STORED_LAYOUT, buffer, offset, length);
        return new HeldCopiesStoredDecoder()
                .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                .endPosition();
    }

    /** Forwards the copies of a gateway without delay. */
    public CommitProgress expediteCopies(int gatewayIndex) {
        CopyForwarder forwarder = forwardersByGateway.get(gatewayIndex);
        return forwarder == null
                ? CommitProgress.ALL_COMMITTED
                : forwarder.expediteCopies(environment.getClock().getNanoTime());
    }

    /** Answers a QueryHeldProgress with what {@code getProgress} returns for its gatewayIndex. */
    public void answerQuery(
            Link link, DirectBuffer buffer, int offset, int length, IntFunction<CommitProgress> getProgress) {
        requireLayout(QUERY_LAYOUT, buffer, offset, length);
        QueryHeldProgressDecoder query = new QueryHeldProgressDecoder().wrapAndApplyHeader(buffer, offset, header);
        CommitProgress progress = getProgress.apply(query.gatewayIndex());
        if (!progress.isAllCommitted() && !leader.hasLeader()) {
            // Silence makes these requests count as unreachable.
            return;
        }
        byte[] bitmap = progress.deferredSessionIds().toByteArray();
        HeldProgressEncoder reply = new HeldProgressEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .queryId(query.queryId())
                .gatewayIndex(query.gatewayIndex())
                .progress(progress.position())
                .endProgress(progress.endPosition())
                .putDeferredSessionIds(bitmap, 0, bitmap.length);
        link.offer(message, 0, reply.limit());
    }

    public static HeldProgressDecoder decodeProgress(DirectBuffer buffer, int offset, int length) {
        requireLayout(PROGRESS_LAYOUT, buffer, offset, length);
        return new HeldProgressDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
    }

    public void doWork(long nowNs) {
        for (int index = activeForwarders.size() - 1; index >= 0; index--) {
            CopyForwarder forwarder = activeForwarders.get(index);
            forwarder.doWork(leader, message, nowNs);
            if (forwarder.spool.isEmpty()) {
                activeForwarders.remove(index);
            }
        }
    }

    private CopyForwarder activateForwarder(int gatewayIndex, ToLongFunction<CopyFile> getInitialSize) {
        CopyForwarder forwarder = forwardersByGateway.computeIfAbsent(gatewayIndex, (int index) -> {
            CopyFile file = new CopyFile(environment.getDisk(), index, () -> freeBudgetBytes);
            long nowNs = environment.getClock().getNanoTime();
            CopySpool spool = new CopySpool(file, getInitialSize.applyAsLong(file), worker, gatewayCount, nowNs);
            return new CopyForwarder(spool, index, nowNs);
        });
        if (!activeForwarders.contains(forwarder)) {
            activeForwarders.add(forwarder);
        }
        return forwarder;
    }

    private void sendStored(Link link, long endPosition) {
        HeldCopiesStoredEncoder reply =
                new HeldCopiesStoredEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
        link.offer(message, 0, reply.endPosition(endPosition).limit());
    }

    /** Throws a {@link MalformedMessageException} unless the message fits in {@code length}. */
    public static void requireLayout(MessageLayout layout, DirectBuffer buffer, int offset, int length) {
        if (layout.measureMessage(buffer, offset, length) == MessageLayout.MALFORMED) {
            throw new MalformedMessageException(
                    "templateId " + layout.getTemplateId() + " does not fit in length " + length);
        }
    }
}
