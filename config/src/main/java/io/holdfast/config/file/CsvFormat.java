package io.holdfast.config.file;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import io.holdfast.config.ConfigException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads, writes and edits one kind of CSV file. Columns are found by header name; the first required one is the key. */
record CsvFormat(List<String> requiredColumns, List<String> optionalColumns, TextFiles.Access access) {
    private static final CsvFactory FACTORY = CsvFactory.builder()
            .enable(CsvParser.Feature.TRIM_SPACES)
            .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
            .build();

    private record Line(int number, List<String> cells) {}

    private record Row(int lineNumber, Map<String, String> values) {}

    <T> List<T> readRows(Path file, Function<Fields, T> parser) {
        return readTable(file).stream()
                .map(row -> parser.apply(new Fields(file, row.values(), _ -> row.lineNumber())))
                .toList();
    }

    /** Parses a row that has no file, and throws {@link IllegalArgumentException} with the cause of an error. */
    <T> T parseArguments(Map<String, String> row, Function<Fields, T> parser) {
        List<String> knownColumns = listColumns();
        for (String column : row.keySet()) {
            if (!knownColumns.contains(column)) {
                throw new IllegalArgumentException(Fields.describeUnknownName("column", column, knownColumns));
            }
        }
        Map<String, String> values = new LinkedHashMap<>(row);
        values.replaceAll((_, value) -> stripCell(value));
        try {
            return parser.apply(new Fields(Path.of(""), values, _ -> 1));
        } catch (ConfigException e) {
            throw new IllegalArgumentException(e.getReason(), e);
        }
    }

