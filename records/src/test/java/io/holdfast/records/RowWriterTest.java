package io.holdfast.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import io.holdfast.control.Output.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowWriterTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "=1+1",
                "+A1",
                "-2",
                "@SUM(A1)",
                "\t=1",
                " =1",
                "\r=1",
                "'a",
                "007",
                "1E5",
                "1-2",
                "MAR27",
                "1-Jan",
                "TRUE",
                "$5",
                "(5)",
                "1 PM",
                "12345678901234567"
            })
    void marksTextThatSpreadsheetWouldInterpret(String text) throws IOException {
        assertThat(readCsvCell(text)).isEqualTo("'" + text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "A-17", "17", "0", "3f2a", "MAR", "MARS1", "TRUE1", "a,\"b\"\n=1", "a;=1", "é"})
    void keepsOtherTextInOneCell(String text) throws IOException {
        assertThat(readCsvCell(text)).isEqualTo(text);
    }

    @Test
    void writesControlCharactersAsTheirPictures() throws IOException {
        assertThat(readCsvCell("A\033[2K\0\7\177")).isEqualTo("A␛[2K␀␇␡");
    }

    @Test
    void escapesC1ControlCharactersInBothFormats() throws IOException {
        String text = "é\2332K";

        assertThat(readCsvCell(text)).isEqualTo("é⟨9B⟩2K");
        assertThat(writeRows(RowWriter.Format.JSONL, text)).startsWith("{\"text\":\"\\u00E9\\u009B2K\"");
    }

    @Test
    void quotesTextWithSeparatorOfOtherLocales() {
        assertThat(writeRows(RowWriter.Format.CSV, "a;=1")).contains("\"a;=1\",");
    }

    @Test
    void writesJsonLinesUnchanged() {
        assertThat(writeRows(RowWriter.Format.JSONL, "=a\n"))
                .isEqualTo("{\"text\":\"=a\\n\",\"price\":\"1.25\"}\n".repeat(2));
    }

    @ParameterizedTest
    @EnumSource(RowWriter.Format.class)
    void writesSmallDecimalWithoutExponent(RowWriter.Format format) {
        assertThat(writeRows(format, new BigDecimal("0.0000001"))).contains("0.0000001");
    }

    private static String readCsvCell(String text) throws IOException {
        List<String[]> rows = new CsvMapper()
                .readerFor(String[].class)
                .with(CsvParser.Feature.WRAP_AS_ARRAY)
                .<String[]>readValues(writeRows(RowWriter.Format.CSV, text))
                .readAll();
        assertThat(rows).hasSize(3).first().isEqualTo(new String[] {"text", "price"});
        assertThat(rows.getLast()).hasSize(2).endsWith("1.25");
        return rows.getLast()[0];
    }

    private static String writeRows(RowWriter.Format format, Object value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        RowWriter writer = new RowWriter(format, List.of("text", "price"), new PrintStream(bytes, false, UTF_8));
        Row row = new Row().addValue("text", value).addValue("price", new ReportRows.Price(125_000_000));
        writer.writeRow(row);
        writer.writeRow(row);
        writer.finishOutput();
        return bytes.toString(UTF_8);
    }
}
