package io.holdfast.simulation;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** What a {@link FaultInjector} can inject. */
enum FaultType {
    MATCHER_KILL,
    MATCHER_POWER_LOSS,
    MATCHER_SHUTDOWN,
    MATCHER_PAUSE,
    MATCHER_ISOLATION,
    MATCHER_SLOW_DISK,
    MATCHER_FULL_DISK,
    MATCHER_HUNG_DISK,
    MATCHER_READ_ERROR,
    MATCHER_WRITE_ERROR,
    MATCHER_EMPTY_DISK,
    MATCHER_OLD_DISK,
    MATCHER_CORRUPT_FILE,
    MATCHER_LOST_FILE,
    MATCHER_CORRUPT_FRAMES,
    ALL_MATCHERS_CORRUPT_RECORDS,
    ALL_FOLLOWERS_DAMAGED_FILES,
    MAJORITY_LOSS,
    ALL_MATCHERS_POWER_LOSS,
    LEADER_CUT_FROM_GATEWAYS,
    LEADER_TRANSFER,
    SNAPSHOT,
    PARTITION,
    ONE_WAY_PARTITION,
    LINK_RESET,
    CLOCK_JUMP,
    LARGE_CLOCK_JUMP,
    DAY_CLOSE,
    UPGRADE,
    ROLLBACK,
    GATEWAY_KILL,
    GATEWAY_POWER_LOSS,
    GATEWAY_SHUTDOWN,
    GATEWAY_PAUSE,
    GATEWAY_SLOW_DISK,
    GATEWAY_FULL_DISK,
    GATEWAY_HUNG_DISK,
    GATEWAY_WRITE_ERROR,
    GATEWAY_EMPTY_DISK,
    GATEWAY_OLD_DISK,
    GATEWAY_CORRUPT_FILE,
    GATEWAY_LOST_FILE,
    GATEWAY_CORRUPT_FRAMES,
    GATEWAY_CUT_FROM_MATCHERS,
    GATEWAY_CUT_FROM_BROKERS,
    GATEWAY_UNREACHABLE_UNTIL_TAKEOVER,
    GATEWAY_FAULT_IN_ELECTION,
    GATEWAY_FAULT_IN_OUTAGE,
    BROKER_CONNECTION_RESET,
    ALL_NODES_POWER_LOSS,
    MATCHER_NETWORK_DELAY,
    MATCHER_BANDWIDTH_CAP,
    MATCHER_PACKET_LOSS,
    MATCHER_CPU_SHORTAGE;

    /** Lower seeds draw none of {@link #SLOWDOWNS}, because another type to draw from would change each of their runs. */
    static final long FIRST_SLOWDOWN_SEED = 10_000_000;

    static final List<FaultType> SLOWDOWNS =
            List.of(MATCHER_NETWORK_DELAY, MATCHER_BANDWIDTH_CAP, MATCHER_PACKET_LOSS, MATCHER_CPU_SHORTAGE);

    /** Returns the types that every seed may draw. */
    static List<FaultType> listBaseTypes() {
        return Stream.of(values()).filter(type -> !SLOWDOWNS.contains(type)).toList();
    }

    /** Returns {@code types}, followed from {@link #FIRST_SLOWDOWN_SEED} on by about as many slowdowns. */
    static List<FaultType> addSlowdowns(List<FaultType> types, long seed) {
        int copyCount = seed < FIRST_SLOWDOWN_SEED ? 0 : Math.ceilDiv(types.size(), SLOWDOWNS.size());
        return Stream.concat(
                        types.stream(),
                        Collections.nCopies(copyCount, SLOWDOWNS).stream().flatMap(List::stream))
                .toList();
    }

    boolean isGatewayFault() {
        return name().startsWith("GATEWAY_");
    }

    String getCountName() {
        return "fault " + name();
    }
}
