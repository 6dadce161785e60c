package io.holdfast.platform;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.lang.ref.Cleaner;

/**
 * Compresses and decompresses single Zstandard frames with the calling thread's contexts. The library's static methods create a
 * context per call, which costs more than a small frame does. See journal/decisions/zstd-contexts.md.
 */
public final class ZstdFrames {
    private static final Cleaner CLEANER = Cleaner.create();
    private static final ThreadLocal<ZstdFrames> CONTEXTS = ThreadLocal.withInitial(ZstdFrames::new);

    private final ZstdCompressCtx compressor = new ZstdCompressCtx();
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

    /** The collector frees the native memory after the thread has ended. */
    private ZstdFrames() {
        CLEANER.register(this, compressor::close);
        CLEANER.register(this, decompressor::close);
    }

    /** Writes one frame to {@code target} at {@code targetOffset}, and returns its length. */
    public static int compressFrame(byte[] target, int targetOffset, byte[] source, int offset, int length, int level) {
        return CONTEXTS.get()
                .compressor
                .setLevel(level)
                .compressByteArray(target, targetOffset, target.length - targetOffset, source, offset, length);
    }

    /**
     * Writes the content of a frame to the start of {@code target}, and returns its length.
     *
     * @throws com.github.luben.zstd.ZstdException if the frame is corrupt, or its content exceeds {@code maxLength}
     */
    public static int decompressFrame(byte[] target, int maxLength, byte[] source, int offset, int length) {
        return CONTEXTS.get().decompressor.decompressByteArray(target, 0, maxLength, source, offset, length);
    }
}
