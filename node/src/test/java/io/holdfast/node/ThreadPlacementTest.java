package io.holdfast.node;

import static io.holdfast.node.PlacementPolicy.SAMPLE_INTERVAL_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.node.PlacementPolicy.State;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadPlacementTest {
    private PlacementPolicy policy = new PlacementPolicy(/* sharesCores= */ false);
    private double runnableThreadsPerCore = 0.9;
    private double idleCores;

    @Test
    void dividesOnlyTheAllowedCores() {
        CoreSets sets = CoreSets.divideCores(List.of(8, 9, 10, 11, 20, 21, 22, 23), 1, 0)
                .orElseThrow();

        assertThat(sets.selectCores("C2 CompilerThre")).containsExactly(8, 9);
        assertThat(sets.selectCores("consensus")).containsExactly(10, 11, 20, 21, 22);
        assertThat(sets.selectCores("raft-writer")).containsExactly(23);
        assertThat(sets.selectCores("VM Thread")).containsExactly(23);
    }

    @Test
    void dividesNoCoresUnlessEveryLoopGetsOne() {
        assertThat(CoreSets.divideCores(listCores(25), 5, 12)).isEmpty();
        assertThat(CoreSets.divideCores(listCores(26), 5, 12)).isPresent();
    }

    @Test
    void takesCoresFromTheGatewaysUntilEachMatcherHasABackgroundCore() {
        List<Integer> cores = listCores(32);
        CoreSets sets = CoreSets.divideCores(cores, 5, 12).orElseThrow();

        assertThat(sets.areGatewayCoresShared()).isTrue();
        assertThat(sets.selectCores("snapshot")).isEqualTo(cores.subList(0, 5));
        assertThat(sets.forGateway().selectCores("journal")).isEqualTo(cores.subList(0, 5));
        assertThat(sets.forGateway().selectCores("java")).isEqualTo(cores.subList(5, 15));
        assertThat(sets.selectCores("java")).isEqualTo(cores.subList(15, 30));
    }

    @Test
    void leavesEachGatewayACoreOnALargerHost() {
        CoreSets sets = CoreSets.divideCores(listCores(36), 5, 12).orElseThrow();

        assertThat(sets.areGatewayCoresShared()).isFalse();
        assertThat(sets.forGateway().selectCores("java")).hasSize(29);
    }

    @Test
    void expectsALoopThatSharesItsCoresToSleepAndToQueue() {
        policy = new PlacementPolicy(/* sharesCores= */ true);

        assertThat(addSamples(40, 0.05, 0)).containsOnly(State.IDLE);
        assertThat(addSamples(40, 0.2, 0.2)).containsOnly(State.DEDICATED);
        assertThat(addSamples(9, 0.5, 0.5)).endsWith(State.DEDICATED, State.CONTENDED);
    }

    @Test
    void setsTheAffinityOfOneThread() {
        List<Integer> allCores = CpuAffinity.getCores(0);

        List<Integer> otherCores = CompletableFuture.supplyAsync(
                        () -> {
                            CpuAffinity.setCores(0, List.of(allCores.getLast()));
                            return CpuAffinity.getCores(0);
                        },
                        Thread.ofPlatform()::start)
                .join();

        assertThat(otherCores).containsExactly(allCores.getLast());
        assertThat(CpuAffinity.getCores(0)).isEqualTo(allCores);
    }

    @Test
    void dedicatesCoresOnlyWhileTheLoopIsBusy() {
        assertThat(addSamples(1, 0.05, 0)).containsOnly(State.IDLE);
        assertThat(addSamples(1, 0.99, 0.01)).containsOnly(State.DEDICATED);
        assertThat(addSamples(19, 0.05, 0)).containsOnly(State.DEDICATED);
        assertThat(addSamples(1, 0.05, 0)).containsOnly(State.IDLE);
    }

    @Test
    void releasesCoresAfterLastingContentionAndRetriesLessOften() {
        assertThat(addSamples(8, 0.7, 0.3)).containsOnly(State.DEDICATED);
        assertThat(addSamples(9, 0.7, 0.3)).containsOnly(State.CONTENDED);

        assertThat(addSamples(2, 0.7, 0.3)).containsExactly(State.DEDICATED, State.CONTENDED);
        assertThat(addSamples(30, 0.6, 0)).containsOnly(State.CONTENDED);
        assertThat(addSamples(5, 0.6, 0)).endsWith(State.DEDICATED);
    }

    @Test
    void releasesCoresOnAnOversubscribedHostAlthoughTheLoopNeverWaits() {
        runnableThreadsPerCore = 1.3;

        assertThat(addSamples(9, 1, 0)).endsWith(State.DEDICATED, State.CONTENDED);
    }

    @Test
    void keepsCoresWhileThreadsQueueOnlyOnTheBackgroundCores() {
        runnableThreadsPerCore = 1.3;
        idleCores = 2;

        assertThat(addSamples(40, 1, 0)).containsOnly(State.DEDICATED);
    }

    private List<State> addSamples(int sampleCount, double runningShare, double runQueueShare) {
        return IntStream.range(0, sampleCount)
                .mapToObj(_ -> policy.addSample(
                        (long) (runningShare * SAMPLE_INTERVAL_NS),
                        (long) (runQueueShare * SAMPLE_INTERVAL_NS),
                        runnableThreadsPerCore,
                        idleCores))
                .toList();
    }

    private static List<Integer> listCores(int coreCount) {
        return IntStream.range(0, coreCount).boxed().toList();
    }
}
