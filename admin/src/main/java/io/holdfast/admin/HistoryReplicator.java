package io.holdfast.admin;

import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HistoryLinesDecoder;
import io.holdfast.protocol.sbe.HistoryLinesStoredDecoder;
import io.holdfast.protocol.sbe.HistoryLinesStoredEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Copies every node's history to every matcher. Matchers also pass their copies on to each other, so a line outlives the
 * replacement of all disks, one after another.
 */
public final class HistoryReplicator {
    /** A peer that has sent nothing for this long delays no recovery. It exceeds a sender's retry delay. */
    private static final long PEER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    private static final MessageLayout LINES_LAYOUT = new MessageLayout(HistoryLinesDecoder.class);
    private static final MessageLayout STORED_LAYOUT = new MessageLayout(HistoryLinesStoredDecoder.class);

    private final History history;
    private final Clock clock;
    private final List<Peer> peers = new ArrayList<>();
    private boolean hasRecovered;

    private static final class Peer {
        final Link link;
        final HistorySender sender;
        long lastPageNs;
        boolean hasSentAll;
        boolean isStoring;

        Peer(Link link, HistorySender sender, long nowNs) {
            this.link = link;
            this.sender = sender;
            lastPageNs = nowNs;
        }

        boolean isMatcher() {
            return link.getPeer().kind() == NodeId.Kind.MATCHER;
        }
    }

    public HistoryReplicator(History history, Clock clock) {
        this.history = history;
        this.clock = clock;
    }

    /** Tells whether this process is still receiving the files of other matchers for the first time. */
    public boolean isRecovering() {
        return !hasRecovered
                && peers.stream()
                        .anyMatch(peer -> peer.isMatcher()
                                && !peer.hasSentAll
                                && clock.getNanoTime() - peer.lastPageNs < PEER_TIMEOUT_NS);
    }

    /** Tells whether a matcher is linked, and none has yet stored every event of this node. */
    public boolean isAwaitingFirstCopy() {
        List<Peer> matchers = peers.stream().filter(Peer::isMatcher).toList();
        return !matchers.isEmpty()
                && (history.isWriting() || matchers.stream().noneMatch(peer -> peer.sender.isCaughtUp()));
    }

    public void pollTimer(long nowNs) {
        for (int index = 0; index < peers.size(); index++) {
            if (peers.get(index).isMatcher()) {
                peers.get(index).sender.pollTimer(nowNs);
            }
        }
    }

    /** Returns a handler that takes the history's well-formed messages, and passes all else to {@code handler}. */
    public LinkHandler observeLinks(LinkHandler handler) {
        return new LinkHandler() {
            @Override
            public void onLinkOpened(Link link) {
                peers.add(new Peer(link, new HistorySender(history, clock, link), clock.getNanoTime()));
                handler.onLinkOpened(link);
            }

            @Override
            public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
                return tryHandleMessage(link, buffer, offset, length)
                        || handler.onMessage(link, buffer, offset, length);
            }

            @Override
            public void onLinkClosed(Link link, String reason) {
                peers.removeIf(peer -> peer.link.equals(link));
                handler.onLinkClosed(link, reason);
            }
        };
    }

    private boolean tryHandleMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (length < Messages.HEADER_LENGTH) {
            return false;
        }
        if (NodeQueries.hasLayout(LINES_LAYOUT, buffer, offset, length)) {
            HistoryLinesDecoder page =
                    new HistoryLinesDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
            findPeer(link)
                    .filter(peer -> !peer.isStoring && page.topic() < HistoryFile.ALL.size())
                    .ifPresent(peer -> storePage(peer, page));
        } else if (NodeQueries.hasLayout(STORED_LAYOUT, buffer, offset, length)) {
            long pageNumber = new HistoryLinesStoredDecoder()
                    .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                    .pageNumber();
            findPeer(link).ifPresent(peer -> peer.sender.onPageStored(pageNumber));
        } else {
            return false;
        }
        return true;
    }

    private void storePage(Peer peer, HistoryLinesDecoder page) {
        long pageNumber = page.pageNumber();
        if (page.last() == Flag.TRUE) {
            peer.hasSentAll = true;
            hasRecovered |= peer.isMatcher() && !isRecovering();
            sendAnswer(peer, pageNumber);
            return;
        }
        byte[] text = new byte[page.textLength()];
        page.getText(text, 0, text.length);
        peer.isStoring = true;
        history.storeCopies(HistoryFile.ALL.get(page.topic()).topic(), text, isStored -> {
            peer.isStoring = false;
            if (isStored) {
                sendAnswer(peer, pageNumber);
            }
        });
    }

    private void sendAnswer(Peer peer, long pageNumber) {
        peer.lastPageNs = clock.getNanoTime();
        HistoryLinesStoredEncoder answer = new HistoryLinesStoredEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .pageNumber(pageNumber);
        peer.link.offer(answer.buffer(), 0, answer.limit());
    }

    private Optional<Peer> findPeer(Link link) {
        return peers.stream().filter(peer -> peer.link.equals(link)).findFirst();
    }
}
