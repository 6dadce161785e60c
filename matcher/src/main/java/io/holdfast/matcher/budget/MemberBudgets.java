package io.holdfast.matcher.budget;

import io.holdfast.platform.Membership;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MatcherBudgetDecoder;
import io.holdfast.protocol.sbe.MatcherBudgetEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The latest budget of each matcher. All matchers exchange them, so that a new leader knows them already. */
final class MemberBudgets implements LinkHandler {

    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + MatcherBudgetEncoder.BLOCK_LENGTH]);
    private final MatcherBudgetEncoder encoder =
            new MatcherBudgetEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final MatcherBudgetDecoder decoder = new MatcherBudgetDecoder();
    private final Membership membership;
    private final int selfIndex;
    private final @Nullable Link[] links;
    private final StorageSize[] budgets;

    MemberBudgets(int selfIndex, int memberCount) {
        this.selfIndex = selfIndex;
        membership = new Membership(memberCount);
        links = new Link[memberCount];
        budgets = new StorageSize[memberCount];

        Arrays.fill(budgets, StorageSize.UNLIMITED);
    }

    StorageSize getOwnBudget() {
        return budgets[selfIndex];
    }

    /** A peer that misses the message gets the next one. */
    void publishOwnBudget(StorageSize budget) {
        budgets[selfIndex] = budget;
        encoder.memoryBytes(budget.memoryBytes()).diskBytes(budget.diskBytes());
        for (Link link : links) {
            if (link != null) {
                link.offer(message, 0, message.capacity());
            }
        }
    }

    /**
     * Returns the budget of which {@code usage} takes most, in the majority with the largest ones, so a minority restricts
     * nobody. A matcher that is down belongs to no majority.
     */
    StorageSize findMajorityBudget(StorageSize usage) {
        List<Integer> linkedMembers = IntStream.range(0, budgets.length)
                .filter(index -> index == selfIndex || links[index] != null)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> usage.computeFractionOf(budgets[index])))
                .toList();
        StorageSize budget = StorageSize.UNLIMITED;
        int memberSet = 0;
        for (int rank = 0; rank < linkedMembers.size() && !membership.isQuorum(memberSet); rank++) {
            memberSet |= Membership.toSet(linkedMembers.get(rank));
            budget = budgets[linkedMembers.get(rank)];
        }
        return budget;
    }

    @Override
    public void onLinkOpened(Link link) {
        links[link.getPeer().index()] = link;
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        decoder.wrapAndApplyHeader(buffer, offset, header);
        budgets[link.getPeer().index()] = new StorageSize(decoder.memoryBytes(), decoder.diskBytes());
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        links[link.getPeer().index()] = null;
    }
}
