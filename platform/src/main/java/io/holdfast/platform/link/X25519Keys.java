package io.holdfast.platform.link;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.NamedParameterSpec;
import java.security.spec.XECPrivateKeySpec;
import java.security.spec.XECPublicKeySpec;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import javax.crypto.KeyAgreement;

/** Key agreement on keys in text form: {@code x25519:} and the 32 bytes of RFC 7748 in hexadecimal. */
public final class X25519Keys {
    static final int KEY_LENGTH = 32;

    private static final String PREFIX = "x25519:";
    private static final String ALGORITHM = "X25519";
    private static final Pattern KEY_PATTERN = Pattern.compile(PREFIX + "[0-9a-f]{64}");
    private static final BigInteger BASE_POINT = BigInteger.valueOf(9);

    private X25519Keys() {}

    public static boolean isKey(String text) {
        return KEY_PATTERN.matcher(text).matches();
    }

    public static String generatePrivateKey(RandomGenerator random) {
        byte[] bytes = new byte[KEY_LENGTH];
        random.nextBytes(bytes);
        return formatKey(bytes);
    }

    public static String derivePublicKey(String privateKey) {
        return formatKey(multiplyPoint(privateKey, BASE_POINT));
    }

    /** Returns the secret that only the holders of the two private keys can compute. It takes up to a few milliseconds. */
    static byte[] deriveSecret(String privateKey, String peerPublicKey) {
        byte[] littleEndian = parseKey(peerPublicKey);
        byte[] bigEndian = new byte[KEY_LENGTH];
        for (int index = 0; index < KEY_LENGTH; index++) {
            bigEndian[index] = littleEndian[KEY_LENGTH - 1 - index];
        }
        return multiplyPoint(privateKey, new BigInteger(1, bigEndian));
    }

    static String formatKey(byte[] bytes) {
        return PREFIX + HexFormat.of().formatHex(bytes);
    }

    static byte[] parseKey(String key) {
        return HexFormat.of().parseHex(key, PREFIX.length(), key.length());
    }

    private static byte[] multiplyPoint(String privateKey, BigInteger point) {
        try {
            KeyFactory factory = KeyFactory.getInstance(ALGORITHM);
            KeyAgreement agreement = KeyAgreement.getInstance(ALGORITHM);
            agreement.init(
                    factory.generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, parseKey(privateKey))));
            agreement.doPhase(factory.generatePublic(new XECPublicKeySpec(NamedParameterSpec.X25519, point)), true);
            return agreement.generateSecret();
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("a public key is unusable: " + e.getMessage(), e);
        }
    }
}