    /** Writes the required columns, and each optional one that a row has. */
    void writeRows(Path file, List<Map<String, String>> rows) {
        Set<String> columns = new LinkedHashSet<>(requiredColumns);
        rows.forEach(row -> columns.addAll(row.keySet()));
        StringWriter text = new StringWriter();
        try (CsvGenerator generator = FACTORY.createGenerator(text)) {
            writeLine(generator, columns.stream());
            for (Map<String, String> row : rows) {
                writeLine(generator, columns.stream().map(column -> row.getOrDefault(column, "")));
            }
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
        TextFiles.writeText(file, text.toString(), access);
    }

    /** Replaces the row that has the key of {@code newRow}, or appends {@code newRow}. */
    void putRow(Path file, Map<String, String> newRow) {
        mergeRows(file, List.of(newRow), (_, _) -> newRow);
    }

    /** Like {@link #putRow}, but a row that exists keeps its other columns, whose edits may not be applied yet. */
    void putCells(Path file, List<Map<String, String>> newRows, String column) {
        mergeRows(file, newRows, (oldRow, newRow) -> {
            oldRow.put(column, newRow.getOrDefault(column, ""));
            return oldRow;
        });
    }

    /** Tells whether the row of {@code key} has a value in {@code column}. */
    boolean hasCell(Path file, String key, String column) {
        return readTable(file).stream()
                .anyMatch(row -> key.equals(row.values().get(requiredColumns.getFirst()))
                        && !row.values().getOrDefault(column, "").isEmpty());
    }

    private void mergeRows(
            Path file, List<Map<String, String>> newRows, BinaryOperator<Map<String, String>> updateRow) {
        String keyColumn = requiredColumns.getFirst();
        Map<String, Map<String, String>> rowsByKey = new LinkedHashMap<>();
        readTable(file).forEach(row -> rowsByKey.put(row.values().getOrDefault(keyColumn, ""), row.values()));
        boolean isChanged = false;
        for (Map<String, String> newRow : newRows) {
            String key = newRow.getOrDefault(keyColumn, "");
            // An earlier release committed names with outer spaces. Such a row would be read as that of another key.
            if (key.equals(stripCell(key))) {
                rowsByKey.merge(key, newRow, updateRow);
                isChanged = true;
            }
        }
        if (isChanged) {
            writeRows(file, List.copyOf(rowsByKey.values()));
        }
    }

    /** Returns a row whose required columns hold {@code values}, in order. */
    Map<String, String> createRow(Object... values) {
        Map<String, String> row = new LinkedHashMap<>();
        for (int index = 0; index < values.length; index++) {
            row.put(requiredColumns.get(index), values[index].toString());
        }
        return row;
    }

    /** Sets an optional column, unless {@code value} is its default. */
    static void putOptional(Map<String, String> row, String column, Object value, Object defaultValue) {
        if (!value.equals(defaultValue)) {
            row.put(column, value.toString());
        }
    }

    private static String stripCell(String cell) {
        return cell.replace('\u00A0', ' ').strip();
    }

    private List<String> listColumns() {
        return Stream.concat(requiredColumns.stream(), optionalColumns.stream()).toList();
    }

    private static void writeLine(CsvGenerator generator, Stream<String> cells) throws IOException {
        generator.writeStartArray();
        for (String cell : cells.toList()) {
            generator.writeString(cell);
        }
        generator.writeEndArray();
    }

    private List<Row> readTable(Path file) {
        List<Line> lines = readLines(file);
        if (lines.isEmpty()) {
            throw new ConfigException(file, 1, "is empty; expected the header " + String.join(",", requiredColumns));
        }
        List<String> header = parseHeader(file, lines.getFirst());
        String keyColumn = requiredColumns.getFirst();
        Map<String, Integer> lineNumbersByKey = new HashMap<>();
        List<Row> rows = new ArrayList<>();
        for (Line line : lines.subList(1, lines.size())) {
            Row row = parseRow(file, header, line);
            String key = row.values().getOrDefault(keyColumn, "");
            Integer firstLineNumber = lineNumbersByKey.putIfAbsent(key, line.number());
            if (firstLineNumber != null && !key.isEmpty()) {
                throw new ConfigException(
                        file,
                        line.number(),
                        keyColumn + " " + Fields.quoteText(key) + " is already on line " + firstLineNumber);
            }
            rows.add(row);
        }
        return rows;
    }

    private List<String> parseHeader(Path file, Line line) {
        List<String> knownColumns = listColumns();
        List<String> header = new ArrayList<>();
        for (String cell : line.cells()) {
            String column = cell.toLowerCase(Locale.ROOT).replace(' ', '_');
            if (column.contains(";") || column.contains("\t")) {
                throw new ConfigException(file, line.number(), "columns must be separated by commas");
            }
            if (!column.isEmpty() && !knownColumns.contains(column)) {
                throw new ConfigException(
                        file, line.number(), Fields.describeUnknownName("column", cell, knownColumns));
            }
            if (!column.isEmpty() && header.contains(column)) {
                throw new ConfigException(file, line.number(), "column " + column + " appears twice");
            }
            header.add(column);
        }
        for (String column : requiredColumns) {
            if (!header.contains(column)) {
                throw new ConfigException(file, line.number(), "the header lacks the column " + column);
            }
        }
        return header;
    }

    private static Row parseRow(Path file, List<String> header, Line line) {
        Map<String, String> values = new LinkedHashMap<>();
        for (int index = 0; index < line.cells().size(); index++) {
            String cell = line.cells().get(index);
            if (index < header.size() && !header.get(index).isEmpty()) {
                values.put(header.get(index), cell);
            } else if (!cell.isEmpty()) {
                throw new ConfigException(file, line.number(), "column " + (index + 1) + " has a value but no header");
            }
        }
        return new Row(line.number(), values);
    }

    /** Returns the lines that have a value in any cell. */
    private static List<Line> readLines(Path file) {
        List<Line> lines = new ArrayList<>();
        int lineNumber = 1;
        try (JsonParser parser = FACTORY.createParser(TextFiles.readText(file))) {
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                List<String> cells = new ArrayList<>();
                lineNumber = parser.currentLocation().getLineNr();
                while (parser.nextToken() == JsonToken.VALUE_STRING) {
                    cells.add(stripCell(parser.getText()));
                }
                if (cells.stream().anyMatch(cell -> !cell.isEmpty())) {
                    lines.add(new Line(lineNumber, cells));
                }
            }
        } catch (JsonProcessingException e) {
            throw new ConfigException(file, lineNumber, "invalid CSV: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
        return lines;
    }
}
