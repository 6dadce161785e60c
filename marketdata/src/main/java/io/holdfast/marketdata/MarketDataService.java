package io.holdfast.marketdata;

import io.holdfast.config.Metrics;
import io.holdfast.config.SessionDefinition;
import io.holdfast.marketdata.builder.BookEventWriter;
import io.holdfast.marketdata.fix.FixServer;
import io.holdfast.platform.ChildLoop;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ring.MessageRing;
import io.holdfast.protocol.BookListener;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.SessionDefinitionDecoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A learner's feeds. It adds two event loops: one for the builder and the binary port, and one for the FIX port. Its methods
 * belong to the engine's loop.
 */
public final class MarketDataService {
    /** Far below the timeout after which the feed counts as stale. */
    private static final long MIN_MARK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final MessageRing eventRing;
    private final BookEventWriter eventWriter;
    private final Environment fixLoop;
    private final FixServer fixServer;
    private long lastMarkNs = Long.MIN_VALUE;

    /** Binds both ports. {@code engineLoop} must not be running yet. */
    public MarketDataService(Environment engineLoop, FeedSettings settings, Metrics metrics) {
        ChildLoop feedChild = engineLoop.createLoop("binary-feed");
        ChildLoop fixChild = engineLoop.createLoop("fix-feed");
        Environment feedLoop = feedChild.environment();
        fixLoop = fixChild.environment();
        eventRing = new MessageRing(engineLoop, feedLoop, settings.ringBytes());
        eventWriter = new BookEventWriter(eventRing);
        fixServer = new FixServer(
                fixLoop,
                settings.createFixPort(fixLoop.getDescriptorBudget()),
                settings.sendingTimeTolerance(),
                metrics);
        MessageRing fixRing = new MessageRing(feedLoop, fixLoop, settings.ringBytes());
        MessageRing.Reader fixReader =
                fixRing.createReader((_, buffer, offset, _) -> fixServer.applyMessage(buffer, offset));
        feedChild.setAgent(new FeedAgent(feedLoop, settings, eventRing, fixRing, fixServer, metrics));
        fixChild.setAgent(nowNs -> fixReader.readMessages() + fixServer.doWork(nowNs));
        fixLoop.execute(() -> fixLoop.setSpinEnabled(false));
    }

    public BookListener getBookListener() {
        return eventWriter;
    }

    /** Takes the SessionDefinition message of an order session, whose credentials the FIX port accepts. */
    public void defineSession(DirectBuffer message) {
        UnsafeBuffer command = new UnsafeBuffer();
        new SessionDefinitionDecoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderDecoder())
                .wrapDefinition(command);
        SessionDefinition definition = SessionDefinition.decodeMessage(command, 0);
        fixLoop.execute(() -> fixServer.defineSession(definition));
    }

    public void removeSessions() {
        fixLoop.execute(fixServer::removeSessions);
    }

    /**
     * Passes the book events on. It ends every iteration of the engine's loop.
     *
     * @param currentAsOfNs the latest monotonic time at which the engine had applied all committed entries, or Long.MIN_VALUE
     */
    public void flushEvents(long currentAsOfNs) {
        if (currentAsOfNs >= lastMarkNs + MIN_MARK_INTERVAL_NS && !eventRing.isFull()) {
            lastMarkNs = currentAsOfNs;
            eventWriter.writeCurrentAsOf(currentAsOfNs);
        }
        eventRing.flush();
    }
}
