package io.holdfast.consensus.wire;

import io.holdfast.consensus.sbe.AppendAcceptedDecoder;
import io.holdfast.consensus.sbe.AppendDecoder;
import io.holdfast.consensus.sbe.AppendRejectedDecoder;
import io.holdfast.consensus.sbe.ChunkDecoder;
import io.holdfast.consensus.sbe.ChunkRequestDecoder;
import io.holdfast.consensus.sbe.HandoverDecoder;
import io.holdfast.consensus.sbe.LearnerProbeDecoder;
import io.holdfast.consensus.sbe.LearnerSubscriptionDecoder;
import io.holdfast.consensus.sbe.LearnerUpdateDecoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.consensus.sbe.ProbeDecoder;
import io.holdfast.consensus.sbe.RepairRequestDecoder;
import io.holdfast.consensus.sbe.RepairResponseDecoder;
import io.holdfast.consensus.sbe.SnapshotOfferDecoder;
import io.holdfast.consensus.sbe.SnapshotRefusalDecoder;
import io.holdfast.consensus.sbe.SnapshotRequestDecoder;
import io.holdfast.consensus.sbe.StatusDecoder;
import io.holdfast.consensus.sbe.VoteGrantedDecoder;
import io.holdfast.consensus.sbe.VoteRequestDecoder;
import io.holdfast.platform.link.MalformedMessageException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Checks the framing of one received message at a time. */
public final class Inbox {
    private static final int BODY_OFFSET = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final int MIN_VERSION = 2;
    private static final int UNKNOWN_TEMPLATE = -1;

    private final UnsafeBuffer message = new UnsafeBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    /** Returns the view that each {@link #wrapMessage} moves. */
    public DirectBuffer getMessage() {
        return message;
    }

    public MessageHeaderDecoder getHeader() {
        return header;
    }

    /** Returns false for a message that is to be skipped. Throws {@link MalformedMessageException}. */
    public boolean wrapMessage(DirectBuffer buffer, int offset, int length) {
        if (length < BODY_OFFSET) {
            throw new MalformedMessageException("a message of " + length + " bytes has no header");
        }
        message.wrap(buffer, offset, length);
        header.wrap(message, 0);
        return checkHeader(length);
    }

    /** Returns false for a message that only a later version knows. Its further fields are skipped by the decoders. */
    private boolean checkHeader(int length) {
        if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID || header.version() < MIN_VERSION) {
            throw new MalformedMessageException("a message has schema " + header.schemaId() + " version "
                    + header.version() + ", expected schema " + MessageHeaderDecoder.SCHEMA_ID + " version "
                    + MIN_VERSION + " or later");
        }
        int minBlockLength = getBlockLength(header.templateId(), header.version());
        if (minBlockLength == UNKNOWN_TEMPLATE && header.version() <= MessageHeaderDecoder.SCHEMA_VERSION) {
            throw new MalformedMessageException("a message has the unknown template " + header.templateId());
        }
        if (header.blockLength() < minBlockLength || length < BODY_OFFSET + header.blockLength()) {
            throw new MalformedMessageException("a message of template " + header.templateId() + " has a wrong length");
        }
        return minBlockLength != UNKNOWN_TEMPLATE;
    }

    /** Returns the block length in {@code version}. A decoder reads every field of the version that the header names. */
    private static int getBlockLength(int templateId, int version) {
        return switch (templateId) {
            case StatusDecoder.TEMPLATE_ID ->
                switch (version) {
                    case 2 -> StatusDecoder.isFenceTermEncodingOffset();
                    case 3 -> StatusDecoder.forceCommandIdEncodingOffset();
                    case 4 -> StatusDecoder.stepStartTimeNsEncodingOffset();
                    default -> StatusDecoder.BLOCK_LENGTH;
                };
            case ProbeDecoder.TEMPLATE_ID ->
                version < ProbeDecoder.catchUpBacklogNsSinceVersion()
                        ? ProbeDecoder.catchUpBacklogNsEncodingOffset()
                        : ProbeDecoder.BLOCK_LENGTH;
            case AppendDecoder.TEMPLATE_ID -> AppendDecoder.loadEncodingOffset();
            case AppendAcceptedDecoder.TEMPLATE_ID -> AppendAcceptedDecoder.BLOCK_LENGTH;
            case AppendRejectedDecoder.TEMPLATE_ID -> AppendRejectedDecoder.BLOCK_LENGTH;
            case VoteRequestDecoder.TEMPLATE_ID -> VoteRequestDecoder.BLOCK_LENGTH;
            case VoteGrantedDecoder.TEMPLATE_ID -> VoteGrantedDecoder.BLOCK_LENGTH;
            case HandoverDecoder.TEMPLATE_ID -> HandoverDecoder.BLOCK_LENGTH;
            case SnapshotRequestDecoder.TEMPLATE_ID -> SnapshotRequestDecoder.BLOCK_LENGTH;
            case SnapshotOfferDecoder.TEMPLATE_ID -> SnapshotOfferDecoder.BLOCK_LENGTH;
            case SnapshotRefusalDecoder.TEMPLATE_ID -> SnapshotRefusalDecoder.BLOCK_LENGTH;
            case ChunkRequestDecoder.TEMPLATE_ID -> ChunkRequestDecoder.BLOCK_LENGTH;
            case ChunkDecoder.TEMPLATE_ID -> ChunkDecoder.BLOCK_LENGTH;
            case RepairRequestDecoder.TEMPLATE_ID -> RepairRequestDecoder.BLOCK_LENGTH;
            case RepairResponseDecoder.TEMPLATE_ID -> RepairResponseDecoder.BLOCK_LENGTH;
            case LearnerSubscriptionDecoder.TEMPLATE_ID -> LearnerSubscriptionDecoder.BLOCK_LENGTH;
            case LearnerUpdateDecoder.TEMPLATE_ID -> LearnerUpdateDecoder.BLOCK_LENGTH;
            case LearnerProbeDecoder.TEMPLATE_ID -> LearnerProbeDecoder.BLOCK_LENGTH;
            default -> UNKNOWN_TEMPLATE;
        };
    }
}
