package io.holdfast.engine;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.session.ReportStreams;
import io.holdfast.engine.session.SequenceRuns;
import io.holdfast.engine.session.TrailAmendments;
import io.holdfast.engine.store.MessageBatch;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.ResponseBlockReader;
import io.holdfast.protocol.sbe.FetchResendDecoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ResendBatchEncoder;
import io.holdfast.protocol.sbe.ResendItemEncoder;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** One read of the report store at a time: a part of a session's stream, or the answer to a FetchResend. */
final class ReadSlot implements Worker.Task {
    private static final int MAX_ITEM_LENGTH =
            2 * LENGTH_PREFIX_SIZE + HEADER_LENGTH + ResendItemEncoder.BLOCK_LENGTH + Messages.MAX_REQUEST_LENGTH;

    private record Resend(long fetchId, int sessionId, int sessionEpoch, long fromSeqNum, long toSeqNum) {}

    private final MessageBatch messages;
    private final LeafCache leaves = new LeafCache();
    private final Predicate<EngineState> isCurrentState;
    private final Worker worker;
    private final Consumer<Runnable> delayResponse;
    private final LongConsumer onBlockedByLocalDisk;
    private final long[] seqNums;
    private final long[] reportIndexes;
    private final boolean[] possResendFlags;
    private final byte[] pendingStatuses;
    private final int[] runIndexes;
    /** The items of one ResponseBlock share an entry of {@link #messages}. */
    private final int[] messageIndexes;

    private final int[] followingCounts;
    private final ResponseBlockReader blockReader = new ResponseBlockReader();
    private final MutableDirectBuffer items = new ExpandableArrayBuffer();
    private final MutableDirectBuffer reply = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final ResendItemEncoder item = new ResendItemEncoder();
    private final ResendBatchEncoder batch = new ResendBatchEncoder();
    private @Nullable Runnable onLoaded;
    private int itemCount;
    private long lastLocator;
    private long observedLoadedCount = -1;
    private long lastProgressNs;

    ReadSlot(
            MessageBatch messages,
            int maxMessageCount,
            Predicate<EngineState> isCurrentState,
            Worker worker,
            Consumer<Runnable> delayResponse,
            LongConsumer onBlockedByLocalDisk) {
        this.onBlockedByLocalDisk = onBlockedByLocalDisk;
        this.messages = messages;
        this.isCurrentState = isCurrentState;
        this.worker = worker;
        this.delayResponse = delayResponse;
        this.seqNums = new long[maxMessageCount];
        this.reportIndexes = new long[maxMessageCount];
        this.possResendFlags = new boolean[maxMessageCount];
        this.pendingStatuses = new byte[maxMessageCount];
        this.runIndexes = new int[maxMessageCount];
        this.messageIndexes = new int[maxMessageCount];
        this.followingCounts = new int[maxMessageCount];
    }

    boolean isIdle() {
        return onLoaded == null;
    }

    /** Returns for how long the running read has loaded no message, as seen by regular calls. */
    long measureStallNs(long nowNs) {
        if (isIdle()) {
            return 0;
        }
        long loadedCount = messages.getLoadedCount();
        if (loadedCount != observedLoadedCount) {
            observedLoadedCount = loadedCount;
            lastProgressNs = nowNs;
        }
        return nowNs - lastProgressNs;
    }

    void startReportRead(EngineState state, int sessionId, long fromIndex, ReportConsumer consumer, Runnable onDone) {
        leaves.clear();
        readReports(state, sessionId, fromIndex, consumer, onDone);
    }

    void startResend(EngineState state, FetchResendDecoder request, MessageConsumer consumer) {
        leaves.clear();
        readResend(
                state,
                new Resend(
                        request.fetchId(),
                        request.sessionId(),
                        request.sessionEpoch(),
                        request.fromSeqNum(),
                        request.toSeqNum()),
                consumer);
    }

