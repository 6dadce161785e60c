package io.holdfast.fix.codec;

import io.holdfast.protocol.sbe.FixVersion;
import java.nio.charset.StandardCharsets;

/** The header fields that are the same in every message that one side of a session sends, encoded once. */
public final class SessionHeader {
    private static final int MAX_COMP_ID_LENGTH = 255;
    private static final char SOH = (char) Bytes.SOH;
    private static final byte[] FIX_4_2 = encodeText("FIX.4.2");
    private static final byte[] FIX_4_4 = encodeText("FIX.4.4");
    private static final byte[] FIXT_1_1 = encodeText("FIXT.1.1");

    /** BeginString(8) and the tag of BodyLength(9). */
    final byte[] prefix;

    /** SenderCompID(49) and TargetCompID(56). */
    final byte[] compIds;

    private final FixVersion version;

    /** The CompIDs are those of the messages written, so the venue's own is {@code senderCompId}. */
    public SessionHeader(FixVersion version, String senderCompId, String targetCompId) {
        this.version = version;
        String beginString = new String(getBeginString(version), StandardCharsets.ISO_8859_1);
        prefix = encodeText("8=" + beginString + SOH + "9=");
        compIds = encodeText("49=" + checkCompId(senderCompId) + SOH + "56=" + checkCompId(targetCompId) + SOH);
    }

    public FixVersion getVersion() {
        return version;
    }

    static byte[] getBeginString(FixVersion version) {
        return switch (version) {
            case FIX_4_2 -> FIX_4_2;
            case FIX_4_4 -> FIX_4_4;
            case FIX_5_0_SP2 -> FIXT_1_1;
            default -> throw new IllegalArgumentException("unsupported version " + version);
        };
    }

    private static String checkCompId(String compId) {
        if (compId.isEmpty() || compId.length() > MAX_COMP_ID_LENGTH || compId.indexOf(SOH) >= 0) {
            throw new IllegalArgumentException(
                    "compId must have 1 to " + MAX_COMP_ID_LENGTH + " characters and no SOH: " + compId);
        }
        return compId;
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }
}
