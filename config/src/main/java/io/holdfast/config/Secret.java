package io.holdfast.config;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;

/** A key or password. {@link #toString} hides it, so that a logged configuration leaks nothing. */
public record Secret(String text) {
    /** Returns {@code byteCount} random bytes as URL-safe Base64, which needs no quoting in CSV, TOML or FIX. */
    public static Secret generateSecret(int byteCount) {
        byte[] bytes = new byte[byteCount];
        new SecureRandom().nextBytes(bytes);
        return new Secret(Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));
    }

    public byte[] toBytes() {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
        return "<secret>";
    }
}
