package io.holdfast.gateway.session;

import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.protocol.sbe.RequestType;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.agrona.DirectBuffer;

/**
 * One connection's committed mass status and SecurityList requests that have left its request queue without a report,
 * because the matchers answer them in turn.
 */
final class WaitingMassQueries {
    private final SequencedMap<Long, byte[]> requestsBySeqNum = new LinkedHashMap<>();
    private final ByteBudget budget;
    private int sizeBytes;

    WaitingMassQueries(ByteBudget budget) {
        this.budget = budget;
    }

    static boolean isMassQuery(RequestType type) {
        return type == RequestType.MASS_STATUS || type == RequestType.SECURITY_LIST;
    }

    boolean isEmpty() {
        return sizeBytes == 0;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    void addRequest(long seqNum, DirectBuffer buffer, int offset, int length) {
        byte[] request = new byte[length];
        buffer.getBytes(offset, request);
        requestsBySeqNum.put(seqNum, request);
        countBytes(length);
    }

    /** Does nothing if no request has {@code seqNum}. */
    void removeRequest(long seqNum) {
        byte[] request = requestsBySeqNum.remove(seqNum);
        countBytes(request == null ? 0 : -request.length);
    }

    byte[] removeOldestRequest() {
        byte[] request = requestsBySeqNum.sequencedValues().removeFirst();
        countBytes(-request.length);
        return request;
    }

    void removeAllRequests() {
        requestsBySeqNum.clear();
        countBytes(-sizeBytes);
    }

    private void countBytes(int byteCount) {
        sizeBytes += byteCount;
        budget.addBytes(byteCount);
    }
}
