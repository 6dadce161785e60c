package io.holdfast.node;

import io.holdfast.config.ConfigException;
import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.file.SubscribersFile;
import io.holdfast.control.Polling;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a learner's subscribers.csv on a thread of its own, so that no event loop reads a file. */
final class SubscriberReloader implements Supplier<FeedSubscribers> {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriberReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Path file;
    private final Path dataDirectory;
    private volatile FeedSubscribers subscribers;
    private FeedSubscribers lastContent;
    private @Nullable String lastFailure;

    private SubscriberReloader(Path file, Path dataDirectory) {
        this.file = file;
        this.dataDirectory = dataDirectory;
        lastContent = SubscribersFile.readLatestSubscribers(file, dataDirectory);
        subscribers = lastContent;
    }

    static SubscriberReloader startReloading(Path file, Path dataDirectory) {
        SubscriberReloader reloader = new SubscriberReloader(file, dataDirectory);
        reloader.logSubscriberCount();
        Thread.ofPlatform().name("subscriber-reloader").daemon().start(() -> {
            while (true) {
                Polling.sleepFor(POLL_INTERVAL);
                reloader.pollFile();
            }
        });
        return reloader;
    }

    @Override
    public FeedSubscribers get() {
        return subscribers;
    }

    /** A file that is half copied would revoke logins, so new content counts only once two polls agree. */
    private void pollFile() {
        try {
            FeedSubscribers previousContent = lastContent;
            lastContent = SubscribersFile.readLatestSubscribers(file, dataDirectory);
            lastFailure = null;
            if (!lastContent.equals(subscribers) && lastContent.equals(previousContent)) {
                subscribers = lastContent;
                logSubscriberCount();
            }
        } catch (ConfigException | UncheckedIOException e) {
            if (!Objects.equals(e.getMessage(), lastFailure)) {
                lastFailure = e.getMessage();
                LOG.warn("the earlier subscribers stay in use: {}", lastFailure);
            }
        }
    }

    private void logSubscriberCount() {
        LOG.info(
                "loaded {}: subscribers={}",
                file,
                subscribers.passwordHashesByUsername().size());
    }
}
