package io.holdfast.loadgen.broker;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.SessionDefinition;
import io.holdfast.loadgen.history.SessionProfile;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.workload.WeightedSampler;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part that one session plays in a run.
 *
 * @param flowShare its part of the flow; 0 for a drop copy
 */
record SessionPlan(
        BrokerEntry entry,
        FixVersion version,
        boolean resetsAtEndOfDay,

        SessionProfile profile,
        Role role,
        double flowShare,
        boolean sendsNextExpected,
        boolean countsLogouts,
        boolean discardsAboveGap) {
    enum Role {
        NORMAL,
        SLOW_READER,
        NON_READER,
        RESEND_REQUESTER
    }

    /** Returns the plans of all selected sessions, the busiest trading session first. */
    static List<SessionPlan> createPlans(LoadOptions options) {
        Map<String, SessionDefinition> definitions = new HashMap<>();
        options.venue().definitions().forEach(definition -> definitions.put(definition.senderCompId(), definition));
        // The incoming order's session decides, so one session's policy can cancel any order of its firm.
        Set<String> selfTradePreventionFirms = definitions.values().stream()
                .filter(definition -> definition.selfTradePolicy() != SelfTradePolicy.ALLOW)
                .map(SessionDefinition::firm)
                .collect(Collectors.toSet());
        SplittableRandom random = new SplittableRandom(options.seed());
        List<BrokerEntry> entries = new ArrayList<>(options.venue().brokers());
        Collections.shuffle(entries, random);
        int tradingCount = (int) entries.stream()
                .filter(entry -> !isDropCopy(definitions.get(entry.senderCompId())))
                .count();
        double[] shares = WeightedSampler.createZipfWeights(
                tradingCount, options.traffic().hotSessionShare());
        List<SessionPlan> plans = new ArrayList<>();
        int rank = 0;
        for (BrokerEntry entry : entries) {
            SessionDefinition definition = definitions.get(entry.senderCompId());
            boolean isDropCopy = isDropCopy(definition);
            Role role = isDropCopy ? Role.NORMAL : getRole(rank, options.misbehavior());
            SessionProfile profile = new SessionProfile(
                    entry.senderCompId(),
                    entry.firm(),
                    isDropCopy,
                    definition != null && definition.cancelOnDisconnect(),
                    selfTradePreventionFirms.contains(entry.firm()),
                    role != Role.NORMAL,
                    definition != null && definition.limits().maxCancelsPerSecond() > 0,
                    definition != null && definition.venueWide(),
                    role == Role.SLOW_READER || role == Role.NON_READER);
            boolean sendsNextExpected = random.nextDouble() < options.sessions().nextExpectedRatio();
            FixVersion version = definition == null ? FixVersion.FIX_4_4 : definition.fixVersion();
            plans.add(new SessionPlan(
                    entry,
                    version,
                    definition != null && definition.resetAtEndOfDay(),
                    profile,
                    role,
                    isDropCopy ? 0 : shares[rank++],
                    sendsNextExpected,
                    options.sessions().quirks().drawCountsLogouts(random),
                    options.sessions().quirks().drawDiscardsAboveGap(random)));
        }
        return plans;
    }

    /** Returns a generous estimate of how many events the session records before the audit. */
    long estimateEventCount(LoadOptions options) {
        double seconds = options.duration().plus(options.warmUp()).toMillis() / 1e3;
        double requestCount = flowShare * (options.rate() * seconds + options.restingOrderCount());
        return (long) (2.3 * requestCount + 2 * seconds / options.sessions().heartbeatSeconds());
    }

    private static boolean isDropCopy(@Nullable SessionDefinition definition) {
        return definition != null && definition.dropCopy();
    }

    private static Role getRole(int rank, Misbehavior misbehavior) {
        int resendRequesterLimit = misbehavior.resendRequesterCount();
        int nonReaderLimit = resendRequesterLimit + misbehavior.nonReaderCount();
        if (rank < nonReaderLimit) {
            return rank < resendRequesterLimit ? Role.RESEND_REQUESTER : Role.NON_READER;
        }
        return rank < nonReaderLimit + misbehavior.slowReaderCount() ? Role.SLOW_READER : Role.NORMAL;
    }
}
