package io.holdfast.matcher.archive;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Membership;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ArchiveProgressDecoder;
import io.holdfast.protocol.sbe.ArchiveProgressEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReadArchiveBlockDecoder;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Exchanges blocks and progress with the other matchers. Nothing is sent before a day is sealed, which needs version 3. */
final class ArchivePeers implements LinkHandler {
    private static final long RESPONSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private record Fetch(
            long commandId,
            BlockAddress address,
            int attemptCount,
            long deadlineNs,
            Consumer<Optional<ArchiveBlock>> onRead) {}

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final UnsafeBuffer progress =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + ArchiveProgressEncoder.BLOCK_LENGTH]);
    private final ArchiveProgressEncoder progressEncoder =
            new ArchiveProgressEncoder().wrapAndApplyHeader(progress, 0, new MessageHeaderEncoder());
    private final Clock clock;
    private final int selfIndex;
    private final Membership membership;
    private final IntSupplier retiredSet;
    private final BiConsumer<Link, ReadArchiveBlockDecoder> server;
    private final @Nullable Link[] links;
    private final long[] dayCounts;
    private final long[] announcedDayCounts;
    private int sourceIndex;
    private long lastCommandId;
    private @Nullable Fetch fetch;
    private int missAnswerCount;
    private long maxAnsweredFileSize;

    /** {@code server} answers a peer's request. A learner's {@code selfIndex} is {@code memberCount}. */
    ArchivePeers(
            Clock clock,
            int selfIndex,
            int memberCount,
            IntSupplier retiredSet,
            BiConsumer<Link, ReadArchiveBlockDecoder> server) {
        this.clock = clock;
        this.selfIndex = selfIndex;
        this.retiredSet = retiredSet;
        this.server = server;
        membership = new Membership(memberCount);
        links = new Link[memberCount];
        dayCounts = new long[memberCount];
        announcedDayCounts = new long[memberCount];
    }

    /** Returns the day count of ArchiveProgress that a majority has reached. */
    int getMajorityDayCount() {
        return (int) membership.getQuorumValue(dayCounts);
    }

    void announceDayCount(int dayCount) {
        if (!membership.isMember(selfIndex)) {
            return;
        }
        dayCounts[selfIndex] = dayCount;
        progressEncoder.dayCount(dayCount);
        for (int index = 0; index < links.length; index++) {
            Link link = links[index];
            if (link != null && announcedDayCounts[index] != dayCount && link.offer(progress, 0, progress.capacity())) {
                announcedDayCounts[index] = dayCount;
            }
        }
    }

    /** Asks one peer after another, beginning with the one that supplied the last block. One fetch runs at a time. */
    void fetchBlock(BlockAddress address, Consumer<Optional<ArchiveBlock>> onRead) {
        missAnswerCount = 0;
        maxAnsweredFileSize = 0;
        askPeer(address, 0, onRead);
    }

    /** Returns the size of the peers' largest file of the day if all that are not retired have answered the last fetch without a block, else 0. */
    long getFileSizeIfBlockIsLost() {
        int peerCount = membership.isMember(selfIndex) ? links.length - 1 : links.length;
        return missAnswerCount == peerCount - Integer.bitCount(retiredSet.getAsInt()) ? maxAnsweredFileSize : 0;
    }

    void pollTimer(long nowNs) {
        if (fetch != null && nowNs >= fetch.deadlineNs) {
            askNextPeer(fetch);
        }
    }

    @Override
    public void onLinkOpened(Link link) {
        setLink(link.getPeer().index(), link);
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        setLink(link.getPeer().index(), null);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case ArchiveProgressDecoder.TEMPLATE_ID ->
                dayCounts[link.getPeer().index()] = new ArchiveProgressDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .dayCount();
            // The peer's timeout covers a request that is not served, which must not block the link's other messages.
            case ReadArchiveBlockDecoder.TEMPLATE_ID ->
                server.accept(link, new ReadArchiveBlockDecoder().wrapAndApplyHeader(buffer, offset, header));
            default -> applyResponse(new ResultPageDecoder().wrapAndApplyHeader(buffer, offset, header));
        }
        return true;
    }

    /** A peer may return on another disk, so its progress ends with its link. */
    private void setLink(int index, @Nullable Link link) {
        links[index] = link;
        dayCounts[index] = 0;
        announcedDayCounts[index] = 0;
    }

    private void applyResponse(ResultPageDecoder page) {
        Fetch current = fetch;
        if (current == null || current.commandId != page.commandId()) {
            return;
        }
        DirectBuffer items = new UnsafeBuffer();
        page.wrapItems(items);
        Optional<ArchiveBlock> block = current.address.decodeResponse(items);
        if (block.isPresent()) {
            fetch = null;
            current.onRead.accept(block);
        } else {
            missAnswerCount++;
            maxAnsweredFileSize = Math.max(maxAnsweredFileSize, page.nextCursor());
            askNextPeer(current);
        }
    }

    private void askNextPeer(Fetch failed) {
        sourceIndex = (sourceIndex + 1) % links.length;
        if (failed.attemptCount < links.length) {
            askPeer(failed.address, failed.attemptCount, failed.onRead);
        } else {
            fetch = null;
            failed.onRead.accept(Optional.empty());
        }
    }

    private void askPeer(BlockAddress address, int failedCount, Consumer<Optional<ArchiveBlock>> onRead) {
        Fetch attempt =
                new Fetch(++lastCommandId, address, failedCount + 1, clock.getNanoTime() + RESPONSE_TIMEOUT_NS, onRead);
        fetch = attempt;
        DirectBuffer request = address.encodeRequest(attempt.commandId);
        Link link = links[sourceIndex];
        if (link == null || !link.offer(request, 0, request.capacity())) {
            askNextPeer(attempt);
        }
    }
}
