package io.holdfast.benchmarks.log;

import io.holdfast.benchmarks.harness.ReplicaLaunch;
import io.holdfast.benchmarks.jraft.JRaftLog;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.consensus.storage.LogDirectory;
import io.holdfast.platform.Agent;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.link.Transport;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One replica. The leader proposes the batches of one loop iteration as one entry, and returns each batch when it is
 * applied. It announces itself to the client with a message that holds only its term.
 */
public final class LogEchoServer implements Agent, StateMachine, LinkHandler {
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[ReplicatedLog.MAX_ENTRY_LENGTH]);
    private final UnsafeBuffer announcement = new UnsafeBuffer(new byte[Long.BYTES]);
    private final EventLoop loop;
    private final Transport transport;
    private final ReplicatedLog log;
    private @Nullable Link clientLink;
    private boolean isLeader;
    private int entryLength;

    private LogEchoServer(boolean usesJRaft, ReplicaLaunch launch, EventLoop loop) {
        this.loop = loop;
        List<InetSocketAddress> addresses = LogEngine.listAddresses(launch.layout());
        RaftConfig config = new RaftConfig(
                launch.replicaIndex(), addresses, 1, true, RaftConfig.Timing.DEFAULT, RaftConfig.Sizes.DEFAULT);
        if (!usesJRaft) {
            LogDirectory.migrateFormatted(loop.getDisk());
        }
        transport = new LinkTransport(loop, NodeId.ofMatcher(launch.replicaIndex()), LogEngine.CREDENTIALS);
        log = usesJRaft
                ? new JRaftLog(config, loop, transport, this, launch.getDirectory(), () -> loop.execute(() -> {}))
                : new RaftLog(config, loop, transport, this);
        transport.listen(addresses.get(launch.replicaIndex()), this);
    }

    public static void main(String[] arguments) {
        ReplicaLaunch launch = ReplicaLaunch.parseArguments(arguments);
        try (EventLoop loop = new EventLoop(launch.getDirectory(), EventLoop.Options.createDefault())) {
            loop.run(new LogEchoServer(arguments[0].equals("jraft"), launch, loop));
        }
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        if (entryLength > 0 && log.propose(entry, 0, entryLength)) {
            entryLength = 0;
            workCount++;
        }
        workCount += log.doWork(nowNs);
        transport.flushLinks();
        return workCount;
    }

    @Override
    public void onLinkOpened(Link link) {
        if (isReplicaLink(link)) {
            log.onLinkOpened(link);
        } else {
            clientLink = link;
            announceLeader();
        }
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (isReplicaLink(link)) {
            return log.onMessage(link, buffer, offset, length);
        }
        if (!isLeader) {
            return true;
        }
        if (entryLength + Integer.BYTES + length > entry.capacity()) {
            return false;
        }
        entry.putInt(entryLength, length);
        entry.putBytes(entryLength + Integer.BYTES, buffer, offset, length);
        entryLength += Integer.BYTES + length;
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        if (isReplicaLink(link)) {
            log.onLinkClosed(link, reason);
        }
    }

    /** The harness keeps less in flight than the link's send buffer holds, so an open link takes every echo. */
    @Override
    public boolean applyEntry(long index, long term, long timestampNs, DirectBuffer buffer, int offset, int length) {
        int position = offset;
        while (isLeader && clientLink != null && position < offset + length) {
            int batchLength = buffer.getInt(position);
            clientLink.offer(buffer, position + Integer.BYTES, batchLength);
            position += Integer.BYTES + batchLength;
        }
        return true;
    }

    @Override
    public void onRoleChanged(Role role, long term) {
        isLeader = role == Role.LEADER;
        entryLength = 0;
        announcement.putLong(0, term);
        announceLeader();
    }

    @Override
    public void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        loop.execute(() -> onDurable.accept(List.of()));
    }

    /** The service has no state, so a snapshot has no files. */
    @Override
    public void retainSnapshot(List<FileExtent> snapshot) {}

    @Override
    public void discardState(Runnable onDiscarded) {
        loop.execute(onDiscarded);
    }

    @Override
    public void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded) {
        loop.execute(() -> onLoaded.accept(SnapshotCheck.INTACT));
    }

    @Override
    public void verifySnapshot(
            List<FileExtent> snapshot, List<String> stagedPaths, Consumer<SnapshotCheck> onVerified) {
        loop.execute(() -> onVerified.accept(SnapshotCheck.INTACT));
    }

    private void announceLeader() {
        if (isLeader && clientLink != null) {
            clientLink.offer(announcement, 0, announcement.capacity());
        }
    }

    private static boolean isReplicaLink(Link link) {
        return link.getPeer().kind() == NodeId.Kind.MATCHER;
    }
}
