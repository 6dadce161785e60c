package io.holdfast.matcher.budget;

import io.holdfast.consensus.Membership;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MatcherBudgetDecoder;
import io.holdfast.protocol.sbe.MatcherBudgetEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The latest budget of each matcher. All matchers exchange them, so that a new leader knows them already. */
final class MemberBudgets implements LinkHandler {
    /** At this fraction only a session that holds half of all reports is restricted. */
    private static final double MAX_FRACTION_OF_FAILED_MEMBER = 0.8;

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

    /** The budget with the most disk space among those that sufficed. A repair gives it back to a failed matcher. */
    private final @Nullable StorageSize[] peakBudgets;

    MemberBudgets(int selfIndex, int memberCount) {
        this.selfIndex = selfIndex;
        membership = new Membership(memberCount);
        links = new Link[memberCount];
        budgets = new StorageSize[memberCount];
        peakBudgets = new StorageSize[memberCount];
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
     * Returns the fraction that {@code usage} takes of the smallest budget. A matcher has failed if it is down, or over
     * its budget, which takes an outside cause. A failed minority must not stop the venue, so it counts with its peak
     * budget, and only up to a limit.
     */
    double computeUsedFraction(StorageSize usage) {
        double maxFraction = 0;
        double maxCountedFraction = 0;
        int healthyMembers = 0;
        for (int index = 0; index < budgets.length; index++) {
            double fraction = usage.computeFractionOf(budgets[index]);
            maxFraction = Math.max(maxFraction, fraction);
            if (fraction <= 1 && (index == selfIndex || links[index] != null)) {
                updatePeakBudget(index);
                healthyMembers |= Membership.toSet(index);
            } else {
                StorageSize peakBudget = peakBudgets[index];
                fraction = peakBudget == null
                        ? 0
                        : Math.min(usage.computeFractionOf(peakBudget), MAX_FRACTION_OF_FAILED_MEMBER);
            }
            maxCountedFraction = Math.max(maxCountedFraction, fraction);
        }
        return membership.isQuorum(healthyMembers) ? maxCountedFraction : maxFraction;
    }

    private void updatePeakBudget(int index) {
        StorageSize peakBudget = peakBudgets[index];
        boolean isMeasured = budgets[index].diskBytes() != StorageSize.UNLIMITED.diskBytes();
        if (isMeasured && (peakBudget == null || budgets[index].diskBytes() >= peakBudget.diskBytes())) {
            peakBudgets[index] = budgets[index];
        }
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
