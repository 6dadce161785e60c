package io.holdfast.engine.matching.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.PipelineConfig;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real hashes rarely collide, so these are drawn from few values. The sequences pass 16 bits several times. */
class ClOrdIdIndexTest {
    private final RequestStages stages = new RequestStages(StateMemory.onHeap(4096), PipelineConfig.SIMULATION);
    private final ClOrdIdIndex index = stages.clOrdIdIndex;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Integer> hashesByHandle = new ArrayList<>(List.of(0));
    private final BitSet removedHandles = new BitSet();

    @ParameterizedTest
    @ValueSource(ints = {30_000, 1_000_000})
    void findsWhatChangedAfterTheCandidatesWereLookedUp(int hashCount) {
        for (int round = 0; round < 1500; round++) {
            int earlierHandle = addHandle(drawHash(hashCount));
            int hash = hashesByHandle.get(earlierHandle);
            RequestGroup group = resolveHash(hash);
            int laterHandle = addHandle(hash ^ (random.nextInt() & Integer.MIN_VALUE));
            for (int count = random.nextInt(1 << random.nextInt(14)); count > 0; count--) {
                addHandle(drawHash(hashCount));
            }
            index.startGroup(group);
            index.startRequest(group, 0);
            if (random.nextInt(5) == 0) {
                index.removeHandle(hash, earlierHandle);
                removedHandles.set(earlierHandle);
            }
            for (int handle : new int[] {earlierHandle, laterHandle}) {
                assertLookup(hash, handle);
                assertLookup(hash ^ Integer.MIN_VALUE, handle);
            }
        }
    }

    private void assertLookup(int hash, int handle) {
        boolean isPresent = hashesByHandle.get(handle) == hash && !removedHandles.get(handle);
        assertThat(index.findHandle(hash, candidate -> candidate == handle)).isEqualTo(isPresent ? handle : 0);
    }

    private RequestGroup resolveHash(int hash) {
        RequestGroup group = stages.getDecoder().startGroup(new byte[0]);
        group.addRequest(0, 0, 0, hash + 1, hash);
        stages.getDecoder().publishGroup(group, 0);
        return stages.takeGroup(() -> false);
    }

    private int drawHash(int hashCount) {
        return random.nextInt(hashCount) | (random.nextInt() & Integer.MIN_VALUE);
    }

    private int addHandle(int hash) {
        hashesByHandle.add(hash);
        index.addHandle(hash, hashesByHandle.size() - 1);
        return hashesByHandle.size() - 1;
    }
}
