package io.holdfast.loadgen.feed;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.FeedEntry;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.SessionDefinition;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.options.FeedOptions;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Network;
import io.holdfast.platform.tls.TlsNetwork;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The subscribers of one run, in groups that each run on one event loop. */
public final class SubscriberFleet {
    private static final int ORDER_SUBSCRIBERS_PER_GROUP = 10;
    private static final int LEVEL_SUBSCRIBERS_PER_GROUP = 400;

    private final FeedOptions options;
    private final VenueDescription venue;
    private final @Nullable SSLContext tlsContext;
    private final Supplier<Phase> phaseSource;
    private final List<Group> groups = new ArrayList<>();

    /** {@code phaseSource} gives the brokers' phase to any thread. */
    public SubscriberFleet(
            FeedOptions options, VenueDescription venue, @Nullable SSLContext tlsContext, Supplier<Phase> phaseSource) {
        this.options = options;
        this.venue = venue;
        this.tlsContext = tlsContext;
        this.phaseSource = phaseSource;
        // The first subscriber builds the books, which takes a thread.
        addGroups(/* isFix= */ false, 0, 1, 1);
        addGroups(/* isFix= */ false, 1, options.binaryCount(), ORDER_SUBSCRIBERS_PER_GROUP);
        addGroups(
                /* isFix= */ true,
                0,
                Math.min(options.fixCount(), venue.brokers().size()),
                LEVEL_SUBSCRIBERS_PER_GROUP);
    }

    public int getGroupCount() {
        return groups.size();
    }

    public Agent createGroup(int groupIndex, Environment environment) {
        Group group = groups.get(groupIndex);
        Network network = TlsNetwork.selectNetwork(environment, tlsContext);
        FixWriter writer = new FixWriter();
        group.subscribers = IntStream.range(group.firstIndex, group.endIndex)
                .<Subscriber>mapToObj(index -> group.isFix
                        ? new LevelSubscriber(
                                new SubscriberRecord("FIX subscriber " + index, phaseSource),
                                planLevelSubscriber(index),
                                environment.getClock(),
                                network,
                                writer)
                        : new OrderSubscriber(
                                new SubscriberRecord("binary subscriber " + index, phaseSource),
                                environment,
                                tlsContext,
                                rotateFeeds(index),
                                index == 0))
                .toList();
        return group;
    }

    public boolean isSubscribed() {
        return groups.stream().allMatch(group -> group.isSubscribed);
    }

    /** Tells whether the brokers have finished, and every subscriber has all of their market data. */
    public boolean isSettled() {
        return groups.stream().allMatch(group -> group.isSettled);
    }

    /** Returns how many messages the first order-by-order subscriber has received so far. */
    public long getMessageCount() {
        return listSubscribers(OrderSubscriber.class).getFirst().getMessageCount();
    }

    /** The groups must have stopped. */
    public FeedRecording getRecording() {
        List<SubscriberRecord> records = listSubscribers(Subscriber.class).stream()
                .map(Subscriber::getRecord)
                .toList();
        records.forEach(SubscriberRecord::finishRecord);
        List<OrderSubscriber> orderSubscribers = listSubscribers(OrderSubscriber.class);
        return new FeedRecording(
                venue.instruments(),
                records,
                orderSubscribers.getFirst().listOrders(),
                orderSubscribers.getFirst().lateRemovals,
                orderSubscribers.stream()
                        .map(subscriber -> subscriber.checksums)
                        .toList(),
                listSubscribers(LevelSubscriber.class).stream()
                        .flatMap(subscriber -> subscriber.tracker.streamLevels())
                        .toList(),
                options.fixDepth());
    }

    /** The groups must have stopped. */
    public FeedStatistics getStatistics() {
        List<OrderSubscriber> orderSubscribers = listSubscribers(OrderSubscriber.class);
        Histogram latenciesNs = new Histogram(2);
        listTimedSubscribers().forEach(subscriber -> latenciesNs.add(subscriber.latenciesNs));
        return new FeedStatistics(
                getMessageCount(),
                listSubscribers(LevelSubscriber.class).stream()
                        .mapToLong(subscriber -> subscriber.tracker.getEntryCount())
                        .sum(),
                latenciesNs.getValueAtPercentile(50),
                latenciesNs.getValueAtPercentile(99),
                listSubscribers(Subscriber.class).stream()
                        .mapToInt(subscriber -> subscriber.getRecord().getDisconnectCount())
                        .sum(),
                orderSubscribers.stream()
                        .mapToInt(OrderSubscriber::getSnapshotCount)
                        .sum());
    }

    /** Returns the longest time between two batches at an order-by-order subscriber, since the previous call. */
    public long pollMaxSilenceNs() {
        return listTimedSubscribers().stream()
                .mapToLong(OrderSubscriber::pollMaxSilenceNs)
                .max()
                .orElseThrow();
    }

    /** Omits the subscriber that builds the books, unless it is the only one. */
    private List<OrderSubscriber> listTimedSubscribers() {
        List<OrderSubscriber> subscribers = listSubscribers(OrderSubscriber.class);
        return subscribers.subList(Math.min(1, subscribers.size() - 1), subscribers.size());
    }

    private void addGroups(boolean isFix, int firstIndex, int endIndex, int groupSize) {
        for (int index = firstIndex; index < endIndex; index += groupSize) {
            groups.add(new Group(isFix, index, Math.min(index + groupSize, endIndex)));
        }
    }

    /** Spreads a subscriber's symbols over the list, whose first ones are the busiest. */
    private LevelSubscriber.Plan planLevelSubscriber(int index) {
        BrokerEntry broker = venue.brokers().get(index);
        FixVersion version = venue.definitions().stream()
                .filter(definition -> definition.senderCompId().equals(broker.senderCompId()))
                .map(SessionDefinition::fixVersion)
                .findFirst()
                .orElse(FixVersion.FIX_4_4);
        List<InstrumentDefinition> instruments = venue.instruments();
        int symbolCount = Math.min(options.fixSymbolCount(), instruments.size());
        List<String> symbols = IntStream.range(0, symbolCount)
                .mapToObj(position -> instruments
                        .get((index + position * (instruments.size() / symbolCount)) % instruments.size())
                        .symbol())
                .toList();
        return new LevelSubscriber.Plan(broker, version, rotateFeeds(index), symbols, options.fixDepth());
    }

    private List<FeedEntry> rotateFeeds(int index) {
        List<FeedEntry> feeds = new ArrayList<>(options.feeds());
        Collections.rotate(feeds, -index);
        return feeds;
    }

    private <T> List<T> listSubscribers(Class<T> type) {
        return groups.stream()
                .flatMap(group -> group.subscribers.stream())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private static final class Group implements Agent {
        final boolean isFix;
        final int firstIndex;
        final int endIndex;
        volatile List<Subscriber> subscribers = List.of();
        volatile boolean isSubscribed;
        volatile boolean isSettled;

        Group(boolean isFix, int firstIndex, int endIndex) {
            this.isFix = isFix;
            this.firstIndex = firstIndex;
            this.endIndex = endIndex;
        }

        @Override
        public int doWork(long nowNs) {
            int workCount = 0;
            boolean areAllSubscribed = true;
            boolean areAllSettled = true;
            for (Subscriber subscriber : subscribers) {
                subscriber.getRecord().onTimer(nowNs);
                workCount += subscriber.doWork(nowNs);
                areAllSubscribed &= subscriber.isSubscribed();
                areAllSettled &= subscriber.getRecord().isSettled();
            }
            isSubscribed = areAllSubscribed;
            isSettled = areAllSettled;
            return workCount;
        }
    }
}
