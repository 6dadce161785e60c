package io.holdfast.simulation;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Measures the memory that a node retains, without the simulator's own. */
final class HeapSize {
    private static final int REFERENCE_BYTES = 8;

    private HeapSize() {}

    /** Returns the size of all arrays, buffers and collections that are reachable from {@code root}. */
    static long measureArrayBytes(Object root) {
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> pending = new ArrayDeque<>(List.of(root));
        long totalBytes = 0;
        while (!pending.isEmpty()) {
            Object object = pending.remove();
            List<?> references = listReferences(object);
            totalBytes += (long) references.size() * REFERENCE_BYTES + getPrimitiveBytes(object);
            references.stream()
                    .filter(reference -> reference != null && visited.add(reference))
                    .forEach(pending::add);
        }
        return totalBytes;
    }

    private static long getPrimitiveBytes(Object object) {
        return switch (object) {
            case byte[] bytes -> bytes.length;
            case ByteBuffer buffer -> buffer.capacity();
            default ->
                object.getClass().isArray() && !(object instanceof Object[])
                        ? (long) Array.getLength(object) * Long.BYTES
                        : 0;
        };
    }

    /** The JDK's classes are closed to reflection, so its collections are read through their interfaces. */
    private static List<?> listReferences(Object object) {
        String packageName = object.getClass().getPackageName();
        if (object instanceof Object[] array) {
            return Arrays.asList(array);
        }
        if (packageName.startsWith("org.agrona")
                || (packageName.startsWith("io.holdfast") && !packageName.endsWith("simulation"))) {
            return listFieldValues(object);
        }
        return switch (object) {
            case Collection<?> collection -> new ArrayList<>(collection);
            case Map<?, ?> map -> new ArrayList<>(map.values());
            default -> List.of();
        };
    }

    private static List<Object> listFieldValues(Object object) {
        List<Object> values = new ArrayList<>();
        for (Class<?> type = object.getClass(); !type.getModule().isNamed(); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
                    field.setAccessible(true);
                    values.add(readField(field, object));
                }
            }
        }
        return values;
    }

    private static Object readField(Field field, Object object) {
        try {
            return field.get(object);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read " + field, e);
        }
    }
}
