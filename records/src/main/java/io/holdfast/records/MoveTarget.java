package io.holdfast.records;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.FileDisk;
import io.holdfast.platform.FileStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The directory of an {@code archive move}, which is about to hold the only copy of some days. */
public record MoveTarget(Path directory) {
    /** Copies {@code files} and {@code catalog} durably. Throws first if the copies would be deleted or unreadable here. */
    public void storeDays(
            BiConsumer<ArchiveFile, Consumer<ArchiveBlock>> source, List<ArchiveFile> files, DayCatalog catalog) {
        requireOutsideDataDirectories(directory);
        try (FileDisk disk = new FileDisk(directory)) {
            List<ArchiveFile> presentFiles = DirectoryArchive.listFiles(directory);
            for (ArchiveFile present : presentFiles) {
                if (!catalog.hasDay(present.day())) {
                    throw new IllegalArgumentException("--to " + directory + " holds " + present.getName()
                            + ", a day of another cluster or from before a restore; name a new directory");
                }
            }
            DirectoryArchive.copyDays(
                    (file, consumer) -> {
                        BlockMerger merger =
                                new BlockMerger(directory.resolve(findName(presentFiles, file)), file.day(), consumer);
                        source.accept(file, merger::addBlock);
                        merger.finishDay();
                    },
                    files,
                    disk,
                    file -> findName(presentFiles, file),
                    _ -> {});
            catalog.writeFile(disk, DayCatalog.FILE_NAME);
            disk.syncDirectory("");
        }
    }

    /** Several procedures empty a data directory, and with it every copy below it. */
    public static void requireOutsideDataDirectories(Path directory) {
        if (FileStatus.isPresent(directory.resolve(ArchiveFile.OWNER_MARKER_NAME))
                || Stream.iterate(directory.toAbsolutePath().normalize(), Objects::nonNull, Path::getParent)
                        .anyMatch(ancestor -> FileStatus.isPresent(ancestor.resolve(DataDirectory.IDENTITY_FILE)))) {
            throw new IllegalArgumentException("--to " + directory + " lies in a node's data directory");
        }
    }

    /** An interrupted move may have left the day under the date of an earlier time zone. */
    private static String findName(List<ArchiveFile> presentFiles, ArchiveFile file) {
        return presentFiles.stream()
                .filter(present -> present.day().equals(file.day()))
                .findFirst()
                .orElse(file)
                .getName();
    }
}
