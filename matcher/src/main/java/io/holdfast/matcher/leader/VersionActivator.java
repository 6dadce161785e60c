package io.holdfast.matcher.leader;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.ActivateVersionEncoder;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Activates the highest cluster version that every node supports. */
final class VersionActivator implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(VersionActivator.class);

    private final ActivateVersionEncoder activateVersion = new ActivateVersionEncoder();
    private final Engine engine;
    private final IntSupplier commonVersion;
    private final CommandWriter writer;

    VersionActivator(Engine engine, Proposer proposer, IntSupplier commonVersion) {
        this.engine = engine;
        this.commonVersion = commonVersion;
        writer = new CommandWriter(proposer);
        activateVersion.wrapAndApplyHeader(writer.buffer, 0, writer.header);
    }

    @Override
    public void restartTask(long nowNs) {}

    @Override
    public void pollTask(long nowNs) {
        int version = commonVersion.getAsInt();
        if (version <= engine.getActiveVersion() || writer.isCommandInFlight()) {
            return;
        }
        activateVersion.clusterVersion(version);
        if (writer.submitFixedCommand(ActivateVersionEncoder.BLOCK_LENGTH)) {
            LOG.info("activating cluster version {}", version);
        }
    }
}
