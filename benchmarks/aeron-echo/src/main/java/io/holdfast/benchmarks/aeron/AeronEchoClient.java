package io.holdfast.benchmarks.aeron;

import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.driver.MediaDriver;
import io.aeron.logbuffer.Header;
import io.holdfast.benchmarks.harness.ClusterLayout;
import io.holdfast.benchmarks.harness.EchoClient;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Aeron's cluster client on a media driver of its own. */
final class AeronEchoClient implements EchoClient, EgressListener {
    private final UnsafeBuffer batchView = new UnsafeBuffer();
    private final Listener listener;
    private final ClusterLayout layout;
    private final MediaDriver driver;
    private final Aeron aeron;
    private final AeronCluster cluster;

    AeronEchoClient(ClusterLayout layout, Listener listener) {
        this.listener = listener;
        this.layout = layout;
        driver = MediaDriver.launch(AeronTuning.createDriverContext(layout, layout.replicaCount()));
        aeron = Aeron.connect(new Aeron.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .awaitingIdleStrategy(AeronTuning.createIdleStrategy()));
        cluster = AeronCluster.connect(new AeronCluster.Context()
                .aeron(aeron)
                .egressListener(this)
                .egressChannel("aeron:udp?term-length=4m|endpoint=" + layout.getEndpoint(layout.replicaCount(), 0))
                .ingressChannel(AeronTuning.INGRESS_CHANNEL)
                .ingressEndpoints(IntStream.range(0, layout.replicaCount())
                        .mapToObj(index -> index + "=" + layout.getEndpoint(index, AeronTuning.INGRESS_PORT_OFFSET))
                        .collect(Collectors.joining(",")))
                .messageTimeoutNs(TimeUnit.SECONDS.toNanos(60)));
        listener.onLeaderChanged(cluster.leaderMemberId());
    }

    @Override
    public boolean trySendBatch(ByteBuffer batch, int length) {
        batchView.wrap(batch);
        return cluster.offer(batchView, 0, length) > 0;
    }

    @Override
    public void pollEvents() {
        cluster.pollEgress();
    }

    @Override
    public void onMessage(long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        listener.onBatchEchoed(buffer.getLong(offset, ByteOrder.LITTLE_ENDIAN), length / REQUEST_LENGTH);
    }

    @Override
    public void onNewLeader(long sessionId, long leadershipTermId, int leaderMemberId, String ingressEndpoints) {
        listener.onLeaderChanged(leaderMemberId);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(cluster, aeron, driver);
        // The replicas are killed next, so they cannot free their own shared memory.
        IoUtil.delete(AeronTuning.getDriverRoot(layout), true);
    }
}
