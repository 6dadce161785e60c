package io.holdfast.control.operator;

import io.holdfast.admin.HistoryEvent;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A request's time in its gateway, and the longest delay of each stage of that gateway and of the matchers meanwhile.
 *
 * @param delays the longest first
 */
public record SlowRequest(Delay response, List<Delay> delays) {
    static final String RESPONSE_STAGE = "gateway_response";

    /** A sample follows the delay's end by up to its interval, and the nodes' clocks differ. */
    static final Duration TIME_TOLERANCE = Duration.ofMillis(15);

    private static final String DURATION_SUFFIX = "_us";

    /** The peak of {@code stage} in the sample of {@code endTime}. */
    public record Delay(NodeId node, String state, String stage, Instant endTime, Duration duration) {
        static Stream<Delay> parseSample(NodeId node, HistoryEvent sample) {
            return sample.fields().entrySet().stream()
                    .filter(field -> field.getKey().endsWith(DURATION_SUFFIX))
                    .map(field -> new Delay(
                            node,
                            sample.fields().getOrDefault("state", ""),
                            field.getKey().substring(0, field.getKey().length() - DURATION_SUFFIX.length()),
                            sample.time(),
                            Duration.ofNanos(1000 * Long.parseLong(field.getValue()))));
        }

        public Instant getStartTime() {
            return endTime.minus(duration);
        }

        public double getDurationMs() {
            return Math.rint(duration.toNanos() / 1e5) / 10;
        }

        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%s of %s (%s), %.1f ms", stage, node, state, getDurationMs());
        }
    }

    /** Keeps the longest of {@code candidates} for each node and stage that overlaps {@code response}. */
    static SlowRequest selectDelays(Delay response, Stream<Delay> candidates) {
        Map<List<Object>, Delay> longest = new LinkedHashMap<>();
        candidates
                .filter(delay -> !delay.stage().equals(RESPONSE_STAGE)
                        && delay.endTime().isAfter(response.getStartTime().minus(TIME_TOLERANCE))
                        && delay.getStartTime().isBefore(response.endTime().plus(TIME_TOLERANCE)))
                .sorted(Comparator.comparing(Delay::duration).reversed())
                .forEach(delay -> longest.putIfAbsent(List.of(delay.node(), delay.stage()), delay));
        return new SlowRequest(response, List.copyOf(longest.values()));
    }

    /**
     * Returns the innermost stage on the request's path that explains at least half of its time, or else the longest one. Of a
     * follower, only the log write is on that path, and only if the leader's replication was slow too.
     */
    public Optional<Delay> findCause() {
        boolean isReplicationSlow =
                delays.stream().anyMatch(delay -> delay.stage().equals("replication") && isMajor(delay));
        List<Delay> path = delays.stream()
                .filter(delay -> delay.node().equals(response.node())
                        // A new leader has measured the silence of the previous one.
                        || (delay.state().startsWith("leader") && !delay.stage().equals("leader_silence"))
                        || (isReplicationSlow && delay.stage().equals("log_write")))
                .toList();
        return path.stream()
                .filter(this::isMajor)
                .max(Comparator.comparingInt(SlowRequest::getDepth))
                .or(() -> path.stream().findFirst());
    }

    private boolean isMajor(Delay delay) {
        return delay.duration().multipliedBy(2).compareTo(response.duration()) >= 0;
    }

    /** A deeper stage is a part of a shallower one. */
    private static int getDepth(Delay delay) {
        return switch (delay.stage()) {
            case "gateway_commit" -> 0;
            case "commit_latency" -> 1;
            case "replication", "apply" -> 2;
            case "gateway_failover" -> 3;
            case "log_write" -> 4;
            default -> delay.stage().endsWith("_run_queue") ? 6 : 5;
        };
    }
}
