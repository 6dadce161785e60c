package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.BlockFinder;
import io.holdfast.platform.AlignedBuffer;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Archive files in a directory of this machine, which may be read-only. */
public final class DirectoryArchive implements Archive {
    private final Path directory;
    private final List<ArchiveFile> files;
    private final DayCatalog storedCatalog;
    private final DayCatalog catalog;
    private final BlockFinder finder = new BlockFinder();
    private final Supplier<DayCatalog> clusterCatalog;
    private @Nullable DayCatalog fetchedCatalog;

    /** {@code clusterCatalog} is called only for a date whose completeness the directory cannot prove. */
    DirectoryArchive(Path directory, Supplier<DayCatalog> clusterCatalog) {
        this.directory = directory;
        this.clusterCatalog = clusterCatalog;
        if (!FileStatus.isDirectory(directory)) {
            throw new IllegalArgumentException("--archive " + directory + " is not a directory");
        }
        files = listFiles(directory);
        storedCatalog = DayCatalog.readFile(directory);
        catalog = storedCatalog.withFiles(files);
    }

    @Override
    public List<ArchiveFile> findDays(LocalDate date) {
        return selectFiles(catalog, date);
    }

    @Override
    public List<ArchiveFile> listFilesAfter(int dayNumber) {
        return files.stream().filter(file -> file.day().dayNumber() > dayNumber).toList();
    }

    @Override
    public DayCatalog getCatalog() {
        return catalog;
    }

    @Override
    public void requireWholeDate(LocalDate date) {
        if (catalog.coversDate(date)) {
            return;
        }
        DayCatalog current = fetchClusterCatalog(date);
        if (!findDays(date).stream().map(ArchiveFile::day).allMatch(current::hasDay)) {
            throw createProofFailure(date, "it has another history");
        }
        selectFiles(current.withFiles(files), date);
        if (!current.coversDate(date)) {
            throw createProofFailure(date, "it has no leader");
        }
    }

    /** Takes them from the source that proves that {@code date} has ended: the cluster, a later file, or the stored catalog. */
    @Override
    public List<DataLosses.Loss> listLaterLosses(LocalDate date) {
        if (!catalog.coversDate(date)) {
            return fetchClusterCatalog(date).losses();
        }
        SessionIdentities sessions = new SessionIdentities();
        sessions.getDataLosses().addLosses(catalog.losses());
        listFilesAfter(catalog.getNextDayNumber(date) - 1).stream()
                .findFirst()
                .filter(file -> !storedCatalog.hasDay(file.day()))
                .ifPresent(file -> readSessions(file, sessions));
        return sessions.getDataLosses().listLosses();
    }

    private DayCatalog fetchClusterCatalog(LocalDate date) {
        if (fetchedCatalog == null) {
            try {
                fetchedCatalog = clusterCatalog.get();
            } catch (RuntimeException e) {
                throw createProofFailure(date, String.valueOf(e.getMessage()));
            }
        }
        return fetchedCatalog;
    }

    @Override
    public ArchiveBlock readBlock(ArchiveFile file, BlockAddress address) {
        Path path = directory.resolve(file.getName());
        return findBlock(finder, path, address)
                .orElseThrow(() -> new CommandException("block " + address.index() + " of " + path + " is damaged"));
    }

    static Optional<ArchiveBlock> findBlock(BlockFinder finder, Path path, BlockAddress address) {
        try (FileChannel channel = FileChannel.open(path)) {
            return finder.findBlock(
                    (target, position) -> readBytes(channel, target, position), channel.size(), address);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path + ": " + e, e);
        }
    }

    /** Copies {@code files} to {@code disk}, fsyncs them and reads them back. {@code onTransferred} may limit the rate. */
    public static void copyDays(
            BiConsumer<ArchiveFile, Consumer<ArchiveBlock>> source,
            List<ArchiveFile> files,
            Disk disk,
            Function<ArchiveFile, String> toPath,
            LongConsumer onTransferred) {
        AlignedBuffer buffer = new AlignedBuffer();
        BlockFinder copyFinder = new BlockFinder();
        Consumer<ArchiveBlock> limitRate = block -> onTransferred.accept(block.getPaddedLength());
        for (ArchiveFile file : files) {
            String temporaryPath = toPath.apply(file) + ".tmp";
            try (DiskFile copy = disk.openDirectFile(temporaryPath)) {
                copy.truncate(0);
                List<BlockAddress> addresses = new ArrayList<>();
                source.accept(file, limitRate.andThen(block -> {
                    // A reader counts BLOCK_SIZE for each lost block, and stops at the size of the file.
                    long lostBlockCount = block.getIndex()
                            - (addresses.isEmpty() ? 0L : addresses.getLast().index() + 1L);
                    long offset = copy.getSize() + lostBlockCount * DiskFile.BLOCK_SIZE;
                    addresses.add(new BlockAddress(file.day(), block.getIndex(), offset));
                    buffer.writeBytes(copy, offset, block.getBytes());
                }));
                copy.sync();
                for (BlockAddress address : addresses) {
                    limitRate.accept(copyFinder
                            .findBlock(copy::read, copy.getSize(), address)
                            .orElseThrow(
                                    () -> new CommandException("the copy " + temporaryPath + " failed its read-back")));
                }
            }
            disk.renameFile(temporaryPath, toPath.apply(file));
        }
    }

    private List<ArchiveFile> selectFiles(DayCatalog source, LocalDate date) {
        List<ArchiveFile> days = source.selectDays(date);
        for (ArchiveFile day : days) {
            if (!files.contains(day)) {
                throw new CommandException(
                        CommandException.REFUSED,
                        directory + " lacks day " + day.day().dayNumber() + ", which closed on " + date);
            }
        }
        return days;
    }

    private CommandException createProofFailure(LocalDate date, String cause) {
        return new CommandException(
                CommandException.UNAVAILABLE,
                "the output may be incomplete: " + date + " may have a close that " + directory
                        + " lacks, and the cluster cannot rule that out: " + cause);
    }

    static List<ArchiveFile> listFiles(Path directory) {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.flatMap(
                            path -> ArchiveFile.parseName(path.getFileName().toString()).stream())
                    .sorted(Comparator.comparing(ArchiveFile::day))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory + ": " + e, e);
        }
    }

    private static int readBytes(FileChannel channel, ByteBuffer target, long position) {
        try {
            return channel.read(target, position);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
