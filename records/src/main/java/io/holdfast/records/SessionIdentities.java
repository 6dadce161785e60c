package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ArchivedDataLossDecoder;
import io.holdfast.protocol.sbe.ArchivedSessionDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The identity that each session had at each report. */
final class SessionIdentities {
    /** What an ArchivedSession of cluster version 3 has in place of a time and a report index. */
    private static final long UNKNOWN = ArchivedSessionDecoder.timeNsNullValue();

    /** The fields are those of ArchivedSession. */
    private record Definition(
            long lastExecId, long timeNs, long numberedReportIndex, int endRunIndex, SessionIdentity identity) {
        boolean precedesRun(int runIndex) {
            return endRunIndex >= 0 && runIndex >= endRunIndex;
        }

        boolean precedesReport(long execId, long reportIndex, int runIndex) {
            if (numberedReportIndex == UNKNOWN || reportIndex == 0) {
                return lastExecId < execId;
            }
            // The last run before the definition can grow after it.
            return (runIndex < 0 || runIndex == endRunIndex - 1)
                    ? numberedReportIndex < reportIndex
                    : precedesRun(runIndex);
        }
    }

    private final Int2ObjectHashMap<SequencedSet<Definition>> definitionsById = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<NavigableMap<Long, SessionIdentity>> identitiesById = new Int2ObjectHashMap<>();
    private final Map<String, Integer> idsBySenderCompId = new HashMap<>();
    private final DataLosses dataLosses = new DataLosses();
    private boolean hasUntimedDefinition;
    private long firstDefinitionTimeNs = Long.MAX_VALUE;

    /** {@code identity} applies to the reports after {@code lastExecId}. */
    void addIdentity(int sessionId, long lastExecId, long timeNs, SessionIdentity identity) {
        addDefinition(sessionId, new Definition(lastExecId, timeNs, UNKNOWN, -1, identity));
    }

    /** Tells whether {@code message} is of those that start every archive file. */
    static boolean isSessionItem(DirectBuffer message) {
        int templateId = Messages.getTemplateId(message, 0);
        return templateId == ArchivedSessionDecoder.TEMPLATE_ID || templateId == ArchivedDataLossDecoder.TEMPLATE_ID;
    }

    /** Returns the losses that were listed among the sessions. */
    DataLosses getDataLosses() {
        return dataLosses;
    }

    /** Takes any message for which {@link #isSessionItem} holds. */
    void addArchivedSession(DirectBuffer message) {
        if (Messages.getTemplateId(message, 0) == ArchivedDataLossDecoder.TEMPLATE_ID) {
            dataLosses.addLoss(message);
            return;
        }
        ArchivedSessionDecoder session =
                new ArchivedSessionDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
        addDefinition(
                session.sessionId(),
                new Definition(
                        session.lastExecId(),
                        session.timeNs(),
                        session.numberedReportIndex(),
                        session.endRunIndex(),
                        new SessionIdentity(
                                session.senderCompId(),
                                session.targetCompId(),
                                session.firm(),
                                session.fixVersion(),
                                session.dropCopy() == Flag.TRUE,
                                session.venueWide() == Flag.TRUE,
                                session.mifidFields() == Flag.TRUE,
                                session.tradesOnly() == Flag.TRUE)));
    }

    /** Tells whether cluster version 4 was surely active at {@code timeNs}. Only from that version has a definition a time. */
    boolean provesVersion4At(long timeNs) {
        return !hasUntimedDefinition || firstDefinitionTimeNs <= timeNs;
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

    /**
     * Returns the identity under which a report went out, which may be long after it was stored. An unknown
     * {@code reportIndex} is 0, and an unknown {@code runIndex} is negative.
     */
    SessionIdentity getReportRecipient(int sessionId, long execId, long reportIndex, int runIndex) {
        return getLastIdentity(sessionId, definition -> definition.precedesReport(execId, reportIndex, runIndex));
    }

    /** For a local message of {@code timeNs}. {@code repeatRunIndex} is negative unless a reset has repeated it. */
    SessionIdentity getIdentityAt(int sessionId, long timeNs, int repeatRunIndex) {
        return getLastIdentity(
                sessionId, definition -> definition.timeNs <= timeNs || definition.precedesRun(repeatRunIndex));
    }

    private SessionIdentity getLastIdentity(int sessionId, Predicate<Definition> isInForce) {
        SequencedSet<Definition> definitions = Objects.requireNonNull(definitionsById.get(sessionId));
        return definitions.reversed().stream().filter(isInForce).findFirst().orElse(definitions.getFirst()).identity;
    }

    private void addDefinition(int sessionId, Definition definition) {
        if (definition.timeNs > 0) {
            firstDefinitionTimeNs = Math.min(firstDefinitionTimeNs, definition.timeNs);
        } else {
            hasUntimedDefinition = true;
        }
        definitionsById.computeIfAbsent(sessionId, _ -> new LinkedHashSet<>()).add(definition);
        identitiesById.computeIfAbsent(sessionId, _ -> new TreeMap<>()).put(definition.lastExecId, definition.identity);
        idsBySenderCompId.put(definition.identity.senderCompId(), sessionId);
    }
}
