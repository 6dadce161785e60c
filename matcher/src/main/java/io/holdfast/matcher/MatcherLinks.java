package io.holdfast.matcher;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.matcher.replica.ChecksumGuard;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import org.agrona.DirectBuffer;

/** Splits the traffic between matchers into checksum votes and the log's messages. */
record MatcherLinks(ReplicatedLog log, ChecksumGuard checksumGuard) implements LinkHandler {
    @Override
    public void onLinkOpened(Link link) {
        checksumGuard.setLink(link.getPeer().index(), link);
        log.onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        return checksumGuard.tryConsumeVote(link.getPeer().index(), buffer, offset, length)
                || log.onMessage(link, buffer, offset, length);
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        checksumGuard.setLink(link.getPeer().index(), null);
        log.onLinkClosed(link, reason);
    }
}
