package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixWriter;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encoded entries that never change. The queued messages of any number of connections refer to one copy. */
final class SharedEntries {
    static final SharedEntries NONE = new SharedEntries(new byte[0], 0);

    final DirectBuffer bytes;
    final int entryCount;
    final int checksum;

    /** The count of queued messages that refer to it. No message refers to {@link #NONE}. */
    int referenceCount;

    SharedEntries(byte[] content, int entryCount) {
        this.entryCount = entryCount;
        bytes = new UnsafeBuffer(content);
        checksum = FixWriter.computeChecksum(bytes, 0, content.length);
    }

    int getLength() {
        return bytes.capacity();
    }
}
