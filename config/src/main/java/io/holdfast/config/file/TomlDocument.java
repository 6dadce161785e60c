package io.holdfast.config.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.holdfast.config.ConfigException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A TOML file of one level of tables, whose keys may be in any letter case. Jackson's tree has no positions, so one
 * pass over the text records the line of each table header and key.
 */
final class TomlDocument {
    private static final Pattern HEADER_PATTERN = Pattern.compile("\\s*\\[{1,2}\\s*([\\w-]+)\\s*]");
    private static final Pattern KEY_PATTERN = Pattern.compile("\\s*([\\w-]+)\\s*=");

    /** The root table has an empty {@code tableName}, and a table's header an empty {@code key}. */
    private record Position(String tableName, int tableIndex, String key) {}

    private final Path file;
    private final List<String> lines;
    private final Map<Position, Integer> lineNumbers = new HashMap<>();
    private final JsonNode root;

    TomlDocument(Path file) {
        this(file, TextFiles.readText(file).lines().toList());
    }

    private TomlDocument(Path file, List<String> lines) {
        this.file = file;
        this.lines = lines;
        try {
            this.root = new TomlMapper().readTree(indexLines());
        } catch (JsonProcessingException e) {
            int lineNumber = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
            throw new ConfigException(file, lineNumber, "invalid TOML: " + e.getOriginalMessage());
        }
    }

    boolean hasTable(String name) {
        return root.has(name);
    }

    /** Returns the top-level values, and refuses any name outside {@code keys} and {@code tableNames}. */
    Fields getRootTable(List<String> keys, List<String> tableNames) {
        return createFields(root, "", 0, keys, tableNames);
    }

    /** Returns {@code [name]}, which is empty if it is absent. */
    Fields getTable(String name, List<String> keys) {
        JsonNode table = hasTable(name) ? root.get(name) : JsonNodeFactory.instance.objectNode();
        if (!table.isObject()) {
            throw new ConfigException(file, findLineNumber("", 0, name), "expected one table [" + name + "]");
        }
        return createFields(table, name, 0, keys, List.of());
    }

    /** Returns every {@code [[name]]}; there must be at least one. */
    List<Fields> getTables(String name, List<String> keys) {
        JsonNode tables = root.path(name);
        if (!tables.isArray() || tables.isEmpty()) {
            throw new ConfigException(file, findLineNumber("", 0, name), "expected at least one [[" + name + "]]");
        }
        return IntStream.range(0, tables.size())
                .mapToObj(index -> createFields(tables.get(index), name, index, keys, List.of()))
                .toList();
    }

    /** Returns a copy with other string values, and its other lines as they are. Each key must have a line of its own. */
    TomlDocument replaceValues(Fields table, Map<String, String> newValues) {
        List<String> newLines = new ArrayList<>(lines);
        newValues.forEach((key, value) -> {
            int lineIndex = table.getLineNumber(key) - 1;
            Matcher matcher = KEY_PATTERN.matcher(lines.get(lineIndex));
            if (!matcher.lookingAt() || !matcher.group(1).equalsIgnoreCase(key)) {
                throw table.createError(key, key + " is not on a line of its own, so it cannot be rewritten");
            }
            newLines.set(lineIndex, lines.get(lineIndex).replaceFirst("[\"'].*?[\"']", '"' + value + '"'));
        });
        return new TomlDocument(file, newLines);
    }

    /** Returns {@code [name]} as text without its comments, or an empty text if it is absent. */
    String formatTable(String name) {
        try {
            return hasTable(name) ? "\n[" + name + "]\n" + new TomlMapper().writeValueAsString(root.get(name)) : "";
        } catch (JsonProcessingException e) {
            throw new ConfigException(file, e);
        }
    }

    /** Returns a copy with {@code text} at its end. */
    TomlDocument appendText(String text) {
        return new TomlDocument(
                file, Stream.concat(lines.stream(), text.lines()).toList());
    }

