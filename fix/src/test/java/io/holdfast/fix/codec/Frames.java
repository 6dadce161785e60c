package io.holdfast.fix.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.FixVersion;
import java.util.List;
import java.util.Locale;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds frames from text, independently of FixWriter. In every text, {@code |} stands for SOH. */
public final class Frames {
    public static final List<FixVersion> VERSIONS =
            List.of(FixVersion.FIX_4_2, FixVersion.FIX_4_4, FixVersion.FIX_5_0_SP2);
    public static final String HEADER = "49=F001S01|56=VENUE|34=7|52=20270107-14:30:00.123|";
    public static final String ORDER = "11=A1|55=SYM0001|54=1|60=20270107-14:30:00|38=100|40=2|44=10.25|";

    private Frames() {}

    /** Adds BeginString, BodyLength and CheckSum. */
    public static String createFrame(String body) {
        return createFrame(FixVersion.FIX_4_4, body);
    }

    public static String createFrame(FixVersion version, String body) {
        String text = "8=" + new String(SessionHeader.getBeginString(version), ISO_8859_1) + "|9=" + body.length() + "|"
                + body;
        int checksum = text.replace('|', '\u0001').chars().sum() % 256;
        return text + String.format(Locale.ROOT, "10=%03d|", checksum);
    }

    /** The buffer has no spare capacity, so a read past the text throws. */
    public static UnsafeBuffer toBuffer(String text) {
        return new UnsafeBuffer(text.replace('|', '\u0001').getBytes(ISO_8859_1));
    }

    public static String toText(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return new String(bytes, ISO_8859_1).replace('\u0001', '|');
    }

    public static FixMessage parseBody(String body) {
        UnsafeBuffer buffer = toBuffer(createFrame(body));
        FixMessage message = new FixMessage();
        assertThat(message.parse(buffer, 0, buffer.capacity())).as(body).isTrue();
        return message;
    }

    public static FixMessage parseMessage(String msgType, String fields) {
        return parseBody("35=" + msgType + "|" + HEADER + fields);
    }
}
