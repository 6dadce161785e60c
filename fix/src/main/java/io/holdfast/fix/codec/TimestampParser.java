package io.holdfast.fix.codec;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** Parses a UTCTimestamp, {@code yyyyMMdd-HH:mm:ss} with up to 12 decimals, and caches the last second parsed. */
final class TimestampParser {
    private static final int DATE_LENGTH = 8;
    private static final int TIME_OFFSET = DATE_LENGTH + 1;
    private static final int SECONDS_LENGTH = TIME_OFFSET + 8;
    private static final int MAX_DECIMALS = 12;
    private static final int NANOSECOND_DECIMALS = 9;
    private static final long MAX_EPOCH_SECOND = Long.MAX_VALUE / 1_000_000_000 - 1;

    // The initial words are not digits, so the initial entries are correct.
    private long cachedDateWord;
    private long cachedEpochDay = Numbers.INVALID;
    private long cachedTimeWord;
    private long cachedSecondOfDay = Numbers.INVALID;

    /** Returns nanoseconds since the epoch, clamped to the years 1677 to 2262, or INVALID. */
    long parseTimestampNs(byte[] bytes, int offset, int limit) {
        if (limit - offset < SECONDS_LENGTH || bytes[offset + DATE_LENGTH] != '-') {
            return Numbers.INVALID;
        }
        long dateWord = Bytes.getWord(bytes, offset);
        if (dateWord != cachedDateWord) {
            cachedDateWord = dateWord;
            cachedEpochDay = parseEpochDay(dateWord);
        }
        long timeWord = Bytes.getWord(bytes, offset + TIME_OFFSET);
        if (timeWord != cachedTimeWord) {
            cachedTimeWord = timeWord;
            cachedSecondOfDay = parseSecondOfDay(timeWord);
        }
        long fractionNs = parseFractionNs(bytes, offset + SECONDS_LENGTH, limit);
        if (cachedEpochDay == Numbers.INVALID || cachedSecondOfDay == Numbers.INVALID || fractionNs < 0) {
            return Numbers.INVALID;
        }
        long epochSecond = cachedEpochDay * 86_400 + cachedSecondOfDay;
        return Math.clamp(epochSecond, -MAX_EPOCH_SECOND, MAX_EPOCH_SECOND) * 1_000_000_000 + fractionNs;
    }

    private static long parseEpochDay(long word) {
        int century = parseDigitPair(word, 0);
        int yearOfCentury = parseDigitPair(word, 2);
        int month = parseDigitPair(word, 4);
        int day = parseDigitPair(word, 6);
        if (century < 0 || yearOfCentury < 0 || month < 1 || month > 12 || day < 1) {
            return Numbers.INVALID;
        }
        int year = century * 100 + yearOfCentury;
        return day > Month.of(month).length(Year.isLeap(year))
                ? Numbers.INVALID
                : LocalDate.of(year, month, day).toEpochDay();
    }

    private static long parseSecondOfDay(long word) {
        int hour = parseDigitPair(word, 0);
        int minute = parseDigitPair(word, 3);
        int second = parseDigitPair(word, 6);
        // Second 60 is a leap second.
        boolean inRange = (hour | minute | second) >= 0 && hour < 24 && minute < 60 && second <= 60;
        return inRange && getCharacter(word, 2) == ':' && getCharacter(word, 5) == ':'
                ? hour * 3600L + minute * 60L + second
                : Numbers.INVALID;
    }

    private static long parseFractionNs(byte[] bytes, int offset, int limit) {
        if (offset == limit) {
            return 0;
        }
        int decimalCount = limit - offset - 1;
        if (bytes[offset] != '.' || decimalCount == 0 || decimalCount > MAX_DECIMALS) {
            return Numbers.INVALID;
        }
        int significantCount = Math.min(decimalCount, NANOSECOND_DECIMALS);
        return Digits.countDigits(bytes, offset + 1) == decimalCount
                ? Digits.parseDigits(bytes, offset + 1, significantCount)
                        * Digits.getPowerOfTen(NANOSECOND_DECIMALS - significantCount)
                : Numbers.INVALID;
    }

    private static int parseDigitPair(long word, int index) {
        int tens = getCharacter(word, index);
        int units = getCharacter(word, index + 1);
        return Bytes.isDigit(tens) && Bytes.isDigit(units) ? (tens - '0') * 10 + units - '0' : -1;
    }

    private static int getCharacter(long word, int index) {
        return (int) (word >>> (index * Byte.SIZE)) & 0xFF;
    }
}
