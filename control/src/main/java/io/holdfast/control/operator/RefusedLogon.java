package io.holdfast.control.operator;

import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ListRefusedLogonsEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RefusedLogonDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The last Logon with one SenderCompID that a gateway has refused.
 *
 * @param senderCompId empty if the input was not a FIX message
 * @param count of the refusals with that SenderCompID since the gateway's start
 */
public record RefusedLogon(
        String senderCompId, long timeNs, NodeId gateway, String remoteHost, long count, String cause) {
    /** Asks the gateways at once, and returns their refusals, oldest first. One that does not answer contributes none. */
    public static List<RefusedLogon> listRefusals(OperatorClient client, List<NodeId> gateways) {
        return gateways.stream().map(gateway -> requestPages(client, gateway, new ArrayList<>())).toList().stream()
                .flatMap(reply -> reply.join().stream())
                .sorted(Comparator.comparingLong(RefusedLogon::timeNs))
                .toList();
    }

    private static CompletableFuture<List<RefusedLogon>> requestPages(
            OperatorClient client, NodeId gateway, List<RefusedLogon> refusals) {
        Requests.NodeRequest request = commandId -> {
            ListRefusedLogonsEncoder query = new ListRefusedLogonsEncoder()
                    .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                    .commandId(commandId)
                    .first(Messages.toFlag(refusals.isEmpty()))
                    .afterSenderCompId(
                            refusals.isEmpty() ? "" : refusals.getLast().senderCompId());
            return new UnsafeBuffer(query.buffer(), 0, query.limit());
        };
        return client.requestItems(gateway, request, OperatorClient.STATUS_TIMEOUT)
                .thenComposeAsync(items -> {
                    items.forEach(item -> refusals.add(decodeMessage(gateway, item)));
                    return items.isEmpty()
                            ? CompletableFuture.completedFuture(refusals)
                            : requestPages(client, gateway, refusals);
                });
    }

    private static RefusedLogon decodeMessage(NodeId gateway, DirectBuffer item) {
        RefusedLogonDecoder refusal = new RefusedLogonDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder());
        return new RefusedLogon(
                refusal.senderCompId(),
                refusal.timeNs(),
                gateway,
                refusal.remoteHost(),
                refusal.count(),
                refusal.cause());
    }
}
