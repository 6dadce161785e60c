package io.holdfast.fix.venue;

import static io.holdfast.fix.codec.Frames.HEADER;
import static io.holdfast.fix.codec.Frames.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixValidator;
import io.holdfast.fix.codec.Frames;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Reason;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No input makes the inbound path throw, and whatever it accepts is echoed as a message that QuickFIX/J accepts. */
class RequestFuzzTest {
    private static final int ITERATION_COUNT = 30_000;
    private static final List<String> BODIES = List.of(
            "35=D|" + HEADER + ORDER + "59=1|1=ACC|453=2|448=P|447=D|802=1|523=S|448=Q|354=3|355=a|b|",
            "35=G|" + HEADER + "43=Y|115=CLIENT|50=DESK|" + ORDER + "41=A0|9000=x|",
            "35=F|" + HEADER + "11=B|41=A|55=S|54=2|60=20270107-14:30:00|38=5|93=2|89=|||",
            "35=H|" + HEADER + "11=A|55=S|54=1|790=R|",
            "35=q|" + HEADER + "11=M|530=1|55=S|54=1|60=20270107-14:30:00|",
            "35=AF|" + HEADER + "584=R|585=7|",
            "35=A|" + HEADER + "98=0|108=30|95=4|96=a|b||384=1|372=D|385=S|");
    private static final List<String> TOKENS =
            List.of("|", "=", "-", ".", "0", "9", "99999999999999999999", "|10=", "|453=", "|354=", "8=FIX.4.4|9=");

    private final FixMessage message = new FixMessage();
    private final FixValidator validator = new FixValidator();
    private final RequestTranslator translator = new RequestTranslator();
    private final QuickFixOracle oracle = new QuickFixOracle();
    private final UnsafeBuffer request = StoredMessages.createBuffer();
    private int rejectedCount;
    private int echoedCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void handlesMutatedMessages(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            String frame = Frames.createFrame(mutateText(pickElement(BODIES, random), random));
            String stream = random.nextInt(4) == 0 ? mutateText(frame, random) + frame : frame;
            processStream(Frames.toBuffer(stream), pickElement(Frames.VERSIONS, random));
        }
        assertThat(rejectedCount).isGreaterThan(ITERATION_COUNT / 20);
        assertThat(echoedCount).isGreaterThan(ITERATION_COUNT / 20);
    }

    private void processStream(UnsafeBuffer stream, FixVersion version) {
        int offset = 0;
        int result = FixFramer.findFrame(stream, offset, stream.capacity());
        while (result != 0 && result != FixFramer.OVERSIZED) {
            if (result > 0 && message.parse(stream, offset, result)) {
                processMessage(version);
            }
            offset += Math.abs(result);
            assertThat(offset).isLessThanOrEqualTo(stream.capacity());
            result = FixFramer.findFrame(stream, offset, stream.capacity());
        }
    }

    private void processMessage(FixVersion version) {
        if (validator.validate(message, version) != null) {
            rejectedCount++;
        } else if (translator.isRequest(message.getMsgType(), FixVersion.FIX_4_4)
                && translator.translate(message, 1, 1, Reason.NONE, request, 0) > 0) {
            oracle.encodeAndValidate(StoredMessages.createRefusal(request), version, "");
            echoedCount++;
        }
    }

    private static String mutateText(String text, SplittableRandom random) {
        StringBuilder result = new StringBuilder(text);
        for (int remaining = random.nextInt(1, 4); remaining > 0 && !result.isEmpty(); remaining--) {
            int index = random.nextInt(result.length());
            int limit = Math.min(result.length(), index + random.nextInt(1, 12));
            switch (random.nextInt(5)) {
                case 0 -> result.setCharAt(index, (char) random.nextInt(256));
                case 1 -> result.setCharAt(index, (char) random.nextInt('0', '9' + 1));
                case 2 -> result.insert(index, pickElement(TOKENS, random));
                case 3 -> result.delete(index, limit);
                default -> result.insert(index, result.substring(index, limit).repeat(random.nextInt(1, 100)));
            }
        }
        return result.toString();
    }

    private static <T> T pickElement(List<T> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
