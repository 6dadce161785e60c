package io.holdfast.fix.codec;

import static io.holdfast.fix.codec.Frames.HEADER;
import static io.holdfast.fix.codec.Frames.ORDER;
import static io.holdfast.fix.codec.Frames.createFrame;
import static io.holdfast.fix.codec.Frames.parseMessage;
import static io.holdfast.fix.codec.Frames.toBuffer;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.FixVersion;
import java.time.Instant;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixMessageTest {
    @Test
    void readsFieldsByTag() {
        FixMessage message = parseMessage("D", "43=Y|" + ORDER + "58=\u00e9=\u00ff|9001=42|");

        assertThat(message.getMsgType()).isEqualTo(MsgTypes.NEW_ORDER_SINGLE);
        assertThat(message.getString(Tags.BEGIN_STRING)).isEqualTo("FIX.4.4");
        assertThat(message.hasBeginString(FixVersion.FIX_4_4)).isTrue();
        assertThat(message.hasBeginString(FixVersion.FIX_4_2)).isFalse();
        assertThat(message.getLong(Tags.MSG_SEQ_NUM)).isEqualTo(7);
        assertThat(message.getLong(9001)).isEqualTo(42);
        assertThat(message.getFlag(Tags.POSS_DUP_FLAG)).isTrue();
        assertThat(message.getChar(Tags.SIDE)).isEqualTo('1');
        assertThat(message.getString(Tags.TEXT)).isEqualTo("\u00e9=\u00ff");
        assertThat(message.hasValue(Tags.CL_ORD_ID, "A1".getBytes(US_ASCII))).isTrue();
        assertThat(message.hasValue(Tags.CL_ORD_ID, "A2".getBytes(US_ASCII))).isFalse();
    }

    @Test
    void clearsFieldsOfThePreviousMessage() {
        FixMessage message = parseMessage("D", ORDER + "448=X|".repeat(500));
        UnsafeBuffer buffer = toBuffer("xyz" + createFrame("35=AF|" + HEADER));

        assertThat(message.parse(buffer, 3, buffer.capacity() - 3)).isTrue();
        assertThat(message.getMsgType()).isEqualTo(MsgTypes.ORDER_MASS_STATUS_REQUEST);
        assertThat(message.hasField(448)).isFalse();
        assertThat(message.getLength(Tags.CL_ORD_ID)).isZero();
        assertThat(message.getString(Tags.CL_ORD_ID)).isEmpty();
        assertThat(message.getLong(Tags.ORDER_QTY)).isEqualTo(FixMessage.INVALID);
        assertThat(message.getPrice(Tags.PRICE)).isEqualTo(FixMessage.INVALID);
        assertThat(message.getTimestampNs(Tags.TRANSACT_TIME)).isEqualTo(FixMessage.INVALID);
    }

    @Test
    void readsDataFieldByItsLength() {
        FixMessage message = parseMessage("A", "95=12|96=a|108=5|10=||108=30|");

        assertThat(message.getLength(96)).isEqualTo(12);
        assertThat(message.getLong(Tags.HEART_BT_INT)).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"34=2|35=0|", "", "35=0|4garbled9=TW|", "35=0|=x|", "35=0||", "35=0|-=x|", "35=0|4294967351=x|"})
    void refusesGarbledFrame(String body) {
        UnsafeBuffer buffer = toBuffer(createFrame(body));
        assertThat(new FixMessage().parse(buffer, 0, buffer.capacity())).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "10.25, 1025000000",
        "007, 700000000",
        ".5, 50000000",
        "5., 500000000",
        "-0.00000001, -1",
        "1.0000000000000000000000, 100000000",
        "92233720368.54775807, 9223372036854775807"
    })
    void parsesPriceExactly(String text, long expected) {
        assertThat(parseMessage("D", "44=" + text + "|").getPrice(Tags.PRICE)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", ".", "-", "+1", "1e3", "1.2.3", " 1", "0.000000001", "92233720368.54775808", "184467440738"})
    void refusesMalformedOrInexactPrice(String text) {
        assertThat(parseMessage("D", "44=" + text + "|").getPrice(Tags.PRICE)).isEqualTo(FixMessage.INVALID);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-", "+1", "1.0", "9223372036854775808", "18446744073709551617"})
    void refusesMalformedOrOverflowingInteger(String text) {
        assertThat(parseMessage("2", "7=" + text + "|").getLong(7)).isEqualTo(FixMessage.INVALID);
    }

    @ParameterizedTest
    @CsvSource({
        "20270107-14:30:00, 2027-01-07T14:30:00Z",
        "20280229-23:59:59.5, 2028-02-29T23:59:59.500Z",
        "20270107-14:30:00.000123, 2027-01-07T14:30:00.000123Z",
        "20270107-14:30:00.123456789012, 2027-01-07T14:30:00.123456789Z",
        "20161231-23:59:60, 2017-01-01T00:00:00Z",
        "99991231-00:00:00, 2262-04-11T23:47:15Z"
    })
    void parsesTimestamp(String text, Instant expected) {
        long timeNs = parseMessage("D", "60=" + text + "|").getTimestampNs(Tags.TRANSACT_TIME);
        assertThat(Instant.EPOCH.plusNanos(timeNs)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "20270107",
                "20270229-00:00:00",
                "20271301-00:00:00",
                "20270100-00:00:00",
                "20270107T14:30:00",
                "20270107-24:00:00",
                "20270107-14.30.00",
                "20270107-14:30:00.",
                "20270107-14:30:00.12Z"
            })
    void refusesMalformedTimestampAfterCachingAValidOne(String text) {
        FixMessage message = parseMessage("D", "60=" + text + "|");

        assertThat(message.getTimestampNs(Tags.SENDING_TIME)).isPositive();
        assertThat(message.getTimestampNs(Tags.TRANSACT_TIME)).isEqualTo(FixMessage.INVALID);
    }
}
