package io.holdfast.gateway.broker;

import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.gateway.broker.InputQueue.ReadResult;
import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one broker connection and hands whole messages to its listener. It reads ahead of parsing, because a response
 * deadline cannot start while its request is in the kernel's buffer. Input stays unconsumed under back pressure.
 */
public final class BrokerSocket implements ConnectionHandler {
    /** A turn ends with the message that reaches this byte count. */
    static final int TURN_LENGTH = 4 * 1024;

    static final int MAX_READ_AHEAD_LENGTH = 256 * 1024;

    /** Under back pressure. It holds all that a broker has outstanding who waits for the responses to 10,000 requests. */
    private static final int MAX_BACKLOG_LENGTH = 2 * 1024 * 1024;

    /** More than the read-ahead and the kernel's buffers hold, so only a broker that keeps sending reaches it. */
    private static final int MAX_FINAL_INPUT_LENGTH = 16 * 1024 * 1024;

    /** A connection that is read at its firm's rate is suspended far more often. */
    private static final long MAX_SUSPENSION_INTERVAL_NS = 100_000_000L;

    private static final int SEND_BUFFER_SIZE = 256 * 1024;

    /** Suspensions that are closer than this belong to one period of back pressure. */
    private static final long BACK_PRESSURE_GAP_NS = 1_000_000_000L;

    /** A broker may have left during such a pause of the gateway, with more input than the read-ahead before its close. */
    private static final long LONG_PAUSE_NS = 2_000_000_000L;

    private final Connection connection;
    private final InputScheduler scheduler;
    private final InputQueue input;
    private final ByteQueue inputBytes;
    private SocketListener listener;
    private @Nullable OutputQueue output;
    private @Nullable Object attachment;
    private int reservedBytes;
    private long arrivalNs;
    private long backPressureStartNs;
    private long backPressureEndNs;
    private long backlogDelayNs;
    private long drainedNs;
    private boolean scheduled;
    private boolean suspended;
    private boolean readEnabled = true;
    private boolean closed;

    public BrokerSocket(Connection connection, InputScheduler scheduler, SocketListener listener) {
        this.connection = connection;
        this.scheduler = scheduler;
        this.listener = listener;
        input = new InputQueue(scheduler.budget);
        inputBytes = input.getBytes();
        arrivalNs = scheduler.getNowNs();
        backPressureStartNs = arrivalNs;
        backPressureEndNs = arrivalNs;
        drainedNs = arrivalNs;
        connection.setSendBufferSize(SEND_BUFFER_SIZE);
    }

    /** Releases the bytes that the previous listener has reserved. */
    public void setListener(SocketListener listener) {
        releaseBytes(reservedBytes);
        this.listener = listener;
    }

    /** Stores state that must outlast a change of the listener. Returns the previous attachment, or null. */
    public @Nullable Object replaceAttachment(Object nextAttachment) {
        Object previous = attachment;
        attachment = nextAttachment;
        return previous;
    }

    public String getRemoteHost() {
        return connection.getRemoteHost();
    }

    public boolean isInputSuspended() {
        return suspended;
    }

    public boolean hasUnparsedInput() {
        return suspended || scheduled;
    }

    public boolean isUnderBackPressure() {
        return suspended
                || (scheduled
                        && backPressureEndNs != backPressureStartNs
                        && scheduler.getNowNs() - backPressureEndNs < MAX_SUSPENSION_INTERVAL_NS);
    }

    /**
     * Reads ahead in spite of back pressure, and returns for how long the next message has waited. While the kernel's buffer cannot
     * be emptied, that counts from the last call that has emptied it.
     */
    public long pollInputAgeNs() {
        long nowNs = scheduler.getNowNs();
        while (!closed && inputBytes.getSize() < (scheduler.budget.isHalfUsed() ? 0 : MAX_BACKLOG_LENGTH)) {
            // The end of the stream is reported again after the last message.
            if (input.readFrom(connection, nowNs) != ReadResult.FILLED) {
                drainedNs = nowNs;
                break;
            }
        }
        return inputBytes.isEmpty() ? 0 : nowNs - Math.min(drainedNs, input.getHeadReadNs());
    }

    /** Returns when the current message was read, or the end of the last suspension if that is later. */
    public long getArrivalNs() {
        return arrivalNs;
    }

