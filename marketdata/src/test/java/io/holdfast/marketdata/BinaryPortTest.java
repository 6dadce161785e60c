package io.holdfast.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.Secret;
import io.holdfast.marketdata.sbe.DayStartedDecoder;
import io.holdfast.marketdata.sbe.InstrumentDefinedDecoder;
import io.holdfast.marketdata.sbe.PhaseChangedDecoder;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.marketdata.wire.SoupPackets;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order-by-order port, with Nassau's client. */
class BinaryPortTest {
    private static final long REPLAY_BYTES = 1024 * 1024;

    private final RecordingSubscriber recorder = new RecordingSubscriber();
    private final List<AutoCloseable> connections = new ArrayList<>();
    private RunningLearner venue;

    @BeforeEach
    void startLearner(@TempDir Path directory) throws IOException {
        venue = new RunningLearner(directory, REPLAY_BYTES);
    }

    @AfterEach
    void stopLearner() {
        CloseHelper.closeAll(connections);
        venue.close();
    }

    @Test
    void replayFromOneGivesTheReportedBooksAndTrades() throws IOException {
        RandomFlow flow = new RandomFlow(venue.log, 1);
        flow.commitEntries(50);
        NassauSubscriber subscriber = logIn("", 1, recorder);
        flow.commitEntries(50);
        receiveReportedBooks(subscriber);

        assertThat(subscriber.acceptedPosition.sequenceNumber()).isEqualTo(1);
        assertThat(recorder.listTemplateIds())
                .startsWith(
                        DayStartedDecoder.TEMPLATE_ID,
                        InstrumentDefinedDecoder.TEMPLATE_ID,
                        PhaseChangedDecoder.TEMPLATE_ID);
        assertThat(recorder.listTrades()).isNotEmpty().isEqualTo(venue.learner.reportedBooks.listTrades());

        RecordingSubscriber replay = new RecordingSubscriber();
        logIn(subscriber.acceptedPosition.session(), 100, replay)
                .receiveUntil(() -> replay.nextSequenceNumber == recorder.nextSequenceNumber);
        assertThat(replay.messagesByNumber).isEqualTo(recorder.messagesByNumber.tailMap(100L));
    }

    @Test
    void subscriberBehindTheReplayBufferIsDisconnectedAndRecoversThroughSnapshot() throws IOException {
        NassauSubscriber slowSubscriber = logIn("", 1, recorder);
        for (int index = 1; index <= 100_000; index++) {
            venue.log.addOrder(index % TestLog.SESSION_COUNT, "A", TestLog.BUY, 1 + index % 499, 5);
            if (index % 100 == 0) {
                venue.log.commitEntry();
            }
        }
        venue.waitUntil(() -> venue.learner.hasAppliedLog()
                && venue.learner.getCounterValue("feed_binary_disconnects", "slow_reader") == 1);
        slowSubscriber.receiveUntil(() -> slowSubscriber.isDisconnected);
        assertThat(logIn("", slowSubscriber.nextSequenceNumber, recorder).rejectCode)
                .isEqualTo('S');

        // The socket holds only a part of the snapshot, so the books change while the remainder is encoded.
        NassauSubscriber snapshot = logIn(SoupPackets.SNAPSHOT_SESSION, 1, recorder);
        venue.log.addOrder(0, "A", TestLog.SELL, 490, 5003);
        venue.finishSweeps();
        snapshot.receiveUntil(() -> snapshot.isSessionEnded);

        assertThat(recorder.session).isEqualTo(slowSubscriber.acceptedPosition.session());
        assertThat(recorder.verifier.listOrders()).allMatch(order -> order.quantity() == 5);
        receiveReportedBooks(logIn(recorder.session, recorder.nextSequenceNumber, recorder));
    }

    @Test
    void numberZeroStartsAtTheNextMessage() throws IOException {
        assertThat(logIn("", 0, recorder).acceptedPosition.sequenceNumber()).isEqualTo(2 + 2L * TestLog.SYMBOLS.size());
    }

    @ParameterizedTest
    @CsvSource({
        "FEED01, WRONG, '', 1, A",
        "NOBODY, ABCDE12345, '', 1, A",
        "FEED01, WRONG, SNAPSHOT, 1, A",
        "feed01, abcde12345, OTHER, 1, S",
        "FEED01, ABCDE12345, '', 1000000, S"
    })
    void loginIsRejected(String username, String password, String session, long sequenceNumber, char expectedCode)
            throws IOException {
        try (NassauSubscriber subscriber =
                new NassauSubscriber(venue, username, password, new FeedPosition(session, sequenceNumber), recorder)) {
            assertThat(subscriber.rejectCode).isEqualTo(expectedCode);
            assertThat(subscriber.isDisconnected).isTrue();
        }
    }

    @Test
    void revocationDisconnectsOnlyThatSubscriber() throws IOException {
        FeedSubscribers both =
                venue.learner.subscribers.withSubscriber("B", new Secret("SECOND"), new SplittableRandom(1));
        venue.learner.subscribers = both;
        NassauSubscriber revoked = logIn("", 1, new RecordingSubscriber());
        try (NassauSubscriber other = new NassauSubscriber(venue, "B", "SECOND", new FeedPosition("", 1), recorder)) {
            venue.learner.subscribers = both.withoutSubscriber(TestLearner.USERNAME);
            revoked.receiveUntil(() -> revoked.isDisconnected);

            assertThat(logIn("", 1, recorder).rejectCode).isEqualTo('A');
            receiveReportedBooks(other);
        }
    }

