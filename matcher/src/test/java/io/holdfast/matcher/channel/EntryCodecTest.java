package io.holdfast.matcher.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryCodecTest {
    private static final int OFFSET = 3;

    @ParameterizedTest
    @CsvSource({"0, 4, false", "1000, 256, false", "1000, 2, true", ReplicatedLog.MAX_ENTRY_LENGTH + ", 2, true"})
    void restoresAnEntryAndNeverLengthensIt(int length, int byteValueCount, boolean isCompressible) {
        SplittableRandom random = new SplittableRandom(1);
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[OFFSET + length]);
        for (int index = OFFSET + Integer.BYTES; index < buffer.capacity(); index++) {
            buffer.putByte(index, (byte) random.nextInt(byteValueCount));
        }

        DirectBuffer stored = new EntryCodec().compressEntry(buffer, OFFSET, length);
        DirectBuffer expanded = new EntryCodec().expandEntry(stored, 0, stored.capacity());

        assertThat(Integer.compare(stored.capacity(), length)).isEqualTo(isCompressible ? -1 : 0);
        byte[] actualBytes = new byte[OFFSET + expanded.capacity()];
        expanded.getBytes(0, actualBytes, OFFSET, expanded.capacity());
        assertThat(actualBytes).isEqualTo(buffer.byteArray());
    }
}
