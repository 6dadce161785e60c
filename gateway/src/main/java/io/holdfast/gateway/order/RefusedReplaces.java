package io.holdfast.gateway.order;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's replaces that got a BusinessMessageReject and that the matchers do not record before cluster
 * version 3. A request that names one is rewritten to name what that replace named.
 */
public final class RefusedReplaces {
    /** About twice the replaces that the busiest session sends while one waits for its response. */
    private static final int MAX_COUNT_PER_GENERATION = 4096;

    /** The same limit while the budget of all sessions is exhausted. */
    private static final int MIN_COUNT_PER_GENERATION = 64;

    private static final long BYTES_PER_REPLACE = 80;

    private final OrderCache cache;
    private final ByteBudget budget;
    private final OrderRequestDecoder request = new OrderRequestDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private Long2ObjectHashMap<byte[]> recentTargets = new Long2ObjectHashMap<>();
    private Long2ObjectHashMap<byte[]> olderTargets = new Long2ObjectHashMap<>();
    private long recentCount;
    private long olderCount;

    public RefusedReplaces(OrderCache cache, ByteBudget budget) {
        this.cache = cache;
        this.budget = budget;
    }

    public void addReplace(String clOrdId, String origClOrdId) {
        long key = computeKey(clOrdId.getBytes(ISO_8859_1));
        if (recentCount >= (budget.isExhausted() ? MIN_COUNT_PER_GENERATION : MAX_COUNT_PER_GENERATION)) {
            budget.addBytes(-olderCount * BYTES_PER_REPLACE);
            olderCount = recentCount;
            recentCount = 0;
            olderTargets = recentTargets;
            recentTargets = new Long2ObjectHashMap<>();
        }
        recentTargets.put(key, followChain(origClOrdId.getBytes(ISO_8859_1)));
        recentCount++;
        budget.addBytes(BYTES_PER_REPLACE);
    }

    /** Returns the key of the ClOrdID to which a request that names {@code key} is rewritten. */
    public long resolveKey(long key) {
        byte[] target = findTarget(key);
        return target == null ? key : computeKey(followChain(target));
    }

    /** Ends the use of this instance. */
    public void releaseBudget() {
        budget.addBytes(-(recentCount + olderCount) * BYTES_PER_REPLACE);
    }

    /** Returns a changed copy of the OrderRequest at {@code offset}, or null if it names no refused replace. */
    public @Nullable UnsafeBuffer rewriteRequest(DirectBuffer buffer, int offset, int length) {

        RequestType type = request.wrapAndApplyHeader(buffer, offset, header).requestType();
        if (type != RequestType.STATUS) {
            long key = readKey(request);
            // The broker uses the ClOrdID again, as it may after a BusinessMessageReject.
            recentTargets.remove(key);
            olderTargets.remove(key);
        }
        int prefixLength = request.limit() - offset;
        byte[] firstTarget = findTarget(readKey(request));
        if (firstTarget == null || (type != RequestType.CANCEL && type != RequestType.REPLACE)) {
            return null;
        }
        return replaceText(new UnsafeBuffer(buffer, offset, length), prefixLength, followChain(firstTarget));
    }

    /** Returns a copy of {@code message} in which {@code text} is the text field at {@code fieldOffset}. */
    private static UnsafeBuffer replaceText(DirectBuffer message, int fieldOffset, byte[] text) {
        int suffixOffset = fieldOffset + Byte.BYTES + message.getByte(fieldOffset);
        int suffixLength = message.capacity() - suffixOffset;
        UnsafeBuffer copy = new UnsafeBuffer(new byte[fieldOffset + Byte.BYTES + text.length + suffixLength]);
        copy.putBytes(0, message, 0, fieldOffset);
        copy.putByte(fieldOffset, (byte) text.length);
        copy.putBytes(fieldOffset + Byte.BYTES, text);
        copy.putBytes(copy.capacity() - suffixLength, message, suffixOffset, suffixLength);
        return copy;
    }

    private byte[] followChain(byte[] clOrdId) {
        return Objects.requireNonNullElse(findTarget(computeKey(clOrdId)), clOrdId);
    }

    private byte @Nullable [] findTarget(long key) {
        return recentTargets.containsKey(key) ? recentTargets.get(key) : olderTargets.get(key);
    }

    private long computeKey(byte[] clOrdId) {
        return cache.computeKey(new UnsafeBuffer(clOrdId), 0, clOrdId.length);
    }

    /** Consumes the next text field, and returns its key. */
    private long readKey(OrderRequestDecoder decoder) {
        int textOffset = decoder.limit() + OrderRequestDecoder.clOrdIdHeaderLength();
        return cache.computeKey(decoder.buffer(), textOffset, decoder.skipClOrdId());
    }
}
