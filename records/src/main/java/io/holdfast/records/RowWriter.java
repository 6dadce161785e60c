package io.holdfast.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Month;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes rows as UTF-8, each with the same columns in the same order. */
final class RowWriter {
    private static final String MONTH_NAMES = Stream.of(Month.values())
            .map(month -> month + "|" + month.name().substring(0, 3))
            .collect(Collectors.joining("|"));

    /**
     * Text that a spreadsheet would run as a formula, or turn into a date or another number. An apostrophe is included,
     * so that removing one always gives the original.
     */
    private static final Pattern INTERPRETED_TEXT = Pattern.compile(
            String.join(
                    "|",
                    "[=+@'\\s\\p{Cc}-].*",
                    "true|false",
                    "(?!(0|[1-9]\\d{0,10})\\z)[(\\p{Sc} -]*[\\d.][\\d.,:/%e+ )\\p{Sc}-]*([ap]m)?",
                    "(?=.*\\d)[\\d., /-]*(" + MONTH_NAMES + ")[\\d.,: /-]*"),
            Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

    /** Control characters, such as ESC and CSI, except those that a quoted cell carries as white space. */
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\t\\r\\n]]");

    private static final char DELETE = 0x7f;

    // Unicode's Control Pictures, which lack the C1 controls. A broker's text is ISO 8859-1, so it has no picture and
    // no angle bracket ⟨ itself.
    private static final char NUL_PICTURE = '␀';
    private static final char DELETE_PICTURE = '␡';

    private static final int ROWS_PER_ERROR_CHECK = 4096;

    enum Format {
        CSV,
        JSONL
    }

    private final Format format;
    private final PrintStream stream;
    private final JsonGenerator generator;
    private final Matcher interpretedText = INTERPRETED_TEXT.matcher("");
    private final Matcher controlCharacter = CONTROL_CHARACTER.matcher("");
    private long rowCount;

    RowWriter(Format format, List<String> columns, PrintStream stream) {
        this.format = format;
        this.stream = stream;
        // Some locales also split cells at a semicolon, unless it is quoted.
        ObjectMapper mapper = format == Format.CSV
                ? new CsvMapper().enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS)
                : JsonMapper.builder()
                        .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
                        .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
                        .build();
        try {
            generator = mapper.disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                    .createGenerator((OutputStream) stream)
                    .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
            if (format == Format.CSV) {
                writeCells(columns);
            } else {
                generator.setRootValueSeparator(null);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void writeRow(Row row) {
        try {
            if (format == Format.CSV) {
                writeCells(row.getValues().values());
            } else {
                generator.writeObject(row.getValues());
                generator.writeRaw('\n');
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (++rowCount % ROWS_PER_ERROR_CHECK == 0) {
            Output.requireOpen(stream);
        }
    }

    void finishOutput() {
        try {
            generator.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Output.requireOpen(stream);
    }

    private static String toControlPicture(MatchResult match) {
        char character = match.group().charAt(0);
        if (character > DELETE) {
            return "⟨%02X⟩".formatted((int) character);
        }
        return Character.toString(character < ' ' ? NUL_PICTURE + character : DELETE_PICTURE);
    }

    private void writeCells(Collection<? extends @Nullable Object> cells) throws IOException {
        generator.writeStartArray();
        for (Object cell : cells) {
            if (cell instanceof BigDecimal number) {
                generator.writeNumber(number.toPlainString());
            } else if (cell instanceof Number || cell instanceof ReportRows.Price) {
                generator.writeNumber(cell.toString());
            } else if (cell instanceof ReportRows.Date) {
                generator.writeString(cell.toString());
            } else {
                String text = Objects.toString(cell, "");
                String visibleText = controlCharacter.reset(text).replaceAll(RowWriter::toControlPicture);
                generator.writeString(interpretedText.reset(text).matches() ? "'" + visibleText : visibleText);
            }
        }
        generator.writeEndArray();
    }
}
