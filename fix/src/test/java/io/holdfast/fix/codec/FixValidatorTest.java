package io.holdfast.fix.codec;

import static io.holdfast.fix.codec.Frames.ORDER;
import static io.holdfast.fix.codec.Frames.parseBody;
import static io.holdfast.fix.codec.Frames.parseMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.FixVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixValidatorTest {
    private final FixValidator validator = new FixValidator();

    @ParameterizedTest
    @CsvSource(textBlock = """
                    0,   1000=x|,                                INVALID_TAG_NUMBER,               1000
                    0,   0=x|,                                   INVALID_TAG_NUMBER,               0
                    0,   -7=x|,                                  INVALID_TAG_NUMBER,               -7
                    0,   6000=x|,                                INVALID_TAG_NUMBER,               6000
                    D,   ORDER4999=x|,                           INVALID_TAG_NUMBER,               4999
                    0,   44=1|,                                  TAG_NOT_DEFINED_FOR_MESSAGE_TYPE, 44
                    D,   ORDER448=P|,                            TAG_NOT_DEFINED_FOR_MESSAGE_TYPE, 448
                    D,   115=|ORDER,                             TAG_SPECIFIED_WITHOUT_VALUE,      115
                    D,   ORDER6000=|,                            TAG_SPECIFIED_WITHOUT_VALUE,      6000
                    8,   50=|37=1|,                              TAG_SPECIFIED_WITHOUT_VALUE,      50
                    D,   ORDER110=+5|,                           INCORRECT_DATA_FORMAT,            110
                    D,   ORDER126=20270107|,                     INCORRECT_DATA_FORMAT,            126
                    D,   ORDER59=10|,                            INCORRECT_DATA_FORMAT,            59
                    D,   43=y|ORDER,                             INCORRECT_DATA_FORMAT,            43
                    D,   ORDER354=9|355=abc|,                    INCORRECT_DATA_FORMAT,            355
                    D,   ORDER355=abc|,                          INCORRECT_DATA_FORMAT,            355
                    2,   7=1|16=x|,                              INCORRECT_DATA_FORMAT,            16
                    D,   ORDER21=4|,                             VALUE_IS_INCORRECT,               21
                    D,   ORDER18=1 ~ 2|,                         VALUE_IS_INCORRECT,               18
                    D,   ORDER18=12|,                            VALUE_IS_INCORRECT,               18
                    D,   ORDER59=\0|,                            VALUE_IS_INCORRECT,               59
                    1,   '',                                     REQUIRED_TAG_MISSING,             112
                    H,   11=A|54=1|,                             REQUIRED_TAG_MISSING,             55
                    F,   11=A|55=S|54=1|60=20270107-14:30:00|,   REQUIRED_TAG_MISSING,             41
                    D,   ORDER54=2|,                             TAG_APPEARS_MORE_THAN_ONCE,       54
                    D,   34=8|ORDER,                             TAG_APPEARS_MORE_THAN_ONCE,       34
                    D,   ORDER97=Y|,                             TAG_OUT_OF_ORDER,                 97
                    D,   ORDER93=1|89=x|58=late|,                TAG_OUT_OF_ORDER,                 58
                    D,   ORDER453=1|447=D|448=P|,                GROUP_FIELDS_OUT_OF_ORDER,        447
                    D,   ORDER453=1|448=P|452=1|452=3|,          GROUP_FIELDS_OUT_OF_ORDER,        452
                    D,   ORDER453=2|448=P|452=1|,                INCORRECT_GROUP_COUNT,            453
                    D,   ORDER453=0|448=P|,                      INCORRECT_GROUP_COUNT,            453
                    D,   ORDER453=1|448=P|802=2000000000|523=S|, INCORRECT_GROUP_COUNT,            802
                    ?,   '',                                     INVALID_MSG_TYPE,                 35
                    ZZ,  '',                                     INVALID_MSG_TYPE,                 35
                    AFX, '',                                     INVALID_MSG_TYPE,                 35
                    """)
    void namesFaultAndTag(String msgType, String fields, SessionRejectReason expectedReason, int expectedTag) {
        FixMessage message = parseMessage(msgType, fields.replace("ORDER", ORDER));

        assertThat(validator.validate(message, FixVersion.FIX_4_4)).isEqualTo(expectedReason);
        assertThat(validator.getRefTag()).isEqualTo(expectedTag);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
                    D, ORDER
                    D, 9000=x|97=Y|ORDER9000=y|9000=z|
                    D, 453=2|448=P|452=1|447=D|9000=x|802=1|523=S|803=1|448=Q|452=3|ORDER
                    D, ORDER18=1 2|22=100|453=1|448=P|452=003|
                    D, ORDER453=0|
                    D, ORDER354=3|355=a|b|
                    H, 11=A|55=S|54=1|790=R|
                    A, 98=0|108=-1|553=user|554=secret|789=3|9000=x|
                    8, 37=1|4999=unchecked|
                    """)
    void acceptsMessageInEveryVersion(String msgType, String fields) {
        FixMessage message = parseMessage(msgType, fields.replace("ORDER", ORDER));
        for (FixVersion version : Frames.VERSIONS) {
            assertThat(validator.validate(message, version)).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource({"D, 54=B|, FIX_4_2", "q, 530=8|, FIX_4_4", "D, 1128=6|, FIX_5_0_SP2"})
    void rejectsValueOfAnotherVersion(String msgType, String fields, FixVersion version) {
        assertThat(validator.validate(parseMessage(msgType, fields), version))
                .isEqualTo(SessionRejectReason.VALUE_IS_INCORRECT);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
                    g, 335=A|263=7|,                                  VALUE_IS_INCORRECT,         263
                    e, 324=A|55=S|263=Y|,                             VALUE_IS_INCORRECT,         263
                    c, 321=3|55=S|,                                   REQUIRED_TAG_MISSING,       320
                    c, 320=A|320=B|321=3|,                            TAG_APPEARS_MORE_THAN_ONCE, 320
                    D, 453=1|448=P|802=1|523=S|803=2147483648|,       INCORRECT_DATA_FORMAT,      803
                    """)
    void namesFaultAndTagInFix42(String msgType, String fields, SessionRejectReason expectedReason, int expectedTag) {
        assertThat(validator.validate(parseMessage(msgType, fields), FixVersion.FIX_4_2))
                .isEqualTo(expectedReason);
        assertThat(validator.getRefTag()).isEqualTo(expectedTag);
    }

    @Test
    void requiresHeaderFields() {
        FixMessage message = parseBody("35=0|49=A|34=2|52=20270107-14:30:00|");

        assertThat(validator.validate(message, FixVersion.FIX_4_4)).isEqualTo(SessionRejectReason.REQUIRED_TAG_MISSING);
        assertThat(validator.getRefTag()).isEqualTo(Tags.TARGET_COMP_ID);
    }

    @Test
    void distinguishesMsgTypesByVersion() {
        int tradeCaptureReport = MsgTypes.parseText("AE");

        assertThat(FixValidator.isKnownMsgType(tradeCaptureReport, FixVersion.FIX_4_4))
                .isTrue();
        assertThat(FixValidator.isKnownMsgType(tradeCaptureReport, FixVersion.FIX_4_2))
                .isFalse();
    }
}
