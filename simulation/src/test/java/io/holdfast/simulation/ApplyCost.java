package io.holdfast.simulation;

import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import org.agrona.DirectBuffer;

/** The simulated time that an engine takes for the requests of an entry. Its event loop does its other work meanwhile. */
final class ApplyCost {
    /** A leader also delivers the reports. */
    private static final double FOLLOWER_SHARE = 0.6;

    /** Of any other record, in requests. A rejected request adds about 45 bytes to one, and so costs a twentieth. */
    private static final double RECORD_WORK = 1;

    private static final double RECORD_BYTE_WORK = 0.05 / 45;
    private static final long MAX_STEP_NS = 1_000_000;

    private static final int BATCH_HEADER_LENGTH =
            Messages.HEADER_LENGTH + RequestBatchDecoder.BLOCK_LENGTH + RequestBatchDecoder.requestsHeaderLength();

    private final Simulator simulator;
    private final SimulatedNode node;
    private double leaderRequestNs;
    private double followerShare = FOLLOWER_SHARE;
    private long entryIndex;
    private long entryEndNs;
    private long stepStartNs;

    ApplyCost(Simulator simulator, SimulatedNode node) {
        this.simulator = simulator;
        this.node = node;
    }

    void setLeaderRequestNs(double requestNs) {
        leaderRequestNs = requestNs;
    }

    void useLeaderCostInEveryRole() {
        followerShare = 1;
    }

    /** Tells whether the time for the entry at {@code index} has passed. */
    boolean pollEntry(long index, DirectBuffer buffer, int offset, int length, boolean isLeader) {
        if (leaderRequestNs == 0) {
            return true;
        }
        long nowNs = simulator.getNowNs();
        if (index != entryIndex) {
            entryIndex = index;
            entryEndNs = nowNs
                    + Math.round(countWork(buffer, offset, length) * leaderRequestNs * (isLeader ? 1 : followerShare));
        }
        if (nowNs < entryEndNs && nowNs != stepStartNs) {
            stepStartNs = nowNs;
            node.getCpu().chargeWork(Math.min(MAX_STEP_NS, entryEndNs - nowNs));
        }
        return nowNs >= entryEndNs;
    }

    private static double countWork(DirectBuffer buffer, int offset, int length) {
        double work = 0;
        for (int position = offset; position < offset + length; ) {
            int messageOffset = position + Messages.LENGTH_PREFIX_SIZE;
            int messageLength = buffer.getInt(position);
            position = messageOffset + messageLength;
            work += switch (Messages.getTemplateId(buffer, messageOffset)) {
                case OrderRequestDecoder.TEMPLATE_ID -> 1;
                case RequestBatchDecoder.TEMPLATE_ID ->
                    countWork(buffer, messageOffset + BATCH_HEADER_LENGTH, messageLength - BATCH_HEADER_LENGTH);
                default -> RECORD_WORK + messageLength * RECORD_BYTE_WORK;
            };
        }
        return work;
    }
}
