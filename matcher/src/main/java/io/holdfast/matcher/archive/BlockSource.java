package io.holdfast.matcher.archive;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.BlockAddress;
import java.util.Optional;
import java.util.function.Consumer;

/** Supplies archive blocks. {@code onRead} runs exactly once, perhaps inside the call. */
interface BlockSource {
    void readBlock(BlockAddress address, Consumer<Optional<ArchiveBlock>> onRead);

    /** Returns a source that asks {@code fallback} for the blocks that this one lacks. */
    default BlockSource withFallback(BlockSource fallback) {
        return (address, onRead) -> readBlock(address, block -> {
            if (block.isPresent()) {
                onRead.accept(block);
            } else {
                fallback.readBlock(address, onRead);
            }
        });
    }
}
