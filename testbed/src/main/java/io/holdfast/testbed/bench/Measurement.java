package io.holdfast.testbed.bench;

import io.holdfast.loadgen.report.LoadResult;
import java.util.List;
import java.util.stream.DoubleStream;

/** One load run: what the brokers saw, what each step cost, and the leader changes of its timed phase. */
record Measurement(LoadResult result, List<Steps.Impact> impacts, FailoverLogs failovers) {
    List<Steps.Impact> listImpacts(String... kinds) {
        return impacts.stream()
                .filter(impact -> List.of(kinds).contains(impact.kind()))
                .toList();
    }

    DoubleStream getWorstWaitsMs(String... kinds) {
        return listImpacts(kinds).stream().mapToDouble(Steps.Impact::worstWaitMs);
    }

    DoubleStream getDurationsS(String kind) {
        return listImpacts(kind).stream().mapToDouble(Steps.Impact::durationS);
    }
}
