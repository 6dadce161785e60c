package io.holdfast.protocol;

import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QuarantinePhase;
import io.holdfast.protocol.sbe.QuarantineStateDecoder;
import io.holdfast.protocol.sbe.QuarantineStateEncoder;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What one node knows of failed requests. The fields are those of the QuarantineState message. */
public record QuarantineReport(
        long appliedIndex, long blockedIndex, long receivedExecId, List<FailedRequest> requests) {
    /** The {@code receivedExecId} of a replica, and of a gateway that cannot tell what its previous process has received. */
    public static final long UNKNOWN_EXEC_ID = -1;

    public static QuarantineReport ofReplica(long appliedIndex, long blockedIndex, List<FailedRequest> requests) {
        return new QuarantineReport(appliedIndex, blockedIndex, UNKNOWN_EXEC_ID, requests);
    }

    /** The gateway's earlier processes may have got results up to {@code registrationIndex}. */
    public static QuarantineReport ofGateway(long registrationIndex, long receivedExecId) {
        return new QuarantineReport(registrationIndex, 0, receivedExecId, List.of());
    }

    public static QuarantineReport decodeMessage(DirectBuffer buffer, int offset) {
        QuarantineStateDecoder decoder =
                new QuarantineStateDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        DirectBuffer items = new UnsafeBuffer();
        decoder.wrapRequests(items);
        return new QuarantineReport(
                decoder.appliedIndex(),
                decoder.blockedIndex(),
                decoder.receivedExecId(),
                Messages.splitItems(items).stream()
                        .map(item -> FailedRequest.decodeMessage(item, 0))
                        .toList());
    }

    public byte[] encodeMessage() {
        ExpandableArrayBuffer items = new ExpandableArrayBuffer();
        int itemBytes = 0;
        for (FailedRequest request : requests) {
            DirectBuffer item = request.encodeMessage(/* commandId= */ 0);
            itemBytes = Messages.putItem(items, itemBytes, item, 0, item.capacity());
        }
        QuarantineStateEncoder encoder = new QuarantineStateEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .appliedIndex(appliedIndex)
                .blockedIndex(blockedIndex)
                .receivedExecId(receivedExecId)
                .putRequests(items, 0, itemBytes);
        byte[] message = new byte[encoder.limit()];
        encoder.buffer().getBytes(0, message);
        return message;
    }

    public List<FailedRequest> listMarkers() {
        return requests.stream()
                .filter(request -> request.phase() == QuarantinePhase.DECIDED)
                .toList();
    }

    /** A replica has at most one request without a decision. */
    public Optional<FailedRequest> findFailure() {
        return requests.stream()
                .filter(request -> request.phase() != QuarantinePhase.DECIDED)
                .findFirst();
    }
}
