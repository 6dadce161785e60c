package io.holdfast.engine.matching.stage;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.table.ByteArrays;
import io.holdfast.engine.matching.table.TextMap;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.BitUtil;

/** Fills groups for the decode stage. It reads no replicated state: the match stage sends it the little that it needs. */
public final class RequestDecoder {
    /** How many bytes of its array must follow a message. */
    public static final int PADDING_SIZE = Math.max(Request.PADDING_SIZE, BitUtil.CACHE_LINE_LENGTH);

    // The values of a symbol.
    private static final int BOOKS = 0;
    private static final int TICK_SIZE = 1;

    private final Queue<Instrument> newDefinitions = new ConcurrentLinkedQueue<>();
    private final TextMap symbols = new TextMap();
    private final Request request = new Request();
    private final RequestGroupRing ring;
    private long definitionCount;
    private long hashSeed;
    private volatile boolean hasHashSeed;

    RequestDecoder(RequestGroupRing ring) {
        this.ring = ring;
    }

    public boolean hasFreeGroup() {
        return ring.hasFreeGroup();
    }

    /** Requires {@link #hasFreeGroup}. The group's messages must stay in {@code bytes} until they are matched. */
    public RequestGroup startGroup(byte[] bytes) {
        for (Instrument instrument; (instrument = newDefinitions.poll()) != null; ) {
            symbols.putText(
                    instrument.symbol(), instrument.index(), BookVisits.packBooks(instrument), instrument.tickSize());
            definitionCount++;
        }

        RequestGroup group = ring.getGroup(ring.decodedCount.getValue());
        group.bytes = bytes;
        group.definitionCount = definitionCount;
        group.size = 0;
        group.hasHeldRequest = false;
        group.recordCount = 0;
        group.targetOrderIdCount = 0;
        group.bookVisits.count = 0;
        group.hasFinalHashes = hasHashSeed;
        return group;
    }

    /** Adds the well-formed message at {@code offset}, which is or holds the OrderRequest at {@code orderOffset}. */
    public void addOrder(RequestGroup group, int offset, int orderOffset) {
        request.decodeRequest(group.bytes, orderOffset);
        group.hasHeldRequest |= offset != orderOffset;
        request.computeHashes(hashSeed);
        if (request.refusal == Reason.BUSINESS_REJECTED) {
            group.addRequest(offset, request.sessionId, 0, request.clOrdIdLongHash, request.origClOrdIdHash);
            return;
        }
        if (request.isAmendment() && request.hasOnlyOrderId()) {
            group.targetOrderIds[group.targetOrderIdCount++] = request.orderId;
        }
        int slot = symbols.findSlot(request.symbol);
        group.addRequest(
                offset, request.sessionId, symbols.getId(slot), request.clOrdIdLongHash, request.origClOrdIdHash);
        if (symbols.getId(slot) != 0
                && (request.type == RequestType.NEW_ORDER || request.type == RequestType.REPLACE)) {
            group.bookVisits.addVisit(request, symbols.getValue(slot, BOOKS), symbols.getValue(slot, TICK_SIZE));
        }
    }

    public void addSequenceRecord(RequestGroup group, int offset) {
        int fieldOffset = offset + Messages.HEADER_LENGTH + SequenceRecordDecoder.sessionIdEncodingOffset();
        ByteArrays.checkRange(group.bytes, fieldOffset, Integer.BYTES);
        int sessionId = ByteArrays.getInt(group.bytes, fieldOffset);
        group.addRequest(offset, sessionId, 0, 0, 0);
        group.getRecordSessionIds()[group.recordCount++] = sessionId;
    }

    public void publishGroup(RequestGroup group, long endPosition) {
        group.endPosition = endPosition;
        ring.decodedCount.setValue(ring.decodedCount.getValue() + 1);
    }

    /** Called by the match stage. A group may precede a definition, so it says how many it reflects. */
    public void onInstrumentDefined(Instrument instrument) {
        newDefinitions.add(instrument);
    }

    /** Called by the match stage once the seed is fixed. */
    public void offerHashSeed(long seed) {
        if (!hasHashSeed) {
            hashSeed = seed;
            hasHashSeed = true;
        }
    }
}
