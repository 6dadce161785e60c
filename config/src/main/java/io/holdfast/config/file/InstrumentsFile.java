package io.holdfast.config.file;

import static io.holdfast.config.InstrumentDefinition.DEFAULT_MAX_PRICE;
import static io.holdfast.config.InstrumentDefinition.DEFAULT_MAX_QUANTITY;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TickTable;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The format of instruments.csv. */
public final class InstrumentsFile {
    private static final BigDecimal PRICE_SCALE = BigDecimal.valueOf(Messages.PRICE_SCALE);
    private static final BigDecimal BASIS_POINTS_PER_PERCENT = BigDecimal.valueOf(100);
    private static final int MAX_PRICE_TEXT_LENGTH = 40;
    private static final String PRICE_EXPECTATION = "a positive number with a decimal point and at most 8 decimals";
    private static final String BAND_EXPECTATION =
            "a number from 0.01 to 100 with at most 2 decimals, or no value for no band";

    private static final String TICK_TABLE_EXPECTATION = "up to " + TickTable.MAX_ROW_COUNT
            + " pairs such as 10:0.01 50:0.05, with rising prices and with ticks that are multiples of tick_size";
    private static final Pattern TICK_ROW_PATTERN = Pattern.compile("([\\d.]{1,40}):([\\d.]{1,40})");

    /** TOTAL can be a real symbol, so a spreadsheet's total row is recognized by its label and its sum together. */
    private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(grand |sub)?(totals?|sum):?");

    private static final int DEFAULT_VOLATILITY_AUCTION_SECONDS = 120;
    private static final int MAX_VOLATILITY_AUCTION_SECONDS = 3600;

    private static final CsvFormat FORMAT = new CsvFormat(
            List.of("symbol", "tick_size", "lot_size"),
            List.of(
                    "tick_table",
                    "min_price",
                    "max_price",
                    "max_quantity",
                    "halted",
                    "delisted",
                    "band_percent",
                    "reference_price",
                    "static_band_percent",
                    "volatility_auction_seconds",
                    "isin",
                    "currency",
                    "mic"),
            TextFiles.Access.EVERYONE);

    private InstrumentsFile() {}

    public static List<InstrumentDefinition> readInstruments(Path file) {
        AtomicLong tickSizeSum = new AtomicLong();
        return FORMAT.readRows(file, row -> {
            InstrumentDefinition instrument = parseInstrument(row);
            if (tickSizeSum.getAndAdd(instrument.tickSize()) == instrument.tickSize()
                    && TOTAL_LABEL.matcher(instrument.symbol()).matches()) {
                throw row.createError(
                        "symbol",
                        "the row " + Fields.quoteText(instrument.symbol()) + " holds the sum of tick_size above it; "
                                + "delete it, or make it the first row if it is an instrument");
            }
            return instrument;
        });
    }

    public static void writeInstruments(Path file, List<InstrumentDefinition> instruments) {
        FORMAT.writeRows(file, instruments.stream().map(InstrumentsFile::toRow).toList());
    }

    /** Replaces or appends the row of {@code instrument}. */
    public static void putInstrument(Path file, InstrumentDefinition instrument) {
        FORMAT.putRow(file, toRow(instrument));
    }

    /** Rewrites one column in the row of each of {@code instruments}, or appends the row. */
    public static void putColumn(Path file, List<InstrumentDefinition> instruments, String column) {
        FORMAT.putCells(file, instruments.stream().map(InstrumentsFile::toRow).toList(), column);
    }

    /** Writes min_price even if it equals its default, so that it does not follow a later tick size. */
    public static void putMinPrice(Path file, InstrumentDefinition instrument) {
        Map<String, String> row = toRow(instrument);
        row.put("min_price", formatPrice(instrument.minPrice()));
        FORMAT.putCells(file, List.of(row), "min_price");
    }

