package io.holdfast.matcher.delivery;

import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommitPositionEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Tells a gateway of each commit before it sees the effect, so that its report to the recovery gate omits none. */
final class CommitAnnouncer {
    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + CommitPositionEncoder.BLOCK_LENGTH]);
    private final CommitPositionEncoder position = new CommitPositionEncoder();
    private final Link link;
    private final LogProxy log;
    private long announcedIndex;

    CommitAnnouncer(Link link, LogProxy log) {
        this.link = link;
        this.log = log;
        position.wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    }

    /** Returns false if the link is full. The commit changes only between two steps of the engine. */
    boolean announceCommit() {
        long commitIndex = log.getCommitIndex();
        if (commitIndex == announcedIndex) {
            return true;
        }
        position.term(log.getCommitTerm()).index(commitIndex);
        if (!link.offer(message, 0, message.capacity())) {
            return false;
        }
        announcedIndex = commitIndex;
        return true;
    }
}
