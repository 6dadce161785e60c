package io.holdfast.engine.matching.stage;

import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.engine.pipeline.SharedCounter;
import java.util.Arrays;

/** The groups between the stages. Each stage writes one count: {@code matchedCount <= resolvedCount <= decodedCount}. */
final class RequestGroupRing {
    final SharedCounter decodedCount = new SharedCounter();
    final SharedCounter resolvedCount = new SharedCounter();
    final SharedCounter matchedCount = new SharedCounter();

    private final RequestGroup[] groups;

    RequestGroupRing(PipelineConfig config) {
        groups = new RequestGroup[config.groupCount()];
        Arrays.setAll(groups, _ -> new RequestGroup(config.groupSize()));
    }

    RequestGroup getGroup(long sequence) {
        return groups[(int) sequence & (groups.length - 1)];
    }

    boolean hasFreeGroup() {
        return decodedCount.getValue() - matchedCount.getValue() < groups.length;
    }
}