    /**
     * Answers with a ResendBatch whose nextSeqNum is the next cursor of {@link SequenceRuns#resolveTrail} or of
     * {@link TrailAmendments#listLocators}. An item whose number is unsent so far has seqNum 0.
     */
    void startTrailRead(EngineState state, int sessionId, long cursor, MessageConsumer consumer) {
        leaves.clear();
        readTrail(state, sessionId, cursor, consumer);
    }

    private void readReports(
            EngineState state, int sessionId, long fromIndex, ReportConsumer consumer, Runnable onDone) {
        messages.clear();
        if (state.directory.hasSession(sessionId) && fromIndex >= state.streams.getFirstReportIndex(sessionId)) {
            long count = Math.min(seqNums.length, state.streams.getLastReportIndex(sessionId) - fromIndex + 1);
            for (int i = 0; i < count; i++) {
                if (!state.streams.isPurged(sessionId, fromIndex + i)) {
                    reportIndexes[messages.getMessageCount()] = fromIndex + i;
                    addMessage(state, leaves.findLocator(state.streams, sessionId, fromIndex + i));
                }
            }
        }
        if (leaves.hasMissingLeaves()) {
            readLeaves(state, () -> readReports(state, sessionId, fromIndex, consumer, onDone), onDone);
            return;
        }
        onLoaded = () -> {
            if (!deferIfDamaged(state, onDone)) {
                deliverReports(sessionId, consumer);
                onLoaded = null;
                onDone.run();
            }
        };
        worker.submit(this);
    }

    private void readResend(EngineState state, Resend request, MessageConsumer consumer) {
        long fetchId = request.fetchId();
        int sessionId = request.sessionId();
        long fromSeqNum = request.fromSeqNum();
        FetchStatus status = getResendStatus(state, request);
        clearItems();
        long nextSeqNum = status == FetchStatus.OK ? resolveResend(state, request) : fromSeqNum;
        startBatchRead(
                state,
                fetchId,
                sessionId,
                status,
                fromSeqNum,
                nextSeqNum,
                consumer,
                () -> readResend(state, request, consumer));
    }

    private void readTrail(EngineState state, int sessionId, long cursor, MessageConsumer consumer) {
        clearItems();
        // A batch that is cut short continues at a MsgSeqNum, which is no cursor. So every item must fit.
        int maxItemCount = Math.min(seqNums.length, ReportReader.MAX_PAGE_LENGTH / MAX_ITEM_LENGTH);
        SequenceRuns.ItemHandler handler = createItemHandler(state, sessionId);
        long nextCursor;
        if (cursor >= TrailAmendments.FIRST_CURSOR) {
            // One item is reserved for the current epoch.
            nextCursor = state.trailAmendments.listLocators(
                    sessionId,
                    cursor,
                    maxItemCount - 1,
                    locator -> handler.onItem(0, 0, false, (byte) 0, 0, locator, 0));
            if (nextCursor == 0) {
                state.trailAmendments
                        .findCurrentUnclosedEpoch(state.sessions, sessionId)
                        .ifPresent(this::addUnstoredItem);
            }
        } else {
            nextCursor = state.runs.resolveTrail(
                    sessionId,
                    cursor,
                    maxItemCount,
                    (seqNum, reportIndex, isPossResend, pendingStatus, runIndex, locator, followingCount) -> {
                        long sentSeqNum = state.numbering.isUnsent(sessionId, runIndex, seqNum) ? 0 : seqNum;
                        handler.onItem(
                                sentSeqNum,
                                reportIndex,
                                isPossResend,
                                pendingStatus,
                                runIndex,
                                locator,
                                followingCount);
                    });
        }
        startBatchRead(
                state,
                0,
                sessionId,
                FetchStatus.OK,
                cursor,
                nextCursor,
                consumer,
                () -> readTrail(state, sessionId, cursor, consumer));
    }

