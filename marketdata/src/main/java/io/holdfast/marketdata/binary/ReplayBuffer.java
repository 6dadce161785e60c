package io.holdfast.marketdata.binary;

import io.holdfast.marketdata.port.SubscriberSocket;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.marketdata.wire.SoupPackets;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The latest messages of one feed session, as the packets that all subscribers get. It is a ring of blocks of whole packets. */
final class ReplayBuffer {
    static final int BLOCK_BYTES = 64 * 1024;

    private static final class Block {
        final UnsafeBuffer packets = new UnsafeBuffer(new byte[BLOCK_BYTES]);
        long firstSequenceNumber;
        int length;
    }

    private final String session;
    private final int maxBlockCount;
    private final List<Block> blocks = new ArrayList<>();
    private Block lastBlock;
    private long lastBlockIndex = -1;
    private long nextSequenceNumber;

    ReplayBuffer(FeedPosition start, long capacityBytes) {
        session = start.session();
        nextSequenceNumber = start.sequenceNumber();
        maxBlockCount = Math.toIntExact(Math.max(2, capacityBytes / BLOCK_BYTES));
        lastBlock = startBlock();
    }

    String getSession() {
        return session;
    }

    long getFirstSequenceNumber() {
        return getBlock(getFirstBlockIndex()).firstSequenceNumber;
    }

    long getNextSequenceNumber() {
        return nextSequenceNumber;
    }

    void appendMessage(DirectBuffer message, int length) {
        if (lastBlock.length + SoupPackets.HEADER_LENGTH + length > BLOCK_BYTES) {
            lastBlock = startBlock();
        }
        lastBlock.length += SoupPackets.putSequencedData(lastBlock.packets, lastBlock.length, message, length);
        nextSequenceNumber++;
    }

    /** Tells whether at least half of the capacity can be appended before {@code sequenceNumber} is overwritten. */
    boolean isInNewerHalf(long sequenceNumber) {
        return sequenceNumber >= getBlock(Math.max(0, lastBlockIndex + 1 - maxBlockCount / 2)).firstSequenceNumber;
    }

    /** {@code sequenceNumber} is from the first up to and including the next one. */
    Cursor createCursor(long sequenceNumber) {
        long blockIndex = lastBlockIndex;
        while (getBlock(blockIndex).firstSequenceNumber > sequenceNumber) {
            blockIndex--;
        }
        Block block = getBlock(blockIndex);
        int offset = 0;
        for (long number = block.firstSequenceNumber; number < sequenceNumber; number++) {
            offset += SoupPackets.getPacketLength(block.packets, offset);
        }
        return new Cursor(blockIndex, offset);
    }

    private Block startBlock() {
        if (blocks.size() < maxBlockCount) {
            blocks.add(new Block());
        }
        Block block = getBlock(++lastBlockIndex);
        block.firstSequenceNumber = nextSequenceNumber;
        block.length = 0;
        return block;
    }

    private long getFirstBlockIndex() {
        return lastBlockIndex + 1 - blocks.size();
    }

    private Block getBlock(long blockIndex) {
        return blocks.get((int) (blockIndex % maxBlockCount));
    }

    /** The next byte for one subscriber. */
    final class Cursor {
        private long blockIndex;
        private int offset;

        private Cursor(long blockIndex, int offset) {
            this.blockIndex = blockIndex;
            this.offset = offset;
        }

        boolean isOverwritten() {
            return blockIndex < getFirstBlockIndex();
        }

        boolean isAtEnd() {
            return blockIndex == lastBlockIndex && offset == lastBlock.length;
        }

        /** Writes up to the end of one block. The cursor must be neither overwritten nor at the end. */
        void writeBlock(SubscriberSocket socket) {
            if (offset == getBlock(blockIndex).length) {
                blockIndex++;
                offset = 0;
            }
            Block block = getBlock(blockIndex);
            offset += socket.writeBytes(block.packets, offset, block.length - offset);
        }
    }
}
