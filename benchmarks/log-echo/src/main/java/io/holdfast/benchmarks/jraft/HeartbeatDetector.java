package io.holdfast.benchmarks.jraft;

import io.holdfast.consensus.Role;
import io.holdfast.platform.link.Link;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Detects a silent leader. The leader sends heartbeats, a follower that misses them tells its peers its last log
 * index, and once a majority does so the one with the longest log starts the election.
 */
final class HeartbeatDetector {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A message is a term and a last log index. This index marks a leader's heartbeat. */
    private static final long HEARTBEAT_INDEX = -1;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[2 * Long.BYTES]);
    private final int selfIndex;
    private final LongSupplier lastLogIndexSupplier;
    private final @Nullable Link[] links;
    private final long[] suspicionDeadlinesNs;
    private final long[] lastLogIndexes;
    private long heartbeatTerm;
    private long lastHeartbeatNs;
    private long nextSendNs;
    private long lastElectionTerm;

    HeartbeatDetector(int selfIndex, int memberCount, LongSupplier lastLogIndexSupplier) {
        this.selfIndex = selfIndex;
        this.lastLogIndexSupplier = lastLogIndexSupplier;
        links = new Link[memberCount];
        suspicionDeadlinesNs = new long[memberCount];
        lastLogIndexes = new long[memberCount];
    }

    void setLink(int peerIndex, @Nullable Link link) {
        links[peerIndex] = link;
    }

    long getNextSendNs() {
        return nextSendNs;
    }

    long getHeartbeatTerm() {
        return heartbeatTerm;
    }

    void onMessage(int peerIndex, DirectBuffer buffer, int offset, long nowNs) {
        long term = buffer.getLong(offset);
        long lastLogIndex = buffer.getLong(offset + Long.BYTES);
        if (term >= heartbeatTerm && lastLogIndex == HEARTBEAT_INDEX) {
            heartbeatTerm = term;
            lastHeartbeatNs = nowNs;
        } else if (term == heartbeatTerm) {
            recordSuspicion(peerIndex, lastLogIndex, nowNs);
        }
    }

    /** Sends what is due. Returns true, once for each term, if this member should start an election. */
    boolean pollElection(Role role, long term, long nowNs) {
        if (nowNs >= nextSendNs) {
            nextSendNs = nowNs + INTERVAL_NS;
            if (role == Role.LEADER) {
                heartbeatTerm = term;
                lastHeartbeatNs = nowNs;
                broadcastMessage(HEARTBEAT_INDEX);
            } else if (heartbeatTerm > 0 && nowNs - lastHeartbeatNs > TIMEOUT_NS) {
                recordSuspicion(selfIndex, lastLogIndexSupplier.getAsLong(), nowNs);
                broadcastMessage(lastLogIndexes[selfIndex]);
            }
        }
        // One interval past the timeout every live follower has reported, so they all pick the same candidate.
        boolean reportsComplete = nowNs - lastHeartbeatNs > TIMEOUT_NS + INTERVAL_NS;
        if (heartbeatTerm == lastElectionTerm || !reportsComplete || selectCandidate(nowNs) != selfIndex) {
            return false;
        }
        lastElectionTerm = heartbeatTerm;
        return true;
    }

    /** Returns the suspecting member with the longest log, or -1 unless a majority suspects the leader. */
    private int selectCandidate(long nowNs) {
        int suspicionCount = 0;
        int candidateIndex = -1;
        for (int index = 0; index < links.length; index++) {
            if (nowNs < suspicionDeadlinesNs[index]) {
                suspicionCount++;
                if (candidateIndex < 0 || lastLogIndexes[index] > lastLogIndexes[candidateIndex]) {
                    candidateIndex = index;
                }
            }
        }
        return suspicionCount > links.length / 2 ? candidateIndex : -1;
    }

    private void recordSuspicion(int memberIndex, long lastLogIndex, long nowNs) {
        suspicionDeadlinesNs[memberIndex] = nowNs + TIMEOUT_NS;
        lastLogIndexes[memberIndex] = lastLogIndex;
    }

    private void broadcastMessage(long lastLogIndex) {
        message.putLong(0, heartbeatTerm);
        message.putLong(Long.BYTES, lastLogIndex);
        for (Link link : links) {
            if (link != null) {
                link.offer(message, 0, message.capacity());
            }
        }
    }
}