    private void startBatchRead(
            EngineState state,
            long fetchId,
            int sessionId,
            FetchStatus status,
            long fromSeqNum,
            long nextSeqNum,
            MessageConsumer consumer,
            Runnable repeatRead) {
        Runnable sendNotYet = () ->
                consumer.onMessage(reply, 0, encodeResendBatch(fetchId, sessionId, FetchStatus.NOT_YET, fromSeqNum, 0));
        if (leaves.hasMissingLeaves()) {
            readLeaves(state, repeatRead, sendNotYet);
            return;
        }
        onLoaded = () -> {
            if (!deferIfDamaged(state, sendNotYet)) {
                consumer.onMessage(reply, 0, encodeResendBatch(fetchId, sessionId, status, nextSeqNum, itemCount));
                onLoaded = null;
            }
        };
        loadMessages();
    }

    /** The state may change meanwhile, so {@code repeatRead} starts from the request again. After {@code respond} the caller retries. */
    private void readLeaves(EngineState state, Runnable repeatRead, Runnable respond) {
        leaves.requestMissingLeaves(state.store, messages);
        onLoaded = () -> {
            if (!isCurrentState.test(state)) {
                delayResponse.accept(respond);
                onLoaded = null;
            } else if (!deferIfDamaged(state, respond)) {
                leaves.addLeaves(messages);
                repeatRead.run();
            }
        };
        loadMessages();
    }

    /** A read that lacks a leaf is repeated, and adds no more messages. */
    private void addMessage(EngineState state, long locator) {
        if (!leaves.hasMissingLeaves()) {
            messages.addMessage(state.store, locator);
        }
    }

    private void loadMessages() {
        if (messages.needsDiskRead()) {
            worker.submit(this);
        } else {
            onComplete();
        }
    }

    @Override
    public void run() {
        messages.readFromDisk();
    }

    @Override
    public void onComplete() {
        observedLoadedCount = -1;
        Objects.requireNonNull(onLoaded).run();
    }

    /** Starts the repair of a damaged record. The caller retries on {@code respond}, which is delayed to pace that. */
    private boolean deferIfDamaged(EngineState state, Runnable respond) {
        if (messages.isDamaged()) {
            state.store.markDamagedRecord(messages.getDamagedLocator());
            // A record that no peer supplies would block any other leader too.
            if (!state.store.isWaitingForPeers(messages.getDamagedLocator())) {
                onBlockedByLocalDisk.accept(messages.getDamagedLocator());
            }
            delayResponse.accept(respond);
            onLoaded = null;
        }
        return messages.isDamaged();
    }

    private static FetchStatus getResendStatus(EngineState state, Resend request) {
        int epoch = state.sessions.getEpoch(request.sessionId());
        if (request.sessionEpoch() < epoch) {
            return FetchStatus.STALE_EPOCH;
        }
        boolean isCommitted = epoch > 0
                && request.sessionEpoch() == epoch
                && !state.sessions.isResetDeferred(request.sessionId())
                && request.fromSeqNum() < state.sessions.getNextSeqNum(request.sessionId());
        return isCommitted ? FetchStatus.OK : FetchStatus.NOT_YET;
    }

    private long resolveResend(EngineState state, Resend request) {
        long lastSeqNum = Math.min(request.toSeqNum(), state.sessions.getNextSeqNum(request.sessionId()) - 1);
        int sessionId = request.sessionId();
        SequenceRuns.ItemHandler handler = createItemHandler(state, sessionId);
        long endSeqNum = state.runs.resolveRange(
                request.sessionId(),
                request.fromSeqNum(),
                Math.max(request.fromSeqNum(), lastSeqNum + 1),
                seqNums.length,
                (seqNum, reportIndex, isPossResend, pendingStatus, runIndex, locator, followingCount) -> {
                    boolean isReclaimed = reportIndex == 0 && state.store.isReclaimed(locator);
                    if (!isReclaimed && !state.dropCopyScopes.isDiscarded(sessionId, reportIndex)) {
                        handler.onItem(
                                seqNum, reportIndex, isPossResend, pendingStatus, runIndex, locator, followingCount);
                    }
                });
        return state.sessions.extendResendEnd(sessionId, endSeqNum);
    }

