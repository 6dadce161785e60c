package io.holdfast.marketdata;

import io.holdfast.config.Metrics;
import io.holdfast.marketdata.binary.BinaryServer;
import io.holdfast.marketdata.builder.FeedBuilder;
import io.holdfast.marketdata.fix.FixServer;
import io.holdfast.marketdata.port.Availability;
import io.holdfast.marketdata.port.AvailabilityMonitor;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ring.MessageRing;
import org.agrona.DirectBuffer;

/** Runs the builder and the binary port on one event loop, and passes the messages on to the FIX port's loop. */
final class FeedAgent implements Agent {
    private static final int MESSAGE_TYPE = 1;

    private final Clock clock;
    private final FeedBuilder builder;
    private final BinaryServer binaryServer;
    private final AvailabilityMonitor monitor;
    private final MessageRing fixRing;

    /** Only tasks of {@link #fixRing} may call it. */
    private final FixServer fixServer;

    private final Metrics.Counter messageCounter;
    private final Metrics.Gauge currentGauge;

    FeedAgent(
            Environment environment,
            FeedSettings settings,
            MessageRing eventRing,
            MessageRing fixRing,
            FixServer fixServer,
            Metrics metrics) {
        this.fixRing = fixRing;
        this.fixServer = fixServer;
        clock = environment.getClock();
        builder = new FeedBuilder(eventRing, new BuilderOutput());
        binaryServer = new BinaryServer(
                environment,
                settings.createBinaryPort(environment.getDescriptorBudget()),
                settings.replayBytes(),
                settings.subscribers(),
                () -> builder.tryCaptureSnapshot(clock.getEpochNanos()),
                metrics);
        monitor = new AvailabilityMonitor(clock.getNanoTime());
        messageCounter = metrics.addCounter("feed_messages", "Messages of the order-by-order feed.");
        currentGauge = metrics.addGauge("feed_current", "1 while market data is current, and 0 while it is stale.");
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = fixRing.isFull() ? 0 : builder.processEvents();
        updateAvailability(nowNs);
        workCount += binaryServer.doWork(nowNs);
        boolean wasFull = fixRing.isFull();
        fixRing.flush();
        return wasFull && !fixRing.isFull() ? workCount + 1 : workCount;
    }

    private void updateAvailability(long nowNs) {
        if (monitor.updateAvailability(builder.getCurrentAsOfNs(), nowNs)) {
            Availability availability = monitor.getAvailability();
            currentGauge.setValue(availability == Availability.CURRENT ? 1 : 0);
            binaryServer.setAvailability(availability);
            fixRing.writeTask(() -> fixServer.setAvailability(availability));
        }
    }

    private final class BuilderOutput implements FeedBuilder.Listener {
        @Override
        public void onBooksDiscarded() {
            updateAvailability(clock.getNanoTime());
            binaryServer.closeSession();
            fixRing.writeTask(fixServer::discardBooks);
        }

        @Override
        public void onRestoredMessage(DirectBuffer message, int length) {
            fixRing.writeMessage(MESSAGE_TYPE, MessageRing.NO_BYTES, message, 0, length);
        }

        @Override
        public void onSessionOpened(FeedPosition position) {
            binaryServer.openSession(position);
        }

        @Override
        public void onSequencedMessage(DirectBuffer message, int length) {
            messageCounter.increment();
            binaryServer.appendMessage(message, length);
            fixRing.writeMessage(MESSAGE_TYPE, MessageRing.NO_BYTES, message, 0, length);
        }
    }
}
