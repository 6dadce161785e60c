package io.holdfast.benchmarks.micro;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes consecutive log entries into one buffer. Each entry, command and request follows its length. */
final class EntryWriter {
    static final int GATEWAY_COUNT = 12;
    static final int FIRST_EPOCH = 1;

    final UnsafeBuffer buffer;
    final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final RequestBatchEncoder batch = new RequestBatchEncoder();
    private final long[] lastRequestNumbers = new long[GATEWAY_COUNT];
    private int length;
    private int entryOffset;
    private int batchOffset;
    private int gateway;

    EntryWriter(int capacity) {
        buffer = new UnsafeBuffer(ByteBuffer.allocateDirect(capacity));
    }

    int getLength() {
        return length;
    }

    void clear() {
        length = 0;
    }

    /** Returns the offset at which the next command or request is encoded. */
    int getMessageOffset() {
        return length + Messages.LENGTH_PREFIX_SIZE;
    }

    void startEntry() {
        entryOffset = length;
        length = getMessageOffset();
    }

    void finishEntry() {
        putLengthPrefix(entryOffset);
    }

    void finishMessage(int endOffset) {
        int prefixOffset = length;
        length = endOffset;
        putLengthPrefix(prefixOffset);
    }

    void startBatch(int gateway) {
        this.gateway = gateway;
        batchOffset = length;
        batch.wrapAndApplyHeader(buffer, getMessageOffset(), header)
                .clientId(gateway)
                .clientEpoch(FIRST_EPOCH)
                .firstRequestNumber(lastRequestNumbers[gateway] + 1);
        length = batch.limit() + RequestBatchEncoder.requestsHeaderLength();
    }

    void finishRequest(int endOffset) {
        finishMessage(endOffset);
        lastRequestNumbers[gateway]++;
    }

    void finishBatch() {
        putLengthPrefix(batch.limit());
        putLengthPrefix(batchOffset);
    }

    private void putLengthPrefix(int offset) {
        buffer.putInt(offset, length - offset - Messages.LENGTH_PREFIX_SIZE);
    }
}
