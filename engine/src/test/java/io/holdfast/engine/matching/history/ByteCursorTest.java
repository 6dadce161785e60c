package io.holdfast.engine.matching.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ByteCursorTest {
    /** Every replica and every release must store the same bytes. */
    @Test
    void writesTheShortestLeb128OfEachLength() {
        SplittableRandom random = new SplittableRandom(1);
        LongStream.range(0, Long.SIZE)
                .flatMap(shift -> LongStream.of(1L << shift, (1L << shift) - 1, random.nextLong() >>> shift))
                .forEach(value -> {
                    ByteCursor cursor = new ByteCursor();
                    cursor.writeUnsigned(value);

                    assertThat(Arrays.copyOf(cursor.bytes, cursor.offset)).isEqualTo(encodeLeb128(value));
                    assertThat(new ByteCursor(cursor.bytes, 0).readUnsigned()).isEqualTo(value);
                });
    }

    private static byte[] encodeLeb128(long value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes.write((int) (rest | 0x80));
        }
        bytes.write((int) rest);
        return bytes.toByteArray();
    }
}