    /** Returns a copy in which {@code key} of {@code table} is {@code literal}. A new line goes after that of {@code previousKey}. */
    TomlDocument setLiteral(Fields table, String key, String literal, String previousKey) {
        List<String> newLines = new ArrayList<>(lines);
        if (table.hasValue(key)) {
            newLines.set(table.getLineNumber(key) - 1, key + " = " + literal);
        } else {
            newLines.add(table.getLineNumber(previousKey), key + " = " + literal);
        }
        return new TomlDocument(file, newLines);
    }

    /** Returns a copy without the lines from the header of {@code table} to its last key. Its {@code key} must have a line of its own. */
    TomlDocument removeTable(Fields table, String key) {
        int keyIndex = table.getLineNumber(key) - 1;
        int startIndex = keyIndex;
        while (startIndex >= 0 && !HEADER_PATTERN.matcher(lines.get(startIndex)).lookingAt()) {
            startIndex--;
        }
        if (startIndex < 0) {
            throw table.createError(key, "the table has no header, so it cannot be removed");
        }
        int lastIndex = keyIndex;
        for (int index = keyIndex + 1;
                index < lines.size()
                        && !HEADER_PATTERN.matcher(lines.get(index)).lookingAt();
                index++) {
            lastIndex = KEY_PATTERN.matcher(lines.get(index)).lookingAt() ? index : lastIndex;
        }
        List<String> newLines = new ArrayList<>(lines);
        newLines.subList(startIndex, lastIndex + 1).clear();
        return new TomlDocument(file, newLines);
    }

    void writeFile() {
        TextFiles.writeText(file, String.join("\n", lines) + "\n", TextFiles.Access.EVERYONE);
    }

    private Fields createFields(JsonNode table, String name, int index, List<String> keys, List<String> tableNames) {
        Map<String, String> values = new HashMap<>();
        Fields fields = new Fields(file, values, key -> findLineNumber(name, index, key));
        for (Map.Entry<String, JsonNode> entry : table.properties()) {
            String key = entry.getKey();
            boolean isValue = entry.getValue().isValueNode();
            if (keys.contains(key) && isValue) {
                values.put(key, entry.getValue().asText().strip());
            } else if (keys.contains(key)) {
                throw fields.createError(key, key + " must be a single value");
            } else if (!tableNames.contains(key)) {
                throw fields.createError(
                        key,
                        isValue || tableNames.isEmpty()
                                ? Fields.describeUnknownName("key", key, keys)
                                : Fields.describeUnknownName("table", key, tableNames));
            }
        }
        return fields;
    }

    /** Returns the line of the key, else of the table that it names or belongs to, else 1. */
    private int findLineNumber(String tableName, int tableIndex, String key) {
        Position header = tableName.isEmpty() ? new Position(key, 0, "") : new Position(tableName, tableIndex, "");
        return lineNumbers.getOrDefault(new Position(tableName, tableIndex, key), lineNumbers.getOrDefault(header, 1));
    }

    /** Fills {@code lineNumbers}, and returns the text with its headers and keys in lower case. */
    private String indexLines() {
        StringBuilder text = new StringBuilder();
        Map<String, Integer> tableCounts = new HashMap<>();
        Position table = new Position("", 0, "");
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            Matcher header = HEADER_PATTERN.matcher(line);
            Matcher key = KEY_PATTERN.matcher(line);
            int nameEnd = 0;
            if (header.lookingAt()) {
                String name = header.group(1).toLowerCase(Locale.ROOT);
                table = new Position(name, tableCounts.merge(name, 1, Integer::sum) - 1, "");
                lineNumbers.put(table, index + 1);
                nameEnd = header.end();
            } else if (key.lookingAt()) {
                String name = key.group(1).toLowerCase(Locale.ROOT);
                Integer firstLineNumber =
                        lineNumbers.put(new Position(table.tableName(), table.tableIndex(), name), index + 1);
                if (firstLineNumber != null) {
                    throw new ConfigException(file, index + 1, name + " is already set on line " + firstLineNumber);
                }
                nameEnd = key.end();
            }
            text.append(line.substring(0, nameEnd).toLowerCase(Locale.ROOT))
                    .append(line, nameEnd, line.length())
                    .append('\n');
        }
        return text.toString();
    }
}
