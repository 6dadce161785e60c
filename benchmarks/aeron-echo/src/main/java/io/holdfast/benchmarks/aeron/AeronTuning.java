package io.holdfast.benchmarks.aeron;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.aeron.CommonContext;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.holdfast.benchmarks.harness.ClusterLayout;
import java.io.File;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;

/** Settings that the replicas and the client share. */
final class AeronTuning {
    static final int INGRESS_PORT_OFFSET = 0;
    static final String INGRESS_CHANNEL = "aeron:udp?term-length=4m";
    static final String EPHEMERAL_CHANNEL = "aeron:udp?term-length=4m|endpoint=" + ClusterLayout.HOST + ":0";

    private static final long PARK_NS = MICROSECONDS.toNanos(50);
    private static final int SOCKET_BUFFER_LENGTH = 2 * 1024 * 1024;

    private AeronTuning() {}

    static IdleStrategy createIdleStrategy() {
        return new BackoffIdleStrategy(10, 5, PARK_NS, PARK_NS);
    }

    /** Returns the parent of every driver's directory. It is in shared memory. */
    static File getDriverRoot(ClusterLayout layout) {
        return new File(CommonContext.getAeronDirectoryName() + "-holdfast-" + layout.basePort());
    }

    static MediaDriver.Context createDriverContext(ClusterLayout layout, int nodeIndex) {
        return new MediaDriver.Context()
                .aeronDirectoryName(new File(getDriverRoot(layout), "node-" + nodeIndex).getPath())
                .dirDeleteOnStart(true)
                .threadingMode(ThreadingMode.DEDICATED)
                .conductorIdleStrategy(createIdleStrategy())
                .senderIdleStrategy(createIdleStrategy())
                .receiverIdleStrategy(createIdleStrategy())
                .termBufferSparseFile(true)
                .performStorageChecks(false)
                .mtuLength(8192)
                .socketSndbufLength(SOCKET_BUFFER_LENGTH)
                .socketRcvbufLength(SOCKET_BUFFER_LENGTH)
                .statusMessageTimeoutNs(MILLISECONDS.toNanos(20))
                .timerIntervalNs(MILLISECONDS.toNanos(10));
    }
}
