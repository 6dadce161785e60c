package io.holdfast.cli.records;

import io.holdfast.cli.CommandException;
import io.holdfast.protocol.sbe.ArchivedSessionDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The identity that each session had at each report. */
final class SessionIdentities {
    /** In place of an ExecID, this selects a session's last identity. */
    static final long LATEST = Long.MAX_VALUE;

    private final Int2ObjectHashMap<NavigableMap<Long, SessionIdentity>> identitiesById = new Int2ObjectHashMap<>();
    private final Map<String, Integer> idsBySenderCompId = new HashMap<>();

    /** {@code identity} applies to the reports after {@code lastExecId}. */
    void addIdentity(int sessionId, long lastExecId, SessionIdentity identity) {
        identitiesById.computeIfAbsent(sessionId, _ -> new TreeMap<>()).put(lastExecId, identity);
        idsBySenderCompId.put(identity.senderCompId(), sessionId);
    }

    void addArchivedSession(DirectBuffer message) {
        ArchivedSessionDecoder session =
                new ArchivedSessionDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        addIdentity(
                session.sessionId(),
                session.lastExecId(),
                new SessionIdentity(
                        session.senderCompId(),
                        session.targetCompId(),
                        session.firm(),
                        session.fixVersion(),
                        session.dropCopy() == Flag.TRUE,
                        session.venueWide() == Flag.TRUE));
    }

    /** Returns -1 for an unknown {@code senderCompId}. */
    int findSessionId(String senderCompId) {
        return idsBySenderCompId.getOrDefault(senderCompId, -1);
    }

    /** Returns nothing if the session was defined after the report with {@code execId}. */
    Optional<SessionIdentity> findIdentity(int sessionId, long execId) {
        return Optional.ofNullable(identitiesById.get(sessionId))
                .map(identities -> identities.lowerEntry(execId))
                .map(Map.Entry::getValue);
    }

    SessionIdentity getOwner(ReportDecoder report) {
        return findIdentity(report.sessionId(), report.execId())
                .orElseThrow(() -> new CommandException(
                        "session " + report.sessionId() + " was added during the command; repeat it"));
    }
}
