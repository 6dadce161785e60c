package io.holdfast.cli;

import static io.holdfast.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommandResultEncoder;
import io.holdfast.protocol.sbe.ForceRecoveryDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code force-recovery} against a scripted matcher that becomes the leader between two status queries. */
class LateLeaderRecoveryTest {
    private static final NodeId MATCHER = NodeId.ofMatcher(0);
    private static final String SUSPENSION_NOTE = "trading is suspended after the last entry that survived";

    @AutoClose
    private static final PortReservation PORTS = PortReservation.reservePorts(1);

    @Test
    void recordsTheLossThroughALeaderThatWasRecoveringAtTheFirstQuery(@TempDir Path directory) throws IOException {
        ClusterGenerator.generateCluster(directory, new ClusterPlan(1, 1, 1, 1, 1, PORTS.getBasePort()));
        Path path = directory.resolve(ClusterFile.FILE_NAME);
        EventLoop loop = startMatcher(ClusterFile.readFile(path).config());
        try {
            assertThat(runCommand("force-recovery", "--accept-data-loss", "--config", path)
                            .assertSuccess()
                            .output())
                    .contains("Recorded the loss through matcher-0: " + SUSPENSION_NOTE);
        } finally {
            loop.stop();
        }
    }

    private static EventLoop startMatcher(ClusterConfig config) {
        EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING);
        LinkTransport transport = new LinkTransport(loop, MATCHER, config.createCredentials(MATCHER));
        transport.listen(config.getOperatorAddress(MATCHER), new ScriptedMatcher());
        Thread.ofPlatform().daemon().start(() -> {
            try (loop) {
                loop.run(nowNs -> {
                    int workCount = transport.doWork(nowNs);
                    transport.flushLinks();
                    return workCount;
                });
            }
        });
        return loop;
    }

    private static final class ScriptedMatcher implements LinkHandler {
        private final UnsafeBuffer reply = new UnsafeBuffer(new byte[1024]);
        private NodeState state = NodeState.RECOVERING;
        private byte[] note = {};

        @Override
        public void onLinkOpened(Link link) {}

        @Override
        public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
            boolean isCommand = Messages.getTemplateId(buffer, offset) == ForceRecoveryDecoder.TEMPLATE_ID;
            return link.offer(reply, 0, isCommand ? recordLoss(buffer, offset) : encodeStatus());
        }

        @Override
        public void onLinkClosed(Link link, String reason) {}

        private int recordLoss(DirectBuffer buffer, int offset) {
            note = SUSPENSION_NOTE.getBytes(StandardCharsets.UTF_8);
            return new CommandResultEncoder()
                    .wrapAndApplyHeader(reply, 0, new MessageHeaderEncoder())
                    .commandId(new ForceRecoveryDecoder()
                            .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                            .commandId())
                    .outcome(CommandOutcome.OK)
                    .limit();
        }

        private int encodeStatus() {
            reply.setMemory(0, reply.capacity(), (byte) 0);
            int length = new NodeStatusEncoder()
                    .wrapAndApplyHeader(reply, 0, new MessageHeaderEncoder())
                    .state(state)
                    .term(1)
                    .activeVersion(ClusterVersion.LATEST)
                    .putNote(note, 0, note.length)
                    .limit();
            state = NodeState.LEADER;
            return length;
        }
    }
}
