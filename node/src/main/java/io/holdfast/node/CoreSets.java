package io.holdfast.node;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Disjoint sets of cores: for the event loops, for the log writers, and for all other threads. Every node of a host
 * computes the same sets, and the kernel places the threads within each.
 *
 * @param gatewayCores empty, unless the gateways' loops have given up cores to the background threads and share these
 */
record CoreSets(
        List<Integer> backgroundCores,
        List<Integer> gatewayCores,
        List<Integer> loopCores,
        List<Integer> logWriterCores) {
    /** The names that Linux shows. A node's main thread keeps that of the launcher. */
    private static final Pattern LOOP_THREAD_NAME = Pattern.compile("java|consensus|gateway-io|engine-stage.*");

    /** The JVM's thread runs for microseconds, but all others wait for it in a safepoint. */
    private static final Pattern LOG_WRITER_THREAD_NAME = Pattern.compile("raft-writer|VM Thread");
    /** The leader and its successor run their child loops on threads of their own. */
    private static final int UNSHARED_MATCHER_COUNT = 2;

    private static final int CHILD_LOOP_COUNT = 2;
    private static final int LOG_WRITERS_PER_CORE = 3;
    private static final int MIN_BACKGROUND_CORE_COUNT = 2;

    /** With one core for three gateways given up, they queued for 10 ms in each burst. */
    private static final int GATEWAYS_PER_RELEASED_CORE = 6;

    /** Returns nothing unless every loop gets a core, with one to spare. */
    static Optional<CoreSets> divideCores(List<Integer> cores, int matcherCount, int gatewayCount) {
        int loopCount = gatewayCount + matcherCount + Math.min(matcherCount, UNSHARED_MATCHER_COUNT) * CHILD_LOOP_COUNT;
        int writerCount = Math.ceilDiv(matcherCount, LOG_WRITERS_PER_CORE);
        int spareCount = cores.size() - loopCount - writerCount;
        if (spareCount <= MIN_BACKGROUND_CORE_COUNT) {
            return Optional.empty();
        }
        int backgroundCount = Math.max(MIN_BACKGROUND_CORE_COUNT, spareCount * 2 / 5);
        // A matcher's snapshots, compression and compilations take about one core.
        int releasedCount = Math.clamp(matcherCount - backgroundCount, 0, gatewayCount / GATEWAYS_PER_RELEASED_CORE);
        int gatewayStart = backgroundCount + releasedCount;
        int loopStart = releasedCount == 0 ? gatewayStart : backgroundCount + gatewayCount;
        int writerStart = cores.size() - writerCount;
        return Optional.of(new CoreSets(
                cores.subList(0, gatewayStart),
                cores.subList(gatewayStart, loopStart),
                cores.subList(loopStart, writerStart),
                cores.subList(writerStart, cores.size())));
    }

    /** Tells whether the gateways have fewer cores than loops, and so must not spin. */
    boolean areGatewayCoresShared() {
        return !gatewayCores.isEmpty();
    }

    /** Returns the sets in which a gateway's threads are placed. */
    CoreSets forGateway() {
        return areGatewayCoresShared()
                ? new CoreSets(backgroundCores, gatewayCores, gatewayCores, logWriterCores)
                : this;
    }

    static boolean isBackgroundThread(String threadName) {
        return !LOG_WRITER_THREAD_NAME.matcher(threadName).matches()
                && !LOOP_THREAD_NAME.matcher(threadName).matches();
    }

    List<Integer> selectCores(String threadName) {
        if (LOG_WRITER_THREAD_NAME.matcher(threadName).matches()) {
            return logWriterCores;
        }
        return LOOP_THREAD_NAME.matcher(threadName).matches() ? loopCores : backgroundCores;
    }
}
