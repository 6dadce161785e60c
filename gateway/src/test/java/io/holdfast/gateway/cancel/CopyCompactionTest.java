package io.holdfast.gateway.cancel;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.cancel.CopyStore;
import io.holdfast.cancel.LeaderChannel;
import io.holdfast.gateway.fixture.SbeMessages;
import io.holdfast.platform.FileCompaction;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.CommitHeldCopiesDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldCopiesCommittedEncoder;
import io.holdfast.protocol.sbe.HeldCopiesEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.testsupport.KnownIssue;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder gets numbered batches from a gateway whose commits stay {@link #LAG_COUNT} batches behind. Batch n ends at position n. */
class CopyCompactionTest implements LeaderChannel {
    private static final long MILLISECOND_NS = 1_000_000L;
    private static final String PATH = "held/gateway-0.v1";
    private static final int BATCH_LENGTH = CopyStore.MAX_BATCH_LENGTH;
    private static final int LAG_COUNT = 20;

    /** Slightly more than two compactions. */
    private static final int BATCH_COUNT = (int) (2 * FileCompaction.MIN_PREFIX_BYTES / BATCH_LENGTH) + 3 * LAG_COUNT;

    private final Simulator simulator = new Simulator(1);
    private final List<Integer> forwardedNumbers = new ArrayList<>();
    private final Link gatewayLink = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(),
            new Class<?>[] {Link.class},
            (_, method, _) -> method.getName().equals("getPeer") ? NodeId.ofGateway(0) : true);
    private SimulatedNode node;
    private CopyStore store;
    private boolean hasLeader;
    private long positionBase;
    private UnsafeBuffer pendingReply;

    @BeforeEach
    void startHolder() {
        node = simulator.addNode("holder", environment -> {
            store = new CopyStore(environment, /* gatewayCount= */ 1, this);
            return this::runStep;
        });
        node.start();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forwardsOnlyTheUncommittedCopiesOfAStandingBacklog(boolean isReadFromJournal) {
        positionBase = isReadFromJournal ? CopyStore.BACKLOG_POSITION_BASE : 0;
        sendBatches(/* incarnation= */ 1, 1, BATCH_COUNT);
        assertThat(node.getDisk().getFileSize(PATH)).isLessThan(FileCompaction.MIN_PREFIX_BYTES);

        forwardCopies();

        // The holder reads two batches at a time.
        assertThat(forwardedNumbers.getFirst()).isBetween(BATCH_COUNT - LAG_COUNT, BATCH_COUNT - LAG_COUNT + 1);
        assertThat(forwardedNumbers).isEqualTo(listNumbers(forwardedNumbers.getFirst(), BATCH_COUNT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEveryUncommittedCopyThroughAPowerLossAfterACompaction(boolean failsOnce) {
        node.getDisk().getFaults().failOperations(failsOnce ? 1 : 0, PATH + ".compacting", DiskOperation.SYNC);
        sendBatches(/* incarnation= */ 1, 1, BATCH_COUNT);

        node.powerOff();
        node.start();
        forwardCopies();

        assertThat(forwardedNumbers.getFirst()).isBetween(BATCH_COUNT / 2, BATCH_COUNT - LAG_COUNT + 1);
        assertThat(forwardedNumbers).isEqualTo(listNumbers(forwardedNumbers.getFirst(), BATCH_COUNT));
    }

    /** The file's writes would wait for the copy of the rest. */
    @Test
    void compactsAFileWhoseLargeBacklogIsAnEighthOfIt() {
        long keptBytes = 50L * 1024 * 1024;

        KnownIssue.expectFailure(
                "the compaction is due",
                () -> assertThat(FileCompaction.isDue(7 * keptBytes, keptBytes))
                        .as("the compaction is due")
                        .isTrue());
    }

    @Test
    void storesCopiesOnlyWithinWhatTheDiskBudgetLeaves() {
        store.setFreeBudgetBytes(3L * BATCH_LENGTH);
        sendBatches(/* incarnation= */ 1, 1, 10);

        assertThat(node.getDisk().getFileSize(PATH)).isBetween(3L * BATCH_LENGTH, 4L * BATCH_LENGTH);

        store.setFreeBudgetBytes(Long.MAX_VALUE);
        simulator.runFor(200 * MILLISECOND_NS);
        forwardCopies();

        assertThat(forwardedNumbers).isEqualTo(listNumbers(1, 10));
    }

    /** The gateway has lost its disk, so its new positions say nothing about the copies of its previous process. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheCopiesOfAGatewaysPreviousProcess(boolean hasHolderRestarted) {
        sendBatches(/* incarnation= */ 1, 1, BATCH_COUNT);
        if (hasHolderRestarted) {
            node.powerOff();
            node.start();
        }

        sendBatches(/* incarnation= */ 2, BATCH_COUNT + 1, 2 * BATCH_COUNT);
        forwardCopies();

        assertThat(forwardedNumbers).containsSequence(listNumbers(BATCH_COUNT - LAG_COUNT + 1, BATCH_COUNT));
    }

    @Override
    public boolean hasLeader() {
        return hasLeader;
    }

    @Override
    public void sendToLeader(DirectBuffer buffer, int length) {
        CommitHeldCopiesDecoder copies =
                new CommitHeldCopiesDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
        UnsafeBuffer requests = new UnsafeBuffer();
        copies.wrapRequests(requests);
        for (int offset = 0; offset < requests.capacity(); offset += BATCH_LENGTH) {
            forwardedNumbers.add(requests.getInt(offset));
        }
        pendingReply = SbeMessages.encodeMessage(
                new HeldCopiesCommittedEncoder(),
                reply -> reply.forwardId(copies.forwardId()).byteCount(requests.capacity()));
    }

    private int runStep(long nowNs) {
        if (pendingReply != null) {
            store.onCommitted(pendingReply, 0, pendingReply.capacity());
            pendingReply = null;
        }
        store.doWork(nowNs);
        return 0;
    }

    private void sendBatches(long incarnation, int firstNumber, int lastNumber) {
        UnsafeBuffer batch = new UnsafeBuffer(new byte[BATCH_LENGTH]);
        UnsafeBuffer message = new UnsafeBuffer(new byte[2 * BATCH_LENGTH]);
        for (int number = firstNumber; number <= lastNumber; number++) {
            batch.putInt(0, number);
            int length = new HeldCopiesEncoder()
                    .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                    .incarnation(incarnation)
                    .endPosition(positionBase + number)
                    .committedPosition(number - LAG_COUNT)
                    .hasLeader(Flag.TRUE)
                    .putRequests(batch, 0, BATCH_LENGTH)
                    .limit();
            node.execute(() -> store.onCopies(gatewayLink, message, 0, length));
            simulator.runFor(50 * MILLISECOND_NS);
        }
    }

    private void forwardCopies() {
        hasLeader = true;
        assertThat(simulator.runUntil(() -> !node.getDisk().listAllFiles().contains(PATH), 60_000 * MILLISECOND_NS))
                .as("the file is deleted")
                .isTrue();
    }

    private static List<Integer> listNumbers(int firstNumber, int lastNumber) {
        return IntStream.rangeClosed(firstNumber, lastNumber).boxed().toList();
    }
}
