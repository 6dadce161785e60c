package io.holdfast.matcher.replica;

import io.holdfast.consensus.ReplicatedLog;
import java.lang.reflect.Proxy;

/** A log that accepts every proposal and reports the values that a test sets. */
final class StubLog {
    long commitIndex;
    long appliedIndex;
    long writeAgeNs;
    int leaderIndex;

    ReplicatedLog toLog() {
        return (ReplicatedLog) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (_, method, _) -> switch (method.getName()) {
                    case "propose" -> true;
                    case "getCommitIndex" -> commitIndex;
                    case "getAppliedIndex" -> appliedIndex;
                    case "getWriteAgeNs" -> writeAgeNs;
                    case "getLeaderIndex" -> leaderIndex;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
