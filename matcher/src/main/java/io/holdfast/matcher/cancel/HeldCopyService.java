package io.holdfast.matcher.cancel;

import io.holdfast.cancel.CopyStore;
import io.holdfast.cancel.LeaderChannel;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommitHeldCopiesDecoder;
import io.holdfast.protocol.sbe.HeldCopiesCommittedDecoder;
import io.holdfast.protocol.sbe.HeldCopiesDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.QueryHeldProgressDecoder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** Handles the messages about copies of held requests, from gateways and from other matchers. */
public final class HeldCopyService implements LinkHandler, LeaderChannel {
    private final Replica replica;
    private final IntSupplier leaderIndex;
    private final CopyStore store;
    private final CopyCommitter committer;
    private final Int2ObjectHashMap<Link> matcherLinks = new Int2ObjectHashMap<>();

    public HeldCopyService(
            Environment environment,
            int gatewayCount,
            Engine engine,
            Replica replica,
            Proposer proposer,
            GatewayLiveness liveness,
            BooleanSupplier mayCauseReports,
            IntSupplier leaderIndex) {
        this.replica = replica;
        this.leaderIndex = leaderIndex;
        committer = new CopyCommitter(engine, replica, proposer, liveness, mayCauseReports);
        store = new CopyStore(environment, gatewayCount, this);
    }

    public void doWork(long nowNs) {
        committer.sendDueReplies(nowNs);
        store.doWork(nowNs);
    }

    /** See {@link CopyStore#setFreeBudgetBytes}. */
    public void setFreeBudgetBytes(long byteCount) {
        store.setFreeBudgetBytes(byteCount);
    }

    public boolean isCommittingCopies() {
        return committer.isCommittingCopies();
    }

    public void onLeadershipLost() {
        committer.dropReplies();
    }

    /** Called only for links to matchers. */
    @Override
    public void onLinkOpened(Link link) {
        matcherLinks.put(link.getPeer().index(), link);
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        matcherLinks.remove(link.getPeer().index());
    }

    /** Handles a HeldCopies, CommitHeldCopies, HeldCopiesCommitted or QueryHeldProgress whose layout is checked. */
    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case HeldCopiesDecoder.TEMPLATE_ID -> store.onCopies(link, buffer, offset, length);
            case HeldCopiesCommittedDecoder.TEMPLATE_ID -> store.onCommitted(buffer, offset, length);
            case QueryHeldProgressDecoder.TEMPLATE_ID -> {
                committer.onProgressQueried(
                        new QueryHeldProgressDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder()));
                store.answerQuery(link, buffer, offset, length, store::expediteCopies);
            }
            default -> commitCopies(buffer, offset, reply -> link.offer(reply, 0, reply.capacity()));
        }
        return true;
    }

    @Override
    public boolean hasLeader() {
        return replica.isLeader() || matcherLinks.containsKey(leaderIndex.getAsInt());
    }

    @Override
    public void sendToLeader(DirectBuffer buffer, int length) {
        Link link = matcherLinks.get(leaderIndex.getAsInt());
        if (link == null) {
            commitCopies(buffer, 0, reply -> store.onCommitted(reply, 0, reply.capacity()));
        } else {
            link.offer(buffer, 0, length);
        }
    }

    private void commitCopies(DirectBuffer buffer, int offset, Consumer<DirectBuffer> receiver) {
        committer.commitCopies(
                new CommitHeldCopiesDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder()), receiver);
    }
}
