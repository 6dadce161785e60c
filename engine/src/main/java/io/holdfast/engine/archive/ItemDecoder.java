package io.holdfast.engine.archive;

import io.holdfast.platform.ChunkFile;
import io.holdfast.protocol.Messages;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Splits the content of one day's blocks, in their order, into messages. An item may span blocks. */
public final class ItemDecoder {
    /** Receives each message. It may keep the buffer. */
    public interface ItemHandler {
        /** {@code isOfDay} is false for a message that the archive of the previous or the next day accounts for. */
        void onItem(DirectBuffer message, boolean isOfDay);
    }

    private final ItemHandler handler;
    private ByteBuffer content = ByteBuffer.allocate(0);

    public ItemDecoder(ItemHandler handler) {
        this.handler = handler;
    }

    public void decodeBlock(ArchiveBlock block) {
        byte[] added = block.decompressContent();
        content = ChunkFile.allocateBuffer(content.remaining() + added.length)
                .put(content)
                .put(added)
                .flip();
        while (content.remaining() >= Messages.LENGTH_PREFIX_SIZE) {
            int signedLength = content.getInt(content.position());
            int offset = content.position() + Messages.LENGTH_PREFIX_SIZE;
            int length = Math.absExact(signedLength);
            if (length > content.limit() - offset) {
                return;
            }
            content.position(offset + length);
            handler.onItem(new UnsafeBuffer(content.array(), offset, length), signedLength > 0);
        }
    }
}
