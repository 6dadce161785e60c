package io.holdfast.platform.link;

import static io.holdfast.platform.link.Frames.KEEP_ALIVE;
import static io.holdfast.platform.link.Frames.OVERHEAD_LENGTH;
import static io.holdfast.platform.link.Frames.PREFIX_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An authenticated connection that carries {@link Frames}. It closes at the first damaged frame. */
final class FramedLink implements Link, ConnectionHandler {

    private static final int KEEP_ALIVES_PER_TIMEOUT = 8;

    /** Bounds the messages that one link dispatches in one loop iteration. */
    private static final int MAX_READ_BYTES = 128 * 1024;

    /** Fewer bytes gain less than the call costs. */
    private static final int MIN_COMPRESSED_LENGTH = 512;

    private static final Logger LOG = LoggerFactory.getLogger(FramedLink.class);

    private final Environment environment;
    private final Connection connection;
    private final PeerHello peer;
    private final GenerationExchange generations;
    private final LinkHandler handler;
    private final long livenessTimeoutNs;
    private final SendQueue sendQueue;
    private final UnsafeBuffer input;
    private final CRC32C crc = new CRC32C();
    private final Supplier<FrameCompressor> compressorSource;
    private final boolean isCompressed;

    /** The length of the frames at the end of the send queue that the next block will hold. */
    private int openBlockLength;

    private int sentFrameCount;
    private int receivedFrameCount;
    private int inputStart;
    private int inputEnd;
    private boolean isInputStalled;
    private boolean isWriteBlocked;
    private boolean hasReceived;
    private long lastReceiveNs;
    private long nextKeepAliveNs;
    private boolean hasOffered;
    private @Nullable String closeReason;

    FramedLink(
            Environment environment,
            Connection connection,
            PeerHello peer,
            GenerationExchange generations,
            LinkHandler handler,
            LinkTransport.Options options,
            Supplier<FrameCompressor> compressorSource) {
        this.compressorSource = compressorSource;
        this.environment = environment;
        this.connection = connection;
        this.peer = peer;
        this.generations = generations;
        this.handler = handler;
        this.livenessTimeoutNs = options.livenessTimeoutNs();
        this.isCompressed = options.isCompressed()
                && peer.nodeId().kind() != NodeId.Kind.OPERATOR
                && peer.maxVersion() >= Frames.FIRST_VERSION_WITH_BLOCKS;
        this.sendQueue = new SendQueue(options.initialBufferBytes(), options.maxSendBufferBytes());
        this.input = new UnsafeBuffer(new byte[options.initialBufferBytes()]);
        this.lastReceiveNs = environment.getClock().getNanoTime();
        this.nextKeepAliveNs = lastReceiveNs;
    }

    @Override
    public NodeId getPeer() {
        return peer.nodeId();
    }

    @Override
    public int getPeerMaxVersion() {
        return peer.maxVersion();
    }

    @Override
    public Credential getPeerCredential() {
        return peer.key().credential();
    }

    @Override
    public boolean isOpen() {
        return closeReason == null;
    }

    @Override
    public boolean offer(DirectBuffer buffer, int offset, int length) {
        if (!startFrame(length)) {
            return false;
        }
        sendQueue.appendBytes(buffer, offset, length);
        finishFrame(length);
        return true;
    }

    @Override
    public boolean offer(
            DirectBuffer header,
            int headerOffset,
            int headerLength,
            DirectBuffer body,
            int bodyOffset,
            int bodyLength) {
        if (!startFrame(headerLength + bodyLength)) {
            return false;
        }
        sendQueue.appendBytes(header, headerOffset, headerLength);
        sendQueue.appendBytes(body, bodyOffset, bodyLength);
        finishFrame(headerLength + bodyLength);
        return true;
    }

    @Override
    public int getQueuedBytes() {
        return sendQueue.getSize();
    }

    @Override
    public void flush() {
        if (sendQueue.getSize() == 0 || isWriteBlocked || !isOpen()) {
            return;
        }
        finishBlock();
        boolean isWritten = sendQueue.writeTo(connection);
        isWriteBlocked = sendQueue.getSize() > 0;
        if (!isWritten) {
            close("write failed");
        }
    }

    @Override
    public boolean isSocketFull() {
        return isWriteBlocked;
    }

    @Override
    public void close(String reason) {
        if (!isOpen()) {
            return;
        }
        closeReason = reason;
        if (!isWriteBlocked) {
            sendQueue.writeTo(connection);
        }
        connection.close();
        environment.requestWakeUp(environment.getClock().getNanoTime());
    }

    @Override
    public void onReadable() {
        if (isInputStalled || !isOpen()) {
            return;
        }
        int byteCount = connection.read(input, inputEnd, Math.min(input.capacity() - inputEnd, MAX_READ_BYTES));
        if (byteCount < 0) {
            close("connection closed by the peer");
        } else if (byteCount > 0) {
            inputEnd += byteCount;
            hasReceived = true;
            dispatchMessages();
        }
    }

    @Override
    public void onWritable() {
        isWriteBlocked = false;
        flush();
    }

    @Override
    public String toString() {
        return "link to " + getPeer();
    }

    void publishGenerations() {
        generations.publishChange(this);
    }

    /** Offers an unconsumed message again, and returns the count of messages consumed. */
    int retryStalledInput() {
        return isInputStalled ? dispatchMessages() : 0;
    }

