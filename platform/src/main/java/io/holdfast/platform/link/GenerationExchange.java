package io.holdfast.platform.link;

import io.holdfast.platform.Generations;
import io.holdfast.platform.NodeId;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the peer of one link informed of this node's {@link Generations}, and takes the peer's updates out of the link's input.
 * An update precedes every later vote and acknowledgement, so those never form a quorum with a matcher that it excludes.
 */
final class GenerationExchange {
    /** As an SBE header it has a schema ID that no schema uses. */
    private static final long UPDATE_MARKER = 0x0001_FFFF_4E45_4748L;

    private static final int UPDATE_LENGTH = Long.BYTES + Generations.ENCODED_LENGTH;

    private final GenerationFence fence;
    private final @Nullable Generations peerGenerations;
    private Generations sentGenerations;

    /** Both are those of the handshake. {@code peerGenerations} is null if none were exchanged. */
    GenerationExchange(GenerationFence fence, Generations sentGenerations, @Nullable Generations peerGenerations) {
        this.fence = fence;
        this.sentGenerations = sentGenerations;
        this.peerGenerations = peerGenerations;
    }

    /** Sends this node's generations if they have changed, or closes {@code link} if they exclude its peer. */
    @SuppressWarnings("ReferenceEquality")
    void publishChange(Link link) {
        Generations current = fence.getGenerations();
        if (current == sentGenerations || link.getPeer().kind() == NodeId.Kind.OPERATOR) {
            return;
        }
        if (peerGenerations == null
                || current.isReplaced(link.getPeer(), peerGenerations)
                || current.recovery() > sentGenerations.recovery()
                || !sendUpdate(link, current)) {
            link.close("a matcher was fenced");
        }
        sentGenerations = current;
    }

    /** Returns false for any message but an update. */
    boolean tryReadUpdate(Link link, DirectBuffer buffer, int offset, int length) {
        if (length != UPDATE_LENGTH
                || peerGenerations == null
                || buffer.getLong(offset, ByteOrder.LITTLE_ENDIAN) != UPDATE_MARKER) {
            return false;
        }
        if (link.getPeer().kind() != NodeId.Kind.MATCHER
                || fence.getGenerations().isReplaced(link.getPeer(), peerGenerations)) {
            // Otherwise a gateway, a learner or a fenced matcher could stop every matcher for good.
            return true;
        }
        Generations update = Generations.decodeBytes(buffer, offset + Long.BYTES);
        if (fence.isBound()) {
            fence.mergeFromMatcher(update);
        } else if (!fence.getGenerations().covers(update)) {
            link.close("a new data directory learns generations only from a handshake");
        }
        return true;
    }

    private static boolean sendUpdate(Link link, Generations generations) {
        UnsafeBuffer update = new UnsafeBuffer(new byte[UPDATE_LENGTH]);
        update.putLong(0, UPDATE_MARKER, ByteOrder.LITTLE_ENDIAN);
        update.putBytes(Long.BYTES, generations.encodeBytes());
        return link.offer(update, 0, UPDATE_LENGTH);
    }
}
