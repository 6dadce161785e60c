package io.holdfast.gateway.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.platform.Connection;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BrokerSocketTest {
    private static final int MESSAGE_LENGTH = encodeMessage(1).length;
    private static final int MESSAGES_PER_TURN = Math.ceilDiv(BrokerSocket.TURN_LENGTH, MESSAGE_LENGTH);

    private long nowNs;
    private final InputScheduler scheduler = new InputScheduler(() -> nowNs, new ByteBudget(Long.MAX_VALUE));
    private final Peer peer = new Peer();

    @Test
    void countsAStallFromTheLastAcceptedByteWithoutAWritableEvent() {
        OutputQueue output = new OutputQueue(peer.socket, 0);
        output.getMessages().reserve(1000);
        output.getMessages().commit(1000);
        output.flush(0, Long.MAX_VALUE, 0);

        for (int timeNs = 1; timeNs <= 10; timeNs++) {
            peer.writableByteCount = timeNs == 7 ? 100 : 0;
            assertThat(output.allowRetry(timeNs)).isTrue();
            output.flush(0, Long.MAX_VALUE, timeNs);
        }

        assertThat(output.getStalledNs(10)).isEqualTo(3);
    }

    @Test
    void countsOnlyMessagesThatTheSocketCannotHaveTaken() {
        OutputQueue output = new OutputQueue(peer.socket, 0);
        for (int seqNum = 1; seqNum <= 3; seqNum++) {
            output.holdUntil(seqNum);
            int offset = output.getMessages().reserve(MESSAGE_LENGTH);
            output.getMessages().getBuffer().putBytes(offset, encodeMessage(seqNum));
            output.getMessages().commit(MESSAGE_LENGTH);
        }
        assertThat(output.countUnwrittenMessages()).isEqualTo(3);

        for (int byteCount = 1; byteCount <= 3 * MESSAGE_LENGTH; byteCount++) {
            peer.writableByteCount = 1;
            output.allowRetry(0);
            output.flush(Math.ceilDiv(byteCount, MESSAGE_LENGTH), Long.MAX_VALUE, 0);
            // TLS may have taken one more byte.
            assertThat(output.countUnwrittenMessages()).isEqualTo(3 - (byteCount + 1) / MESSAGE_LENGTH);
        }
    }

    @Test
    void datesABurstByItsReadAlthoughItIsParsedInLaterIterations() {
        peer.sendMessages(4000);
        runIteration(peer);
        int firstCount = peer.seqNums.size();
        peer.sendMessages(10);
        runIterations(10);

        assertThat(firstCount).isLessThanOrEqualTo((1 + InputScheduler.BASE_TURNS_PER_STEP) * MESSAGES_PER_TURN);
        assertThat(peer.seqNums)
                .isEqualTo(LongStream.rangeClosed(1, 4010).boxed().toList());
        assertThat(peer.arrivalsNs.subList(0, 4000)).containsOnly(1L);
        assertThat(peer.arrivalsNs.subList(4000, 4010)).containsOnly(2L);
    }

    @Test
    void parsesAnotherConnectionBeforeTheRestOfABurst() {
        Peer otherPeer = new Peer();
        peer.sendMessages(4000);
        otherPeer.sendMessages(2 * MESSAGES_PER_TURN);
        runIteration(peer, otherPeer);

        assertThat(otherPeer.seqNums).hasSize(2 * MESSAGES_PER_TURN);
        assertThat(peer.seqNums).hasSizeLessThan(4000);
    }

    @Test
    void givesBackloggedConnectionsMoreTurnsInAnIterationWithManyReads() {
        List<Peer> busyPeers = Stream.generate(Peer::new).limit(20).toList();
        busyPeers.forEach(busyPeer -> busyPeer.sendMessages(4000));
        runIteration(busyPeers.toArray(Peer[]::new));
        assertThat(scheduler.doWork()).isEqualTo(InputScheduler.BASE_TURNS_PER_STEP);

        for (int readCount = 0; readCount < 300; readCount++) {
            peer.sendMessages(1);
            peer.socket.onReadable();
        }

        assertThat(scheduler.doWork()).isEqualTo(4 * busyPeers.size());
    }

    @Test
    void boundsTheReadAheadAndThenReadsTheRest() {
        peer.sendMessages(20_000);
        peer.socket.onReadable();
        assertThat(peer.isReadEnabled).isFalse();
        assertThat(peer.stream.position()).isLessThan(BrokerSocket.MAX_READ_AHEAD_LENGTH * 5 / 4);

        runIterations(30);
        assertThat(peer.seqNums).hasSize(20_000);
    }

    @Test
    void doesNotReadAheadBeforeTheListenerAcceptsASecondMessage() {
        peer.maxMessageCount = 1;
        peer.sendMessages(4000);
        runIterations(3);

        assertThat(peer.stream.position()).isLessThanOrEqualTo(BrokerSocket.TURN_LENGTH);
    }

    @Test
    void datesSuspendedInputByTheEndOfTheSuspension() {
        peer.maxMessageCount = 500;
        peer.sendMessages(1000);
        runIterations(7);
        assertThat(peer.socket.isInputSuspended()).isTrue();

        peer.maxMessageCount = Integer.MAX_VALUE;
        peer.socket.processInput();
        runIterations(3);
        assertThat(peer.arrivalsNs.subList(500, 1000)).containsOnly(7L);
    }

    @Test
    void allowsForASuspensionInTheSendingTimeOfABacklogThatOutlastsIt() {
        long suspensionNs = TimeUnit.SECONDS.toNanos(200);
        peer.maxMessageCount = 0;
        peer.sendMessages(1);
        runIteration(peer);
        nowNs += suspensionNs;
        peer.maxMessageCount = 2;
        peer.socket.processInput();

        // The second message starts another period of back pressure.
        for (int count = 0; count < 2; count++) {
            nowNs += TimeUnit.SECONDS.toNanos(2);
            peer.sendMessages(1);
            runIteration(peer);
            assertThat(peer.socket.getBackPressureNs()).isBetween(suspensionNs, suspensionNs + 1);
        }
    }

    @Test
    void endsTheAllowanceAtTheFirstMessageThatWasSentAfterTheSuspension() {
        peer.maxMessageCount = 0;
        peer.sendMessages(1);
        runIteration(peer);
        nowNs += TimeUnit.SECONDS.toNanos(200);
        peer.maxMessageCount = 1;
        peer.socket.processInput();
        long sendingTimeNs =
                TimeUnit.SECONDS.toNanos(Instant.parse("2026-01-02T03:04:05Z").getEpochSecond());
        byte[] bytes = encodeBody("35=0|34=2|52=20260102-03:04:05|");
        FixMessage message = new FixMessage();
        message.parse(new UnsafeBuffer(bytes), 0, bytes.length);

        peer.socket.endBacklogIfCaughtUp(message, sendingTimeNs + 1);
        assertThat(peer.socket.getBackPressureNs()).isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(200));

        peer.socket.endBacklogIfCaughtUp(message, sendingTimeNs);
        assertThat(peer.socket.getBackPressureNs()).isZero();
    }

    @Test
    void reportsTheEndOfTheStreamAfterTheLastMessage() {
        peer.sendMessages(4000);
        peer.hasEnded = true;
        runIterations(10);

        assertThat(peer.messageCountAtClose).isEqualTo(4000);
    }

    private void runIterations(int count) {
        for (int index = 0; index < count; index++) {
            runIteration(peer);
        }
    }

    private void runIteration(Peer... peers) {
        nowNs++;
        for (Peer current : peers) {
            if (current.isReadEnabled) {
                current.socket.onReadable();
            }
        }
        scheduler.doWork();
    }

    private static byte[] encodeMessage(int seqNum) {
        return encodeBody("35=0|34=%06d|112=0123456789|".formatted(seqNum));
    }

    private static byte[] encodeBody(String body) {
        String text = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
        return (text + "10=%03d\u0001".formatted(text.chars().sum() % 256)).getBytes(StandardCharsets.US_ASCII);
    }

    /** Both sides of a socket under test: its connection and its listener. */
    private final class Peer implements Connection, SocketListener {
        private final ByteBuffer stream = ByteBuffer.allocate(2 << 20).limit(0);
        private final List<Long> seqNums = new ArrayList<>();
        private final List<Long> arrivalsNs = new ArrayList<>();
        private final BrokerSocket socket = new BrokerSocket(this, scheduler, this);
        private int sentCount;
        private int writableByteCount;
        private int maxMessageCount = Integer.MAX_VALUE;
        private int messageCountAtClose;
        private boolean isReadEnabled = true;
        private boolean hasEnded;

        void sendMessages(int count) {
            for (int index = 0; index < count; index++) {
                int offset = stream.limit();
                stream.limit(offset + MESSAGE_LENGTH).put(offset, encodeMessage(++sentCount));
            }
        }

        @Override
        public int read(MutableDirectBuffer buffer, int offset, int length) {
            int byteCount = Math.min(length, stream.remaining());
            buffer.putBytes(offset, stream, byteCount);
            return byteCount == 0 && hasEnded ? -1 : byteCount;
        }

        @Override
        public int write(DirectBuffer buffer, int offset, int length) {
            int byteCount = Math.min(length, writableByteCount);
            writableByteCount -= byteCount;
            return byteCount;
        }

        @Override
        public void setReadEnabled(boolean enabled) {
            isReadEnabled = enabled;
        }

        @Override
        public void setSendBufferSize(int byteCount) {}

        @Override
        public String getRemoteHost() {
            return "broker";
        }

        @Override
        public void sendEndOfStream() {}

        @Override
        public void close() {}

        @Override
        public boolean canAcceptMessage() {
            return seqNums.size() < maxMessageCount;
        }

        @Override
        public void onMessage(FixMessage message, int offset, int length) {
            seqNums.add(message.getLong(Tags.MSG_SEQ_NUM));
            arrivalsNs.add(socket.getArrivalNs());
        }

        @Override
        public void onGarbledInput(boolean oversized) {
            throw new AssertionError("garbled input after " + seqNums.size() + " messages");
        }

        @Override
        public void onInputSuspended() {}

        @Override
        public void onWritable() {}

        @Override
        public void onClosedByBroker() {
            messageCountAtClose = seqNums.size();
            socket.close();
        }
    }
}
