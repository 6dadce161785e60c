package io.holdfast.loadgen.broker;

import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.GeneratorStatistics;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.platform.Agent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The agent that takes the sessions of one thread through the phases of a run. */
final class BrokerGroup implements Agent {
    /** Every session's timers are checked once in this time, a slice of the sessions in each iteration. */
    private static final long TIMER_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Bounds a phase in which the venue keeps making progress without ever finishing. */
    private static final int MAX_PROGRESS_TIMEOUTS_PER_PHASE = 20;

    private final GroupContext context;
    private final PhaseBarrier barrier;
    private final List<BrokerSession> sessions = new ArrayList<>();
    private final List<SessionAudit> audits = new ArrayList<>();
    private final LoadDriver loadDriver;
    private final MisbehaviorDriver misbehaviorDriver;
    private final ClockStepMonitor clockSteps;
    private final long progressTimeoutNs;
    private final long timerStepNs;

    private Phase phase = Phase.LOGON;
    private boolean hasFinishedPhase;
    private long phaseEndNs;
    private long lastProgressNs;
    private long lastProgressCount;
    private long nextTimerNs;
    private int timerIndex;

    BrokerGroup(GroupPlan plan, GroupContext context, PhaseBarrier barrier, ChunkPool pool) {
        this.context = context;
        this.barrier = barrier;
        for (SessionPlan sessionPlan : plan.sessions()) {
            SessionHistory history =
                    new SessionHistory(sessionPlan.profile(), pool, sessionPlan.estimateEventCount(context.options));
            BrokerSession session = new BrokerSession(sessionPlan, history, context);
            sessions.add(session);
            audits.add(new SessionAudit(session, sessionPlan.flowShare(), context));
        }
        this.loadDriver = new LoadDriver(plan, sessions, context);
        this.misbehaviorDriver = new MisbehaviorDriver(sessions, context);
        this.clockSteps = new ClockStepMonitor(context.environment.getClock());
        this.progressTimeoutNs = context.options.audit().progressTimeout().toNanos();
        this.timerStepNs = Math.max(1, TIMER_PERIOD_NS / sessions.size());
        this.nextTimerNs = context.getNowNs();
        enterPhase(Phase.LOGON, nextTimerNs);
    }

    @Override
    public int doWork(long nowNs) {
        if (barrier.getPhase() != phase) {
            enterPhase(barrier.getPhase(), nowNs);
        }
        int workCount = phase.isUnderLoad() ? runLoad(nowNs) : runUntimedPhase(nowNs);
        checkTimers(nowNs);
        clockSteps.takeSampleIfDue(nowNs);
        workCount += flushSessions(nowNs);
        context.metrics.publishValues(context.generator.getRestingOrderCount());
        return workCount;
    }

    List<SessionHistory> getHistories() {
        return sessions.stream().map(session -> session.getTrader().history()).toList();
    }

    GeneratorStatistics getStatistics() {
        return loadDriver.getStatistics(clockSteps.getStepNs());
    }

    private void enterPhase(Phase newPhase, long nowNs) {
        phase = newPhase;
        hasFinishedPhase = newPhase == Phase.DONE;
        lastProgressNs = nowNs;
        phaseEndNs = nowNs + MAX_PROGRESS_TIMEOUTS_PER_PHASE * progressTimeoutNs;
        switch (newPhase) {
            case WARM_UP -> {
                setPhaseDuration(context.options.warmUp());
                loadDriver.startSchedule(nowNs);
                misbehaviorDriver.startMisbehavior(nowNs);
            }
            case TIMED -> {
                setPhaseDuration(context.options.duration());
                loadDriver.resetStatistics();
            }
            case DRAIN -> {
                misbehaviorDriver.stopMisbehavior(nowNs);
                sessions.forEach(BrokerSession::disableFailBack);
            }
            case AUDIT -> audits.forEach(SessionAudit::startAudit);
            case LOGOUT -> sessions.forEach(session -> session.stopSession(nowNs));
            default -> {}
        }
    }

    private void setPhaseDuration(Duration duration) {
        phaseEndNs = barrier.getStartNs(phase) + duration.toNanos();
    }

    /** The load goes on until the last thread has finished the phase, so that it has no pause. */
    private int runLoad(long nowNs) {
        if (nowNs >= phaseEndNs || barrier.isStopRequested()) {
            finishPhase(nowNs);
        }
        misbehaviorDriver.runStep(nowNs);
        if (barrier.isLoadSuspended()) {
            loadDriver.discardDueArrivals(nowNs);
            return 0;
        }
        return loadDriver.generateLoad(barrier.getRateFactor(), nowNs);
    }

    private int runUntimedPhase(long nowNs) {
        if (hasFinishedPhase) {
            return 0;
        }
        int workCount = phase == Phase.PRELOAD ? loadDriver.generatePreload(nowNs) : 0;
        if (phase == Phase.AUDIT) {
            for (int index = 0; index < audits.size(); index++) {
                workCount += audits.get(index).requestStatuses(nowNs);
            }
        }
        if (workCount > 0 || context.metrics.getProgressCount() != lastProgressCount) {
            lastProgressCount = context.metrics.getProgressCount();
            lastProgressNs = nowNs;
        }
        boolean hasTimedOut = nowNs - lastProgressNs >= progressTimeoutNs || nowNs >= phaseEndNs;
        boolean isComplete = phase == Phase.PRELOAD
                ? loadDriver.isPreloadComplete() || barrier.isStopRequested()
                : advanceSessions(hasTimedOut, nowNs);
        if ((isComplete && !(phase == Phase.AUDIT && barrier.isLogoutDeferred())) || hasTimedOut) {
            finishPhase(nowNs);
        }
        return workCount;
    }

    /** Returns true if every session has finished the phase. After a timeout, abandons those that have not. */
    private boolean advanceSessions(boolean hasTimedOut, long nowNs) {
        boolean isComplete = true;
        for (int index = 0; index < sessions.size(); index++) {
            if (!advanceSession(index, nowNs)) {
                isComplete = false;
                if (hasTimedOut) {
                    sessions.get(index).abandonSession(nowNs);
                    barrier.requestStop();
                }
            }
        }
        return isComplete;
    }

    private boolean advanceSession(int index, long nowNs) {
        BrokerSession session = sessions.get(index);
        return switch (phase) {
            case LOGON -> session.isActive();
            case DRAIN -> session.isStopped() || audits.get(index).advanceBarrier(nowNs);
            case AUDIT -> session.isStopped() || audits.get(index).advanceAudit(nowNs);
            default -> session.isDisconnected();
        };
    }

    private void finishPhase(long nowNs) {
        if (!hasFinishedPhase) {
            hasFinishedPhase = true;
            barrier.finishPhase(nowNs);
        }
    }

    private void checkTimers(long nowNs) {
        nextTimerNs = Math.max(nextTimerNs, nowNs - TIMER_PERIOD_NS);
        for (; nextTimerNs <= nowNs; nextTimerNs += timerStepNs) {
            sessions.get(timerIndex).checkTimers(nowNs);
            timerIndex = timerIndex + 1 == sessions.size() ? 0 : timerIndex + 1;
        }
    }

    private int flushSessions(long nowNs) {
        int sessionCount = context.dirtySessions.size();
        for (int count = 0; count < sessionCount; count++) {
            context.dirtySessions.remove().flushOutput(nowNs);
        }
        return sessionCount;
    }
}
