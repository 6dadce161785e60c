package io.holdfast.fix.codec;

import static io.holdfast.fix.codec.Frames.HEADER;
import static io.holdfast.fix.codec.Frames.ORDER;
import static io.holdfast.fix.codec.Frames.createFrame;
import static io.holdfast.fix.codec.Frames.toBuffer;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixFramerTest {
    private static final String FIRST = createFrame("35=D|" + HEADER + ORDER);
    private static final String SECOND = createFrame("35=5|" + HEADER + "58=caf\u00e9 \u00ff 8=FIX.4.4|");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "\r\n",
                "8",
                "888=",
                "8=FIX",
                "8=FIX.4.4|",
                "8=FIX.4.4|9=",
                "8=FIX.4.4|9=12",
                "8=FIX.4.4|9=|",
                "8=FIX.4.4|9=-5|",
                "8=FIX.4.4|9=0|",
                "8=FIX.4.4|35=0|9=5|",
                "8=FIX.4.4|9=5|35=0|10=256|",
                "8=FIX.4.4|9=5|35=0|10=0|",
                "8=FIX.4.4|9=3|35=0|34=2|10=000|",
                "\u0000\u00ff|||10=123|"
            })
    void findsEachFrameOnceAroundStrayBytesForEverySplit(String strayBytes) {
        String stream = strayBytes + FIRST + strayBytes + SECOND;
        for (int index = 1; index <= stream.length(); index++) {
            assertThat(readFrames(toBuffer(stream), index, stream.length())).containsExactly(FIRST, SECOND);
        }
        assertThat(readFrames(toBuffer(stream), 1, 1)).containsExactly(FIRST, SECOND);
    }

    @Test
    void needsMoreBytesForEveryProperPrefix() {
        for (int length = 0; length < FIRST.length(); length++) {
            assertThat(FixFramer.findFrame(toBuffer(FIRST.substring(0, length)), 0, length))
                    .isZero();
        }
    }

    @Test
    void skipsFrameWithAnyCorruptBodyByte() {
        for (int index = FIRST.indexOf("35="); index < FIRST.length(); index++) {
            UnsafeBuffer buffer = toBuffer(FIRST + SECOND);
            buffer.putByte(index, (byte) (buffer.getByte(index) ^ 0x40));
            assertThat(readFrames(buffer, 1, 1)).containsExactly(SECOND);
        }
    }

    @Test
    void skipsFrameThatAnExcessiveBodyLengthOverlaps() {
        String stream = "8=FIX.4.4|9=20|35=0|10=000|" + FIRST + SECOND;
        assertThat(readFrames(toBuffer(stream), 1, 1)).containsExactly(SECOND);
    }

    @Test
    void acceptsBodyLengthAtTheLimit() {
        String frame = createFrame("35=0|58=" + "\u00ff".repeat(FixFramer.MAX_MESSAGE_LENGTH - 9) + "|");
        assertThat(FixFramer.findFrame(toBuffer(frame), 0, frame.length())).isEqualTo(frame.length());
    }

    @ParameterizedTest
    @ValueSource(strings = {"8193", "4294967301", "99999999999999999999999"})
    void reportsOversizedBodyLengthBeforeTheBodyArrives(String bodyLength) {
        String prefix = "8=FIX.4.4|9=" + bodyLength + "|";
        assertThat(FixFramer.findFrame(toBuffer(prefix), 0, prefix.length())).isEqualTo(FixFramer.OVERSIZED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"8", "8=FIX", "8=FIX.4.4|9=8000|", "8=FIX.4.4|9=000000000000000000000000000000000"})
    void readsEachByteOfGarbageABoundedNumberOfTimes(String pattern) {
        CountingBuffer buffer = new CountingBuffer(toBuffer(pattern.repeat(200_000 / pattern.length())));
        assertThat(readFrames(buffer, 1000, 1000)).isEmpty();
        assertThat(buffer.readCount).isLessThan(8L * buffer.capacity());
    }

    private static List<String> readFrames(DirectBuffer stream, int firstReadLength, int readLength) {
        List<String> frames = new ArrayList<>();
        int offset = 0;
        for (int received = firstReadLength; received < stream.capacity() + readLength; received += readLength) {
            int limit = Math.min(received, stream.capacity());
            int result = FixFramer.findFrame(stream, offset, limit);
            while (result != 0) {
                if (result > 0) {
                    frames.add(Frames.toText(stream, offset, result));
                }
                offset += Math.abs(result);
                result = FixFramer.findFrame(stream, offset, limit);
            }
        }
        return frames;
    }

    private static final class CountingBuffer extends UnsafeBuffer {
        long readCount;

        CountingBuffer(DirectBuffer source) {
            super(source);
        }

        @Override
        public byte getByte(int index) {
            readCount++;
            return super.getByte(index);
        }

        @Override
        public long getLong(int index, ByteOrder byteOrder) {
            readCount++;
            return super.getLong(index, byteOrder);
        }
    }
}