    private void clearItems() {
        messages.clear();
        itemCount = 0;
    }

    private SequenceRuns.ItemHandler createItemHandler(EngineState state, int sessionId) {
        return (seqNum, reportIndex, isPossResend, pendingStatus, runIndex, locator, followingCount) -> {
            long foundLocator = locator == ReportStreams.STORED_LOCATOR
                    ? leaves.findLocator(state.streams, sessionId, reportIndex)
                    : locator;
            if (itemCount == 0 || foundLocator != lastLocator || followingCount >= followingCounts[itemCount - 1]) {
                addMessage(state, foundLocator);
                lastLocator = foundLocator;
            }
            addItem(seqNum, reportIndex, isPossResend, pendingStatus, runIndex, followingCount);
        };
    }

    private void addUnstoredItem(DirectBuffer message) {
        messages.addUnstoredMessage(message);
        addItem(0, 0, false, (byte) 0, 0, 0);
    }

    /** Adds an item of the message that was added last. */
    private void addItem(
            long seqNum, long reportIndex, boolean isPossResend, byte pendingStatus, int runIndex, int followingCount) {
        messageIndexes[itemCount] = messages.getMessageCount() - 1;
        followingCounts[itemCount] = followingCount;
        pendingStatuses[itemCount] = pendingStatus;
        runIndexes[itemCount] = runIndex;
        seqNums[itemCount] = seqNum;
        reportIndexes[itemCount] = reportIndex;
        possResendFlags[itemCount++] = isPossResend;
    }

    private void deliverReports(int sessionId, ReportConsumer consumer) {
        boolean isConsuming = true;
        for (int i = 0; i < messages.getMessageCount() && isConsuming; i++) {
            isConsuming = consumer.onReport(
                    sessionId, reportIndexes[i], messages.getBuffer(), messages.getOffset(i), messages.getLength(i));
        }
    }

    /** Leaves the messages that do not fit to the next fetch. */
    private int encodeResendBatch(long fetchId, int sessionId, FetchStatus status, long nextSeqNum, int maxItemCount) {
        int length = 0;
        int i = 0;
        for (; i < maxItemCount && length + MAX_ITEM_LENGTH <= ReportReader.MAX_PAGE_LENGTH; i++) {
            int messageIndex = messageIndexes[i];
            if (i == 0 || messageIndex != messageIndexes[i - 1]) {
                blockReader.wrapBody(
                        messages.getBuffer(), messages.getOffset(messageIndex), messages.getLength(messageIndex));
            }
            DirectBuffer message = blockReader.readMessage(blockReader.getMessageCount() - 1 - followingCounts[i]);
            if (message == null) {
                // The record is intact, so its gateway has sent it like this. It must not stop every replica that is
                // asked for it.
                continue;
            }
            item.wrapAndApplyHeader(items, length + LENGTH_PREFIX_SIZE, header)
                    .seqNum(seqNums[i])
                    .reportIndex(reportIndexes[i])
                    .possResend(Messages.toFlag(possResendFlags[i]))
                    .pendingStatus(pendingStatuses[i])
                    .runIndex(runIndexes[i])
                    .putMessage(message, 0, message.capacity());
            items.putInt(length, HEADER_LENGTH + item.encodedLength());
            length = item.limit();
        }
        batch.wrapAndApplyHeader(reply, 0, header)
                .fetchId(fetchId)
                .sessionId(sessionId)
                .status(status)
                .nextSeqNum(i < maxItemCount ? seqNums[i] : nextSeqNum)
                .putItems(items, 0, length);
        return batch.limit();
    }
}
