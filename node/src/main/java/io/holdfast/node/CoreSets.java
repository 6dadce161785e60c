package io.holdfast.node;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Three disjoint sets of cores: for the event loops, for the log writers, and for all other threads. Every node of a host
 * computes the same sets, and the kernel places the threads within each.
 */
record CoreSets(List<Integer> backgroundCores, List<Integer> loopCores, List<Integer> logWriterCores) {
    /** The names that Linux shows. A node's main thread keeps that of the launcher. */
    private static final Pattern LOOP_THREAD_NAME = Pattern.compile("java|consensus|gateway-io|engine-stage.*");

    /** The JVM's thread runs for microseconds, but all others wait for it in a safepoint. */
    private static final Pattern LOG_WRITER_THREAD_NAME = Pattern.compile("raft-writer|VM Thread");
    /** The leader and its successor run their child loops on threads of their own. */
    private static final int UNSHARED_MATCHER_COUNT = 2;

    private static final int CHILD_LOOP_COUNT = 2;
    private static final int LOG_WRITERS_PER_CORE = 3;
    private static final int MIN_BACKGROUND_CORE_COUNT = 2;

    /** Returns nothing unless every loop gets a core, with one to spare. */
    static Optional<CoreSets> divideCores(List<Integer> cores, int matcherCount, int gatewayCount) {
        int loopCount = gatewayCount + matcherCount + Math.min(matcherCount, UNSHARED_MATCHER_COUNT) * CHILD_LOOP_COUNT;
        int writerCount = Math.ceilDiv(matcherCount, LOG_WRITERS_PER_CORE);
        int spareCount = cores.size() - loopCount - writerCount;
        if (spareCount <= MIN_BACKGROUND_CORE_COUNT) {
            return Optional.empty();
        }
        int loopStart = Math.max(MIN_BACKGROUND_CORE_COUNT, spareCount * 2 / 5);
        int writerStart = cores.size() - writerCount;
        return Optional.of(new CoreSets(
                cores.subList(0, loopStart),
                cores.subList(loopStart, writerStart),
                cores.subList(writerStart, cores.size())));
    }

    List<Integer> selectCores(String threadName) {
        if (LOG_WRITER_THREAD_NAME.matcher(threadName).matches()) {
            return logWriterCores;
        }
        return LOOP_THREAD_NAME.matcher(threadName).matches() ? loopCores : backgroundCores;
    }
}
