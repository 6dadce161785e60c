package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.protocol.Deadlines;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Piles up faults on one minority of the matchers, and repairs none until the brokers have finished their audit. The
 * healthy majority must hide each fault from the brokers, and must serve again after a restart of one of its own.
 */
final class MinorityFaultSchedule {
    private static final long PERMANENT_NS = TimeUnit.DAYS.toNanos(1);

    /** Exceeds the time after which a gateway gives a late response, so that each one has a single cause. */
    private static final long FAULT_INTERVAL_NS = 1500 * MILLISECOND_NS;

    /** What the order history serves one firm within a second. A larger audit may be shed. */
    private static final int MAX_PROMPT_AUDIT_STATUS_COUNT = 1500;

    private static final long RESTART_TIMEOUT_NS = 10 * SECOND_NS;

    /** Those that leave the process running and reachable are listed more often, because they are harder to notice. */
    private static final List<FaultType> FAULT_TYPES = List.of(
            FaultType.MATCHER_POWER_LOSS,
            FaultType.MATCHER_PAUSE,
            FaultType.MATCHER_SLOW_DISK,
            FaultType.MATCHER_FULL_DISK,
            FaultType.MATCHER_HUNG_DISK,
            FaultType.MATCHER_HUNG_DISK,
            FaultType.MATCHER_HUNG_DISK,
            FaultType.MATCHER_READ_ERROR,
            FaultType.MATCHER_READ_ERROR,
            FaultType.MATCHER_WRITE_ERROR,
            FaultType.MATCHER_EMPTY_DISK,
            FaultType.MATCHER_OLD_DISK,
            FaultType.MATCHER_CORRUPT_FILE,
            FaultType.MATCHER_LOST_FILE,
            FaultType.MATCHER_CORRUPT_FRAMES,
            FaultType.PARTITION,
            FaultType.ONE_WAY_PARTITION,
            FaultType.LARGE_CLOCK_JUMP,
            FaultType.LARGE_CLOCK_JUMP);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final List<MatcherMember> minority;
    private final List<MatcherMember> majority;
    private final FaultInjector injector;
    private final NavigableMap<Long, FaultType> faultsByTime = new TreeMap<>();

    /** When a member of the majority was killed, which leaves no healthy majority until it is back. */
    private final NavigableSet<Long> restartTimesNs = new TreeSet<>();

    MinorityFaultSchedule(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
        cluster = simulation.cluster;
        minority = cluster.drawMinority(random);
        majority = cluster.matchers.stream()
                .filter(matcher -> !minority.contains(matcher))
                .toList();
        injector = new FaultInjector(simulation, new FaultTimeline(simulation, PERMANENT_NS), minority, random);
    }

    void injectFaults() {
        simulation.report.printTrace(() -> "the faulty minority: " + minority);
        long endNs =
                simulation.simulator.getNowNs() + simulation.load.duration().toNanos();
        while (simulation.simulator.getNowNs() < endNs) {
            failMinorityMember();
            if (random.nextInt(3) == 0) {
                restartMajorityMember();
            }
        }
        // The subscribers must see the cancels at the Logouts, whose reports the brokers do not get.
        simulation.learners.ifPresent(SimulatedLearners::repairAll);
        simulation.learners.ifPresent(SimulatedLearners::waitUntilSubscribed);
        simulation.waitUntilPhase(Phase.DONE);
        simulation.getRecording().sessions().forEach(this::checkNoLateResponse);
        simulation.report.addCount("audits with a faulty minority", 1);
    }

    private void failMinorityMember() {
        FaultType type = Draws.drawValue(random, FaultType.addSlowdowns(FAULT_TYPES, simulation.seed));
        MatcherMember matcher = Draws.drawValue(random, minority);
        faultsByTime.put(simulation.getBrokerTimeNs(), type);
        injector.injectFault(type, matcher, PERMANENT_NS);
        if (random.nextInt(4) > 0) {
            simulation.simulator.schedule(random.nextLong(SECOND_NS), matcher::startIfStopped);
        }
        simulation.simulator.runFor(FAULT_INTERVAL_NS);
    }

    private void restartMajorityMember() {
        MatcherMember matcher =
                cluster.findLeader().filter(majority::contains).orElse(Draws.drawValue(random, majority));
        simulation.report.printTrace(() -> "FAULT restart of the healthy " + matcher.id);
        simulation.markGatewayLoss("restart");
        restartTimesNs.add(simulation.getBrokerTimeNs());
        matcher.node.kill();
        matcher.startIfStopped();
        if (!simulation.simulator.runUntil(matcher::isServing, RESTART_TIMEOUT_NS)) {
            throw new AssertionError("the healthy majority does not serve: " + cluster.members);
        }
        simulation.simulator.runFor(FAULT_INTERVAL_NS);
    }

    /** A broker that reads slowly gets late responses from a healthy cluster too. */
    private void checkNoLateResponse(SessionHistory history) {
        Event event = new Event();
        boolean hasLargeAudit = countAuditStatusRequests(history.getProfile().firm()) > MAX_PROMPT_AUDIT_STATUS_COUNT;
        for (int index = 0;
                index < history.getEventCount() && !simulation.mayReadSlowly(history.getProfile());
                index++) {
            boolean isLate = history.getEvent(index, event).isPendingNotice()
                    || (event.getType() == EventType.BUSINESS_REJECT
                            && event.getCode() == Codes.APPLICATION_NOT_AVAILABLE
                            && !(hasLargeAudit && isAuditStatusRequest(history, event.getLink())));
            Map.Entry<Long, FaultType> fault =
                    isLate && !event.hasFlag(Event.POSS_DUP) ? faultsByTime.floorEntry(event.getTimeNs()) : null;
            if (fault != null
                    && event.getTimeNs() - fault.getKey() < FAULT_INTERVAL_NS
                    && !isDelayedByRestart(history, event)) {
                simulation.report.addFailure("late response with a healthy majority, after %s: %s %s"
                        .formatted(fault.getValue(), history.getProfile().name(), event));
            }
        }
    }

    /** A request from the first half second of a restart may get its late response only after the next fault has begun. */
    private boolean isDelayedByRestart(SessionHistory history, Event response) {
        long sentNs = history.getEvent(response.getLink(), new Event()).getTimeNs();
        Long restartNs = restartTimesNs.floor(sentNs);
        return restartNs != null && sentNs - restartNs < Deadlines.MAX_RESPONSE_TIME_NS - FAULT_INTERVAL_NS;
    }

    private long countAuditStatusRequests(String firm) {
        return simulation.getRecording().sessions().stream()
                .filter(history -> history.getProfile().firm().equals(firm))
                .flatMapToInt(history -> IntStream.range(0, history.getEventCount())
                        .filter(index -> isAuditStatusRequest(history, index)))
                .count();
    }

    private boolean isAuditStatusRequest(SessionHistory history, int index) {
        Event request = history.getEvent(Math.max(0, index), new Event());
        return request.getType() == EventType.STATUS
                && request.getTimeNs() >= simulation.getRecording().times().auditStartNs();
    }
}