    void checkTimers(long nowNs) {
        if (!hasReceived && nowNs - lastReceiveNs >= livenessTimeoutNs) {
            // This process may have been paused since its last poll, with the peer's bytes waiting in the socket.
            onReadable();
        }
        if (hasReceived || isInputStalled) {
            hasReceived = false;
            lastReceiveNs = nowNs;
        } else if (nowNs - lastReceiveNs >= livenessTimeoutNs) {
            close("nothing received for " + (nowNs - lastReceiveNs) / 1_000_000 + " ms");
        }
        if (nowNs >= nextKeepAliveNs) {
            nextKeepAliveNs = nowNs + livenessTimeoutNs / KEEP_ALIVES_PER_TIMEOUT;
            if (!hasOffered && sendQueue.getSize() == 0 && sendQueue.reserveBytes(PREFIX_LENGTH)) {
                sendQueue.appendInt(Frames.encodePrefix(KEEP_ALIVE));
                flush();
            }
            hasOffered = false;
        }
    }

    /** Tells the handler if the link is closed, and returns whether it did. */
    boolean reportIfClosed() {
        if (closeReason == null) {
            return false;
        }
        handler.onLinkClosed(this, closeReason);
        return true;
    }

    private boolean startFrame(int length) {
        Frames.checkMessageLength(length);
        if (!isOpen() || !sendQueue.reserveBytes(OVERHEAD_LENGTH + length)) {
            return false;
        }
        sendQueue.appendInt(Frames.encodePrefix(length));
        hasOffered = true;
        return true;
    }

    private void finishFrame(int length) {
        crc.reset();
        sendQueue.updateChecksum(crc, length);
        sendQueue.appendInt((int) crc.getValue() ^ sentFrameCount++);
        if (isCompressed) {
            openBlockLength += OVERHEAD_LENGTH + length;
            if (openBlockLength >= Frames.FULL_BLOCK_LENGTH) {
                finishBlock();
            }
        }
    }

    private void finishBlock() {
        if (openBlockLength >= MIN_COMPRESSED_LENGTH) {
            compressorSource.get().compressTail(sendQueue, openBlockLength);
        }
        openBlockLength = 0;
    }

    /** Replaces the block at the start of the input by its frames. */
    private void expandBlock(int dataLength) {
        FrameCompressor compressor = compressorSource.get();
        int framesLength = compressor.expandBlock(input.byteArray(), inputStart + PREFIX_LENGTH, dataLength);
        if (framesLength == Frames.DAMAGED) {
            closeDamaged("compressed form");
            return;
        }
        inputStart += PREFIX_LENGTH + dataLength;
        if (inputStart < framesLength) {
            moveInput(framesLength, framesLength + inputEnd - inputStart);
        }
        inputStart -= framesLength;
        input.putBytes(inputStart, compressor.getOutput(), 0, framesLength);
    }

    private boolean isFrameIntact(int length) {
        int offset = inputStart + PREFIX_LENGTH;
        crc.reset();
        crc.update(input.byteArray(), offset, length);
        return input.getInt(offset + length, LITTLE_ENDIAN) == ((int) crc.getValue() ^ receivedFrameCount);
    }

    private int dispatchMessages() {
        // The frame at which the input stalled has been checked.
        boolean isChecked = isInputStalled;
        int messageCount = 0;
        int incompleteFrameLength = PREFIX_LENGTH;
        while (isOpen() && inputEnd - inputStart >= PREFIX_LENGTH) {
            int length = Frames.decodePrefix(input.getInt(inputStart, LITTLE_ENDIAN));
            boolean isBlock = length > Frames.BLOCK_BASE;
            int encodedLength = isBlock ? PREFIX_LENGTH + length - Frames.BLOCK_BASE : OVERHEAD_LENGTH + length;
            if (length == KEEP_ALIVE) {
                inputStart += PREFIX_LENGTH;
            } else if (length == Frames.DAMAGED) {
                closeDamaged("length");
            } else if (inputEnd - inputStart < encodedLength) {
                incompleteFrameLength = encodedLength;
                break;
            } else if (isBlock) {
                expandBlock(encodedLength - PREFIX_LENGTH);
            } else if (!isChecked && !isFrameIntact(length)) {
                closeDamaged("checksum");
            } else if (generations.tryReadUpdate(this, input, inputStart + PREFIX_LENGTH, length)
                    || handler.onMessage(this, input, inputStart + PREFIX_LENGTH, length)) {
                inputStart += OVERHEAD_LENGTH + length;
                receivedFrameCount++;
                isChecked = false;
                messageCount++;
            } else {
                setInputStalled(true);
                return messageCount;
            }
        }
        if (isOpen()) {
            setInputStalled(false);
            compactInput(incompleteFrameLength);
        }
        return messageCount;
    }

    private void closeDamaged(String fieldName) {
        String reason = "a frame has an invalid " + fieldName;
        LOG.warn("closing the {}: {}; the network between the two nodes damages data", this, reason);
        close(reason);
    }

    private void setInputStalled(boolean isStalled) {
        if (isInputStalled != isStalled) {
            isInputStalled = isStalled;
            connection.setReadEnabled(!isStalled);
        }
    }

    /** Moves the incomplete frame to the front. The buffer grows to fit that frame, or if the last read filled it. */
    private void compactInput(int frameLength) {
        int readCapacity = inputEnd == input.capacity() ? Math.min(2 * inputEnd, MAX_READ_BYTES) : 0;
        moveInput(0, Math.max(frameLength, readCapacity));
    }

    private void moveInput(int newStart, int requiredCapacity) {
        int remainingBytes = inputEnd - inputStart;
        if (requiredCapacity > input.capacity()) {
            byte[] larger = new byte[BitUtil.findNextPositivePowerOfTwo(requiredCapacity)];
            input.getBytes(inputStart, larger, newStart, remainingBytes);
            input.wrap(larger);
        } else if (inputStart != newStart && remainingBytes > 0) {
            System.arraycopy(input.byteArray(), inputStart, input.byteArray(), newStart, remainingBytes);
        }
        inputStart = newStart;
        inputEnd = newStart + remainingBytes;
    }
}
