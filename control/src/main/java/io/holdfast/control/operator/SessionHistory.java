package io.holdfast.control.operator;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The stored messages of one session, read page by page in constant memory. The numbered messages are a contiguous
 * range of its reports, and the messages that gateways originated between them.
 */
public final class SessionHistory {
    private final Supplier<Stream<StoredMessage>> reports;
    private final Supplier<Stream<StoredMessage>> numberedMessages;

    SessionHistory(Supplier<Stream<StoredMessage>> reports, Supplier<Stream<StoredMessage>> numberedMessages) {
        this.reports = reports;
        this.numberedMessages = numberedMessages;
    }

    /** Passes on the reports whose numbers an earlier release has dropped, the numbered messages, and the reports not yet numbered. */
    public void readMessages(Consumer<StoredMessage> consumer) {
        long firstNumberedIndex = numberedMessages
                .get()
                .filter(StoredMessage::isReport)
                .mapToLong(StoredMessage::reportIndex)
                .findFirst()
                .orElse(0);
        AtomicLong lastReportIndex = new AtomicLong();
        Consumer<StoredMessage> trackingConsumer =
                consumer.andThen(message -> lastReportIndex.accumulateAndGet(message.reportIndex(), Math::max));
        reports.get()
                .takeWhile(report -> report.reportIndex() < firstNumberedIndex)
                .forEach(trackingConsumer);
        numberedMessages.get().forEach(trackingConsumer);
        reports.get()
                .filter(report -> report.reportIndex() > lastReportIndex.get())
                .forEach(consumer);
    }
}
