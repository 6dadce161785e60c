package io.holdfast.engine.session;

import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Gives dense, permanent IDs to names of 1 to 255 ISO-8859-1 characters. */
final class NameTable {
    /** Each name behind a one-byte length. A length of zero ends the table. */
    private final PagedRegion region;

    private final List<String> names = new ArrayList<>();
    private final Map<String, Integer> idsByName = new TreeMap<>();
    private long endAddress;

    NameTable(StateMemory memory, String regionName) {
        this.region = memory.getRegion(regionName);
        while (region.getByte(endAddress) != 0) {
            byte[] bytes = new byte[Byte.toUnsignedInt(region.getByte(endAddress))];
            region.getBytes(endAddress + 1, new UnsafeBuffer(bytes), 0, bytes.length);
            indexName(new String(bytes, StandardCharsets.ISO_8859_1));
        }
    }

    int getNameCount() {
        return names.size();
    }

    String getName(int id) {
        return names.get(id);
    }

    int findId(String name) {
        return idsByName.getOrDefault(name, SessionDirectory.NOT_FOUND);
    }

    int findOrAddId(String name) {
        if (!idsByName.containsKey(name)) {
            byte[] bytes = name.getBytes(StandardCharsets.ISO_8859_1);
            region.putByte(endAddress, (byte) bytes.length);
            region.putBytes(endAddress + 1, new UnsafeBuffer(bytes), 0, bytes.length);
            indexName(name);
        }
        return findId(name);
    }

    private void indexName(String name) {
        idsByName.put(name, names.size());
        names.add(name);
        endAddress += 1 + name.length();
    }
}
