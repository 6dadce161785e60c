package io.holdfast.config;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.agrona.DirectBuffer;

/** SHA-256, and the fingerprint by which the cluster recognises a CSV row that it has already applied. */
public final class Fingerprints {
    private Fingerprints() {}

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK provides SHA-256", e);
        }
    }

    /** Returns a hash of the bytes that is never 0, which marks a definition from an operator command. */
    static long computeFingerprint(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return ByteBuffer.wrap(createDigest().digest(bytes)).getLong() | 1;
    }
}
