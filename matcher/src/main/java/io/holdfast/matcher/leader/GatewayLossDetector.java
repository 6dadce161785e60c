package io.holdfast.matcher.leader;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.ClientLostEncoder;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits one ClientLost for each period in which a registered gateway is silent, or receives nothing, beyond the timeout. */
final class GatewayLossDetector implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLossDetector.class);

    private final ClientLostEncoder clientLost = new ClientLostEncoder();
    private final long timeoutNs;
    private final Engine engine;
    private final GatewayLiveness liveness;
    private final CommandWriter writer;
    private final BitSet reportedIds = new BitSet();

    GatewayLossDetector(Duration timeout, Engine engine, Proposer proposer, GatewayLiveness liveness) {
        this.engine = engine;
        this.liveness = liveness;
        timeoutNs = timeout.toNanos();

        writer = new CommandWriter(proposer);
        clientLost.wrapAndApplyHeader(writer.buffer, 0, writer.header);
    }

    @Override
    public void restartTask(long nowNs) {
        liveness.resetSilence();
        reportedIds.clear();
    }

    @Override
    public void pollTask(long nowNs) {
        for (int clientId = 0; clientId < liveness.getGatewayCount(); clientId++) {
            long silenceNs = Math.max(liveness.getSilenceNs(clientId), liveness.getReportedSilenceNs(clientId));
            if (Math.max(silenceNs, liveness.getInputLossNs(clientId)) < timeoutNs) {
                reportedIds.clear(clientId);
            } else if (!reportedIds.get(clientId)) {
                reportedIds.set(clientId, reportLoss(clientId));
            }
        }
    }

    private boolean reportLoss(int clientId) {
        int clientEpoch = engine.getSessions().getClientEpoch(clientId);
        // Only a committed retirement has ended the sessions. After a restore, cluster.toml may be ahead of the log.
        if (clientEpoch != 0 && engine.getSessions().getGateways().isRetired(clientId)) {
            return true;
        }
        clientLost.clientId(clientId).clientEpoch(clientEpoch);
        if (clientEpoch == 0 || !writer.submitFixedCommand(ClientLostEncoder.BLOCK_LENGTH)) {
            return false;
        }
        LOG.warn(
                "gateway-{} was silent for {} ms, so cancel-on-disconnect fires for its sessions",
                clientId,
                TimeUnit.NANOSECONDS.toMillis(timeoutNs));
        return true;
    }
}
