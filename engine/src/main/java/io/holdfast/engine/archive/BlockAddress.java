package io.holdfast.engine.archive;

import io.holdfast.platform.DiskFile;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReadArchiveBlockDecoder;
import io.holdfast.protocol.sbe.ReadArchiveBlockEncoder;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Names a block. Files of one day may be compressed differently, so {@code expectedOffset} is only a hint. */
public record BlockAddress(DayId day, int index, long expectedOffset) {
    public static BlockAddress ofFirstBlock(DayId day) {
        return new BlockAddress(day, 0, 0);
    }

    public static BlockAddress decodeRequest(ReadArchiveBlockDecoder request) {
        return new BlockAddress(
                new DayId(request.dayNumber(), request.sealTimeNs()), request.blockIndex(), request.expectedOffset());
    }

    /** Passes the blocks of {@code day} to {@code consumer} in order. Returns false once {@code source} lacks one. */
    public static boolean readAllBlocks(
            DayId day, Function<BlockAddress, Optional<ArchiveBlock>> source, Consumer<ArchiveBlock> consumer) {
        BlockAddress address = ofFirstBlock(day);
        while (true) {
            Optional<ArchiveBlock> block = source.apply(address);
            block.ifPresent(consumer);
            if (block.isEmpty() || block.get().isLast()) {
                return block.isPresent();
            }
            address = address.skipBlock(block.get());
        }
    }

    /** Returns the address that follows {@code block}, which is the one at this address. */
    public BlockAddress skipBlock(ArchiveBlock block) {
        return new BlockAddress(day, index + 1, expectedOffset + block.getPaddedLength());
    }

    /** Returns the next address if this block is lost. It had at least BLOCK_SIZE bytes, and a copy has as many zeros. */
    public BlockAddress skipLostBlock() {
        return new BlockAddress(day, index + 1, expectedOffset + DiskFile.BLOCK_SIZE);
    }

    /** Returns a ReadArchiveBlock. */
    public DirectBuffer encodeRequest(long commandId) {
        UnsafeBuffer request =
                new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + ReadArchiveBlockEncoder.BLOCK_LENGTH]);
        new ReadArchiveBlockEncoder()
                .wrapAndApplyHeader(request, 0, new MessageHeaderEncoder())
                .commandId(commandId)
                .dayNumber(day.dayNumber())
                .sealTimeNs(day.sealTimeNs())
                .blockIndex(index)
                .expectedOffset(expectedOffset);
        return request;
    }

    /** Returns the block in the {@code items} of the answer to {@link #encodeRequest}, if it is this one and intact. */
    public Optional<ArchiveBlock> decodeResponse(DirectBuffer items) {
        return ArchiveBlock.decodeBlock(items, day).filter(block -> block.getIndex() == index);
    }
}
