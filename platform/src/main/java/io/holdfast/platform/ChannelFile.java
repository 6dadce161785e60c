package io.holdfast.platform;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A {@link DiskFile} on a {@link FileChannel}. */
final class ChannelFile implements DiskFile {
    private final Path path;
    private final FileChannel channel;
    private final boolean isDirect;
    private final Consumer<ChannelFile> closeListener;

    ChannelFile(Path path, FileChannel channel, boolean isDirect, Consumer<ChannelFile> closeListener) {
        this.path = path;
        this.channel = channel;
        this.isDirect = isDirect;
        this.closeListener = closeListener;
    }

    @Override
    public int read(ByteBuffer target, long position) {
        if (isDirect && !target.isDirect()) {
            try (Arena arena = Arena.ofConfined()) {
                ByteBuffer aligned = allocateAligned(arena, target.remaining());
                int byteCount = read(aligned, position);
                target.put(aligned.flip());
                return byteCount;
            }
        }
        try {
            int totalBytes = 0;
            while (target.hasRemaining()) {
                int byteCount = channel.read(target, position + totalBytes);
                totalBytes += Math.max(byteCount, 0);
                // A partial block is the end of the file, and O_DIRECT refuses a read at the position after it.
                if (byteCount < 0 || (isDirect && byteCount % BLOCK_SIZE != 0)) {
                    break;
                }
            }
            return totalBytes;
        } catch (IOException e) {
            throw FileDisk.describeFailure("read", path, e);
        }
    }

    @Override
    public void write(ByteBuffer source, long position) {
        if (isDirect && !source.isDirect()) {
            try (Arena arena = Arena.ofConfined()) {
                write(allocateAligned(arena, source.remaining()).put(source).flip(), position);
                return;
            }
        }
        try {
            long nextPosition = position;
            while (source.hasRemaining()) {
                nextPosition += channel.write(source, nextPosition);
            }
        } catch (IOException e) {
            throw FileDisk.describeFailure("write", path, e);
        }
    }

    @Override
    public void sync() {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw FileDisk.describeFailure("sync", path, e);
        }
    }

    @Override
    public long getSize() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw FileDisk.describeFailure("get the size of", path, e);
        }
    }

    @Override
    public void truncate(long size) {
        try {
            channel.truncate(size);
        } catch (IOException e) {
            throw FileDisk.describeFailure("truncate", path, e);
        }
    }

    @Override
    public void close() {
        closeListener.accept(this);
        try {
            channel.close();
        } catch (IOException e) {
            throw FileDisk.describeFailure("close", path, e);
        }
    }

    /** Stands in for a heap buffer, for which a direct channel of JDK 25 allocates native memory and never frees it. */
    private static ByteBuffer allocateAligned(Arena arena, int capacity) {
        return arena.allocate(capacity, BLOCK_SIZE).asByteBuffer();
    }
}
