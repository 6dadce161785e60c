package io.holdfast.platform.simulation;

/** The kinds of disk operation that a fault can select. */
public enum DiskOperation {
    READ,
    /** A write or truncation of a file, or its creation, rename or deletion. */
    WRITE,
    /** A sync of a file or directory. */
    SYNC
}
