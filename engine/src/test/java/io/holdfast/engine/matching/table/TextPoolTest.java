package io.holdfast.engine.matching.table;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.MemoryCapture;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextPoolTest {
    private static final String REGION_NAME = "texts";

    /** A text of three words, with its header, starts at every word offset of a page, including the last. */
    @Test
    void capturesTextsThatAreFreedDuringTheCapture() {
        Text text = new Text();
        text.decodeField(
                Arrays.copyOf("\u000bORDER-00001".getBytes(US_ASCII), 1 + Text.MAX_LENGTH), 0, Text.MAX_LENGTH);
        StateMemory memory = StateMemory.onHeap(PagedRegion.PAGE_SIZE);
        TextPool pool = new TextPool(memory, REGION_NAME);
        int[] handles = IntStream.range(0, PagedRegion.PAGE_SIZE / Long.BYTES)
                .map(_ -> pool.addText(1, text, 1))
                .toArray();
        StateMemory image = StateMemory.onHeap(PagedRegion.PAGE_SIZE);
        MemoryCapture capture = memory.startCapture((_, address, buffer, offset) ->
                image.getRegion(REGION_NAME).putBytes(address, buffer, offset, PagedRegion.PAGE_SIZE));

        Arrays.stream(handles).forEach(pool::freeText);
        while (!capture.isComplete()) {
            capture.scanPage();
        }

        TextPool restoredPool = new TextPool(image, REGION_NAME);
        assertThat(Arrays.stream(handles)).allMatch(handle -> restoredPool.holdsText(handle, 1, text));
    }
}
