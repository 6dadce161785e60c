package io.holdfast.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.protocol.sbe.DefineCalendarDecoder;
import io.holdfast.protocol.sbe.DefineCalendarEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.nio.ByteBuffer;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The opening hours, as a DefineCalendar holds them. It has the UTC offsets in place of a time zone, because replicas may
 * have different time zone rules.
 *
 * @param periods those of one day are in time order; a date that has any replaces those of its weekday
 * @param utcOffsets in time order; the first also applies before its start
 * @param auctions those of one day are in time order, and each lies within one of its periods
 */
public record TradingCalendar(List<Period> periods, List<UtcOffset> utcOffsets, List<Auction> auctions) {
    public static final long NEVER = Long.MAX_VALUE;
    public static final int SECONDS_PER_DAY = 86_400;

    /** Bounds the search of {@link #findPhase}. */
    public static final LocalDate MAX_DATE = LocalDate.of(2099, 12, 31);

    // An auction counts as a period. With these counts a DefineCalendar fits in Messages.MAX_ROW_LENGTH.
    public static final int MAX_PERIOD_COUNT = 200;
    public static final int MAX_UTC_OFFSET_COUNT = 180;

    public static final int MAX_RANDOM_SECONDS = 3600;

    private static final int PERIOD_LENGTH = 3 * Integer.BYTES;
    private static final int UTC_OFFSET_LENGTH = 2 * Integer.BYTES;

    /** An auction is stored like a period, with its random seconds above this many bits of its end. */
    private static final int SECOND_BIT_COUNT = 17;

    /** Two weeks, because a change of the offset can skip a weekly open or close, and the days by which a local date can differ from that in UTC. */
    private static final int SEARCHED_DAY_COUNT = 17;

    /**
     * The local times from {@code openSecond} up to {@code closeSecond}, which are equal for a holiday.
     *
     * @param day an epoch day, or the result of {@link #toDay}
     */
    public record Period(int day, int openSecond, int closeSecond) {}

    /** Like a {@link Period}. The auction ends at a random time within its last {@code randomSeconds}. */
    public record Auction(int day, int startSecond, int endSecond, int randomSeconds) {}

    /** One occurrence of an {@link Auction}. */
    public record AuctionWindow(long startNs, long earliestEndNs, long endNs) {}

    public record UtcOffset(long startEpochSecond, int offsetSeconds) {}

    /** Whether the venue is open, and when that changes, which may be {@link #NEVER}. */
    public record Phase(boolean isOpen, long endNs) {}

    public TradingCalendar {
        periods = List.copyOf(periods);
        utcOffsets = List.copyOf(utcOffsets);
        auctions = List.copyOf(auctions);
    }

    /** Creates a calendar without auctions. */
    public TradingCalendar(List<Period> periods, List<UtcOffset> utcOffsets) {
        this(periods, utcOffsets, List.of());
    }

    public static int toDay(DayOfWeek weekday) {
        return -weekday.getValue();
    }

    /** Reads the DefineCalendar whose header is at {@code offset}. */
    public static TradingCalendar decodeMessage(DirectBuffer buffer, int offset) {
        DefineCalendarDecoder decoder =
                new DefineCalendarDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        ByteBuffer field = ByteBuffer.allocate(decoder.periodsLength()).order(LITTLE_ENDIAN);
        decoder.getPeriods(field.array(), 0, field.capacity());
        List<Period> periods = new ArrayList<>();
        while (field.remaining() >= PERIOD_LENGTH) {
            periods.add(new Period(field.getInt(), field.getInt(), field.getInt()));
        }
        field = ByteBuffer.allocate(decoder.utcOffsetsLength()).order(LITTLE_ENDIAN);
        decoder.getUtcOffsets(field.array(), 0, field.capacity());
        List<UtcOffset> utcOffsets = new ArrayList<>();
        while (field.remaining() >= UTC_OFFSET_LENGTH) {
            utcOffsets.add(new UtcOffset(Integer.toUnsignedLong(field.getInt()), field.getInt()));
        }
        field = ByteBuffer.allocate(decoder.auctionsLength()).order(LITTLE_ENDIAN);
        decoder.getAuctions(field.array(), 0, field.capacity());
        List<Auction> auctions = new ArrayList<>();
        while (field.remaining() >= PERIOD_LENGTH) {
            int day = field.getInt();
            int startSecond = field.getInt();
            int packedEnd = field.getInt();
            auctions.add(new Auction(
                    day, startSecond, packedEnd & ((1 << SECOND_BIT_COUNT) - 1), packedEnd >>> SECOND_BIT_COUNT));
        }
        return new TradingCalendar(periods, utcOffsets, auctions);
    }

