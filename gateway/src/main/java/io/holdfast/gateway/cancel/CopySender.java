package io.holdfast.gateway.cancel;

import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.cancel.CommitProgress;
import io.holdfast.cancel.CopyAgeIndex;
import io.holdfast.cancel.CopyStore;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldCopiesEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Appends held requests to the record stream, and copies them to each linked holder. What follows one in the stream is not
 * released until each of those nodes has stored it or timed out.
 */
public final class CopySender {
    /** Each batch costs every node an fsync. */
    private static final long SEND_INTERVAL_NS = 50_000_000L;

    /** About 8,000 requests, which fit in a new link's send buffer. */
    private static final int MAX_RETAINED_BYTES = 1024 * 1024;

    private final RecordStream records;
    private final HeldReserve reserve;
    private final CopyBacklog backlog;
    private final long incarnation;
    private final List<Holder> holders = new ArrayList<>();
    private final ArrayDeque<Batch> unconfirmedBatches = new ArrayDeque<>();
    private final ByteQueue unsent = new ByteQueue(1024);
    private final ExpandableArrayBuffer message = new ExpandableArrayBuffer();
    private final HeldCopiesEncoder copies = new HeldCopiesEncoder();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    /** The messages sent since all was committed, for a node that links later. Empty once they exceed their limit. */
    private final ByteQueue retained = new ByteQueue(MAX_RETAINED_BYTES + 2 * CopyStore.MAX_BATCH_LENGTH);

    private boolean isRetaining = true;
    private long unsentStartPosition;
    private long endPosition;

    /** The holders have been told that the stream is committed up to here. */
    private long announcedPosition;

    private long sentNs;
    private boolean hasLeader;

    /** The positions are those of the record stream. */
    private record Batch(long startPosition, long endPosition, long sentNs) {}

    private static final class Holder {
        private final Link link;
        private long sentPosition;
        private long storedPosition;

        /** The end of the last batch that it may have missed, whatever later ones it confirms. */
        private long skippedPosition;

        /** It has timed out, and is not waited for until it answers again. */
        private boolean isLate;

        /** It gets copies only while every other holder at another site is late or has no link. */
        private final boolean isFallback;

        private final boolean isAtOwnSite;

        private long backlogBatchId;
        private long backlogSentNs;
        private boolean hasAnsweredSinceBacklog;

        Holder(Link link, boolean isFallback, boolean isAtOwnSite, long skippedPosition) {
            this.isAtOwnSite = isAtOwnSite;
            this.skippedPosition = skippedPosition;
            this.isFallback = isFallback;
            this.link = link;
        }

        boolean hasStored(Batch batch) {
            return skippedPosition <= batch.startPosition() && storedPosition >= batch.endPosition();
        }

        boolean isResponsive() {
            return link.isOpen() && !isLate;
        }

        boolean isAwaited(Batch batch) {
            return isResponsive() && storedPosition < Math.min(sentPosition, batch.endPosition());
        }
    }

    /** {@code incarnation} must differ for each process, because stream positions repeat after a restart. */
    public CopySender(RecordStream records, HeldReserve reserve, long incarnation, long nowNs) {
        this.records = records;
        this.reserve = reserve;
        backlog = new CopyBacklog(records, nowNs);
        this.incarnation = incarnation;
        sentNs = nowNs;
    }

    /** Holds the HeldRequest at the start of {@code heldBuffer}. */
    public void holdRequest(DirectBuffer heldBuffer, int heldLength, long nowNs) {
        if (unsent.getSize() + LENGTH_PREFIX_SIZE + heldLength > CopyStore.MAX_BATCH_LENGTH) {
            sendCopies(nowNs);
        }
        endPosition = records.append(heldBuffer, 0, heldLength);
        if (unsent.isEmpty()) {
            unsentStartPosition = endPosition - LENGTH_PREFIX_SIZE - heldLength;
        }
        unsent.appendFrame(heldBuffer, 0, heldLength);
        updateReleaseLimit();
    }

