package io.holdfast.loadgen.broker;

import io.holdfast.loadgen.history.DisconnectReason;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.workload.ArrivalProcess;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Makes the sessions of one thread read slowly, ask for resends, disconnect and reset during the load. */
final class MisbehaviorDriver {
    private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int SLOW_READ_BYTES_PER_STEP = 512;
    private static final long REPLAY_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

    private final GroupContext context;
    private final List<BrokerSession> sessions;
    private final List<BrokerSession> abnormalSessions;
    private final long[] nextReplayNs;
    private final ArrivalProcess disconnects;
    private final ArrivalProcess resets;
    private long nextStepNs;

    MisbehaviorDriver(List<BrokerSession> sessions, GroupContext context) {
        this.context = context;
        this.sessions = sessions;
        this.abnormalSessions = sessions.stream()
                .filter(session -> session.getPlan().role() != SessionPlan.Role.NORMAL)
                .toList();
        this.nextReplayNs = new long[abnormalSessions.size()];
        Misbehavior misbehavior = context.options.misbehavior();
        double share =
                (double) sessions.size() / context.options.venue().brokers().size();
        this.disconnects = new ArrivalProcess(misbehavior.disconnectsPerSecond() * share, 1, context.random);
        this.resets = new ArrivalProcess(misbehavior.resetsPerSecond() * share, 1, context.random);
    }

    void startMisbehavior(long nowNs) {
        nextStepNs = nowNs;
        Arrays.fill(nextReplayNs, nowNs + REPLAY_PAUSE_NS);
        disconnects.startSchedule(nowNs);
        resets.startSchedule(nowNs);
    }

    void stopMisbehavior(long nowNs) {
        abnormalSessions.forEach(session -> session.setReadBudget(SessionSocket.UNLIMITED, nowNs));
    }

    void runStep(long nowNs) {
        while (disconnects.getNextArrivalNs() <= nowNs) {
            disconnects.takeArrival();
            drawSession().disconnect(DisconnectReason.DELIBERATE, nowNs);
        }
        while (resets.getNextArrivalNs() <= nowNs) {
            resets.takeArrival();
            BrokerSession session = drawSession();
            if (session.isSynchronized() && session.getUnsettledCount() == 0) {
                session.startLogout(BrokerSession.LogoutPurpose.RESET, nowNs);
            }
        }
        if (nowNs >= nextStepNs) {
            nextStepNs = nowNs + STEP_INTERVAL_NS;
            for (int index = 0; index < abnormalSessions.size(); index++) {
                playRole(index, nowNs);
            }
        }
    }

    private void playRole(int index, long nowNs) {
        BrokerSession session = abnormalSessions.get(index);
        switch (session.getPlan().role()) {
            case SLOW_READER -> session.setReadBudget(SLOW_READ_BYTES_PER_STEP, nowNs);
            case NON_READER -> session.setReadBudget(0, nowNs);
            default -> {
                if (!session.isSynchronized()) {
                    nextReplayNs[index] = nowNs + REPLAY_PAUSE_NS;
                } else if (nowNs >= nextReplayNs[index]) {
                    nextReplayNs[index] = nowNs + REPLAY_PAUSE_NS;
                    session.requestReplay(Integer.MAX_VALUE, nowNs);
                }
            }
        }
    }

    private BrokerSession drawSession() {
        return sessions.get(context.random.nextInt(sessions.size()));
    }
}
