package io.holdfast.config.file;

import io.holdfast.config.ConfigException;
import io.holdfast.config.TradingDay;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.TradingCalendar.Auction;
import io.holdfast.protocol.TradingCalendar.Period;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.format.TextStyle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The format of calendar.csv: the opening hours of the weekdays, and of the dates that differ from their weekday. */
public final class CalendarFile {
    public static final String FILE_NAME = "calendar.csv";

    private static final String CLOSED = "closed";
    private static final String END_OF_DAY = "24:00";

    /** The uncross needs this long before the day orders expire. */
    private static final int MIN_SECONDS_UNTIL_CLOSE = 5;

    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("H:mm[:ss]", Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
    private static final CsvFormat FORMAT = new CsvFormat(
            List.of("days", "hours"),
            List.of("auctions", "random_end_seconds", "description"),
            TextFiles.Access.EVERYONE);

    private CalendarFile() {}

    public static TradingCalendar readCalendar(Path file, TradingDay tradingDay) {
        List<Period> periods = new ArrayList<>();
        List<Auction> auctions = new ArrayList<>();
        Map<Integer, Integer> lineNumbersByDay = new HashMap<>();
        for (Fields row : FORMAT.readRows(file, Function.identity())) {
            List<Integer> days = row.parseValue(
                    "days",
                    CalendarFile::parseDays,
                    "a weekday, a range such as Mon-Fri, or a date such as 2027-12-24, up to the year "
                            + TradingCalendar.MAX_DATE.getYear());
            for (int day : days) {
                Integer firstLineNumber = lineNumbersByDay.putIfAbsent(day, row.getLineNumber("days"));
                if (firstLineNumber != null) {
                    throw row.createError(
                            "days", "the days overlap those of line " + firstLineNumber + " on " + formatDay(day));
                }
                List<Period> dayPeriods = readPeriods(row, day, tradingDay);
                periods.addAll(dayPeriods);
                auctions.addAll(readAuctions(row, dayPeriods, tradingDay));
            }
            if (periods.size() + auctions.size() > TradingCalendar.MAX_PERIOD_COUNT) {
                throw row.createError(
                        "days",
                        "the calendar exceeds " + TradingCalendar.MAX_PERIOD_COUNT
                                + " periods, auctions and closed days; delete the dates that have passed");
            }
        }
        if (periods.isEmpty()) {
            throw new ConfigException(file, 1, "has no row, so the venue would never open");
        }
        periods.sort(Comparator.comparingInt(Period::day).thenComparingInt(Period::openSecond));
        auctions.sort(Comparator.comparingInt(Auction::day).thenComparingInt(Auction::startSecond));
        return new TradingCalendar(periods, tradingDay.listUtcOffsets(), auctions);
    }

    /** Returns the hours and auctions of each weekday and date that has a row. */
    public static Map<String, String> describeDays(TradingCalendar calendar) {
        Map<String, String> days = calendar.periods().stream()
                .collect(Collectors.groupingBy(
                        period -> formatDay(period.day()),
                        Collectors.mapping(CalendarFile::formatHours, Collectors.joining(" "))));
        for (Auction auction : calendar.auctions()) {
            String text = " auction " + formatSecond(auction.startSecond()) + "-" + formatSecond(auction.endSecond())
                    + (auction.randomSeconds() == 0 ? "" : " random " + auction.randomSeconds() + " s");
            days.merge(formatDay(auction.day()), text, String::concat);
        }
        return days;
    }

    private static List<Auction> readAuctions(Fields row, List<Period> periods, TradingDay tradingDay) {
        if (!row.hasValue("auctions")) {
            return List.of();
        }
        int day = periods.getFirst().day();
        int randomSeconds = (int) row.getLong("random_end_seconds", 0, TradingCalendar.MAX_RANDOM_SECONDS, 0);
        List<Auction> auctions = new ArrayList<>();
        for (Period window :
                row.parseValue("auctions", text -> parseHours(text, day), "periods such as 07:50-08:00 16:30-16:35")) {
            int secondsUntilClose = Math.floorMod(
                    tradingDay.closeTime().toSecondOfDay() - window.closeSecond(), TradingCalendar.SECONDS_PER_DAY);
            String problem = null;
            if (periods.stream()
                    .noneMatch(period -> period.openSecond() <= window.openSecond()
                            && window.closeSecond() <= period.closeSecond())) {
                problem = "is not within one period of the hours";
            } else if (!auctions.isEmpty()
                    && window.openSecond() <= auctions.getLast().endSecond()) {
                problem = "does not start after the previous one has ended";
            } else if (window.closeSecond() - window.openSecond() <= randomSeconds) {
                problem = "is not longer than random_end_seconds";
            } else if (secondsUntilClose < MIN_SECONDS_UNTIL_CLOSE) {
                problem = "ends less than " + MIN_SECONDS_UNTIL_CLOSE + " s before close_time " + tradingDay.closeTime()
                        + ", at which day orders expire";
            }
            if (problem != null) {
                throw row.createError("auctions", "the auction " + formatHours(window) + " " + problem);
            }
            auctions.add(new Auction(day, window.openSecond(), window.closeSecond(), randomSeconds));
        }
        return auctions;
    }

    private static List<Period> readPeriods(Fields row, int day, TradingDay tradingDay) {
        List<Period> periods = row.parseValue(
                "hours",
                text -> parseHours(text, day),
                "closed, or periods within the day such as 08:00-12:00 13:00-16:30");
        int dayCloseSecond = tradingDay.closeTime().toSecondOfDay();
        for (int index = 0; index < periods.size(); index++) {
            Period period = periods.get(index);
            if (index > 0 && period.openSecond() < periods.get(index - 1).closeSecond()) {
                throw row.createError(
                        "hours",
                        "the hours " + formatHours(periods.get(index - 1)) + " and " + formatHours(period)
                                + " overlap");
            }
            if (period.openSecond() < dayCloseSecond && dayCloseSecond < period.closeSecond()) {
                throw row.createError(
                        "hours",
                        "the hours " + formatHours(period) + " overlap close_time " + tradingDay.closeTime()
                                + ", at which day orders expire; end or split the period there");
            }
        }
        return periods;
    }

    private static List<Integer> parseDays(String text) {
        if (Character.isDigit(text.charAt(0))) {
            LocalDate date = LocalDate.parse(text);
            return List.of(
                    Objects.checkIndex((int) date.toEpochDay(), (int) TradingCalendar.MAX_DATE.toEpochDay() + 1));
        }
        List<String> names = List.of(text.split("-", 2));
        DayOfWeek first = parseWeekday(names.getFirst());
        int lastOffset = parseWeekday(names.getLast()).minus(first.getValue()).getValue() % DayOfWeek.values().length;
        return IntStream.rangeClosed(0, lastOffset)
                .mapToObj(offset -> TradingCalendar.toDay(first.plus(offset)))
                .toList();
    }

    private static DayOfWeek parseWeekday(String text) {
        return Arrays.stream(DayOfWeek.values())
                .filter(weekday -> text.strip().equalsIgnoreCase(weekday.name())
                        || text.strip().equalsIgnoreCase(formatDay(TradingCalendar.toDay(weekday))))
                .findFirst()
                .orElseThrow();
    }

    private static List<Period> parseHours(String text, int day) {
        if (text.equalsIgnoreCase(CLOSED)) {
            return List.of(new Period(day, 0, 0));
        }
        List<Period> periods = new ArrayList<>();
        for (String range :
                text.replaceAll("\\s+", " ").replaceAll(" ?- ?", "-").split(" ", -1)) {
            String[] times = range.split("-", 2);
            Period period = new Period(day, parseSecond(times[0]), parseSecond(times[1]));
            if (period.closeSecond() <= period.openSecond()) {
                throw new IllegalArgumentException("the period " + range + " does not end after its start");
            }
            periods.add(period);
        }
        periods.sort(Comparator.comparingInt(Period::openSecond));
        return periods;
    }

    private static int parseSecond(String text) {
        return text.equals(END_OF_DAY)
                ? TradingCalendar.SECONDS_PER_DAY
                : LocalTime.parse(text, TIME_FORMAT).toSecondOfDay();
    }

    private static String formatDay(int day) {
        return day >= 0
                ? LocalDate.ofEpochDay(day).toString()
                : DayOfWeek.of(-day).getDisplayName(TextStyle.SHORT, Locale.ROOT);
    }

    private static String formatHours(Period period) {
        return period.openSecond() == period.closeSecond()
                ? CLOSED
                : formatSecond(period.openSecond()) + "-" + formatSecond(period.closeSecond());
    }

    private static String formatSecond(int second) {
        return second == TradingCalendar.SECONDS_PER_DAY
                ? END_OF_DAY
                : LocalTime.ofSecondOfDay(second).toString();
    }
}
