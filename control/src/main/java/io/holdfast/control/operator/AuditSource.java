package io.holdfast.control.operator;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.engine.session.TrailAmendments;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ClosedDayInfoDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The matcher from which an audit reads the retained days: a follower if there is one. It needs no leader. */
public final class AuditSource {
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);

    private final OperatorClient client;
    private final NodeStatus matcher;
    private final boolean isCurrent;

    public AuditSource(OperatorClient client) {
        this.client = client;
        ClusterStatus status = Polling.pollUntil(
                client::waitForMatchers, sample -> sample.findLeader().isPresent(), ELECTION_TIMEOUT);
        matcher = status.findLeader()
                .map(leader -> CurrentMatchers.selectMatcher(client::queryMatchers, leader.commitIndex()))
                .or(() -> status.listMatchersForReading().stream().findFirst())
                .orElseThrow(() -> new CommandException(
                        CommandException.UNAVAILABLE, "no matcher answers: " + status.describeProblems()));
        isCurrent = status.findLeader().isPresent();
    }

    /** Reads from {@code matcher}, whether it is current or not. */
    public AuditSource(OperatorClient client, NodeStatus matcher) {
        this.client = client;
        this.matcher = matcher;
        isCurrent = false;
    }

    /** Returns nothing if the session has had no report, or if its last one is no longer retained. */
    public Optional<StoredMessage> findLastReport(SessionInfo session) {
        return session.lastReportIndex() == 0
                ? Optional.empty()
                : streamItems(cursor -> Requests.createListReports(
                                session.sessionId(), Math.max(cursor, session.lastReportIndex())))
                        .findFirst()
                        .map(StoredMessage::decodeReportDelivery);
    }

    /** Returns a warning if the matcher may lack committed messages. */
    public Optional<String> findWarning() {
        return isCurrent
                ? Optional.empty()
                : Optional.of("there is no leader, so the trail ends with entry " + matcher.appliedIndex()
                        + ", the last that " + matcher.node() + " has applied");
    }

    public Stream<SessionInfo> listSessions() {
        return streamItems(cursor -> Requests.createListSessions(cursor, /* allowsStale= */ true))
                .map(SessionInfo::decodeMessage);
    }

    /** Returns every ArchivedSession. */
    public List<? extends DirectBuffer> listArchivedSessions() {
        return listArchivedSessions(client, matcher.node());
    }

    public static List<? extends DirectBuffer> listArchivedSessions(OperatorClient client, NodeId node) {
        ExpandableArrayBuffer items = new ExpandableArrayBuffer();
        int length = 0;
        DirectBuffer page;
        do {
            page = client.readBytes(node, Requests.createReadArchivedSessions(length));
            items.putBytes(length, page, 0, page.capacity());
            length += page.capacity();
        } while (page.capacity() > 0);
        return Messages.splitItems(new UnsafeBuffer(items, 0, length));
    }

    public OpenDayTrades openTrades() {
        return new OpenDayTrades(client, matcher, 0);
    }

    public Stream<DirectBuffer> listFailoverDelays() {
        return streamItems(Requests::createListFailoverDelays);
    }

    public Stream<DirectBuffer> listCommitDelays() {
        return streamItems(Requests::createListCommitDelays);
    }

    public List<ClosedDayInfoDecoder> listClosedDays() {
        return client.listClosedDays(matcher.node())
                .map(item -> new ClosedDayInfoDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder()))
                .toList();
    }

    /** Returns the session's LateRuns and UnsentRanges. */
    public Stream<DirectBuffer> listAmendments(int sessionId) {
        return streamItems(cursor ->
                        Requests.createListNumberedMessages(sessionId, Math.max(cursor, TrailAmendments.FIRST_CURSOR)))
                .map(item -> StoredMessage.decodeResendItem(item).body());
    }

    public SessionHistory openHistory(int sessionId) {
        return new SessionHistory(
                () -> streamItems(cursor -> Requests.createListReports(sessionId, cursor))
                        .map(StoredMessage::decodeReportDelivery),
                () -> streamItems(cursor -> Requests.createListNumberedMessages(sessionId, cursor))
                        .map(StoredMessage::decodeResendItem));
    }

    private Stream<DirectBuffer> streamItems(LongFunction<Requests.NodeRequest> pageRequest) {
        return client.streamItems(matcher.node(), pageRequest);
    }
}
