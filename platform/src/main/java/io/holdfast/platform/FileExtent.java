package io.holdfast.platform;

/** The first {@code length} bytes of the file at {@code path}, relative to the data directory. */
public record FileExtent(String path, long length) {}
