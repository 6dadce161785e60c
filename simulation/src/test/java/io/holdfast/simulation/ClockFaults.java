package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Makes wall clocks jump: any by less than a minute, and those of one minority of the matchers by hours or days. */
final class ClockFaults {
    /** Two clocks then differ by less than the tolerance of SendingTime(52). */
    private static final long MAX_SMALL_OFFSET_NS = 55 * SECOND_NS;

    private static final long MAX_LARGE_OFFSET_NS = TimeUnit.DAYS.toNanos(10);

    private final Simulation simulation;
    private final List<MatcherMember> minority;
    private final RandomGenerator random;
    private final Set<ClusterMember> shiftedMatchers = new HashSet<>();
    private long maxSmallOffsetNs;
    private boolean hasSetClockBack;

    ClockFaults(Simulation simulation, List<MatcherMember> minority, RandomGenerator random) {
        this.simulation = simulation;
        this.minority = minority;
        this.random = random;
    }

    void shiftBySeconds(ClusterMember member) {
        long offsetNs = random.nextLong(-MAX_SMALL_OFFSET_NS, MAX_SMALL_OFFSET_NS);
        if (member instanceof GatewayMember) {
            member.faults.recordClockOffset(offsetNs);
        } else {
            maxSmallOffsetNs = Math.max(maxSmallOffsetNs, Math.abs(offsetNs));
        }
        setOffset(member, offsetNs);
    }

    /** A wrong clock matters most on the leader, so the matcher is often made to lead. */
    void shiftByDays(MatcherMember leader) {
        if (minority.isEmpty()) {
            return;
        }
        MatcherMember matcher = Draws.drawValue(random, minority);
        setOffset(matcher, random.nextLong(-MAX_LARGE_OFFSET_NS, MAX_LARGE_OFFSET_NS));
        if (random.nextBoolean()) {
            leader.node.execute(() -> leader.getLog().transferLeadership(matcher.id.index()));
        }
    }

    boolean hasSetClockBack() {
        return hasSetClockBack;
    }

    private void setOffset(ClusterMember member, long offsetNs) {
        simulation.report.printTrace(() -> "the clock of " + member.id + " is off by " + Duration.ofNanos(offsetNs));
        hasSetClockBack |= offsetNs < 0;
        member.setClockOffset(offsetNs);
        if (member instanceof MatcherMember) {
            shiftedMatchers.add(member);
        }
        if (shiftedMatchers.size() > simulation.cluster.matchers.size() / 2) {
            simulation.allowClockError(maxSmallOffsetNs);
            simulation.declaredFaults.mayHaveWrongLogTime = true;
        }
    }
}
