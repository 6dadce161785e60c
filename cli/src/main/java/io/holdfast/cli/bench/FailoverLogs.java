package io.holdfast.cli.bench;

import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.platform.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The lines that the nodes logged for the leader changes in a range of terms. */
record FailoverLogs(List<MatchResult> elections, List<MatchResult> settlements) {
    static final List<String> ELECTION_PHASES = List.of("detection", "agreement", "vote", "commit");

    private static final Pattern ELECTION = Pattern.compile("leads term (?<term>\\d+): detection (?<detection>\\d+) us,"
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

    static long getValue(MatchResult line, String field) {
        return Long.parseLong(line.group(field));
    }

    Optional<MatchResult> findElectionAfter(long term) {
        return elections.stream().filter(line -> getValue(line, "term") > term).findFirst();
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