    @Test
    void cutOffLearnerDisconnectsAndServesAgainAfterwards() throws IOException {
        NassauSubscriber subscriber = logIn("", 1, recorder);
        venue.learner.isConnected = false;
        subscriber.receiveUntil(() -> subscriber.isDisconnected);
        NassauSubscriber refused = logIn("", 1, recorder);

        assertThat(refused.isDisconnected).isTrue();
        assertThat(refused.rejectCode).isEqualTo('\0');

        venue.learner.isConnected = true;
        venue.waitUntil(venue.learner::isFeedCurrent);
        receiveReportedBooks(logIn("", subscriber.nextSequenceNumber, recorder));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\0\0",
                "\0\2Lx",
                "\0\2Ux",
                "\0/LFEED01ABCDE12345          99999999999999999999",
                "\0/LFEED01ABCDE12345                            -1"
            })
    void malformedPacketClosesTheConnection(String packet) throws IOException {
        try (Socket socket = new Socket(venue.feed.host(), venue.feed.binaryPort())) {
            socket.getOutputStream().write(packet.getBytes(StandardCharsets.US_ASCII));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            venue.waitUntil(() -> venue.learner.getCounterValue("feed_binary_disconnects", "protocol_error") == 1);
        }
    }

    @Test
    void connectionsWithoutLoginKeepNoSubscriberOut() throws IOException {
        NassauSubscriber earlySubscriber = logIn("", 1, recorder);
        for (int index = 0; index < 300; index++) {
            connections.add(new Socket(venue.feed.host(), venue.feed.binaryPort()));
        }

        assertThat(logIn("", 0, new RecordingSubscriber()).acceptedPosition).isNotNull();
        assertThat(venue.learner.getCounterValue("feed_binary_disconnects", "too_many_connections"))
                .isPositive();
        receiveReportedBooks(earlySubscriber);
    }

    @Test
    void subscriberThatHoldsAllConnectionsLosesOneToAnother() throws IOException {
        venue.learner.subscribers =
                venue.learner.subscribers.withSubscriber("B", new Secret("SECOND"), new SplittableRandom(1));
        NassauSubscriber oldest = logIn("", 1, recorder);
        int acceptedCount = 1;
        while (logIn("", 0, new RecordingSubscriber()).acceptedPosition != null) {
            assertThat(++acceptedCount).isLessThanOrEqualTo(256);
        }

        try (NassauSubscriber other =
                new NassauSubscriber(venue, "B", "SECOND", new FeedPosition("", 0), new RecordingSubscriber())) {
            assertThat(other.acceptedPosition).isNotNull();
            assertThat(logIn("", 0, new RecordingSubscriber()).acceptedPosition).isNull();
            receiveReportedBooks(oldest);
        }
    }

    @Test
    void correctPasswordIsRejectedAfterTooManyFailedLogins() throws IOException {
        for (int index = 0; index < TestLearner.MAX_FAILED_LOGONS_PER_MINUTE; index++) {
            new NassauSubscriber(venue, "feed01", "WRONG", new FeedPosition("", 1), recorder).close();
        }

        assertThat(logIn("", 1, recorder).rejectCode).isEqualTo('A');
    }

    @Test
    void snapshotIsCurrentWhileAnOlderOneIsBeingRead() throws IOException {
        for (int index = 1; index <= 40_000; index++) {
            venue.log.addOrder(0, "A", TestLog.BUY, 1 + index % 499, 5);
            if (index % 100 == 0) {
                venue.log.commitEntry();
            }
        }
        venue.waitUntil(() -> venue.learner.getCounterValue("feed_messages") > 40_000 + 2L * TestLog.SYMBOLS.size());
        logIn(SoupPackets.SNAPSHOT_SESSION, 1, new RecordingSubscriber());
        long messageCount = venue.learner.getCounterValue("feed_messages");
        venue.log.addOrder(0, "A", TestLog.BUY, 500, 5);
        venue.log.commitEntry();
        venue.waitUntil(() -> venue.learner.getCounterValue("feed_messages") > messageCount);

        NassauSubscriber subscriber = logIn(SoupPackets.SNAPSHOT_SESSION, 1, recorder);
        subscriber.receiveUntil(() -> subscriber.isSessionEnded);
        assertThat(recorder.verifier.listOrders()).hasSize(40_001);
    }

    private NassauSubscriber logIn(String session, long sequenceNumber, RecordingSubscriber target) throws IOException {
        NassauSubscriber subscriber = new NassauSubscriber(
                venue,
                TestLearner.USERNAME,
                TestLearner.PASSWORD.text(),
                new FeedPosition(session, sequenceNumber),
                target);
        connections.add(subscriber);
        return subscriber;
    }

    /** An order for a new instrument marks the end of the feed. */
    private void receiveReportedBooks(NassauSubscriber subscriber) {
        venue.log.addInstrument("LAST", 1, false);
        venue.log.addOrder(0, "LAST", TestLog.BUY, 1, 5);
        venue.finishSweeps();
        subscriber.receiveUntil(() -> recorder.hasOrderOf(TestLog.SYMBOLS.size() + 1));
        assertThat(recorder.verifier.listOrders()).isEqualTo(venue.learner.reportedBooks.listOrders());
    }
}
