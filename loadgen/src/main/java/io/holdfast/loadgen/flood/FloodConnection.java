package io.holdfast.loadgen.flood;

import io.holdfast.config.BrokerEntry;
import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Network;
import io.holdfast.protocol.sbe.FixVersion;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** One FIX 4.4 connection that reads all that arrives, and never waits to write. */
final class FloodConnection implements ConnectionHandler {
    private static final int INPUT_LENGTH = 256 * 1024;
    private static final int BATCH_LENGTH = 32 * 1024;
    private static final int HEARTBEAT_SECONDS = 120;

    private final UnsafeBuffer input = new UnsafeBuffer(new byte[INPUT_LENGTH]);
    private final UnsafeBuffer output = new UnsafeBuffer(new byte[BATCH_LENGTH + FixWriter.MAX_ENCODED_LENGTH]);
    private final FixMessage message = new FixMessage();
    private final FixWriter writer = new FixWriter();
    private final SessionHeader header;
    private final Consumer<FixMessage> listener;
    private final Connection connection;

    private int inputLimit;
    private int outputOffset;
    private int outputLimit;
    private final long logonSeqNum;
    private long nextSeqNum;
    private boolean isWritable;
    private boolean isClosed;

    /** Connects to the primary address of {@code broker}, and queues a Logon {@code gapLength} above {@code firstSeqNum}. */
    FloodConnection(
            Network network,
            BrokerEntry broker,
            long firstSeqNum,
            long gapLength,
            long epochNs,
            Consumer<FixMessage> listener) {
        logonSeqNum = firstSeqNum + gapLength;
        nextSeqNum = firstSeqNum;
        this.listener = listener;
        header = new SessionHeader(FixVersion.FIX_4_4, broker.senderCompId(), broker.targetCompId());
        connection = network.connect(InetSocketAddress.createUnresolved(broker.host(), broker.port()), this);
        writer.begin(output, 0, header, MsgTypes.LOGON, logonSeqNum, epochNs);
        writer.putFlag(Tags.RESET_SEQ_NUM_FLAG, firstSeqNum == 1);
        writer.putLong(Tags.ENCRYPT_METHOD, 0);
        writer.putLong(Tags.HEART_BT_INT, HEARTBEAT_SECONDS);
        writer.putText(Tags.USERNAME, broker.username());
        writer.putText(Tags.PASSWORD, broker.password().text());
        finishMessage();
    }

    long getNextSeqNum() {
        return nextSeqNum;
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean hasOutputCapacity() {
        return outputLimit < BATCH_LENGTH;
    }

    FixWriter beginMessage(int msgType, long epochNs) {
        nextSeqNum += nextSeqNum == logonSeqNum ? 1 : 0;
        writer.begin(output, outputLimit, header, msgType, nextSeqNum++, epochNs);
        return writer;
    }

    void finishMessage() {
        outputLimit += writer.finish();
    }

    /** A failed write is not handled here, so that the messages before the end of the stream are still read. */
    void flushOutput() {
        if (isWritable && !isClosed && outputLimit > 0) {
            outputOffset += Math.max(0, connection.write(output, outputOffset, outputLimit - outputOffset));
            isWritable = outputOffset == outputLimit;
            if (isWritable) {
                outputOffset = 0;
                outputLimit = 0;
            }
        }
    }

    void close() {
        isClosed = true;
        connection.close();
    }

    @Override
    public void onConnected() {
        onWritable();
    }

    @Override
    public void onWritable() {
        isWritable = true;
        flushOutput();
    }

    @Override
    public void onReadable() {
        int byteCount = connection.read(input, inputLimit, INPUT_LENGTH - inputLimit);
        if (byteCount < 0) {
            close();
            return;
        }
        inputLimit += byteCount;
        int offset = 0;
        for (int length; (length = FixFramer.findFrame(input, offset, inputLimit)) != 0; offset += length) {
            if (length < 0 || !message.parse(input, offset, length)) {
                throw new IllegalStateException("the gateway sent a malformed message");
            }
            listener.accept(message);
        }
        inputLimit -= offset;
        input.putBytes(0, input, offset, inputLimit);
    }
}
