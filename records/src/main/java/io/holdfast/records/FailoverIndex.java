package io.holdfast.records;

import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.FailoverDelayDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The times during which a failover delayed the requests that each gateway received. */
final class FailoverIndex {
    private record Delay(long firstReceivedTimeNs, long term) {}

    private final Map<Integer, NavigableMap<Long, Delay>> delaysByGatewayAndEndTime = new HashMap<>();

    void addDelay(DirectBuffer message) {
        FailoverDelayDecoder delay =
                new FailoverDelayDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        getDelays(delay.gatewayIndex()).put(delay.endTimeNs(), new Delay(delay.firstReceivedTimeNs(), delay.term()));
    }

    /** Returns the term of the leader for which the request with {@code receipt} waited, or null. */
    @Nullable
    Long findTerm(long receipt) {
        long timeNs = Receipt.getTimeNs(receipt);
        Map.Entry<Long, Delay> next =
                getDelays(Receipt.getGatewayIndex(receipt)).ceilingEntry(timeNs);
        return next != null && next.getValue().firstReceivedTimeNs <= timeNs ? next.getValue().term : null;
    }

    private NavigableMap<Long, Delay> getDelays(int gatewayIndex) {
        return delaysByGatewayAndEndTime.computeIfAbsent(gatewayIndex, _ -> new TreeMap<>());
    }
}
