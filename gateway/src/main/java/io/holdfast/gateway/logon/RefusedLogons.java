package io.holdfast.gateway.logon;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.ListRefusedLogonsDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RefusedLogonEncoder;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The last refused Logon of each SenderCompID, for {@code holdfast sessions list}. It is kept in memory only, so an
 * attempt without credentials costs no log entry and no disk write.
 */
public final class RefusedLogons {
    static final int MAX_UNKNOWN_COUNT = 64;
    private static final int MAX_PAGE_COUNT = 100;
    private static final int MAX_TEXT_LENGTH = 254;

    private final NavigableMap<String, Refusal> refusalsByCompId = new TreeMap<>();
    /** Oldest first. Only these are evicted, so arbitrary SenderCompIDs cannot displace the refusal of a session. */
    private final SequencedSet<String> unknownCompIds = new LinkedHashSet<>();

    private record Refusal(long timeNs, long count, String remoteHost, String cause) {}

    void recordRefusal(String senderCompId, boolean isKnown, long timeNs, String remoteHost, String cause) {
        Refusal previous = refusalsByCompId.get(senderCompId);
        long count = previous == null ? 1 : previous.count() + 1;
        refusalsByCompId.put(senderCompId, new Refusal(timeNs, count, remoteHost, cause));
        unknownCompIds.remove(senderCompId);
        if (!isKnown && unknownCompIds.add(senderCompId) && unknownCompIds.size() > MAX_UNKNOWN_COUNT) {
            refusalsByCompId.remove(unknownCompIds.removeFirst());
        }
    }

    /** Writes the RefusedLogon items that answer {@code query}, and returns their length. */
    public int encodePage(ListRefusedLogonsDecoder query, MutableDirectBuffer items) {
        Map<String, Refusal> remaining = query.first() == Flag.TRUE
                ? refusalsByCompId
                : refusalsByCompId.tailMap(query.afterSenderCompId(), /* inclusive= */ false);
        ExpandableArrayBuffer item = new ExpandableArrayBuffer();
        int length = 0;
        for (Map.Entry<String, Refusal> entry :
                remaining.entrySet().stream().limit(MAX_PAGE_COUNT).toList()) {
            Refusal refusal = entry.getValue();
            int itemLength = new RefusedLogonEncoder()
                    .wrapAndApplyHeader(item, 0, new MessageHeaderEncoder())
                    .timeNs(refusal.timeNs())
                    .count(refusal.count())
                    .senderCompId(entry.getKey())
                    .remoteHost(refusal.remoteHost())
                    .cause(refusal.cause().substring(0, Math.min(refusal.cause().length(), MAX_TEXT_LENGTH)))
                    .limit();
            length = Messages.putItem(items, length, item, 0, itemLength);
        }
        return length;
    }
}
