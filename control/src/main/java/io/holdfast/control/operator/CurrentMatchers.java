package io.holdfast.control.operator;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Selects a matcher to read from. One that is cut off or lags is still shown as a follower, so its state proves nothing. */
public final class CurrentMatchers {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

    private CurrentMatchers() {}

    /** Returns a matcher of {@code candidates} that has applied the entry {@code commitIndex}: a follower if possible. */
    public static NodeStatus selectMatcher(Supplier<ClusterStatus> candidates, long commitIndex) {
        Predicate<NodeStatus> isCurrent = matcher -> matcher.appliedIndex() >= commitIndex;
        List<NodeStatus> matchers = Polling.pollUntil(
                () -> candidates.get().listMatchersForReading(),
                sample -> !sample.isEmpty() && isCurrent.test(sample.getFirst()),
                CATCH_UP_TIMEOUT);
        return matchers.stream()
                .filter(isCurrent)
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        CommandException.UNAVAILABLE,
                        "the node to read from has not applied entry " + commitIndex
                                + ", which the leader has committed; see 'holdfast status'"));
    }
}