    public static boolean hasCell(Path file, String symbol, String column) {
        return FORMAT.hasCell(file, symbol, column);
    }

    /**
     * Validates a row that comes from the command line.
     *
     * @throws IllegalArgumentException with the column and cause
     */
    public static InstrumentDefinition parseRow(Map<String, String> row) {
        return FORMAT.parseArguments(row, InstrumentsFile::parseInstrument);
    }

    /** Returns a fixed-point price as decimal text. */
    public static String formatPrice(long price) {
        return BigDecimal.valueOf(price, PRICE_SCALE.precision() - 1)
                .stripTrailingZeros()
                .toPlainString();
    }

    public static Map<String, String> toRow(InstrumentDefinition instrument) {
        String tickSize = formatPrice(instrument.tickSize());
        Map<String, String> row = FORMAT.createRow(instrument.symbol(), tickSize, instrument.lotSize());
        CsvFormat.putOptional(
                row,
                "tick_table",
                instrument.tickTable().rows().stream()
                        .map(tickRow -> formatPrice(tickRow.minPrice()) + ":" + formatPrice(tickRow.tickSize()))
                        .collect(Collectors.joining(" ")),
                "");
        CsvFormat.putOptional(row, "min_price", formatPrice(instrument.minPrice()), tickSize);
        CsvFormat.putOptional(row, "max_price", formatPrice(instrument.maxPrice()), formatPrice(DEFAULT_MAX_PRICE));
        CsvFormat.putOptional(row, "max_quantity", instrument.maxQuantity(), DEFAULT_MAX_QUANTITY);
        CsvFormat.putOptional(row, "halted", instrument.halted(), false);
        CsvFormat.putOptional(row, "delisted", instrument.delisted(), false);
        CsvFormat.putOptional(
                row, "band_percent", formatPercent(instrument.band().basisPoints()), "0");
        if (instrument.band().staticBasisPoints() != 0) {
            row.put("static_band_percent", formatPercent(instrument.band().staticBasisPoints()));
            CsvFormat.putOptional(
                    row,
                    "volatility_auction_seconds",
                    instrument.band().volatilityAuctionSeconds(),
                    DEFAULT_VOLATILITY_AUCTION_SECONDS);
        }
        CsvFormat.putOptional(
                row, "reference_price", formatPrice(instrument.band().referencePrice()), "0");
        CsvFormat.putOptional(row, "isin", instrument.identifiers().isin(), "");
        CsvFormat.putOptional(row, "currency", instrument.identifiers().currency(), "");
        CsvFormat.putOptional(row, "mic", instrument.identifiers().mic(), "");
        return row;
    }

    private static InstrumentDefinition parseInstrument(Fields row) {
        String symbol = row.getName("symbol", Messages.MAX_SYMBOL_LENGTH);
        long tickSize = getPrice(row, "tick_size");
        long minPrice = row.hasValue("min_price") ? getPrice(row, "min_price") : tickSize;
        long maxPrice = row.hasValue("max_price") ? getPrice(row, "max_price") : DEFAULT_MAX_PRICE;
        if (maxPrice < Math.max(minPrice, tickSize)) {
            throw row.createError(
                    "max_price", "max_price " + formatPrice(maxPrice) + " is below min_price or tick_size");
        }
        long maxQuantity = row.getLong("max_quantity", 1, Integer.MAX_VALUE, DEFAULT_MAX_QUANTITY);
        long lotSize = row.getLong("lot_size", 1, maxQuantity);
        return new InstrumentDefinition(
                symbol,
                tickSize,
                lotSize,
                minPrice,
                maxPrice,
                maxQuantity,
                row.getBoolean("halted", false),
                parseBand(row, minPrice, maxPrice),
                new InstrumentIdentifiers(
                        getCode(
                                row,
                                "isin",
                                InstrumentIdentifiers::isValidIsin,
                                "an ISIN of 12 characters with a correct check digit"),
                        getCode(row, "currency", code -> code.matches("[A-Z]{3}"), "a code of 3 letters, such as EUR"),
                        getCode(
                                row,
                                "mic",
                                code -> code.matches("[A-Z0-9]{4}"),
                                "a market identifier code of 4 letters or digits")),
                row.hasValue("tick_table")
                        ? row.parseValue("tick_table", text -> parseTickTable(text, tickSize), TICK_TABLE_EXPECTATION)
                        : TickTable.NONE,
                row.getBoolean("delisted", false));
    }

