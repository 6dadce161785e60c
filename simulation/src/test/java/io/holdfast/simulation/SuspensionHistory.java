package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** When each matcher had which firm suspended, according to its log. Times are the simulator's. */
final class SuspensionHistory {
    private static final String START_TEMPLATE =
            "firm {} is suspended: its refused requests would exceed a storage budget";
    private static final String END_TEMPLATE = "firm {} is no longer suspended";

    /** A gateway keeps the leader's last announcement for 1 s, and sends its Logout up to 5 s later. */
    private static final long MAX_LOGOUT_DELAY_NS = 6 * SECOND_NS;

    private record Change(String nodeName, Object firm, long timeNs) {}

    private final List<Change> starts = new ArrayList<>();
    private final List<Change> ends = new ArrayList<>();

    void onLogStatement(String nodeName, String template, Object[] arguments, long nowNs) {
        if (template.equals(START_TEMPLATE) || template.equals(END_TEMPLATE)) {
            (template.equals(START_TEMPLATE) ? starts : ends).add(new Change(nodeName, arguments[0], nowNs));
        }
    }

    boolean isEmpty() {
        return starts.isEmpty();
    }

    /** Lists the intervals in which a suspension of {@code firm} can have had an effect, shifted by {@code originNs}. */
    List<Interval> listIntervals(String firm, List<MatcherMember> matchers, long originNs, long nowNs) {
        return starts.stream()
                .filter(start -> start.firm().equals(firm))
                .map(start -> new Interval(
                        originNs + start.timeNs(), originNs + findEndNs(start, matchers, nowNs) + MAX_LOGOUT_DELAY_NS))
                .toList();
    }

    /** A matcher forgets its suspensions when it stops. */
    private long findEndNs(Change start, List<MatcherMember> matchers, long nowNs) {
        LongStream loggedTimesNs = ends.stream()
                .filter(end ->
                        end.nodeName().equals(start.nodeName()) && end.firm().equals(start.firm()))
                .mapToLong(Change::timeNs);
        LongStream stopTimesNs = matchers.stream()
                .filter(matcher -> matcher.node.getName().equals(start.nodeName()))
                .flatMap(matcher -> matcher.faults.listStopTimesNs().stream())
                .mapToLong(Long::longValue);
        return LongStream.concat(loggedTimesNs, stopTimesNs)
                .filter(timeNs -> timeNs >= start.timeNs())
                .min()
                .orElse(nowNs);
    }
}
