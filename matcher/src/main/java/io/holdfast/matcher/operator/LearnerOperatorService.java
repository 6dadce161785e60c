package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.config.ClusterConfig;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.learner.LearnerLog;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.archive.ArchiveService;
import io.holdfast.matcher.replica.MessageChecker;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.sbe.ConfirmBackupDamageDecoder;
import io.holdfast.protocol.sbe.ListClosedDaysDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import io.holdfast.protocol.sbe.QueryNodeDecoder;
import io.holdfast.protocol.sbe.ReadArchiveBlockDecoder;
import io.holdfast.protocol.sbe.ReadArchivedSessionsDecoder;
import io.holdfast.protocol.sbe.ReadBackupDecoder;
import io.holdfast.protocol.sbe.ReplaceSubscribersDecoder;
import io.holdfast.protocol.sbe.SetMatcherAddressDecoder;
import io.holdfast.protocol.sbe.StartBackupDecoder;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Answers the requests that operators send to a learner: for its status, a backup and its archive. */
public final class LearnerOperatorService implements LinkHandler {
    private final MessageChecker checker = new MessageChecker()
            .allowMessage(QueryNodeDecoder.class)
            .allowMessage(SetMatcherAddressDecoder.class)
            .allowMessage(ReplaceSubscribersDecoder.class)
            .allowMessage(StartBackupDecoder.class)
            .allowMessage(ReadBackupDecoder.class)
            .allowMessage(ConfirmBackupDamageDecoder.class)
            .allowMessage(ListClosedDaysDecoder.class)
            .allowMessage(ReadArchivedSessionsDecoder.class)
            .allowMessage(ReadArchiveBlockDecoder.class);
    private final BackupRequests backupRequests;
    private final ArchiveRequests archiveRequests;
    private final Listings listings;
    private final SubscriberRequests subscriberRequests;
    private final Engine engine;
    private final LearnerLog log;
    private final LinkTransport transport;
    private final Supplier<NodeState> state;
    private final Supplier<String> note;
    private final ClusterConfig config;

    public LearnerOperatorService(
            Environment environment,
            Engine engine,
            Replica replica,
            ArchiveService archive,
            LearnerLog log,
            LinkTransport transport,
            Supplier<NodeState> state,
            Supplier<String> note,
            ClusterConfig config) {
        this.engine = engine;
        this.log = log;
        this.transport = transport;
        this.state = state;
        this.note = note;
        this.config = config;
        backupRequests = new BackupRequests(
                environment, engine, replica, (minIndex, onLeased) -> onLeased.accept(log.leaseSnapshot(minIndex)));
        archiveRequests = new ArchiveRequests(archive);
        listings = new Listings(engine, replica::hasState);
        subscriberRequests = new SubscriberRequests(environment);
    }

    @Override
    public void onLinkOpened(Link link) {}

    @Override
    public void onLinkClosed(Link link, String reason) {
        backupRequests.endBackup(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        switch (checker.checkMessage(buffer, offset, length)) {
            case QueryNodeDecoder.TEMPLATE_ID -> sendStatus(link);
            case StartBackupDecoder.TEMPLATE_ID -> backupRequests.startBackup(link, buffer, offset);
            case ReadBackupDecoder.TEMPLATE_ID -> {
                return backupRequests.readBackup(link, buffer, offset);
            }
            case ConfirmBackupDamageDecoder.TEMPLATE_ID -> backupRequests.confirmDamage(link, buffer, offset);
            case ListClosedDaysDecoder.TEMPLATE_ID -> archiveRequests.listDays(link, buffer, offset);
            case ReadArchivedSessionsDecoder.TEMPLATE_ID ->
                listings.readArchivedSessions(
                        link,
                        new ReadArchivedSessionsDecoder()
                                .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder()));
            case ReadArchiveBlockDecoder.TEMPLATE_ID -> {
                return archiveRequests.readBlock(link, buffer, offset);
            }
            case ReplaceSubscribersDecoder.TEMPLATE_ID -> subscriberRequests.replaceSubscribers(link, buffer, offset);
            default -> setMatcherAddress(link, buffer, offset);
        }
        return true;
    }

    private void setMatcherAddress(Link link, DirectBuffer buffer, int offset) {
        SetMatcherAddressDecoder request =
                new SetMatcherAddressDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        OperatorReplies.sendResult(
                link,
                request.commandId(),
                NodeControl.setMatcherAddress(
                        request,
                        config.matchers().size(),
                        (matcherIndex, address) -> transport.changeAddress(NodeId.ofMatcher(matcherIndex), address)));
    }

    private void sendStatus(Link link) {
        ExpandableArrayBuffer reply = new ExpandableArrayBuffer();
        byte[] noteBytes = note.get().getBytes(StandardCharsets.UTF_8);
        int length = new NodeStatusEncoder()
                .wrapAndApplyHeader(reply, 0, new MessageHeaderEncoder())
                .state(state.get())
                .term(log.getLastTerm())
                .leaderIndex(ReplicatedLog.NO_NODE)
                .commitIndex(log.getConfirmableIndex())
                .appliedIndex(log.getAppliedIndex())
                .requestCount(engine.getVenue().getCounters().orderRequestCount())
                .maxVersion(config.maxClusterVersion())
                .activeVersion(engine.getActiveVersion())
                .durableIndex(log.getDurableIndex())
                .putNote(noteBytes, 0, noteBytes.length)
                .limit();
        OperatorReplies.sendReply(link, reply, length);
    }
}
