package io.holdfast.gateway.cluster;

import io.holdfast.platform.link.Link;
import org.jspecify.annotations.Nullable;

/**
 * The matcher that gets this gateway's requests and subscriptions: the leader, or a candidate that is about to replace
 * it. What a candidate receives travels while it collects its votes, and costs nothing if it loses.
 */
public final class Recipient {
    private @Nullable MatcherView matcher;
    private @Nullable MatcherView lastMatcher;
    private int lastInputEpoch;
    private int number;
    private long changedNs;

    /** Returns null while no matcher leads or campaigns. */
    public @Nullable Link getLink() {
        return matcher == null ? null : matcher.link;
    }

    /** Returns a number that changes whenever all that was sent so far may have been dropped. */
    public int getNumber() {
        return number;
    }

    /** Returns when {@link #getNumber} last changed. */
    public long getChangedNs() {
        return changedNs;
    }

    boolean isStatusOutdated(long nowNs) {
        return matcher != null && matcher.isStatusOutdated(nowNs);
    }

    @Nullable
    MatcherView getMatcher() {
        return matcher;
    }

    /** Returns whether {@link #getNumber} has changed. */
    boolean setMatcher(@Nullable MatcherView newMatcher, long nowNs) {
        matcher = newMatcher;
        if (newMatcher == null || (newMatcher.equals(lastMatcher) && newMatcher.inputEpoch == lastInputEpoch)) {
            return false;
        }
        lastMatcher = newMatcher;
        lastInputEpoch = newMatcher.inputEpoch;
        number++;
        changedNs = nowNs;
        return true;
    }
}
