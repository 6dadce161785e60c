package io.holdfast.loadgen.feed;

import io.holdfast.loadgen.broker.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** What every kind of subscriber records. One thread writes it, and others read it after the run. */
public final class SubscriberRecord {
    /** The feed counts as complete once it has had no message for this long after the brokers' last Logout. */
    private static final long QUIET_TIME_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_PROBLEM_COUNT = 100;

    private final String name;
    private final Supplier<Phase> phaseSource;
    private final List<String> problems = new ArrayList<>();
    private final List<TradeDigest> tradeDigests = new ArrayList<>();
    private int firstOpenDigestIndex;
    private long quietSinceNs;
    private boolean isSettled;
    private int disconnectCount;

    SubscriberRecord(String name, Supplier<Phase> phaseSource) {
        this.name = name;
        this.phaseSource = phaseSource;
    }

    public String getName() {
        return name;
    }

    /** Returns the first messages that contradicted the earlier ones. */
    public List<String> getProblems() {
        return problems;
    }

    public List<TradeDigest> getTradeDigests() {
        return tradeDigests;
    }

    /** Tells whether a current learner has had nothing more to send since the end of the run. */
    public boolean isSettled() {
        return isSettled;
    }

    int getDisconnectCount() {
        return disconnectCount;
    }

    Phase getPhase() {
        return phaseSource.get();
    }

    void addProblem(String problem) {
        if (problems.size() < MAX_PROBLEM_COUNT) {
            problems.add(problem);
        }
    }

    TradeDigest addTradeDigest(String symbol) {
        tradeDigests.add(new TradeDigest(symbol, getPhase() == Phase.LOGON));
        return tradeDigests.getLast();
    }

    /** A new snapshot follows, and the trades before it may be missed. */
    void endTradeDigests() {
        firstOpenDigestIndex = tradeDigests.size();
    }

    void onDisconnected() {
        isSettled = false;
        disconnectCount++;
    }

    void onMarketData(long nowNs) {
        isSettled = false;
        quietSinceNs = nowNs;
    }

    void onHeartbeat(long nowNs) {
        isSettled = getPhase() == Phase.DONE && nowNs - quietSinceNs >= QUIET_TIME_NS;
    }

    void onTimer(long nowNs) {
        if (getPhase() != Phase.DONE) {
            quietSinceNs = nowNs;
        }
    }

    void finishRecord() {
        if (isSettled) {
            tradeDigests.subList(firstOpenDigestIndex, tradeDigests.size()).forEach(TradeDigest::extendToEnd);
        }
    }
}
