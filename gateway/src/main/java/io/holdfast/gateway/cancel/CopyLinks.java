package io.holdfast.gateway.cancel;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.cancel.CommitProgress;
import io.holdfast.cancel.CopyStore;
import io.holdfast.cancel.LeaderChannel;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayBackups;
import io.holdfast.config.Sites;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldCopiesCommittedDecoder;
import io.holdfast.protocol.sbe.HeldCopiesDecoder;
import io.holdfast.protocol.sbe.HeldCopiesStoredDecoder;
import io.holdfast.protocol.sbe.HeldProgressDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QueryHeldProgressDecoder;
import io.holdfast.protocol.sbe.QueryUnansweredInputDecoder;
import io.holdfast.protocol.sbe.UnansweredInputDecoder;
import io.holdfast.protocol.sbe.UnansweredInputEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Handles the links to other gateways, and the messages about copies of held requests on any link. */
public final class CopyLinks implements LinkHandler, LeaderChannel {
    private static final MessageLayout INPUT_QUERY_LAYOUT = new MessageLayout(QueryUnansweredInputDecoder.class);
    private static final MessageLayout INPUT_REPLY_LAYOUT = new MessageLayout(UnansweredInputDecoder.class);

    private final ClusterClient client;
    private final RecordStream records;
    private final CopySender sender;
    private final CopyStore store;
    private final DamagedJournalCopier journalCopier;
    private final CopyPoller poller;
    private final InputPoller inputPoller;
    private final InputSource inputSource;
    private final Clock clock;
    private final Sites sites;

    private List<NodeId> holderGateways = List.of();

    /** The links to the gateways that get copies only if no node of another site stores them. */
    private final List<Link> otherLinks = new ArrayList<>();

    private long damageWaitStartNs;

    /** The connections of this gateway. */
    @FunctionalInterface
    public interface InputSource {
        /** Tells whether the session may yet hold a request that it has received. With {@code mustDisconnect} it is closed instead. */
        boolean pollUnansweredInput(int sessionId, boolean mustDisconnect);
    }

    public CopyLinks(
            Environment environment,
            ClusterConfig config,
            IntSupplier retiredMatcherSet,
            ClusterClient client,
            RecordStream records,
            CopySender sender,
            InputSource inputSource) {
        this.inputSource = inputSource;
        clock = environment.getClock();
        this.client = client;
        this.records = records;
        this.sender = sender;
        sites = config.createSites();
        GatewaySet gateways = config.getGatewaySet();
        store = new CopyStore(environment, gateways.countMembers(), this);
        journalCopier = new DamagedJournalCopier(records, store, sender, client.getClientId());
        poller = new CopyPoller(
                NodeId.ofGateway(client.getClientId()),
                config.matchers().size(),
                retiredMatcherSet,
                store,
                clock.getNanoTime());
        poller.setGateways(gateways);
        inputPoller = new InputPoller(poller);
        setHolders(new GatewayBackups(config.gateways()).streamPartners(client.getClientId()));
    }

    /** Brokers keep the backup addresses of an earlier membership, so from now on every gateway gets the copies. */
    public void onMembershipChanged(GatewaySet gateways) {
        poller.setGateways(gateways);
        setHolders(gateways.streamMembers());
    }

    private void setHolders(IntStream gatewayIndexes) {
        holderGateways = gatewayIndexes.mapToObj(NodeId::ofGateway).toList();
        poller.setHolderGateways(holderGateways);
        List<Link> links = List.copyOf(otherLinks);
        otherLinks.clear();
        links.forEach(this::onLinkOpened);
    }

    /** Tells whether a Logon that arrived at {@code logonNs} can overtake no request of its session on a reachable node. */
    public boolean pollNodes(int sessionId, int gatewayIndex, long logonNs, long nowNs) {
        return inputPoller.pollNodes(sessionId, gatewayIndex, logonNs, nowNs);
    }

    private boolean hasUncommittedRequests() {
        return !sender.getProgress().isAllCommitted();
    }

    public void doWork(long nowNs) {
        sender.doWork(client.getLeaderLink(), nowNs);
        store.doWork(nowNs);
        // The held requests after the journal's damage must not overtake the copies of those that it has destroyed.
        if (!records.isWaitingAtDamage() || !hasLeader() || journalCopier.continueCopying(nowNs)) {
            damageWaitStartNs = nowNs;
        } else if (poller.pollNodes(client.getClientId(), sessionIds -> !sessionIds.isEmpty(), damageWaitStartNs, nowNs)
                && poller.areAllNodesReplying(nowNs)) {
            records.passDamage();
        }
        // A query would make the holders forward the requests that this gateway is submitting itself.
        if (poller.mayHaveEarlierCopies() && hasLeader() && !hasUncommittedRequests()) {
            poller.pollForLostPredecessors(nowNs);
        }
    }

    @Override
    public void onLinkOpened(Link link) {
        poller.addLink(link);
        boolean isFallback = link.getPeer().kind() != NodeId.Kind.MATCHER && !holderGateways.contains(link.getPeer());
        sender.addLink(link, isFallback, sites.areAtSameSite(NodeId.ofGateway(client.getClientId()), link.getPeer()));
        if (isFallback) {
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
                case HeldCopiesStoredDecoder.TEMPLATE_ID -> {
                    long storedPosition = CopyStore.decodeStoredPosition(buffer, offset, length);
                    sender.onStored(link, storedPosition);
                    journalCopier.onStored(storedPosition);
                }
                case QueryHeldProgressDecoder.TEMPLATE_ID ->
                    store.answerQuery(link, buffer, offset, length, this::getProgress);
                case HeldProgressDecoder.TEMPLATE_ID ->
                    poller.onReply(link, CopyStore.decodeProgress(buffer, offset, length));
                case QueryUnansweredInputDecoder.TEMPLATE_ID -> answerInputQuery(link, buffer, offset, length);
                case UnansweredInputDecoder.TEMPLATE_ID -> {
                    CopyStore.requireLayout(INPUT_REPLY_LAYOUT, buffer, offset, length);
                    inputPoller.onReply(
                            link,
                            new UnansweredInputDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder()),
                            clock.getNanoTime());
                }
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

    private void answerInputQuery(Link link, DirectBuffer buffer, int offset, int length) {
        CopyStore.requireLayout(INPUT_QUERY_LAYOUT, buffer, offset, length);
        QueryUnansweredInputDecoder query =
                new QueryUnansweredInputDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        boolean mustDisconnect = query.mustDisconnect() == Flag.TRUE;
        boolean exists = inputSource.pollUnansweredInput(query.sessionId(), mustDisconnect)
                || (!mustDisconnect && sender.isSendingBacklog());
        if (!exists) {
            sender.flushCopies(clock.getNanoTime());
        }
        UnansweredInputEncoder reply = new UnansweredInputEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .queryId(query.queryId())
                .sessionId(query.sessionId())
                .exists(Messages.toFlag(exists));
        link.offer(reply.buffer(), 0, reply.limit());
    }

    private CommitProgress getProgress(int gatewayIndex) {
        CommitProgress copies = store.expediteCopies(gatewayIndex);
        if (gatewayIndex != client.getClientId()
                || (records.isRecovered() && copies.position() < copies.endPosition())) {
            return copies;
        }
        // The store has copies of this gateway only from a damaged journal.
        CommitProgress own = sender.getProgress();
        return new CommitProgress(own.position(), own.endPosition(), copies.deferredSessionIds());
    }
}
