package io.holdfast.matcher.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.matcher.channel.LogStatus;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Answers an operator's QueryNode. */
public final class StatusReporter {
    private static final int MAX_NAMED_SESSION_COUNT = 10;

    /** A condition that an operator should know of. */
    public interface NoteSource {
        /** Returns null while the condition does not hold. */
        @Nullable
        String findNote();
    }

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final NodeStatusEncoder status = new NodeStatusEncoder();
    private final List<NoteSource> noteSources = new ArrayList<>();
    private final List<BooleanSupplier> recoveryConditions = new ArrayList<>();
    private final Engine engine;
    private final Replica replica;
    private final LogProxy log;
    private final int maxVersion;

    public StatusReporter(Engine engine, Replica replica, LogProxy log, int maxVersion) {
        this.engine = engine;
        this.replica = replica;
        this.log = log;
        this.maxVersion = maxVersion;
        noteSources.add(this::describeSuspension);
        noteSources.add(this::describeAbsentSessions);
    }

    public void addNoteSource(NoteSource source) {
        noteSources.add(source);
    }

    /** A follower is shown as recovering while {@code isRecovering} holds, although it already votes. */
    public void addRecoveryCondition(BooleanSupplier isRecovering) {
        recoveryConditions.add(isRecovering);
    }

    /** The fields that only a gateway has keep their initial zeros. */
    void sendStatus(Link link) {
        byte[] note = noteSources.stream()
                .map(NoteSource::findNote)
                .filter(Objects::nonNull)
                .collect(Collectors.joining("; "))
                .getBytes(UTF_8);
        LogStatus logStatus = log.getStatus();
        status.wrapAndApplyHeader(buffer, 0, header)
                .state(getShownState())
                .term(replica.getTerm())
                .leaderIndex(logStatus.leaderIndex())
                .commitIndex(logStatus.commitIndex())
                .appliedIndex(logStatus.appliedIndex())
                .sessionCount(engine.getSessions().countLoggedOnSessions())
                .requestCount(engine.getVenue().getCounters().orderRequestCount())
                .maxVersion(maxVersion)
                .activeVersion(engine.getActiveVersion())
                .durableIndex(logStatus.durableIndex())
                .clockSkewNs(logStatus.clockSkewNs())
                .healthyMatchers((short) logStatus.healthySet())
                .definitionRevision(engine.getVenue().getDefinitionRevision())
                .headroomPercent((byte) logStatus.headroomPercent())
                .putNote(note, 0, note.length);
        OperatorReplies.sendReply(link, buffer, status.limit());
    }

    private NodeState getShownState() {
        return replica.getState() == NodeState.FOLLOWER
                        && recoveryConditions.stream().anyMatch(BooleanSupplier::getAsBoolean)
                ? NodeState.RECOVERING
                : replica.getState();
    }

    private @Nullable String describeAbsentSessions() {
        List<String> names = replica.isLeader() ? engine.getSessions().listAbsentSessions() : List.of();
        return names.isEmpty()
                ? null
                : "not logged on since a drain or move (" + names.size() + "): "
                        + String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAMED_SESSION_COUNT)));
    }

    private @Nullable String describeSuspension() {
        long timeNs = engine.getVenue().getDataLossTimeNs();
        long latestTimeNs = engine.getVenue().getLatestDataLossTimeNs();
        return timeNs == 0 || !replica.isLeader()
                ? null
                : "the last entry that survived is from " + Instant.EPOCH.plusNanos(latestTimeNs)
                        + (latestTimeNs == timeNs
                                ? ""
                                : ", an earlier recovery lost entries after " + Instant.EPOCH.plusNanos(timeNs))
                        + ", and only cancels and status requests are accepted until `holdfast resume`";
    }
}
