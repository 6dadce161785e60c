package io.holdfast.engine.matching.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

/** Compares the containers of texts with JDK maps, across their growths and with values of every length. */
class ContainerModelTest {
    private final Random random = new Random(1);
    private final StateMemory memory = StateMemory.onHeap(4096);

    @Test
    void textMapAgreesWithHashMap() {
        TextMap map = new TextMap();
        Map<String, Integer> expected = new HashMap<>();
        for (int id = 1; id <= 700; id++) {
            String key = generateValue(Text.MAX_LENGTH);
            assertThat(map.getId(map.findSlot(toText(key)))).isEqualTo(expected.getOrDefault(key, 0));
            map.putText(toText(key), id, 2L * id, -id);
            expected.put(key, id);
            expected.forEach((storedKey, storedId) -> {
                int slot = map.findSlot(toText(storedKey));
                assertThat(new long[] {map.getId(slot), map.getValue(slot, 0), map.getValue(slot, 1)})
                        .isEqualTo(new long[] {storedId, 2L * storedId, -storedId});
            });
        }
    }

    @Test
    void textPoolAgreesWithTreeMap() {
        TextPool pool = new TextPool(memory, "texts");
        comparePool(
                Text.MAX_LENGTH,
                value -> pool.addText(1, toText(value), 1),
                handle -> {
                    byte[] field = new byte[1 + Text.MAX_LENGTH];
                    int end = pool.loadText(handle, new Text()).encodeField(field, 0);
                    return new String(field, 1, end - 1, ISO_8859_1);
                },
                pool::freeText);
    }

    @Test
    void attributePoolAgreesWithTreeMap() {
        AttributePool pool = new AttributePool(memory, "attributes");
        Attributes attributes = new Attributes();
        comparePool(
                Messages.MAX_ATTRIBUTES_LENGTH,
                value -> {
                    String field = "" + (char) (value.length() & 0xFF) + (char) (value.length() >> Byte.SIZE) + value;
                    assertThat(attributes.decodeField(field.getBytes(ISO_8859_1), 0))
                            .isTrue();
                    return pool.addAttributes(attributes);
                },
                handle -> new String(
                        pool.loadAttributes(handle, attributes).field,
                        Attributes.LENGTH_SIZE,
                        attributes.length,
                        ISO_8859_1),
                pool::freeAttributes);
    }

    /** The pool grows and shrinks in turns. */
    private void comparePool(
            int maxLength, ToIntFunction<String> addValue, IntFunction<String> loadValue, IntConsumer freeValue) {
        TreeMap<Integer, String> expected = new TreeMap<>();
        for (int step = 1; step <= 30_000; step++) {
            if (expected.isEmpty() || random.nextInt(10) < (step / 5000 % 2 == 0 ? 8 : 3)) {
                String value = generateValue(maxLength);
                assertThat(expected.put(addValue.applyAsInt(value), value)).isNull();
            } else {
                int handle = expected.ceilingKey(random.nextInt(expected.lastKey() + 1));
                assertThat(loadValue.apply(handle)).isEqualTo(expected.remove(handle));
                freeValue.accept(handle);
            }
        }
        expected.forEach((handle, value) -> assertThat(loadValue.apply(handle)).isEqualTo(value));
    }

    /** Values of one length differ in at most two bytes. */
    private String generateValue(int maxLength) {
        char[] value = new char[1 + random.nextInt(maxLength)];
        Arrays.fill(value, 'A');
        value[random.nextInt(value.length)] = random.nextBoolean() ? 'B' : (char) 0xFF;
        return new String(value);
    }

    private static Text toText(String value) {
        Text text = new Text();
        text.decodeField(
                Arrays.copyOf(((char) value.length() + value).getBytes(ISO_8859_1), 1 + Text.MAX_LENGTH),
                0,
                Text.MAX_LENGTH);
        return text;
    }
}
