package io.holdfast.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.snapshot.StateLayout;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.platform.DiskFile;
import io.holdfast.protocol.ClusterVersion;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the code with state-layouts.txt, whose first paragraph says what to do when this fails. */
class StateLayoutTest {
    /** The constants of one class, under the layout versions of the regions that it lays out. */
    private record Layout(String className, Map<String, Long> regionVersions, Map<String, Long> constants) {
        boolean isCurrent() {
            return regionVersions.entrySet().stream()
                    .allMatch(region -> StateLayout.CURRENT.getLayoutVersion(region.getKey()) == region.getValue());
        }
    }

    private final List<String> regionNames = listRegionNames();

    @Test
    void recordsEveryRegionAtItsCurrentVersion() throws IOException {
        assertThat(regionNames).allMatch(StateLayout.CURRENT::isListed);
        assertThat(readCurrentLayouts().stream()
                        .flatMap(layout -> layout.regionVersions.keySet().stream())
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(regionNames);
    }

    @Test
    void movesNoFieldWithoutNewLayoutVersion() throws IOException, ReflectiveOperationException {
        for (Layout layout : readCurrentLayouts()) {
            for (Map.Entry<String, Long> constant : layout.constants.entrySet()) {
                Field field =
                        Class.forName("io.holdfast.engine." + layout.className).getDeclaredField(constant.getKey());
                field.setAccessible(true);
                assertThat(field.getLong(null))
                        .as("%s in %s", field, layout.regionVersions)
                        .isEqualTo(constant.getValue());
            }
        }
    }

    @Test
    void requiresEachRegionFromItsClusterVersionOn() {
        assertThat(StateLayout.CURRENT.findMismatch(listLayoutsWithout("retention"), ClusterVersion.V1, regionNames))
                .isEmpty();
        assertThat(StateLayout.CURRENT.findMismatch(listLayoutsWithout("retention"), ClusterVersion.V2, regionNames))
                .contains("lacks the region retention of cluster version 2");
        assertThat(StateLayout.CURRENT.findMismatch(listLayoutsWithout("sessions"), ClusterVersion.V1, regionNames))
                .contains("lacks the region sessions of cluster version 1");
    }

    private Map<String, Integer> listLayoutsWithout(String missingName) {
        return regionNames.stream()
                .filter(name -> !name.equals(missingName))
                .collect(Collectors.toMap(name -> name, StateLayout.CURRENT::getLayoutVersion));
    }

    private static List<String> listRegionNames() {
        ChunkAllocator allocator = ChunkAllocator.onHeap(DiskFile.BLOCK_SIZE);
        StateMemory memory = new StateMemory(allocator);
        ReportStore store = new ReportStore(
                memory,
                allocator,
                new EngineFixture(1).node.getDisk(),
                _ -> {},
                EngineConfig.forSimulation().store());
        StoredHistory history = new StoredHistory(store, _ -> _ -> {}, () -> null, _ -> {});
        return new EngineState(memory, store, history, new EngineListener() {}, EngineConfig.forSimulation())
                .memory.getRegionNames();
    }

    private static List<Layout> readCurrentLayouts() throws IOException {
        try (InputStream input = StateLayoutTest.class.getResourceAsStream("/state-layouts.txt")) {
            return Arrays.stream(new String(input.readAllBytes(), UTF_8).split("\n\n"))
                    .skip(1)
                    .map(paragraph -> paragraph.split("regions:|constants:"))
                    .map(parts -> new Layout(parts[0].strip(), parseValues(parts[1]), parseValues(parts[2])))
                    .filter(Layout::isCurrent)
                    .toList();
        }
    }

    private static Map<String, Long> parseValues(String text) {
        return Arrays.stream(text.strip().split("\\s+"))
                .filter(item -> !item.equals("none"))
                .map(item -> item.split("="))
                .collect(Collectors.toMap(pair -> pair[0], pair -> Long.parseLong(pair[1])));
    }
}
