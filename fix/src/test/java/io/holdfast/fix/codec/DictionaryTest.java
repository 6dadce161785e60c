package io.holdfast.fix.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.StandardDictionary.Field;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the dictionary against those of QuickFIX/J, with messages that hold every field and group defined there. */
class DictionaryTest {
    private static final Set<String> SUPPORTED_MSG_TYPES =
            Set.of("0", "1", "2", "3", "4", "5", "A", "D", "F", "G", "H", "q", "AF", "c", "e", "g", "x");
    private static final Set<Integer> FRAME_TAGS = Set.of(8, 9, 35, 10);

    @ParameterizedTest
    @CsvSource({
        "FIX_4_2, FIX42.xml, 14",
        "FIX_4_4, FIX44.xml, 17",
        "FIX_5_0_SP2, FIXT11.xml, 7",
        "FIX_5_0_SP2, FIX50SP2.xml, 10"
    })
    void acceptsEveryStandardField(FixVersion version, String resource, int expectedMessageCount) throws Exception {
        StandardDictionary standard = new StandardDictionary(resource);
        String header = encodeFields(standard.getFields("header"));
        String trailer = encodeFields(standard.getFields("trailer"));
        FixValidator validator = new FixValidator();
        int messageCount = 0;
        for (Map.Entry<String, List<Field>> definition : standard.getMessages().entrySet()) {
            String msgType = definition.getKey();
            assertThat(FixValidator.isKnownMsgType(MsgTypes.parseText(msgType), version))
                    .as(msgType)
                    .isTrue();
            if (SUPPORTED_MSG_TYPES.contains(msgType)) {
                FixMessage message = Frames.parseBody("35=" + msgType + "|"
                        + (header.isEmpty() ? Frames.HEADER : header) + encodeFields(definition.getValue()) + trailer);
                SessionRejectReason reason = validator.validate(message, version);
                assertThat(reason)
                        .as("35=%s, tag %d", msgType, validator.getRefTag())
                        .isNull();
                messageCount++;
            }
        }
        assertThat(messageCount).isEqualTo(expectedMessageCount);
    }

    /** Gives each group one entry, since two at every level would exceed the frame limit. */
    private static String encodeFields(List<Field> fields) {
        return fields.stream()
                .filter(field -> !FRAME_TAGS.contains(field.tag()))
                .map(field -> field.tag() + "=" + field.getSampleValue() + "|" + encodeFields(field.members()))
                .collect(Collectors.joining());
    }
}
