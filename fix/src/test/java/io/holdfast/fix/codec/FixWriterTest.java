package io.holdfast.fix.codec;

import static io.holdfast.fix.codec.Frames.HEADER;
import static io.holdfast.fix.codec.Frames.createFrame;
import static io.holdfast.fix.codec.Frames.toBuffer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.holdfast.protocol.sbe.FixVersion;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FixWriterTest {
    private static final SessionHeader SESSION = new SessionHeader(FixVersion.FIX_4_4, "F001S01", "VENUE");
    private static final long SENDING_TIME_NS =
            ChronoUnit.NANOS.between(Instant.EPOCH, Instant.parse("2027-01-07T14:30:00.123999Z"));
    private static final int OFFSET = 5;

    private final FixWriter writer = new FixWriter();

    @Test
    void writesCanonicalFrameForEveryBodyLength() {
        for (int length = 1; length < 1100; length++) {
            String value = "\u00e9".repeat(length);
            assertFields("58=" + value + "|", output -> output.putBytes(Tags.TEXT, toBuffer(value), 0, value.length()));
        }
    }

    @Test
    void writesEachValueType() {
        assertFields("43=Y|54=2|371=-1|9001=9223372036854775807|17=P1-22-333|1=A|", output -> {
            output.putFlag(Tags.POSS_DUP_FLAG, true);
            output.putChar(Tags.SIDE, '2');
            output.putLong(Tags.REF_TAG_ID, -1);
            output.putLong(9001, Long.MAX_VALUE);
            output.putCompositeId(Tags.EXEC_ID, 'P', 1, 22, 333, 0);
            output.putText(Tags.ACCOUNT, "A");
        });
    }

    @Test
    void replacesSeparatorInEveryKindOfValue() {
        assertFields("58=a?44=1??|112=12345678?44=1?78?|54=?|", output -> {
            output.putText(Tags.TEXT, "a\u000144=1\u0001\u0101");
            output.putBytes(Tags.TEST_REQ_ID, toBuffer("12345678|44=1|78|"), 0, 17);
            output.putChar(Tags.SIDE, '\u0001');
        });
        assertThatIllegalArgumentException().isThrownBy(() -> new SessionHeader(FixVersion.FIX_4_4, "A\u0001", "B"));
    }

    @Test
    void omitsEmptyValuesAndTruncatesText() {
        assertFields("112=" + "x".repeat(FixWriter.MAX_TEXT_LENGTH) + "|", output -> {
            output.putText(Tags.ACCOUNT, "");
            output.putBytes(Tags.SYMBOL, toBuffer(""), 0, 0);
            output.putText(Tags.TEST_REQ_ID, "x".repeat(10_000));
        });
    }

    @Test
    void refusesTextFieldAboveItsLimit() {
        assertFields("58=" + "x".repeat(63) + "|", output -> output.putText(Tags.TEXT, "x".repeat(63)));
        assertThatIllegalArgumentException().isThrownBy(() -> new FixWriter().putText(Tags.TEXT, "x".repeat(64)));
    }

    @Test
    void roundTripsPricesAsBigDecimalFormatsThem() {
        SplittableRandom random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 5000; iteration++) {
            long precision = Math.powExact(10L, random.nextInt(10));
            long price = (random.nextLong() >> random.nextInt(64)) / precision * precision;
            String expected = BigDecimal.valueOf(price, 8).stripTrailingZeros().toPlainString();
            assertFields("44=" + expected + "|", output -> output.putPrice(Tags.PRICE, price));
            assertThat(Frames.parseMessage("D", "44=" + expected + "|").getPrice(Tags.PRICE))
                    .isEqualTo(price);
        }
    }

    @Test
    void roundTripsEveryGroupOfFourDigitsAtEveryPosition() {
        for (long group = 0; group < 10_000; group++) {
            long value = group * 1_0001_0001_0001L;
            assertFields("7=" + value + "|", output -> output.putLong(Tags.BEGIN_SEQ_NO, value));
            assertThat(Frames.parseMessage("2", "7=" + value + "|").getLong(Tags.BEGIN_SEQ_NO))
                    .isEqualTo(value);
        }
    }

    @Test
    void formatsTimestampsAsDateTimeFormatterDoes() {
        DateTimeFormatter formatter = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS", Locale.ROOT)
                .withZone(ZoneOffset.UTC);
        SplittableRandom random = new SplittableRandom(2);
        for (int iteration = 0; iteration < 5000; iteration++) {
            long timeNs = SENDING_TIME_NS + (random.nextLong() >> random.nextInt(2, 40));
            String expected = formatter.format(Instant.EPOCH.plusNanos(timeNs));
            assertFields("60=" + expected + "|", output -> output.putTimestamp(Tags.TRANSACT_TIME, timeNs));
        }
    }

    /** The buffer ends with the message, so a write past the message throws. */
    private void assertFields(String expectedFields, Consumer<FixWriter> action) {
        String expected = "\0".repeat(OFFSET) + createFrame("35=AF|" + HEADER + expectedFields);
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[expected.length()]);
        writer.begin(buffer, OFFSET, SESSION, MsgTypes.ORDER_MASS_STATUS_REQUEST, 7, SENDING_TIME_NS);
        action.accept(writer);
        int length = writer.finish();
        assertThat(Frames.toText(buffer, 0, OFFSET + length)).isEqualTo(expected);
    }
}