    /** Writes a DefineCalendar, and returns its length, header included. */
    public int encodeCommand(MutableDirectBuffer buffer, int offset) {
        ByteBuffer periodField =
                ByteBuffer.allocate(periods.size() * PERIOD_LENGTH).order(LITTLE_ENDIAN);
        periods.forEach(period ->
                periodField.putInt(period.day).putInt(period.openSecond).putInt(period.closeSecond));
        ByteBuffer offsetField =
                ByteBuffer.allocate(utcOffsets.size() * UTC_OFFSET_LENGTH).order(LITTLE_ENDIAN);
        utcOffsets.forEach(utcOffset ->
                offsetField.putInt((int) utcOffset.startEpochSecond).putInt(utcOffset.offsetSeconds));
        ByteBuffer auctionField =
                ByteBuffer.allocate(auctions.size() * PERIOD_LENGTH).order(LITTLE_ENDIAN);
        auctions.forEach(auction -> auctionField
                .putInt(auction.day)
                .putInt(auction.startSecond)
                .putInt(auction.randomSeconds << SECOND_BIT_COUNT | auction.endSecond));
        return Messages.HEADER_LENGTH
                + new DefineCalendarEncoder()
                        .wrapAndApplyHeader(buffer, offset, new MessageHeaderEncoder())
                        .putPeriods(periodField.array(), 0, periodField.capacity())
                        .putUtcOffsets(offsetField.array(), 0, offsetField.capacity())
                        .putAuctions(auctionField.array(), 0, auctionField.capacity())
                        .encodedLength();
    }

    public boolean hasValidDays() {
        return periods.stream().allMatch(period -> period.day <= MAX_DATE.toEpochDay());
    }

    /** Returns the phase at {@code epochNs}. Adjacent periods are one phase, also across midnight. */
    public Phase findPhase(long epochNs) {
        return findPhase(epochNs, SEARCHED_DAY_COUNT);
    }

    /** Takes a phase for endless if it lasts {@code searchedDayCount} days beyond {@code epochNs} and the last dated period. */
    public Phase findPhase(long epochNs, int searchedDayCount) {
        Map<Integer, List<Period>> periodsByDay = periods.stream().collect(Collectors.groupingBy(Period::day));
        long endSecond = TimeUnit.NANOSECONDS.toSeconds(epochNs);
        int today = (int) (endSecond / SECONDS_PER_DAY);
        int lastDay = periods.stream().mapToInt(Period::day).reduce(today, Math::max) + searchedDayCount;
        boolean isOpen = false;
        for (int day = Math.max(0, today - 1); day <= lastDay; day++) {
            for (Period period : listPeriodsOfDate(periodsByDay, day)) {
                long openSecond = toEpochSecond(day, period.openSecond);
                long closeSecond = toEpochSecond(day, period.closeSecond);
                if (closeSecond <= Math.max(openSecond, endSecond)) {
                    continue;
                }
                if (openSecond > endSecond) {
                    return new Phase(isOpen, TimeUnit.SECONDS.toNanos(isOpen ? endSecond : openSecond));
                }
                isOpen = true;
                endSecond = closeSecond;
            }
        }
        boolean hasEnd = isOpen && endSecond < (long) lastDay * SECONDS_PER_DAY;
        return new Phase(isOpen, hasEnd ? TimeUnit.SECONDS.toNanos(endSecond) : NEVER);
    }

    /** Returns the first auction that ends after {@code epochNs}. */
    public Optional<AuctionWindow> findAuction(long epochNs) {
        Set<Integer> listedDays = periods.stream().map(Period::day).collect(Collectors.toSet());
        int today = (int) (TimeUnit.NANOSECONDS.toSeconds(epochNs) / SECONDS_PER_DAY);
        int lastDay = periods.stream().mapToInt(Period::day).reduce(today, Math::max) + SEARCHED_DAY_COUNT;
        for (int day = Math.max(0, today - 1); day <= lastDay && !auctions.isEmpty(); day++) {
            int listedDay = listedDays.contains(day)
                    ? day
                    : toDay(LocalDate.ofEpochDay(day).getDayOfWeek());
            for (Auction auction : auctions) {
                if (auction.day != listedDay) {
                    continue;
                }
                long startNs = TimeUnit.SECONDS.toNanos(toEpochSecond(day, auction.startSecond));
                long endNs = TimeUnit.SECONDS.toNanos(toEpochSecond(day, auction.endSecond));
                if (endNs > Math.max(startNs, epochNs)) {
                    return Optional.of(new AuctionWindow(
                            startNs,
                            Math.max(startNs, endNs - TimeUnit.SECONDS.toNanos(auction.randomSeconds)),
                            endNs));
                }
            }
        }
        return Optional.empty();
    }

    private static List<Period> listPeriodsOfDate(Map<Integer, List<Period>> periodsByDay, int epochDay) {
        int weekday = toDay(LocalDate.ofEpochDay(epochDay).getDayOfWeek());
        return periodsByDay.getOrDefault(epochDay, periodsByDay.getOrDefault(weekday, List.of()));
    }

    /** A local time that a change of the offset skips or repeats takes the earlier offset. */
    private long toEpochSecond(int epochDay, int secondOfDay) {
        long localSecond = (long) epochDay * SECONDS_PER_DAY + secondOfDay;
        int offsetSeconds = utcOffsets.isEmpty() ? 0 : utcOffsets.getFirst().offsetSeconds;
        for (UtcOffset next : utcOffsets) {
            if (localSecond < next.startEpochSecond + Math.max(offsetSeconds, next.offsetSeconds)) {
                break;
            }
            offsetSeconds = next.offsetSeconds;
        }
        return localSecond - offsetSeconds;
    }
}
