package io.holdfast.gateway.cancel;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.cancel.CommitProgress;
import io.holdfast.cancel.CopyStore;
import io.holdfast.cancel.LeaderChannel;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldCopiesCommittedDecoder;
import io.holdfast.protocol.sbe.HeldCopiesDecoder;
import io.holdfast.protocol.sbe.HeldCopiesStoredDecoder;
import io.holdfast.protocol.sbe.HeldProgressDecoder;
import io.holdfast.protocol.sbe.QueryHeldProgressDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Handles the links to other gateways, and the messages about copies of held requests on any link. */
public final class CopyLinks implements LinkHandler, LeaderChannel {
    private final ClusterClient client;
    private final RecordStream records;
    private final CopySender sender;
    private final CopyStore store;
    private final CopyPoller poller;

    private List<NodeId> holderGateways = List.of();

    /** The links to the gateways that get no copies. */
    private final List<Link> otherLinks = new ArrayList<>();

    private long damageWaitStartNs;

    public CopyLinks(
            Environment environment,
            int matcherCount,
            GatewaySet gateways,
            ClusterClient client,
            RecordStream records,
            CopySender sender) {
        this.client = client;
        this.records = records;
        this.sender = sender;
        store = new CopyStore(environment, gateways.countMembers(), this);
        poller = new CopyPoller(NodeId.ofGateway(client.getClientId()), matcherCount, store);
        // The next gateway is the backup of this one's sessions, and the previous one the primary of those moved here.
        setHolders(IntStream.of(
                gateways.findNextMember(client.getClientId()), gateways.findPreviousMember(client.getClientId())));
    }

    /** Brokers keep the backup addresses of an earlier membership, so from now on every gateway gets the copies. */
    public void onMembershipChanged(GatewaySet gateways) {
        setHolders(gateways.streamMembers());
    }

    private void setHolders(IntStream gatewayIndexes) {
        holderGateways = gatewayIndexes.mapToObj(NodeId::ofGateway).toList();
        poller.setHolderGateways(holderGateways);
        List<Link> links = List.copyOf(otherLinks);
        otherLinks.clear();
        links.forEach(this::onLinkOpened);
    }

    public CopyPoller getPoller() {
        return poller;
    }

    public void doWork(long nowNs) {
        sender.doWork(hasLeader(), nowNs);
        store.doWork(nowNs);
        // The held requests after the journal's damage must not overtake the copies of those that it has destroyed.
        if (!records.isWaitingAtDamage() || !hasLeader()) {
            damageWaitStartNs = nowNs;
        } else if (poller.pollNodes(client.getClientId(), damageWaitStartNs, nowNs)) {
            records.passDamage();
        }
    }

    @Override
    public void onLinkOpened(Link link) {
        poller.addLink(link);
        if (link.getPeer().kind() == NodeId.Kind.MATCHER || holderGateways.contains(link.getPeer())) {
            sender.addLink(link);
        } else {
            otherLinks.add(link);
        }
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        otherLinks.remove(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        try {
            int templateId = length < HEADER_LENGTH ? MessageLayout.MALFORMED : Messages.getTemplateId(buffer, offset);
            switch (templateId) {
                case HeldCopiesDecoder.TEMPLATE_ID -> store.onCopies(link, buffer, offset, length);
                case HeldCopiesCommittedDecoder.TEMPLATE_ID -> store.onCommitted(buffer, offset, length);
                case HeldCopiesStoredDecoder.TEMPLATE_ID ->
                    sender.onStored(link, CopyStore.decodeStoredPosition(buffer, offset, length));
                case QueryHeldProgressDecoder.TEMPLATE_ID ->
                    store.answerQuery(link, buffer, offset, length, this::getProgress);
                case HeldProgressDecoder.TEMPLATE_ID ->
                    poller.onReply(link, CopyStore.decodeProgress(buffer, offset, length));
                default -> link.close("unexpected message template " + templateId);
            }
        } catch (MalformedMessageException e) {
            link.close("malformed message: " + e.getMessage());
        }
        return true;
    }

    @Override
    public boolean hasLeader() {
        return client.getLeaderLink() != null;
    }

    @Override
    public void sendToLeader(DirectBuffer buffer, int length) {
        Objects.requireNonNull(client.getLeaderLink()).offer(buffer, 0, length);
    }

    private CommitProgress getProgress(int gatewayIndex) {
        return gatewayIndex == client.getClientId() ? sender.getProgress() : store.expediteCopies(gatewayIndex);
    }
}
