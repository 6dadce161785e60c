package io.holdfast.matcher.repair;

import io.holdfast.engine.Engine;
import io.holdfast.engine.store.MissingRecord;
import io.holdfast.engine.store.StoreRepairer;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FetchRecordsDecoder;
import io.holdfast.protocol.sbe.FetchRecordsEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RecordLostDecoder;
import io.holdfast.protocol.sbe.RecordLostEncoder;
import io.holdfast.protocol.sbe.StoredRecordsDecoder;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks every peer for the record that the engine's repair is missing, and answers the peers' requests. It needs neither a
 * leader nor a majority. A record is lost only if every other member that is not retired says, in one round, that it has lost it too.
 * A copy behind an I/O error other than a bad block is never lost, because the error may end.
 */
public final class RecordExchange implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RecordExchange.class);
    private static final long ROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final MutableDirectBuffer output = new ExpandableArrayBuffer();
    private final Map<Integer, Peer> connectedPeers = new TreeMap<>();
    private final Environment environment;
    private final Engine engine;
    private final StoreRepairer repairer;
    private final int selfIndex;
    private final List<NodeId> members;
    private final IntSupplier retiredSet;
    private final boolean stopsOnLoss;
    private final IntConsumer replaceState;
    private final LossShutdown shutdown;
    private final RecordServer server;

    /** The last answer to each peer. It outlasts the link. */
    private final Map<Integer, ServedLoss> servedLosses = new TreeMap<>();

    private @Nullable Round round;
    private @Nullable String waitReason;
    private int replacementCount;
    private long nextWarningNs = Long.MIN_VALUE;

    /**
     * {@code stopAfterFlush} stops the node once its links have been written. {@code replaceState} asks a member for its snapshot. A
     * learner's {@code selfIndex} is {@code memberCount}.
     */
    public RecordExchange(
            Environment environment,
            Engine engine,
            int selfIndex,
            int memberCount,
            IntSupplier retiredSet,
            boolean stopsOnLoss,
            Consumer<String> stopAfterFlush,
            IntConsumer replaceState) {
        this.replaceState = replaceState;
        this.shutdown = new LossShutdown(memberCount - 1, this::announceLoss, stopAfterFlush);
        this.environment = environment;
        this.engine = engine;
        this.repairer = engine.getStoreRepairer();
        this.selfIndex = selfIndex;
        this.members =
                IntStream.range(0, memberCount).mapToObj(NodeId::ofMatcher).toList();
        this.retiredSet = retiredSet;
        this.stopsOnLoss = stopsOnLoss;
        this.server = new RecordServer(
                engine,
                (peerIndex, position, location) -> servedLosses.put(peerIndex, new ServedLoss(position, location)));
    }

    public static Class<?>[] getMessageTypes() {
        return new Class<?>[] {FetchRecordsDecoder.class, StoredRecordsDecoder.class, RecordLostDecoder.class};
    }

    @Override
    public void onLinkOpened(Link link) {
        connectedPeers.put(link.getPeer().index(), new Peer(link));
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        connectedPeers.remove(link.getPeer().index());
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        Peer peer = Objects.requireNonNull(connectedPeers.get(link.getPeer().index()));
        switch (Messages.getTemplateId(buffer, offset)) {
            case FetchRecordsDecoder.TEMPLATE_ID -> server.onMessage(link, buffer, offset, length);
            case StoredRecordsDecoder.TEMPLATE_ID ->
                applyResponse(peer, new StoredRecordsDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder));
            default -> applyLoss(peer, new RecordLostDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder));
        }
        return true;
    }

    /** Names the file and the members that an unfinished repair waits for, or returns null. */
    public @Nullable String getWaitReason() {
        return waitReason;
    }

    public void doWork(long nowNs) {
        if (shutdown.hasStarted()) {
            shutdown.pollTimer(nowNs);
            return;
        }
        MissingRecord missing = repairer.getMissingRecord();
        if (missing == null) {
            round = null;
            if (waitReason != null && engine.getStorageCounters().reports().getUnrepairedCount() == 0) {
                waitReason = null;
            }
            return;
        }
        if (round == null || round.missing.range().start() != missing.range().start()) {
            round = new Round(missing, nowNs + ROUND_TIMEOUT_NS);
        }
        boolean isResponseExpected = false;
        for (Peer peer : connectedPeers.values()) {
            // A stalled engine drops messages.
            if (peer.pendingRound != null && nowNs - peer.pendingRound.deadlineNs >= ROUND_TIMEOUT_NS) {
                peer.pendingRound = null;
            }
            if (peer.pendingRound == null && !round.askedMembers.get(peer.index)) {
                sendRequest(peer, round);
            }
            isResponseExpected |= peer.pendingRound != null;
        }
        if (!isResponseExpected || nowNs >= round.deadlineNs) {
            endRound(round, nowNs);
        }
    }

    private void sendRequest(Peer peer, Round current) {
        int length = new FetchRecordsEncoder()
                .wrapAndApplyHeader(output, 0, headerEncoder)
                .position(current.missing.range().start())
                .endPosition(current.missing.range().end())
                .reclaimPass(current.missing.reclaimPass())
                .isHistoryForked(Messages.toFlag(engine.getVenue().hasRecordedDataLoss()))
                .limit();
        if (peer.link.offer(output, 0, length)) {
            peer.pendingRound = current;
            current.askedMembers.set(peer.index);
        }
    }

    private void applyResponse(Peer peer, StoredRecordsDecoder response) {
        Round answered = peer.pendingRound;
        if (answered == null || answered.missing.range().start() != response.position()) {
            // The second answer to a repeated request.
            return;
        }
        peer.pendingRound = null;
        answered.answeredMembers.set(peer.index);
        answered.membersWithoutCopy.set(peer.index, response.isFinal() == Flag.TRUE);
        byte[] records = new byte[response.recordsLength()];
        response.getRecords(records, 0, records.length);
        repairer.addRecords(records);
    }

    private void endRound(Round ended, long nowNs) {
        round = null;
        ended.membersWithoutCopy.set(selfIndex, !ended.missing.isUnreadable());
        List<NodeId> awaitedMembers = members.stream()
                .filter(member -> !ended.membersWithoutCopy.get(member.index())
                        && (retiredSet.getAsInt() & Membership.toSet(member.index())) == 0)
                .toList();
        if (awaitedMembers.isEmpty() && repairer.tryMarkReclaimed()) {
            return;
        }
        if (awaitedMembers.isEmpty() && !stopsOnLoss) {
            repairer.skipLostRecord();
        } else if (!awaitedMembers.isEmpty()
                && ended.answeredMembers.cardinality() + 1 >= Membership.getQuorumSize(members.size())) {
            // An awaited member may need this one's snapshot before it can tell.
            repairer.extendFileAndPostpone();
        } else {
            repairer.postponeRepair(nowNs);
        }
        replaceStateIfBlocked(ended);
        String reason = awaitedMembers.isEmpty()
                ? describeLoss(ended.missing.description())
                : "the repair of " + ended.missing.description() + " waits for an intact copy from " + awaitedMembers;
        waitReason = reason;
        if (awaitedMembers.isEmpty() && stopsOnLoss) {
            shutdown.startShutdown(ended.missing.range().start(), reason, nowNs);
        } else if (nowNs >= nextWarningNs) {
            nextWarningNs = nowNs + WARNING_INTERVAL_NS;
            LOG.warn("A report cannot be read: {}", reason);
        }
    }

    /** A member that neither has the record nor has lost it may have reclaimed it, which a blocked engine would never get to do. */
    private void replaceStateIfBlocked(Round ended) {
        int[] sources = ended.answeredMembers.stream()
                .filter(member -> !ended.membersWithoutCopy.get(member))
                .toArray();
        if (sources.length > 0 && engine.getHistory().isUnderRepair()) {
            replaceState.accept(sources[Math.floorMod(replacementCount++, sources.length)]);
        }
    }

    private void announceLoss(long position) {
        int length = new RecordLostEncoder()
                .wrapAndApplyHeader(output, 0, headerEncoder)
                .position(position)
                .limit();
        for (Peer peer : connectedPeers.values()) {
            peer.link.offer(output, 0, length);
        }
    }

    private void applyLoss(Peer peer, RecordLostDecoder notice) {
        for (ServedLoss served : servedLosses.values()) {
            if (stopsOnLoss && served.location != null && served.position == notice.position()) {
                shutdown.startShutdown(
                        served.position,
                        describeLoss(served.location),
                        environment.getClock().getNanoTime());
            }
        }
        if (shutdown.hasStarted()) {
            shutdown.onPeerStopping(peer.index);
        }
    }

    private static String describeLoss(String location) {
        return "no matcher has an intact copy of the report in " + location + "; restore that file from a backup";
    }

    /** {@code location} is null if the record is not lost here. */
    private record ServedLoss(long position, @Nullable String location) {}

    /** One request to each member for one missing record. */
    private static final class Round {
        final MissingRecord missing;
        final long deadlineNs;
        final BitSet askedMembers = new BitSet();
        final BitSet answeredMembers = new BitSet();
        final BitSet membersWithoutCopy = new BitSet();

        Round(MissingRecord missing, long deadlineNs) {
            this.missing = missing;
            this.deadlineNs = deadlineNs;
        }
    }

    /** One link, with at most one unanswered request in each direction. */
    private static final class Peer {
        final Link link;
        final int index;

        @Nullable
        Round pendingRound;

        Peer(Link link) {
            this.link = link;
            this.index = link.getPeer().index();
        }
    }
}
