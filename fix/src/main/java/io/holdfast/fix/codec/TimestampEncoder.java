package io.holdfast.fix.codec;

import java.time.LocalDate;

/** Writes a UTCTimestamp in milliseconds, {@code yyyyMMdd-HH:mm:ss.SSS}, and caches the last second written. */
final class TimestampEncoder {
    static final int ENCODED_LENGTH = 21;
    static final int DATE_LENGTH = 8;

    private static final long TIME_SEPARATORS = (long) ':' << 16 | (long) ':' << 40;

    private long cachedEpochDay = Long.MIN_VALUE;
    private long cachedEpochSecond = Long.MIN_VALUE;
    private long dateWord;
    private long timeWord;

    void encodeTimestamp(byte[] bytes, int offset, long timeNs) {
        long timeMs = Math.floorDiv(timeNs, 1_000_000);
        long epochSecond = Math.floorDiv(timeMs, 1000);
        if (epochSecond != cachedEpochSecond) {
            cacheSecond(epochSecond);
        }
        int milliseconds = (int) (timeMs - epochSecond * 1000);
        Bytes.putWord(bytes, offset, dateWord);
        bytes[offset + 8] = '-';
        Bytes.putWord(bytes, offset + 9, timeWord);
        Bytes.putWord(
                bytes, offset + 17, '.' | ('0' + milliseconds / 100) << 8 | encodeDigitPair(milliseconds % 100, 2));
    }

    void encodeDate(byte[] bytes, int offset, int epochDay) {
        if (epochDay != cachedEpochDay) {
            cacheSecond(epochDay * 86_400L);
        }
        Bytes.putWord(bytes, offset, dateWord);
    }

    private void cacheSecond(long epochSecond) {
        cachedEpochSecond = epochSecond;
        int second = Math.floorMod(epochSecond, 86_400);
        timeWord = encodeDigitPair(second / 3600, 0)
                | encodeDigitPair(second / 60 % 60, 3)
                | encodeDigitPair(second % 60, 6)
                | TIME_SEPARATORS;
        long epochDay = Math.floorDiv(epochSecond, 86_400);
        if (epochDay != cachedEpochDay) {
            cachedEpochDay = epochDay;
            LocalDate date = LocalDate.ofEpochDay(epochDay);
            dateWord = encodeDigitPair(date.getYear() / 100, 0)
                    | encodeDigitPair(date.getYear() % 100, 2)
                    | encodeDigitPair(date.getMonthValue(), 4)
                    | encodeDigitPair(date.getDayOfMonth(), 6);
        }
    }

    /** Returns the two digits of {@code value} at byte {@code index} of a little-endian word. */
    private static long encodeDigitPair(int value, int index) {
        int pair = ('0' + value / 10) | ('0' + value % 10) << Byte.SIZE;
        return (long) pair << (index * Byte.SIZE);
    }
}
