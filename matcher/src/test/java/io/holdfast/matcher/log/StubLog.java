package io.holdfast.matcher.log;

import io.holdfast.consensus.ReplicatedLog;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;

/** A log that records its proposals and reports the values that a test sets. */
final class StubLog {
    final List<Integer> entryLengths = new ArrayList<>();
    boolean isAccepting = true;
    long term;
    long commitIndex;
    long appliedIndex;
    long quorumAppliedIndex = Long.MAX_VALUE;
    long writeAgeNs;
    int leaderIndex;

    ReplicatedLog toLog() {
        return (ReplicatedLog) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "propose" -> isAccepting && entryLengths.add((Integer) arguments[2]);
                    case "getLastIndex" -> (long) entryLengths.size();
                    case "getTerm" -> term;
                    case "getCommitIndex" -> commitIndex;
                    case "getAppliedIndex" -> appliedIndex;
                    case "getQuorumAppliedIndex" -> Math.min(quorumAppliedIndex, appliedIndex);
                    case "getWriteAgeNs" -> writeAgeNs;
                    case "getLeaderIndex" -> leaderIndex;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