    private static TickTable parseTickTable(String text, long baseTickSize) {
        List<TickTable.Row> rows = new ArrayList<>();
        for (String pair : text.strip().replaceAll("\\s*:\\s*", ":").split("\\s+", -1)) {
            Matcher numbers = TICK_ROW_PATTERN.matcher(pair);
            if (!numbers.matches()) {
                throw new IllegalArgumentException("the tick row " + pair + " is malformed");
            }
            rows.add(new TickTable.Row(
                    parseScaled(numbers.group(1), PRICE_SCALE), parseScaled(numbers.group(2), PRICE_SCALE)));
        }
        TickTable table = new TickTable(rows);
        if (!table.isValidFor(baseTickSize)) {
            throw new IllegalArgumentException("the tick table " + text + " is inconsistent");
        }
        return table;
    }

    private static long parseScaled(String text, BigDecimal scale) {
        return new BigDecimal(text).multiply(scale).longValueExact();
    }

    private static String getCode(Fields row, String column, Predicate<String> isValid, String expectation) {
        String code = row.hasValue(column) ? row.getText(column).toUpperCase(Locale.ROOT) : "";
        if (!code.isEmpty() && !isValid.test(code)) {
            throw row.createValueError(column, expectation);
        }
        return code;
    }

    private static PriceBand parseBand(Fields row, long minPrice, long maxPrice) {
        int basisPoints = getBasisPoints(row, "band_percent");
        int staticBasisPoints = getBasisPoints(row, "static_band_percent");
        if (basisPoints == 0 && staticBasisPoints == 0 && !row.hasValue("reference_price")) {
            return PriceBand.NONE;
        }
        long referencePrice = getPrice(row, "reference_price");
        if (referencePrice < minPrice || referencePrice > maxPrice) {
            throw row.createValueError("reference_price", "a price from min_price to max_price");
        }
        int auctionSeconds = (int) row.getLong(
                "volatility_auction_seconds", 1, MAX_VOLATILITY_AUCTION_SECONDS, DEFAULT_VOLATILITY_AUCTION_SECONDS);
        return new PriceBand(
                basisPoints, referencePrice, staticBasisPoints, staticBasisPoints == 0 ? 0 : auctionSeconds);
    }

    /** Returns 0 for an empty column. */
    private static int getBasisPoints(Fields row, String column) {
        long basisPoints =
                row.hasValue(column) ? getPositiveDecimal(row, column, BASIS_POINTS_PER_PERCENT, BAND_EXPECTATION) : 0;
        if (basisPoints > Messages.MAX_BAND_BASIS_POINTS) {
            throw row.createValueError(column, BAND_EXPECTATION);
        }
        return (int) basisPoints;
    }

    private static String formatPercent(int basisPoints) {
        return BigDecimal.valueOf(basisPoints, 2).stripTrailingZeros().toPlainString();
    }

    private static long getPrice(Fields row, String column) {
        return getPositiveDecimal(row, column, PRICE_SCALE, PRICE_EXPECTATION);
    }

    private static long getPositiveDecimal(Fields row, String column, BigDecimal scale, String expectation) {
        long value = row.getText(column).length() > MAX_PRICE_TEXT_LENGTH
                ? 0
                : row.parseValue(column, text -> parseScaled(text, scale), expectation);
        if (value <= 0) {
            throw row.createValueError(column, expectation);
        }
        return value;
    }
}
