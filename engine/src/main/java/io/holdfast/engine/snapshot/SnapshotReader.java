package io.holdfast.engine.snapshot;

import com.github.luben.zstd.util.Native;
import io.holdfast.engine.memory.PageSink;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.RegionLoader;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.snapshot.RegionMigration.PageConverter;
import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Loads a snapshot image into an empty state memory, and changes no file. {@link #readRegionNames} comes first, and the parts
 * may then run on different threads. Methods block, and throw as {@link ImageFile} does.
 */
public final class SnapshotReader {
    private final Disk disk;
    private final SnapshotConfig config;
    private final StateMemory memory;
    private final FileExtent image;
    private final List<PagedRegion> regions = new ArrayList<>();
    private final List<List<PageConverter>> upgradesByRegion = new ArrayList<>();
    private int writeId;

    public SnapshotReader(Disk disk, SnapshotConfig config, StateMemory memory, FileExtent image) {
        this.disk = disk;
        this.config = config;
        this.memory = memory;
        this.image = image;
    }

    /** Makes a host that cannot run the compression library fail at start-up, and not at its first snapshot. */
    public static void loadCompressionLibrary() {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new UncheckedIOException(new IOException(
                    "cannot load the Zstandard library; add -DZstdTempFolder=DIRECTORY to HOLDFAST_JAVA_OPTS, with a"
                            + " writable directory that is not mounted noexec: " + e.getMessage(),
                    e));
        }
    }

    /** Returns the layout version of each region by name. The names come first, in the order of their region indexes. */
    public Map<String, Integer> readRegionNames() throws IOException {
        Map<String, Integer> layoutVersions = new LinkedHashMap<>();
        try (Arena arena = Arena.ofConfined()) {
            GroupReader reader = new GroupReader(disk, config, image, arena);
            writeId = reader.getWriteId();
            reader.readGroup(0, (regionIndex, address, buffer, offset, length) -> {
                if (address < 0) {
                    String name = buffer.getStringWithoutLengthUtf8(offset, length);
                    layoutVersions.put(name, (int) -address);
                    regions.add(memory.getRegion(name));
                    upgradesByRegion.add(config.layout().listUpgrades(name, (int) -address));
                }
            });
        }
        return layoutVersions;
    }

    /**
     * Loads every {@code partCount}th group, from the end. The first groups hold scattered copy-on-write pages, so all threads
     * would otherwise wait for the same page faults.
     */
    public void readPart(int partIndex, int partCount) throws IOException {
        RegionLoader[] loaders = regions.stream().map(RegionLoader::new).toArray(RegionLoader[]::new);
        PageSink sink = new ConvertingPageSink(
                upgradesByRegion,
                (regionIndex, address, buffer, offset) -> loaders[regionIndex].putPage(address, buffer, offset));
        try (Arena arena = Arena.ofConfined()) {
            GroupReader reader = new GroupReader(disk, config, image, arena);
            if (reader.getWriteId() != writeId) {
                throw new IOException(image.path() + " holds blocks of two writes");
            }
            for (int groupIndex = reader.getGroupCount() - 1 - partIndex; groupIndex >= 0; groupIndex -= partCount) {
                reader.readGroup(groupIndex, (regionIndex, address, buffer, offset, _) -> {
                    if (address >= 0) {
                        sink.onPage(regionIndex, address, buffer, offset);
                    }
                });
            }
        }
    }
}
