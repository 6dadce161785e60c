package io.holdfast.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.holdfast.control.Polling;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the JVM's SoftMaxHeapSize above the live data. The launcher's value suits a usual day, and ZGC collects without
 * a break once a gateway's or a learner's open orders exceed it. See journal/decisions/session-isolation.md.
 */
final class SoftHeapLimit {
    private static final String OPTION_NAME = "SoftMaxHeapSize";
    private static final long HEADROOM_BYTES = 64 << 20;
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private SoftHeapLimit() {}

    static void startAdjusting() {
        Thread.ofPlatform().name("soft-heap-limit").daemon().start(SoftHeapLimit::adjustForEver);
    }

    private static void adjustForEver() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans();
        long initialBytes = Long.parseLong(options.getVMOption(OPTION_NAME).getValue());
        long maxBytes = Math.max(initialBytes, Runtime.getRuntime().maxMemory());
        while (true) {
            Polling.sleepFor(INTERVAL);
            long liveBytes = pools.stream()
                    .map(MemoryPoolMXBean::getCollectionUsage)
                    .filter(Objects::nonNull)
                    .mapToLong(MemoryUsage::getUsed)
                    .sum();
            options.setVMOption(
                    OPTION_NAME, Long.toString(Math.clamp(liveBytes + HEADROOM_BYTES, initialBytes, maxBytes)));
        }
    }
}
