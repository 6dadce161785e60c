package io.holdfast.control;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --json} option, and the standard output of a command in either format. */
public final class Output {
    /** Standard output has the locale's encoding, which may be ASCII. */
    private static final ObjectMapper MAPPER =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    @Option(names = "--json", description = "Print JSON instead of text.")
    private boolean isJson;

    /** Named values in order: one JSON object, or one line of a table. */
    public static final class Row {
        private final Map<String, @Nullable Object> values = new LinkedHashMap<>();

        public Row addValue(String name, @Nullable Object value) {
            values.put(name, value);
            return this;
        }

        public Map<String, @Nullable Object> getValues() {
            return values;
        }

        public Row addRows(String name, List<Row> rows) {
            return addValue(name, listValues(rows));
        }
    }

    public void setJson(boolean isJson) {
        this.isJson = isJson;
    }

    public boolean isJson() {
        return isJson;
    }

    /** Prints {@code text}, or {@code result} as one JSON object on one line. */
    public void printResult(String text, Row result) {
        printLine(isJson ? formatJson(result.values) : text);
    }

    /** Prints a table, or a JSON array of objects. */
    public void printRows(List<Row> rows) {
        printLine(isJson ? formatJson(listValues(rows)) : formatTable(rows));
    }

    /** Aligns the columns of the first row. A null value is printed as a dash. */
    public static String formatTable(List<Row> rows) {
        if (rows.isEmpty()) {
            return "(none)";
        }
        List<StringBuilder> lines = new ArrayList<>();
        for (int index = 0; index <= rows.size(); index++) {
            lines.add(new StringBuilder());
        }
        for (String column : rows.getFirst().values.keySet()) {
            List<String> cells = new ArrayList<>(List.of(column.toUpperCase(Locale.ROOT)));
            rows.forEach(row -> cells.add(formatCell(row.values.get(column))));
            int width = cells.stream().mapToInt(String::length).max().orElse(0) + 2;
            for (int index = 0; index < cells.size(); index++) {
                lines.get(index)
                        .append(cells.get(index))
                        .repeat(' ', width - cells.get(index).length());
            }
        }
        return String.join(
                "\n",
                lines.stream().map(line -> line.toString().stripTrailing()).toList());
    }

    public static String formatTime(long epochNs) {
        return Instant.EPOCH.plusNanos(epochNs).toString();
    }

    /** Replaces control characters, so that text from a broker or a file cannot drive a terminal or forge a line. */
    public static String escapeControls(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    /** Fails once the reader has closed the pipe, which ends a command that would print forever. */
    private static void printLine(String line) {
        System.out.println(line);
        requireOpen(System.out);
    }

    /** Throws if a write to {@code standardOutput} has failed. */
    public static void requireOpen(PrintStream standardOutput) {
        if (standardOutput.checkError()) {
            throw new CommandException("standard output is closed or full");
        }
    }

    private static String formatCell(@Nullable Object value) {
        return value == null ? "-" : escapeControls(value.toString());
    }

    private static List<Map<String, @Nullable Object>> listValues(List<Row> rows) {
        return rows.stream().map(row -> row.values).toList();
    }

    private static String formatJson(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