    /** Returns how long the current message may have waited because reading was suspended. A backlog can outlast its period. */
    public long getBackPressureNs() {
        return backlogDelayNs;
    }

    /** Clears {@link #getBackPressureNs} if {@code message} was sent after the last suspension, as all later ones then were. */
    public void endBacklogIfCaughtUp(FixMessage message, long epochNs) {
        if (backlogDelayNs != 0
                && message.getTimestampNs(Tags.SENDING_TIME) >= epochNs - (scheduler.getNowNs() - backPressureEndNs)) {
            backlogDelayNs = 0;
        }
    }

    /** Returns the length of the current period of back pressure, plus that of a recent pause of the whole gateway. */
    public long getReadDelayNs() {
        return (isBackPressureRecent() ? backPressureEndNs - backPressureStartNs : 0)
                + scheduler.getRecentPauseNs(BACK_PRESSURE_GAP_NS);
    }

    @Override
    public void onReadable() {
        if (closed || !readEnabled) {
            return;
        }
        ReadResult result = input.readFrom(connection, scheduler.getNowNs());
        if (!scheduled) {
            // With a turn scheduled, the end of the stream waits for the messages before it, and is reported again.
            if (result == ReadResult.END_OF_STREAM) {
                listener.onClosedByBroker();
                return;
            }
            scheduler.countRead();
            processInput();
        }
        while (result == ReadResult.FILLED && canReadAhead()) {
            result = input.readFrom(connection, scheduler.getNowNs());
            scheduleTurn();
        }
        updateReadInterest();
    }

    /**
     * Reads ahead, and returns true if the broker has closed the connection, or for 1 s after a long pause. The listener learns
     * of a close after the last message.
     */
    public boolean pollEndOfStream() {
        while (!closed && canRead()) {
            long tail = inputBytes.getTail();
            if (input.readFrom(connection, scheduler.getNowNs()) == ReadResult.END_OF_STREAM) {
                if (!scheduled) {
                    listener.onClosedByBroker();
                }
                return true;
            }
            if (inputBytes.getTail() == tail) {
                break;
            }
            scheduleTurn();
        }
        updateReadInterest();
        return scheduler.getRecentPauseNs(BACK_PRESSURE_GAP_NS) >= LONG_PAUSE_NS;
    }

    @Override
    public void onWritable() {
        listener.onWritable();
    }

    /** Hands buffered messages to the listener for as long as it accepts them: one turn now, and the rest later. */
    public void processInput() {
        if (suspended) {
            // Back pressure is no delay of the cluster, so it must not make a request late.
            arrivalNs = scheduler.getNowNs();
            backlogDelayNs += arrivalNs - backPressureEndNs;
            backPressureEndNs = arrivalNs;
        }
        suspended = processTurn() && !closed;
        updateReadInterest();
        if (suspended) {
            if (!isBackPressureRecent()) {
                backPressureStartNs = scheduler.getNowNs();
                backPressureEndNs = backPressureStartNs;
            }
            listener.onInputSuspended();
        }
    }

    /** Processes all input at once, for a listener that is about to close the socket. {@code afterTurn} runs after each turn. */
    public void processFinalInput(Runnable afterTurn) {
        long endPosition = inputBytes.getHead() + MAX_FINAL_INPUT_LENGTH;
        boolean hasProgress = true;
        while (hasProgress && !closed && inputBytes.getHead() < endPosition) {
            long position = inputBytes.getHead() + inputBytes.getTail();
            if (inputBytes.getSize() < MAX_READ_AHEAD_LENGTH) {
                input.readFrom(connection, scheduler.getNowNs());
            }
            processTurn();
            afterTurn.run();
            hasProgress = inputBytes.getHead() + inputBytes.getTail() > position;
        }
    }

    /** Returns the next message without consuming it, or null if it is incomplete or garbled. */
    public @Nullable FixMessage peekMessage() {
        int offset = inputBytes.getHeadOffset();
        int length = FixFramer.findFrame(inputBytes.getBuffer(), offset, offset + inputBytes.getSize());
        return length > 0 && scheduler.message.parse(inputBytes.getBuffer(), offset, length) ? scheduler.message : null;
    }

    /** Frees unused buffer capacity. Must not be called from a listener. */
    public void shrink() {
        input.shrink();
    }

