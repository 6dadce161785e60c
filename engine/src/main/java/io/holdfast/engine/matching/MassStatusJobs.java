package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.collections.IntHashSet;

/** Each session's queue of unanswered mass status and SecurityList requests. A job is one request and the progress of its answer. */
final class MassStatusJobs extends RecordPool {
    // The progress, which MassStatusSweeper reads and writes.
    static final int CURSOR = 20;
    /** The latest selected order. It is reported once it is known whether another follows. */
    static final int SELECTED_ORDER = 24;
    /** The session whose orders the cursor is in, plus 1. It is 0 until version 2 starts or continues the job. */
    static final int LISTED_SESSION = 52;

    /** How many instruments a SecurityList has reported. */
    static final int LISTED_INSTRUMENT_COUNT = 56;

    /** The index after the last instrument of a SecurityList, or 0 for a mass status. */
    static final int LIST_END = 60;

    private static final int JOB_SIZE = 64;
    private static final int BARRIER = 0;
    /** Cleared by the first report. */
    private static final int INBOUND_SEQ_NUM = 8;

    private static final int NEXT_JOB = 16;
    private static final int INSTRUMENT = 28;
    private static final int SIDE = 32;
    private static final int REQUEST_ID = 36;
    private static final int SYMBOL = 40;
    private static final int ACCOUNT = 44;
    private static final int ATTRIBUTES = 48;

    private static final int QUEUE_SIZE = 16;
    private static final int FIRST_JOB = 0;
    private static final int LAST_JOB = 4;
    private static final int JOB_COUNT = 8;
    /** How many of the first jobs are aborted. */
    private static final int ABORTED_JOB_COUNT = 12;

    private final RecordTable queues;

    /** By session: how many of its first jobs a storage budget has refused. */
    private final LongTable refusedJobCounts;

    /** A cache of the sessions whose queue is not empty. */
    private final IntHashSet sessionsWithJobs = new IntHashSet();

    private final MatchingState state;
    private final TextPool texts;

    MassStatusJobs(StateMemory memory, MatchingState state) {
        super(memory, "matching.statusJobs", JOB_SIZE);
        this.queues = new RecordTable(memory, "matching.statusQueues", QUEUE_SIZE);
        this.refusedJobCounts = new LongTable(memory, "matching.statusQueues.refused", 1);
        this.state = state;
        this.texts = state.texts;
        for (int sessionId = 0; state.policies.isDefined(sessionId); sessionId++) {
            if (getJobCount(sessionId) != 0) {
                sessionsWithJobs.add(sessionId);
            }
        }
    }

    /** The caller must not change the result. */
    IntHashSet getSessionsWithJobs() {
        return sessionsWithJobs;
    }

    int getJobCount(int sessionId) {
        return queues.getInt(sessionId, JOB_COUNT);
    }

    /** Returns 0 if the session has no job. */
    int getFirstJob(int sessionId) {
        return queues.getInt(sessionId, FIRST_JOB);
    }

    /** {@code instrumentIndex} is 0 for all symbols. */
    void addJob(Request request, int instrumentIndex) {
        int sessionId = request.sessionId;
        int job = allocateRecord();
        putLong(job, BARRIER, state.counters.allocateOrderId());
        putLong(job, INBOUND_SEQ_NUM, request.inboundSeqNum);
        if (request.type == RequestType.SECURITY_LIST) {
            putInt(job, LIST_END, state.instruments.getCount() + 1);
        } else {
            putInt(job, CURSOR, state.sessionOrders.getFirstOrder(sessionId));
        }
        putInt(job, INSTRUMENT, instrumentIndex);
        putInt(job, SIDE, request.side);
        putInt(job, REQUEST_ID, texts.addText(sessionId, request.origClOrdId, job));
        putInt(job, SYMBOL, texts.addText(sessionId, request.symbol, job));
        putInt(job, ACCOUNT, texts.addText(sessionId, request.account, job));
        putInt(job, ATTRIBUTES, state.attributes.addAttributes(request.attributes));
        if (queues.addInt(sessionId, JOB_COUNT, 1) == 1) {
            queues.putInt(sessionId, FIRST_JOB, job);
            sessionsWithJobs.add(sessionId);
        } else {
            putInt(queues.getInt(sessionId, LAST_JOB), NEXT_JOB, job);
        }
        queues.putInt(sessionId, LAST_JOB, job);
    }

    void removeFirstJob(int sessionId) {
        int job = getFirstJob(sessionId);
        queues.putInt(sessionId, FIRST_JOB, getInt(job, NEXT_JOB));
        if (queues.addInt(sessionId, JOB_COUNT, -1) == 0) {
            sessionsWithJobs.remove(sessionId);
        }
        queues.addInt(sessionId, ABORTED_JOB_COUNT, isFirstJobAborted(sessionId) ? -1 : 0);
        if (isFirstJobRefused(sessionId)) {
            refusedJobCounts.addValue(sessionId, 0, -1);
        }
        texts.freeText(getInt(job, REQUEST_ID));
        texts.freeText(getInt(job, SYMBOL));
        texts.freeText(getInt(job, ACCOUNT));
        state.attributes.freeAttributes(getInt(job, ATTRIBUTES));
        freeRecord(job);
    }

    void markJobsAborted(int sessionId) {
        queues.putInt(sessionId, ABORTED_JOB_COUNT, getJobCount(sessionId));
    }

    boolean isFirstJobAborted(int sessionId) {
        return queues.getInt(sessionId, ABORTED_JOB_COUNT) != 0;
    }

    void markJobsRefused(int sessionId) {
        refusedJobCounts.setValue(sessionId, 0, getJobCount(sessionId));
    }

    boolean isFirstJobRefused(int sessionId) {
        return refusedJobCounts.getValue(sessionId, 0) != 0;
    }

    boolean isSecurityList(int job) {
        return getInt(job, LIST_END) != 0;
    }

    boolean precedesRequest(int job, int order) {
        return state.orders.getOrderId(order) <= getLong(job, BARRIER);
    }

    boolean isInScope(int job, int order) {
        int instrumentIndex = getInt(job, INSTRUMENT);
        return (instrumentIndex == 0 || instrumentIndex == state.orders.getInstrumentIndex(order))
                && FixCodes.selectsSide((byte) getInt(job, SIDE), state.orders.isBuy(order));
    }

    /** Loads the request of the session's first job for its next report. Only the first report has an inboundSeqNum. */
    Request takeRequest(int sessionId, Request target) {
        int job = getFirstJob(sessionId);
        target.sessionId = sessionId;
        target.type = isSecurityList(job) ? RequestType.SECURITY_LIST : RequestType.MASS_STATUS;
        target.inboundSeqNum = getLong(job, INBOUND_SEQ_NUM);
        target.side = (byte) getInt(job, SIDE);
        texts.loadText(getInt(job, REQUEST_ID), target.origClOrdId);
        texts.loadText(getInt(job, SYMBOL), target.symbol);
        texts.loadText(getInt(job, ACCOUNT), target.account);
        state.attributes.loadAttributes(getInt(job, ATTRIBUTES), target.attributes);
        putLong(job, INBOUND_SEQ_NUM, 0);
        return target;
    }
}
