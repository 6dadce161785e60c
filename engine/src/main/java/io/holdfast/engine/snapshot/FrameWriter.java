package io.holdfast.engine.snapshot;

import java.nio.ByteBuffer;

/**
 * Packs frames into the blocks of a file. A frame may span blocks but not parity groups, so each group loads by itself. A
 * frame of length 0 ends the image. It blocks, and belongs to one worker.
 */
final class FrameWriter {
    private final BlockWriter writer;
    private final SnapshotBlock outputBlock;

    FrameWriter(BlockWriter writer, SnapshotBlock outputBlock) {
        this.writer = writer;
        this.outputBlock = outputBlock;
    }

    /** {@code block} holds one frame of a {@link BlockBatch}. */
    void writeFrame(SnapshotBlock block, boolean isLast) {
        appendFrame(block.getAddedPayload());
        if (isLast) {
            appendFrame(ByteBuffer.allocate(Integer.BYTES));
            writer.writeBlock(outputBlock, true);
        }
    }

    private void appendFrame(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            if (bytes.remaining() <= outputBlock.getFreeSize() + writer.getGroupCapacityAfterNextBlock()) {
                outputBlock.addBytes(bytes);
            }
            if (bytes.hasRemaining()) {
                writer.writeBlock(outputBlock, false);
                outputBlock.clear();
            }
        }
    }
}