    /** A fallback link may be added again, as either kind. */
    void addLink(Link link, boolean isFallback, boolean isAtOwnSite) {
        holders.removeIf(holder -> !holder.link.isOpen() || holder.link.equals(link));
        holders.add(new Holder(link, isFallback, isAtOwnSite, endPosition));
        if (!isFallback && !retained.isEmpty()) {
            Messages.splitItems(new UnsafeBuffer(retained.getBuffer(), retained.getHeadOffset(), retained.getSize()))
                    .forEach(sent -> link.offer(sent, 0, sent.capacity()));
        }
    }

    public void doWork(@Nullable Link leaderLink, long nowNs) {
        hasLeader = leaderLink != null;
        if (nowNs - sentNs >= SEND_INTERVAL_NS
                && (!unsent.isEmpty() || (hasLeader && announcedPosition < endPosition))) {
            sendCopies(nowNs);
        }
        reserve.doWork(nowNs);
        while (!unconfirmedBatches.isEmpty() && confirmBatch(unconfirmedBatches.element(), nowNs)) {
            Batch batch = unconfirmedBatches.remove();
            if (holders.stream().noneMatch(holder -> holder.hasStored(batch))) {
                backlog.addRange(batch.startPosition(), batch.endPosition(), batch.sentNs());
            }
            updateReleaseLimit();
        }
        sendBacklog(leaderLink, nowNs);
    }

    /** Tells whether a held request is uncommitted, apart from those of deferred sessions. */
    public boolean hasUrgentRequests() {
        return !records.isRecovered() || records.getUrgentCommittedPosition() < endPosition;
    }

    /** Returns the progress of this gateway's own requests, those of its journal included. */
    CommitProgress getProgress() {
        long committedPosition = records.getCommittedPosition();
        if (!records.isRecovered()) {
            return new CommitProgress(committedPosition, CommitProgress.UNKNOWN_POSITION);
        }
        return committedPosition >= endPosition
                ? CommitProgress.ALL_COMMITTED
                : new CommitProgress(committedPosition, endPosition);
    }

    boolean isSendingBacklog() {
        return !hasLeader && !backlog.isEmpty() && holders.stream().anyMatch(Holder::isResponsive);
    }

    void flushCopies(long nowNs) {
        if (!unsent.isEmpty()) {
            sendCopies(nowNs);
        }
    }

    /** Sends {@code requests} to every node under another incarnation, so that no progress of this process makes a holder drop them. */
    void sendEarlierCopies(byte[] requests, long batchId) {
        copies.wrapAndApplyHeader(message, 0, header)
                .incarnation(~incarnation)
                .endPosition(batchId)
                .committedPosition(0)
                .hasLeader(Flag.FALSE)
                .ageNs(CopyAgeIndex.MAX_AGE_NS)
                .putRequests(requests, 0, requests.length);
        holders.forEach(holder -> holder.link.offer(message, 0, copies.limit()));
    }

    void onStored(Link link, long storedPosition) {
        for (Holder holder : holders) {
            if (holder.link.equals(link)) {
                if (CopyBacklog.isBatchId(storedPosition)) {
                    backlog.onStored(storedPosition);
                } else {
                    holder.storedPosition = storedPosition;
                }
                holder.hasAnsweredSinceBacklog = true;
                holder.isLate = false;
            }
        }
    }

