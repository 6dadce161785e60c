package io.holdfast.testbed.bench;

import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The lines that the nodes logged for the leader changes in a range of terms. */
record FailoverLogs(List<MatchResult> elections, List<MatchResult> settlements) {
    static final List<String> ELECTION_PHASES = List.of("detection", "agreement", "vote", "commit");

    private static final Pattern ELECTION = Pattern.compile("(?m)^(?<time>\\S+) INFO +\\w+: matcher-(?<matcher>\\d+)"
            + " leads term (?<term>\\d+): detection (?<detection>\\d+) us,"
            + " agreement (?<agreement>\\d+) us, vote (?<vote>\\d+) us, first commit (?<commit>\\d+) us");
    private static final Pattern SETTLEMENT = Pattern.compile("in term (?<term>\\d+): took_us=(?<took>\\d+)"
            + " repoint_us=(?<repoint>\\d+) in_doubt=(?<doubt>\\d+) committed=(?<committed>\\d+)"
            + " resubmitted=(?<resubmitted>\\d+) expired=(?<expired>\\d+)");

    /** Reads the lines whose term is above {@code startTerm} and at most {@code endTerm}. */
    static FailoverLogs readLogs(TemporaryCluster cluster, long startTerm, long endTerm) {
        return new FailoverLogs(
                readLines(cluster, cluster.listMatchers(), ELECTION, startTerm, endTerm),
                readLines(cluster, cluster.listGateways(), SETTLEMENT, startTerm, endTerm));
    }

    /** Reads every election so far, and no line of a gateway. */
    static FailoverLogs readElections(TemporaryCluster cluster) {
        return new FailoverLogs(readLines(cluster, cluster.listMatchers(), ELECTION, 0, Long.MAX_VALUE), List.of());
    }

    static long getValue(MatchResult line, String field) {
        return Long.parseLong(line.group(field));
    }

    /** Returns when the winner of {@code election} had committed its first entry, truncated to milliseconds. */
    static Instant getTime(MatchResult election) {
        return Instant.parse(election.group("time"));
    }

    static boolean hasWinner(MatchResult election, NodeId matcher) {
        return getValue(election, "matcher") == matcher.index();
    }

    /** Returns the elections from {@code startTime} until before {@code endTime}. */
    List<MatchResult> listElections(Instant startTime, Instant endTime) {
        return elections.stream()
                .filter(election -> !getTime(election).isBefore(startTime.truncatedTo(ChronoUnit.MILLIS))
                        && getTime(election).isBefore(endTime.truncatedTo(ChronoUnit.MILLIS)))
                .toList();
    }

    /** Returns the first of {@link #listElections} that another matcher than {@code oldLeader} won. */
    Optional<MatchResult> findReplacement(NodeId oldLeader, Instant startTime, Instant endTime) {
        return listElections(startTime, endTime).stream()
                .filter(election -> !hasWinner(election, oldLeader))
                .findFirst();
    }

    /** Tells whether another matcher than {@code matcher} won the last election before {@code time}. */
    boolean wasReplacedBefore(NodeId matcher, Instant time) {
        List<MatchResult> earlierElections = listElections(Instant.EPOCH, time);
        return !earlierElections.isEmpty() && !hasWinner(earlierElections.getLast(), matcher);
    }

    /** Returns each gateway's value of {@code field} for the failover that followed {@code election}. */
    LongStream getGatewayValues(MatchResult election, String field) {
        return settlements.stream()
                .filter(line -> getValue(line, "term") == getValue(election, "term"))
                .mapToLong(line -> getValue(line, field));
    }

    private static List<MatchResult> readLines(
            TemporaryCluster cluster, List<NodeId> nodes, Pattern pattern, long startTerm, long endTerm) {
        return nodes.stream()
                .flatMap(node -> pattern.matcher(cluster.readLog(node)).results())
                .filter(line -> getValue(line, "term") > startTerm && getValue(line, "term") <= endTerm)
                .sorted(Comparator.comparingLong(line -> getValue(line, "term")))
                .toList();
    }
}
