package io.holdfast.config.file;

import io.holdfast.config.ConfigException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/** The named values of one CSV row or TOML table, with typed getters whose errors name the file, line and key. */
final class Fields {
    private static final Pattern INTEGER_PATTERN = Pattern.compile("[0-9]{1,18}");
    private static final Pattern NAME_PATTERN = Pattern.compile("[ -~]+");
    private static final Pattern HOST_PATTERN = Pattern.compile("[A-Za-z0-9._:%-]{1,253}");
    private static final Map<String, Boolean> BOOLEANS = Map.of("true", true, "false", false);
    private static final int MAX_QUOTED_LENGTH = 80;
    private static final int MAX_PORT = 65_535;

    private final Path file;
    private final Map<String, String> values;
    private final ToIntFunction<String> lineNumbers;

    /** An empty value in {@code values} counts as absent. {@code lineNumbers} also answers for an absent key. */
    Fields(Path file, Map<String, String> values, ToIntFunction<String> lineNumbers) {
        this.file = file;
        this.values = values;
        this.lineNumbers = lineNumbers;
    }

    /** Returns {@code text} in quotes, shortened and without control characters, for an error message. */
    static String quoteText(String text) {
        String prefix = text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
        return "'" + prefix.replaceAll("\\p{Cntrl}", "?") + "'";
    }

    static String describeUnknownName(String kind, String name, List<String> knownNames) {
        return "unknown " + kind + " " + quoteText(name) + "; expected one of " + String.join(", ", knownNames);
    }

    static boolean isHost(String text) {
        return HOST_PATTERN.matcher(text).matches();
    }

    boolean hasValue(String key) {
        return !values.getOrDefault(key, "").isEmpty();
    }

    int getLineNumber(String key) {
        return lineNumbers.applyAsInt(key);
    }

    ConfigException createError(String key, String cause) {
        return new ConfigException(file, getLineNumber(key), cause);
    }

    String getText(String key) {
        if (!hasValue(key)) {
            throw createError(key, key + " has no value");
        }
        return getText(key, "");
    }

    String getText(String key, String defaultValue) {
        return hasValue(key) ? values.getOrDefault(key, defaultValue) : defaultValue;
    }

    /** Returns text that is safe in a FIX field. */
    String getName(String key, int maxLength) {
        String text = getText(key);
        if (text.length() > maxLength || !NAME_PATTERN.matcher(text).matches()) {
            throw createValueError(key, "at most " + maxLength + " printable ASCII characters");
        }
        return text;
    }

    String getHost(String key) {
        if (!isHost(getText(key))) {
            throw createValueError(key, "a host name or an IP address");
        }
        return getText(key);
    }

    String getHost(String key, String defaultValue) {
        return hasValue(key) ? getHost(key) : defaultValue;
    }

    /** Returns a path that is resolved against the directory of this file. */
    Path getPath(String key) {
        return file.resolveSibling(getText(key));
    }

    Path getPath(String key, String defaultValue) {
        return file.resolveSibling(getText(key, defaultValue));
    }

    int getPort(String key) {
        return (int) getLong(key, 1, MAX_PORT);
    }

    /** Returns 0 for a port that is absent or 0. */
    int getOptionalPort(String key) {
        return (int) getLong(key, 0, MAX_PORT, 0);
    }

    long getLong(String key, long minimum, long maximum) {
        String text = getText(key);
        long value = INTEGER_PATTERN.matcher(text).matches() ? Long.parseLong(text) : -1;
        if (value < minimum || value > maximum) {
            throw createValueError(key, "an integer from " + minimum + " to " + maximum + ", in digits only");
        }
        return value;
    }

    long getLong(String key, long minimum, long maximum, long defaultValue) {
        return hasValue(key) ? getLong(key, minimum, maximum) : defaultValue;
    }

    int getInt(String key, int minimum, int defaultValue) {
        return (int) getLong(key, minimum, Integer.MAX_VALUE, defaultValue);
    }

    boolean getBoolean(String key, boolean defaultValue) {
        return getChoice(key, BOOLEANS, defaultValue);
    }

    /** Looks the value up in {@code choices}, whose keys are in lower case. */
    <T> T getChoice(String key, Map<String, T> choices, T defaultValue) {
        if (!hasValue(key)) {
            return defaultValue;
        }
        T choice = choices.get(getText(key).toLowerCase(Locale.ROOT));
        if (choice == null) {
            throw createValueError(key, "one of " + String.join(", ", new TreeSet<>(choices.keySet())));
        }
        return choice;
    }

    /** Converts the value with {@code parser}, which throws if it is not what {@code expectation} describes. */
    <T> T parseValue(String key, Function<String, T> parser, String expectation) {
        String text = getText(key);
        try {
            return parser.apply(text);
        } catch (RuntimeException e) {
            throw createValueError(key, expectation);
        }
    }

    ConfigException createValueError(String key, String expectation) {
        return createError(key, key + " is " + quoteText(getText(key)) + "; expected " + expectation);
    }
}
