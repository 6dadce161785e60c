package io.holdfast.engine.store;

/** Receives the checksums of a store's records on the appending thread, in order but later. */
public interface ChecksumListener {
    /** {@code tag} is the one that the record or marker was appended with. */
    void onChecksum(long tag, int checksum);
}
