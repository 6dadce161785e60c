package io.holdfast.engine.matching.order;

import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;

/** Tells which matching rules the active cluster version selects. */
public final class MatchingRules {
    private final ActiveVersion version;

    /** The version never falls, so the order path need not read it again. */
    private int seenVersion;

    public MatchingRules(ActiveVersion version) {
        this.version = version;
    }

    public ActiveVersion getVersion() {
        return version;
    }

    public boolean isVersion2Active() {
        return isActive(ClusterVersion.V2);
    }

    public boolean isVersion3Active() {
        return isActive(ClusterVersion.V3);
    }

    public boolean isVersion4Active() {
        return isActive(ClusterVersion.V4);
    }

    /** Otherwise the ClOrdID of a replace with a BusinessMessageReject stays free, and its latest refusal decides its order. */
    public boolean doesRefusalUseUpClOrdId() {
        return isActive(ClusterVersion.V5);
    }

    /** A cancel or mass cancel is applied although the table of ClOrdIDs is full. Its own ClOrdID then stays free. */
    public boolean appliesCancelsAtCapacity() {
        return isActive(ClusterVersion.V5);
    }

    /** A fill has its liquidity flag and its trade date. */
    public boolean hasTradeFields() {
        return isActive(ClusterVersion.V5);
    }

    public boolean hasScheduledAuctions() {
        return isActive(ClusterVersion.V5);
    }

    /** Each firm has a daily sum of its fills, and may have a limit on it. */
    public boolean countsExecutedNotional() {
        return isActive(ClusterVersion.V5);
    }

    /** Finished orders leave the state during the day, so their handles may be reused at any time. */
    public boolean evictsFinishedOrders() {
        return isActive(ClusterVersion.V5);
    }

    /** Otherwise a backward step of the log time uses up a session's credit for as long as the step. */
    public boolean keepsCreditAcrossClockSteps() {
        return isActive(ClusterVersion.V5);
    }

    /** An auction needs the price of the last trade. Otherwise only an instrument with a band has it. */
    public boolean storesEveryTradePrice() {
        return isActive(ClusterVersion.V5);
    }

    public boolean hasAuctions() {
        return isActive(ClusterVersion.V5);
    }

    /** An auction's price and its indication both exclude the orders beyond a session's or a firm's limit. */
    public boolean appliesLimitsInPricing() {
        return isActive(ClusterVersion.V6);
    }

    /** An uncross of several entries fixes its trades in the first one, so no later cancel changes them. */
    public boolean allocatesUncrossTrades() {
        return isActive(ClusterVersion.V6);
    }

    /** Otherwise an uncross takes an iceberg's hidden part first, which the feed reveals. */
    public boolean uncrossesVisibleQuantityFirst() {
        return isActive(ClusterVersion.V6);
    }

    /** Otherwise an auction keeps the auction-only orders of the one that it replaces. */
    public boolean parksOrdersOfReplacedAuction() {
        return isActive(ClusterVersion.V6);
    }

    /** A new calendar applies to the running auctions, and a scheduled close waits for the uncrosses that precede it. */
    public boolean alignsAuctionsWithCalendar() {
        return isActive(ClusterVersion.V6);
    }

    /** A firm without refill credit takes several slices of an iceberg in one trade, and is refused beyond an overdraft. */
    public boolean limitsRefillRate() {
        return isActive(ClusterVersion.V6);
    }

    /** The static band applies to the count of a FOK order or a MinQty at both ends, and a MinQty only confines that count. */
    public boolean countsWithinStaticBand() {
        return isActive(ClusterVersion.V6);
    }

    /** The depth index also decides a FOK order that meets hidden quantity or makers beyond the price band. */
    public boolean indexesEveryFillOrKill() {
        return isActive(ClusterVersion.V6);
    }

    /** Otherwise the limits of a SecurityStatus ignore the tick table. */
    public boolean publishesValidBandLimits() {
        return isActive(ClusterVersion.V6);
    }

    /** Otherwise a subscription to a SecurityStatus omits the venue's open and close. */
    public boolean publishesHoursInSecurityStatus() {
        return isActive(ClusterVersion.V6);
    }

    /** A market buy precedes a limit buy with the same level key. */
    public boolean separatesMarketOrdersFromHighestBid() {
        return isActive(ClusterVersion.V6);
    }

    /** Otherwise the terms in a request's attributes have no effect. */
    public boolean appliesOrderTerms() {
        return isActive(ClusterVersion.V5);
    }

    private boolean isActive(int clusterVersion) {
        if (seenVersion < clusterVersion) {
            seenVersion = version.getVersion();
        }
        return seenVersion >= clusterVersion;
    }

    /** A drop copy's status request finds the orders that it copies, and every answer to it has its request's routing fields. */
    public boolean answersDropCopyQueries() {
        return isActive(ClusterVersion.V5);
    }

    /** Only a gateway of release 0.3.0 asks for that. Its journal may still hold such a cancel once version 5 is active. */
    public boolean hasUnstoredAnswer(Request request) {
        return Messages.hasUnstoredAnswer(request.type, request.refusal)
                && isVersion3Active()
                && !isActive(ClusterVersion.V5);
    }
}
