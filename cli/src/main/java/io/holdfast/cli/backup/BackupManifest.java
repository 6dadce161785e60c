package io.holdfast.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.UnsupportedVersionException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What a backup holds: the state after one log entry, and the days that were sealed by then. */
record BackupManifest(
        int formatVersion,
        String clusterId,
        long logIndex,
        long term,
        long timestampNs,
        List<FileExtent> extents,
        List<String> archivePaths) {
    static final String FILE_NAME = "backup.json";

    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    static BackupManifest ofSnapshot(String clusterId, Snapshot snapshot, List<String> archivePaths) {
        return new BackupManifest(
                FORMAT_VERSION,
                clusterId,
                snapshot.index(),
                snapshot.term(),
                snapshot.timestampNs(),
                snapshot.extents(),
                archivePaths);
    }

    static BackupManifest readFile(Path path) throws IOException {
        JsonNode fields = MAPPER.readTree(path.toFile());
        int version = fields.path("format_version").asInt();
        if (version != FORMAT_VERSION) {
            throw new UnsupportedVersionException("the file " + path, version, FORMAT_VERSION, FORMAT_VERSION);
        }
        return MAPPER.treeToValue(fields, BackupManifest.class);
    }

    byte[] encodeJson() throws IOException {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
    }

    List<String> listPaths() {
        return Stream.concat(extents.stream().map(FileExtent::path), archivePaths.stream())
                .toList();
    }

    Snapshot toSnapshot() {
        return new Snapshot(logIndex, term, timestampNs, extents);
    }
}