    private void sendCopies(long nowNs) {
        sentNs = nowNs;
        announcedPosition = records.getCommittedPosition();
        encodeCopies(unsent, endPosition, /* ageNs= */ 0);
        boolean needsFallback = needsFallback();
        for (Holder holder : holders) {
            boolean isSent = (needsFallback || !holder.isFallback) && holder.link.offer(message, 0, copies.limit());
            if (isSent && !unsent.isEmpty()) {
                holder.sentPosition = endPosition;
            }
            // A holder whose disk is far behind drops a batch without an answer.
            if (!isSent || holder.isLate) {
                holder.skippedPosition = endPosition;
            }
        }
        if (!unsent.isEmpty()) {
            unconfirmedBatches.add(new Batch(unsentStartPosition, endPosition, nowNs));
            byte[] requests = new byte[unsent.getSize()];
            unsent.getBuffer().getBytes(unsent.getHeadOffset(), requests);
            reserve.addBatch(requests, endPosition);
            unsent.consumeTo(unsent.getTail());
            if (isRetaining) {
                retained.appendFrame(message, 0, copies.limit());
            }
        }
        if (announcedPosition >= endPosition || retained.getSize() > MAX_RETAINED_BYTES) {
            isRetaining = announcedPosition >= endPosition;
            retained.consumeTo(retained.getTail());
        }
    }

    /** A holder confirms only the last of the batches that it writes together, so any other answer may call for a repeat. */
    private void sendBacklog(@Nullable Link leaderLink, long nowNs) {
        ByteQueue requests = backlog.readBatch();
        if (requests.isEmpty()) {
            return;
        }
        for (Holder holder : selectBacklogHolders(leaderLink)) {
            boolean isDue = holder.backlogBatchId != backlog.getBatchId()
                    || (holder.hasAnsweredSinceBacklog
                            && nowNs - holder.backlogSentNs >= Deadlines.COPY_STORE_TIMEOUT_NS);
            if (isDue) {
                encodeCopies(requests, backlog.getBatchId(), backlog.getBatchAgeNs(nowNs));
                if (holder.link.offer(message, 0, copies.limit())) {
                    holder.backlogBatchId = backlog.getBatchId();
                    holder.backlogSentNs = nowNs;
                    holder.hasAnsweredSinceBacklog = false;
                }
            } else if (nowNs - holder.backlogSentNs >= Deadlines.COPY_STORE_TIMEOUT_NS) {
                holder.isLate = true;
            }
        }
    }

    /** A leader can take seconds to commit a backlog. One other node gets it meanwhile, because more would slow that commit. */
    private List<Holder> selectBacklogHolders(@Nullable Link leaderLink) {
        boolean needsFallback = needsFallback();
        return holders.stream()
                .filter(holder -> holder.isResponsive() && (needsFallback || !holder.isFallback))
                .sorted(Comparator.comparing(holder -> holder.link.equals(leaderLink)))
                .limit(leaderLink == null ? holders.size() : 1)
                .toList();
    }

    private boolean needsFallback() {
        return holders.stream().noneMatch(holder -> !holder.isFallback && !holder.isAtOwnSite && holder.isResponsive());
    }

    private void encodeCopies(ByteQueue requests, long batchEndPosition, long ageNs) {
        copies.wrapAndApplyHeader(message, 0, header)
                .incarnation(incarnation)
                .endPosition(batchEndPosition)
                .committedPosition(announcedPosition)
                .hasLeader(Messages.toFlag(hasLeader))
                .ageNs(ageNs)
                .putRequests(requests.getBuffer(), requests.getHeadOffset(), requests.getSize());
    }

    private boolean confirmBatch(Batch batch, long nowNs) {
        for (Holder holder : holders) {
            if (holder.isAwaited(batch)) {
                if (nowNs - batch.sentNs() < Deadlines.COPY_STORE_TIMEOUT_NS) {
                    return false;
                }
                // A holder drops committed copies without an answer.
                holder.isLate = records.getCommittedPosition() < batch.endPosition();
            }
        }
        return !reserve.isWriteAwaited(batch.endPosition())
                || nowNs - batch.sentNs() >= Deadlines.COPY_STORE_TIMEOUT_NS;
    }

    private void updateReleaseLimit() {
        long unsentLimit = unsent.isEmpty() ? Long.MAX_VALUE : unsentStartPosition;
        records.setReleaseLimit(
                unconfirmedBatches.isEmpty()
                        ? unsentLimit
                        : unconfirmedBatches.element().startPosition());
    }
}
