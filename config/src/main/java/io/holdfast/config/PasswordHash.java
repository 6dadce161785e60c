package io.holdfast.config;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A salted SHA-256 hash, written {@code sha256:SALT:DIGEST} in hexadecimal. Passwords are generated with 144 random
 * bits, so a slow hash would add no protection, and a logon storm costs the event loop microseconds per Logon.
 */
public final class PasswordHash {
    private static final int PASSWORD_BYTE_COUNT = 18;
    private static final int SALT_LENGTH = 16;
    private static final Pattern TEXT_PATTERN = Pattern.compile("sha256:([0-9a-f]{32}):([0-9a-f]{64})");

    private final byte[] salt;
    private final byte[] digest;

    private PasswordHash(byte[] salt, byte[] digest) {
        this.salt = salt;
        this.digest = digest;
    }

    public static Secret generatePassword() {
        return Secret.generateSecret(PASSWORD_BYTE_COUNT);
    }

    /** Hashes {@code password} with a salt from {@code random}. */
    public static PasswordHash hashPassword(String password, RandomGenerator random) {
        byte[] salt = new byte[SALT_LENGTH];
        random.nextBytes(salt);
        return new PasswordHash(salt, computeDigest(salt, password.getBytes(StandardCharsets.ISO_8859_1)));
    }

    /** Reads the result of {@link #toText}. The error does not repeat {@code text}, which may be a password. */
    public static PasswordHash parseHash(String text) {
        Matcher matcher = TEXT_PATTERN.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected sha256:SALT:DIGEST with 32 and 64 hexadecimal digits");
        }
        return new PasswordHash(
                HexFormat.of().parseHex(matcher.group(1)), HexFormat.of().parseHex(matcher.group(2)));
    }

    /** Compares in constant time. */
    public boolean verifyPassword(DirectBuffer buffer, int offset, int length) {
        byte[] password = new byte[length];
        buffer.getBytes(offset, password);
        return MessageDigest.isEqual(digest, computeDigest(salt, password));
    }

    public boolean verifyPassword(String password) {
        byte[] bytes = password.getBytes(StandardCharsets.ISO_8859_1);
        return verifyPassword(new UnsafeBuffer(bytes), 0, bytes.length);
    }

    /** Returns a value by which a holder of this hash recognises it. It lacks the salt, so no password can be tested against it. */
    public PasswordHash toFingerprint() {
        return new PasswordHash(new byte[SALT_LENGTH], computeDigest(salt, digest));
    }

    public String toText() {
        return "sha256:" + HexFormat.of().formatHex(salt) + ":" + HexFormat.of().formatHex(digest);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PasswordHash hash && toText().equals(hash.toText());
    }

    @Override
    public int hashCode() {
        return toText().hashCode();
    }

    @Override
    public String toString() {
        return "<password hash>";
    }

    private static byte[] computeDigest(byte[] salt, byte[] password) {
        MessageDigest sha256 = Fingerprints.createDigest();
        sha256.update(salt);
        return sha256.digest(password);
    }
}
