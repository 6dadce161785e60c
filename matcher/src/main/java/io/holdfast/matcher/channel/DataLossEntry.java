package io.holdfast.matcher.channel;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ActivateVersionEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RecordDataLossEncoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The first entry of a leader whose election was forced. */
final class DataLossEntry {
    private DataLossEntry() {}

    /** It also activates the version that RecordDataLoss needs, because the surviving log may be older, or empty. */
    static DirectBuffer encodeEntry(long lastEntryTimeNs, long recoveryTimeNs) {
        ExpandableArrayBuffer entry = new ExpandableArrayBuffer();
        ExpandableArrayBuffer command = new ExpandableArrayBuffer();
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        int activationLength = new ActivateVersionEncoder()
                .wrapAndApplyHeader(command, 0, header)
                .clusterVersion(ClusterVersion.V3)
                .limit();
        int offset = Messages.putItem(entry, 0, command, 0, activationLength);
        int lossLength = new RecordDataLossEncoder()
                .wrapAndApplyHeader(command, 0, header)
                .lastEntryTimeNs(lastEntryTimeNs)
                .recoveryTimeNs(recoveryTimeNs)
                .limit();
        int entryLength = Messages.putItem(entry, offset, command, 0, lossLength);
        return new UnsafeBuffer(entry, 0, entryLength);
    }
}