    public void close() {
        connection.close();
        releaseResources();
    }

    /** Like {@link #close}, but a broker that is behind can still read all that was written, whatever it sends. */
    public void closeAfterDelivery() {
        if (output == null || !output.mayBeUnread(scheduler.getNowNs())) {
            close();
            return;
        }
        long deadlineNs = output.getReadDeadlineNs();
        connection
                .shutDownOutput()
                .ifPresent(socket -> scheduler.getLingeringSockets().addSocket(socket, deadlineNs));
        releaseResources();
    }

    /** Discards the unwritten output and half-closes the connection. Input continues. */
    public void endOutput() {
        setOutput(null);
        connection.sendEndOfStream();
    }

    private void releaseResources() {
        closed = true;
        suspended = false;
        input.releaseBudget();
        setOutput(null);
        releaseBytes(reservedBytes);
    }

    /** Counts memory that the listener keeps for this connection against the budget, at most until the close. */
    public boolean tryReserveBytes(int byteCount) {
        if (closed || reservedBytes >= scheduler.budget.limitSize(Integer.MAX_VALUE)) {
            return false;
        }
        reservedBytes += byteCount;
        scheduler.budget.addBytes(byteCount);
        return true;
    }

    public void releaseBytes(int byteCount) {
        int releasedBytes = Math.min(byteCount, reservedBytes);
        reservedBytes -= releasedBytes;
        scheduler.budget.addBytes(-releasedBytes);
    }

    public ByteBudget getBudget() {
        return scheduler.budget;
    }

    /** Each session epoch on this socket has its own queue, which takes memory until the next one or the close. */
    void setOutput(@Nullable OutputQueue newOutput) {
        if (output != null) {
            output.releaseBudget();
        }
        output = newOutput;
    }

    void runScheduledTurn() {
        scheduled = false;
        processInput();
    }

    /** Returns the byte count accepted, or -1 if the connection has failed or is closed. */
    int write(DirectBuffer buffer, int offset, int length) {
        return closed ? -1 : connection.write(buffer, offset, length);
    }

    void sendEndOfStream() {
        connection.sendEndOfStream();
    }

    /** Returns true if the listener has refused input. */
    private boolean processTurn() {
        long endPosition = inputBytes.getHead() + TURN_LENGTH;
        while (!closed && !inputBytes.isEmpty()) {
            if (!listener.canAcceptMessage()) {
                return true;
            }
            if (inputBytes.getHead() >= endPosition) {
                scheduleTurn();
                break;
            }
            if (!processFrame()) {
                break;
            }
        }
        return false;
    }

    private boolean processFrame() {
        int offset = inputBytes.getHeadOffset();
        int result = FixFramer.findFrame(inputBytes.getBuffer(), offset, offset + inputBytes.getSize());
        if (result == 0) {
            return false;
        }
        long readNs = input.consumeBytes(result == FixFramer.OVERSIZED ? 1 : Math.abs(result));
        if (readNs - arrivalNs > 0) {
            arrivalNs = readNs;
        }
        if (result > 0 && scheduler.message.parse(inputBytes.getBuffer(), offset, result)) {
            listener.onMessage(scheduler.message, offset, result);
        } else {
            listener.onGarbledInput(result == FixFramer.OVERSIZED);
        }
        return true;
    }

    /** A connection gets the larger buffer only after its first message, so not before its Logon is accepted. */
    private boolean canReadAhead() {
        return !closed && canRead() && inputBytes.getHead() > 0 && listener.canAcceptMessage();
    }

    private boolean isBackPressureRecent() {
        return scheduler.getNowNs() - backPressureEndNs < BACK_PRESSURE_GAP_NS;
    }

    private boolean canRead() {
        // Without a scheduled turn, the buffer holds at most the start of one message, whose rest must be read.
        return !suspended && (!scheduled || inputBytes.getSize() < scheduler.budget.limitSize(MAX_READ_AHEAD_LENGTH));
    }

    private void scheduleTurn() {
        if (!scheduled) {
            scheduled = true;
            scheduler.scheduleTurn(this);
        }
    }

    private void updateReadInterest() {
        if (readEnabled != canRead() && !closed) {
            readEnabled = !readEnabled;
            connection.setReadEnabled(readEnabled);
        }
    }
}
