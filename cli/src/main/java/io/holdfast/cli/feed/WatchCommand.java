package io.holdfast.cli.feed;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.TlsSettings;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.ConfigOption;
import io.holdfast.control.Output;
import io.holdfast.marketdata.client.FeedClient;
import io.holdfast.platform.EventLoop;
import java.io.Console;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast watch}. It subscribes with the feeds.csv beside cluster.toml. */
@Command(name = "watch", description = "Show a live book and its trades, from the learners' market data.")
public final class WatchCommand implements Runnable {
    private static final long FRAME_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long FIRST_FRAME_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Mixin
    private final ConfigOption configOption = new ConfigOption();

    @Parameters(paramLabel = "SYMBOL", description = "The instrument.")
    private String symbol = "";

    @Option(names = "--levels", paramLabel = "N", description = "Price levels of each side.")
    private int levelCount = 10;

    @Option(names = "--once", description = "Print the book once, and exit.")
    private boolean printsOnce;

    private String lastFrame = "";
    private long nextFrameNs = Long.MIN_VALUE;

    @Override
    public void run() {
        if (levelCount < 1) {
            throw new IllegalArgumentException("--levels is " + levelCount + "; expected at least 1");
        }
        ClusterFile file = configOption.readFile();
        List<FeedEntry> feeds = file.readFeeds();
        TlsSettings tls = file.config().fixTls();
        BookView view = new BookView(symbol, levelCount);
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            FeedClient client = new FeedClient(loop, tls == null ? null : tls.createContext(), feeds, view);
            long deadlineNs = loop.getClock().getNanoTime() + FIRST_FRAME_TIMEOUT_NS;
            loop.run(nowNs -> {
                printFrameIfDue(view, nowNs, deadlineNs);
                if (printsOnce && !lastFrame.isEmpty()) {
                    loop.stop();
                }
                return client.doWork(nowNs);
            });
        }
    }

    private void printFrameIfDue(BookView view, long nowNs, long firstFrameDeadlineNs) {
        String failure = view.findFailure();
        if (failure == null) {
            if (nowNs >= nextFrameNs && view.isBetweenBatches()) {
                nextFrameNs = nowNs + FRAME_INTERVAL_NS;
                printFrame(view.formatBook());
            }
        } else if (!lastFrame.isEmpty()) {
            printFrame("Reconnecting.");
        } else if (nowNs >= firstFrameDeadlineNs) {
            throw new CommandException(CommandException.UNAVAILABLE, "no market data; " + failure);
        }
    }

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null without a terminal again.
    private void printFrame(String frame) {
        if (!frame.equals(lastFrame)) {
            lastFrame = frame;
            Console console = System.console();
            System.out.println(
                    (!printsOnce && console != null && console.isTerminal() ? CLEAR_SCREEN : "") + frame + "\n");
            Output.requireOpen(System.out);
        }
    }
}
