package io.holdfast.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * One line of a history file: the time, each field as {@code name=value}, and a CRC-32C, separated by tabs.
 *
 * @param fields in the order of their addition
 */
public record HistoryEvent(Instant time, Map<String, String> fields) {
    /** Holds the text of the longest command, and keeps a line with two such values within one page. */
    private static final int MAX_VALUE_LENGTH = 6000;

    private static final Pattern UNPRINTABLE_PATTERN = Pattern.compile("[^ -~]");

    public static HistoryEvent ofEpochNanos(long timeNs) {
        return new HistoryEvent(Instant.EPOCH.plusNanos(timeNs), new LinkedHashMap<>());
    }

    /** Returns the intact lines of {@code text}. */
    public static List<HistoryEvent> parseLines(String text) {
        List<HistoryEvent> events = new ArrayList<>();
        for (String line : text.split("\n", -1)) {
            String content = line.substring(0, Math.max(0, line.lastIndexOf('\t')));
            if (!content.isEmpty() && line.equals(appendChecksum(content))) {
                String[] cells = content.split("\t", -1);
                Map<String, String> fields = new LinkedHashMap<>();
                for (int index = 1; index < cells.length; index++) {
                    String[] nameAndValue = cells[index].split("=", 2);
                    fields.put(nameAndValue[0], nameAndValue[1]);
                }
                events.add(new HistoryEvent(Instant.parse(cells[0]), fields));
            }
        }
        return events;
    }

    public HistoryEvent addField(String name, Object value) {
        fields.put(name, value.toString());
        return this;
    }

    /** Adds the field {@code name_us}. */
    public HistoryEvent addDuration(String name, long durationNs) {
        return addField(name.concat("_us"), TimeUnit.NANOSECONDS.toMicros(durationNs));
    }

    public OptionalLong findNumber(String name) {
        return fields.containsKey(name) ? OptionalLong.of(Long.parseLong(fields.get(name))) : OptionalLong.empty();
    }

    String formatLine() {
        StringBuilder content = new StringBuilder(time.toString());
        fields.forEach((name, value) -> content.append('\t')
                .append(name)
                .append('=')
                .append(UNPRINTABLE_PATTERN
                        .matcher(value.substring(0, Math.min(value.length(), MAX_VALUE_LENGTH)))
                        .replaceAll("?")));
        return appendChecksum(content.toString()) + "\n";
    }

    private static String appendChecksum(String content) {
        CRC32C crc = new CRC32C();
        crc.update(content.getBytes(UTF_8));
        return content + "\t" + Long.toHexString(crc.getValue());
    }
}
