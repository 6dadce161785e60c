package io.holdfast.engine.archive;

import java.time.LocalDate;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file of one closed day. Its {@code size} is 0 while it does not exist. */
public record ArchiveFile(DayId day, LocalDate date, long size) {
    /** In a matcher's data directory. */
    public static final String DIRECTORY = "archive";

    /** An empty file by which a command recognizes a matcher's {@link #DIRECTORY} under any path. */
    public static final String OWNER_MARKER_NAME = "OWNED-BY-MATCHER";

    private static final Pattern NAME_PATTERN = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)-(\\d{6,9})-(\\d{1,19})\\.day");

    public static Optional<ArchiveFile> parseName(String name) {
        Matcher fields = NAME_PATTERN.matcher(name);
        if (!fields.matches()) {
            return Optional.empty();
        }
        DayId day = new DayId(Integer.parseInt(fields.group(2)), Long.parseUnsignedLong(fields.group(3)));
        return Optional.of(new ArchiveFile(day, LocalDate.parse(fields.group(1)), 0));
    }

    public ArchiveFile withSize(long newSize) {
        return new ArchiveFile(day, date, newSize);
    }

    public String getName() {
        return String.format(Locale.ROOT, "%s-%06d-%d.day", date, day.dayNumber(), day.sealTimeNs());
    }

    public String getPath() {
        return DIRECTORY + "/" + getName();
    }
}
