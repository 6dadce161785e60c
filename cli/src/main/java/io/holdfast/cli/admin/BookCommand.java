package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.MarketClient;
import io.holdfast.control.operator.OperatorClient;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code holdfast book}. */
@Command(name = "book", description = "Print an instrument's price levels, best first.")
public final class BookCommand extends AdminCommand {
    /** Of the market orders that rest in an auction. */
    private static final long MARKET_PRICE = 0;

    @Parameters(paramLabel = "SYMBOL", description = "The instrument's symbol.")
    private String symbol = "";

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        MarketClient.Book book = new MarketClient(client).readBook(symbol);
        List<Row> bids = createLevels(book.bids());
        List<Row> asks = createLevels(book.asks());
        List<Row> lines = IntStream.range(0, Math.max(bids.size(), asks.size()))
                .mapToObj(index -> new Row()
                        .addValue("bid_quantity", getValue(bids, index, "quantity"))
                        .addValue("bid", getValue(bids, index, "price"))
                        .addValue("ask", getValue(asks, index, "price"))
                        .addValue("ask_quantity", getValue(asks, index, "quantity")))
                .toList();
        Row result = new Row().addRows("bids", bids).addRows("asks", asks);
        String text = Output.formatTable(lines);
        long marketBuyQuantity = book.bids().getOrDefault(MARKET_PRICE, 0L);
        long marketSellQuantity = book.asks().getOrDefault(MARKET_PRICE, 0L);
        if (marketBuyQuantity != 0 || marketSellQuantity != 0) {
            result.addValue("market_buy_quantity", marketBuyQuantity)
                    .addValue("market_sell_quantity", marketSellQuantity);
            text += "\nMarket orders buy " + marketBuyQuantity + " and sell " + marketSellQuantity + ".";
        }
        output.printResult(text, result);
    }

    private static List<Row> createLevels(Map<Long, Long> quantitiesByPrice) {
        return quantitiesByPrice.entrySet().stream()
                .filter(level -> level.getKey() != MARKET_PRICE)
                .map(level -> new Row()
                        .addValue("price", InstrumentsFile.formatPrice(level.getKey()))
                        .addValue("quantity", level.getValue()))
                .toList();
    }

    private static @Nullable Object getValue(List<Row> levels, int index, String name) {
        return index < levels.size() ? levels.get(index).getValues().get(name) : null;
    }
}
