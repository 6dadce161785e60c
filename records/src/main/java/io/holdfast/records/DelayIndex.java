package io.holdfast.records;

import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.CommitDelayDecoder;
import io.holdfast.protocol.sbe.FailoverDelayDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The times during which a failover or a slow commit delayed the requests that each gateway received. */
final class DelayIndex {
    private record FailoverDelay(long firstReceivedTimeNs, long term) {}

    private record CommitDelay(long firstReceivedTimeNs, long lastCommitTimeNs, long maxDelayNs) {}

    private final Map<Integer, NavigableMap<Long, FailoverDelay>> delaysByGatewayAndEndTime = new HashMap<>();
    private final Map<Integer, NavigableMap<Long, List<CommitDelay>>> commitDelaysByGatewayAndLastReceipt =
            new HashMap<>();

    /** The longest time between the first and the last receipt of one CommitDelay. */
    private long maxReceiptSpanNs;

    void addFailoverDelay(DirectBuffer message) {
        FailoverDelayDecoder delay =
                new FailoverDelayDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        getFailoverDelays(delay.gatewayIndex())
                .put(delay.endTimeNs(), new FailoverDelay(delay.firstReceivedTimeNs(), delay.term()));
    }

    /** Returns the term of the leader for which the request with {@code receipt} waited, or null. */
    @Nullable
    Long findTerm(long receipt) {
        long timeNs = Receipt.getTimeNs(receipt);
        Map.Entry<Long, FailoverDelay> next =
                getFailoverDelays(Receipt.getGatewayIndex(receipt)).ceilingEntry(timeNs);
        return next != null && next.getValue().firstReceivedTimeNs <= timeNs ? next.getValue().term : null;
    }

    void addCommitDelay(DirectBuffer message) {
        CommitDelayDecoder delay = new CommitDelayDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        maxReceiptSpanNs = Math.max(maxReceiptSpanNs, delay.lastReceivedTimeNs() - delay.firstReceivedTimeNs());
        getCommitDelays(delay.gatewayIndex())
                .computeIfAbsent(delay.lastReceivedTimeNs(), _ -> new ArrayList<>())
                .add(new CommitDelay(delay.firstReceivedTimeNs(), delay.lastCommitTimeNs(), delay.maxDelayNs()));
    }

    /** Returns an upper bound of the time at which the gateway learned of the commit, if a slow one is recorded. */
    Optional<Long> findCommitTimeNs(long receipt) {
        long timeNs = Receipt.getTimeNs(receipt);
        return getCommitDelays(Receipt.getGatewayIndex(receipt))
                .subMap(timeNs, true, timeNs + maxReceiptSpanNs, true)
                .values()
                .stream()
                .flatMap(List::stream)
                .filter(delay -> delay.firstReceivedTimeNs <= timeNs)
                .map(delay -> Math.min(timeNs + delay.maxDelayNs, delay.lastCommitTimeNs))
                .max(Long::compare);
    }

    private NavigableMap<Long, List<CommitDelay>> getCommitDelays(int gatewayIndex) {
        return commitDelaysByGatewayAndLastReceipt.computeIfAbsent(gatewayIndex, _ -> new TreeMap<>());
    }

    private NavigableMap<Long, FailoverDelay> getFailoverDelays(int gatewayIndex) {
        return delaysByGatewayAndEndTime.computeIfAbsent(gatewayIndex, _ -> new TreeMap<>());
    }
}
