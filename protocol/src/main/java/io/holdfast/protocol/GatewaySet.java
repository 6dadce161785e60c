package io.holdfast.protocol;

import io.holdfast.protocol.sbe.GatewayMembershipDecoder;
import io.holdfast.protocol.sbe.GatewayMembershipEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The gateways of a cluster: the IDs below {@code idCount} that are not retired. An ID is never reused, so both parts only
 * grow, and what two sources know can be merged without asking which is newer.
 *
 * @param retiredIds must not be changed
 */
public record GatewaySet(int idCount, BitSet retiredIds) {
    public static final int MAX_ID_COUNT = 10_000;
    public static final GatewaySet EMPTY = new GatewaySet(0, new BitSet());

    public static GatewaySet ofPredicate(int idCount, IntPredicate isRetired) {
        return new GatewaySet(
                idCount, IntStream.range(0, idCount).filter(isRetired).collect(BitSet::new, BitSet::set, BitSet::or));
    }

    /** Decodes a GatewayMembership whose layout is checked. */
    public static GatewaySet decodeMessage(DirectBuffer buffer, int offset) {
        GatewayMembershipDecoder message =
                new GatewayMembershipDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        byte[] bitmap = new byte[message.retiredIdsLength()];
        message.getRetiredIds(bitmap, 0, bitmap.length);
        return new GatewaySet(Math.clamp(message.idCount(), 0, MAX_ID_COUNT), BitSet.valueOf(bitmap));
    }

    public DirectBuffer encodeMessage() {
        byte[] bitmap = retiredIds.toByteArray();
        GatewayMembershipEncoder message = new GatewayMembershipEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .idCount(idCount)
                .putRetiredIds(bitmap, 0, bitmap.length);
        return new UnsafeBuffer(message.buffer(), 0, message.limit());
    }

    public boolean isRetired(int id) {
        return retiredIds.get(id);
    }

    public IntStream streamMembers() {
        return IntStream.range(0, idCount).filter(id -> !isRetired(id));
    }

    public int countMembers() {
        return (int) streamMembers().count();
    }

    public GatewaySet mergeWith(GatewaySet other) {
        BitSet union = (BitSet) retiredIds.clone();
        union.or(other.retiredIds);
        return new GatewaySet(Math.max(idCount, other.idCount), union);
    }
}
