package io.holdfast.engine.matching.stage;

import io.holdfast.engine.matching.book.Instruments;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.table.ByteArrays;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import org.agrona.BitUtil;

/**
 * Consecutive requests of the log, with what the stages before matching have found out about them. It moves between
 * cores, so it holds few and dense arrays.
 */
public final class RequestGroup {
    public static final int MAX_SIZE = 256;

    private static final int OFFSET = 0;
    private static final int INSTRUMENT_INDEX = 1;
    private static final int CL_ORD_ID_HASH = 2;
    private static final int ORIG_CL_ORD_ID_HASH = 3;
    private static final int FIELD_COUNT = 4;

    private final int[] sessionIds;
    private final int[] recordSessionIds;
    private final int[] fields;
    private final long[] clOrdIdHashes;

    // Written by the decode stage.
    public final BookVisits bookVisits;

    /** Of the cancels and replaces without an OrigClOrdID. */
    public final long[] targetOrderIds;

    public int targetOrderIdCount;
    byte[] bytes = {};
    public int size;
    int recordCount;
    long endPosition;
    long definitionCount;
    boolean hasHeldRequest;
    public boolean hasFinalHashes;

    // Written by the index stage: two results of HashIndex.findCandidates for each request, whether its ClOrdID may
    // have been evicted, the ClOrdIDs that the amendments probably name, and how many changes all these reflect.
    final long[] candidates;
    final boolean[] mayBeEvicted;
    public final int[] targetClOrdIds;
    public int targetCount;
    long changeCount;
    long evictedKeyCount;
    long invalidationCount;

    RequestGroup(int capacity) {
        sessionIds = new int[capacity];
        recordSessionIds = new int[capacity];
        fields = new int[capacity * FIELD_COUNT];
        bookVisits = new BookVisits(capacity);
        candidates = new long[2 * capacity];
        clOrdIdHashes = new long[capacity];
        mayBeEvicted = new boolean[capacity];
        targetClOrdIds = new int[capacity];
        targetOrderIds = new long[capacity];
    }

    public int getSize() {
        return size;
    }

    public boolean isFull() {
        return size == sessionIds.length;
    }

    /** Returns the decode stage's position after this group. */
    public long getEndPosition() {
        return endPosition;
    }

    /** An ID may be invalid. */
    public int[] getSessionIds() {
        return sessionIds;
    }

    /** Returns the sessions of the SequenceRecords, up to {@link #getRecordCount}. */
    public int[] getRecordSessionIds() {
        return recordSessionIds;
    }

    public int getRecordCount() {
        return recordCount;
    }

    public boolean hasHeldRequest() {
        return hasHeldRequest;
    }

    /** Returns the offset of the request's message. */
    public int getOffset(int index) {
        return fields[index * FIELD_COUNT + OFFSET];
    }

    public int getTemplateId(int index) {
        return ByteArrays.getUnsignedShort(
                bytes, (long) getOffset(index) + MessageHeaderDecoder.templateIdEncodingOffset());
    }

    /** Returns the index that the first {@link #definitionCount} definitions gave the symbol, or 0. */
    public int getInstrumentIndex(int index) {
        return fields[index * FIELD_COUNT + INSTRUMENT_INDEX];
    }

    public int getClOrdIdHash(int index) {
        return fields[index * FIELD_COUNT + CL_ORD_ID_HASH];
    }

    long getClOrdIdLongHash(int index) {
        return clOrdIdHashes[index];
    }

    /** Equals {@link #getClOrdIdHash} unless the order is an amendment. */
    int getOrigClOrdIdHash(int index) {
        return fields[index * FIELD_COUNT + ORIG_CL_ORD_ID_HASH];
    }

    void addRequest(int offset, int sessionId, int instrumentIndex, long clOrdIdHash, int origClOrdIdHash) {
        fields[size * FIELD_COUNT + OFFSET] = offset;
        fields[size * FIELD_COUNT + INSTRUMENT_INDEX] = instrumentIndex;
        fields[size * FIELD_COUNT + CL_ORD_ID_HASH] = (int) clOrdIdHash;
        clOrdIdHashes[size] = clOrdIdHash;
        fields[size * FIELD_COUNT + ORIG_CL_ORD_ID_HASH] = origClOrdIdHash;
        sessionIds[size++] = sessionId;
    }

    public void loadRequest(int index, Instruments instruments, Request request) {
        loadRequest(index, getOffset(index), instruments, request);
    }

    /** Like {@link #loadRequest}, but also for the order in a HeldRequest. Returns false for any other message. */
    public boolean tryLoadOrder(int index, Instruments instruments, Request request) {
        int templateId = getTemplateId(index);
        int offset = getOffset(index);
        if (templateId == HeldRequestDecoder.TEMPLATE_ID) {
            offset += Messages.HEADER_LENGTH
                    + ByteArrays.getUnsignedShort(
                            bytes, (long) offset + MessageHeaderDecoder.blockLengthEncodingOffset())
                    + HeldRequestDecoder.requestHeaderLength();
        } else if (templateId != OrderRequestDecoder.TEMPLATE_ID) {
            return false;
        }
        loadRequest(index, offset, instruments, request);
        return true;
    }

    private void loadRequest(int index, int offset, Instruments instruments, Request request) {
        request.hasFinalHashes = hasFinalHashes;
        request.clOrdIdHash = getClOrdIdHash(index);
        request.clOrdIdLongHash = getClOrdIdLongHash(index);
        request.origClOrdIdHash = getOrigClOrdIdHash(index);
        request.decodeRequest(bytes, offset);
        request.instrument = instruments.findInstrument(request.symbol, getInstrumentIndex(index), definitionCount);
        instruments.applyIdentifiers(request);
    }

    /** Loads the requests' instruments into the CPU cache, with no branch on what it reads. The result is meaningless. */
    public long readInstruments(Instruments instruments) {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            Instrument instrument = instruments.getInstrument(getInstrumentIndex(index));
            sum += instrument.index() + instrument.maxPrice() + instrument.askBook();
        }
        return sum;
    }

    /** Reads each cache line, so that their transfers from the other cores overlap. The result is meaningless. */
    public long readLines() {
        long sum = 0;
        for (int index = 0; index < size; index += BitUtil.CACHE_LINE_LENGTH / (FIELD_COUNT * Integer.BYTES)) {
            sum += candidates[2 * index] + getOffset(index) + sessionIds[index] + targetClOrdIds[index];
            sum += clOrdIdHashes[index] + (mayBeEvicted[index] ? 1 : 0);
        }
        for (int index = 0; index < size; index++) {
            sum += bytes[getOffset(index)] + bytes[getOffset(index) + BitUtil.CACHE_LINE_LENGTH];
        }
        return sum + bookVisits.readLines();
    }
}
