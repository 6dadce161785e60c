package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.Reason;

/** Answers each session's mass status requests in turn. A report shows its order's state when it is written. */
final class MassStatusSweeper {
    static final int MAX_JOBS_PER_SESSION = 1024;

    private static final int QUEUE_SIZE = 16;
    private static final int FIRST_JOB = 0;
    private static final int LAST_JOB = 4;
    private static final int JOB_COUNT = 8;

    private static final int JOB_SIZE = 64;
    private static final int BARRIER = 0;
    /** Cleared by the first report. */
    private static final int INBOUND_SEQ_NUM = 8;

    private static final int NEXT_JOB = 16;
    private static final int CURSOR = 20;
    /** The latest selected order. It is reported once it is known whether another follows. */
    private static final int SELECTED_ORDER = 24;

    private static final int INSTRUMENT = 28;
    private static final int SIDE = 32;
    private static final int REQUEST_ID = 36;
    private static final int SYMBOL = 40;
    private static final int ACCOUNT = 44;

    private final RecordTable queues;
    private final RecordPool jobs;
    private final MatchingState state;
    private final OrderCloser closer;
    private final ReportWriter reports;
    private final Request storedRequest = new Request();

    MassStatusSweeper(StateMemory memory, MatchingState state, OrderCloser closer, ReportWriter reports) {
        this.queues = new RecordTable(memory, "matching.statusQueues", QUEUE_SIZE);
        this.jobs = new RecordPool(memory, "matching.statusJobs", JOB_SIZE);
        this.state = state;
        this.closer = closer;
        this.reports = reports;
    }

    boolean hasWork(int sessionId) {
        return queues.getInt(sessionId, JOB_COUNT) != 0;
    }

    /** Queues a valid request, or refuses it if the queue is full. {@code instrumentIndex} is 0 for all symbols. */
    void addJob(Request request, int instrumentIndex) {
        int sessionId = request.sessionId;
        if (queues.getInt(sessionId, JOB_COUNT) == MAX_JOBS_PER_SESSION) {
            reports.reportEmptyMassStatus(request, Reason.THROTTLED);
            return;
        }
        int job = jobs.allocateRecord();
        jobs.putLong(job, BARRIER, state.counters.allocateOrderId());
        jobs.putLong(job, INBOUND_SEQ_NUM, request.inboundSeqNum);
        jobs.putInt(job, CURSOR, state.sessionOrders.getFirstOrder(sessionId));
        jobs.putInt(job, INSTRUMENT, instrumentIndex);
        jobs.putInt(job, SIDE, request.side);
        jobs.putInt(job, REQUEST_ID, state.texts.addText(sessionId, request.origClOrdId, job));
        jobs.putInt(job, SYMBOL, state.texts.addText(sessionId, request.symbol, job));
        jobs.putInt(job, ACCOUNT, state.texts.addText(sessionId, request.account, job));
        if (queues.addInt(sessionId, JOB_COUNT, 1) == 1) {
            queues.putInt(sessionId, FIRST_JOB, job);
        } else {
            jobs.putInt(queues.getInt(sessionId, LAST_JOB), NEXT_JOB, job);
        }
        queues.putInt(sessionId, LAST_JOB, job);
    }

    /** Visits one order, or ends the first job. Requires {@link #hasWork}. */
    void sweepNextOrder(int sessionId) {
        int job = queues.getInt(sessionId, FIRST_JOB);
        int order = jobs.getInt(job, CURSOR);
        if (order == 0 || state.orders.getOrderId(order) > jobs.getLong(job, BARRIER)) {
            finishJob(sessionId, job);
            return;
        }
        jobs.putInt(job, CURSOR, state.sessionOrders.getNextOrder(order));
        if (isInScope(job, order) && closer.applyBarriers(sessionId, order)) {
            if (jobs.getInt(job, SELECTED_ORDER) != 0) {
                reportSelectedOrder(job, false);
            }
            jobs.putInt(job, SELECTED_ORDER, order);
        }
    }

    private boolean isInScope(int job, int order) {
        int instrumentIndex = jobs.getInt(job, INSTRUMENT);
        return (instrumentIndex == 0 || instrumentIndex == state.orders.getInstrumentIndex(order))
                && FixCodes.selectsSide((byte) jobs.getInt(job, SIDE), state.orders.isBuy(order));
    }

    private void finishJob(int sessionId, int job) {
        if (jobs.getInt(job, SELECTED_ORDER) != 0) {
            reportSelectedOrder(job, true);
        } else {
            storedRequest.sessionId = sessionId;
            storedRequest.inboundSeqNum = jobs.getLong(job, INBOUND_SEQ_NUM);
            storedRequest.side = (byte) jobs.getInt(job, SIDE);
            loadRequestId(job);
            state.texts.loadText(jobs.getInt(job, SYMBOL), storedRequest.symbol);
            state.texts.loadText(jobs.getInt(job, ACCOUNT), storedRequest.account);
            reports.reportEmptyMassStatus(storedRequest, Reason.NO_MATCHING_ORDERS);
        }
        queues.putInt(sessionId, FIRST_JOB, jobs.getInt(job, NEXT_JOB));
        queues.addInt(sessionId, JOB_COUNT, -1);
        state.texts.freeText(jobs.getInt(job, REQUEST_ID));
        state.texts.freeText(jobs.getInt(job, SYMBOL));
        state.texts.freeText(jobs.getInt(job, ACCOUNT));
        jobs.freeRecord(job);
    }

    private void reportSelectedOrder(int job, boolean isLast) {
        int order = jobs.getInt(job, SELECTED_ORDER);
        reports.reportMassStatus(order, jobs.getLong(job, INBOUND_SEQ_NUM), loadRequestId(job), isLast);
        jobs.putLong(job, INBOUND_SEQ_NUM, 0);
    }

    private Text loadRequestId(int job) {
        return state.texts.loadText(jobs.getInt(job, REQUEST_ID), storedRequest.origClOrdId);
    }
}
