package io.holdfast.cli.records;

import io.holdfast.cli.CommandException;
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
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Archive files in a directory of this machine, which may be read-only. */
public final class DirectoryArchive implements Archive {
    private final Path directory;
    private final BlockFinder finder = new BlockFinder();

    public DirectoryArchive(Path directory) {
        this.directory = directory;
    }

    @Override
    public List<ArchiveFile> findDays(LocalDate date) {
        List<ArchiveFile> files = listFiles();
        Archive.requireDateInRange(date, files);
        for (int index = 1; index < files.size(); index++) {
            ArchiveFile previous = files.get(index - 1);
            ArchiveFile next = files.get(index);
            boolean isAroundDate =
                    !previous.date().isAfter(date) && !next.date().isBefore(date);
            if (isAroundDate && next.day().dayNumber() != previous.day().dayNumber() + 1) {
                throw new CommandException(directory + " lacks a day or repeats one: " + next.getName() + " follows "
                        + previous.getName());
            }
        }
        return files.stream().filter(file -> file.date().equals(date)).toList();
    }

    @Override
    public ArchiveBlock readBlock(ArchiveFile file, BlockAddress address) {
        Path path = directory.resolve(file.getName());
        try (FileChannel channel = FileChannel.open(path)) {
            return finder.findBlock((target, position) -> readBytes(channel, target, position), channel.size(), address)
                    .orElseThrow(
                            () -> new CommandException("block " + address.index() + " of " + path + " is damaged"));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path + ": " + e, e);
        }
    }

    /** Copies {@code files} to {@code disk}, fsyncs them and reads them back. {@code onTransferred} may limit the rate. */
    public static void copyDays(
            Archive source,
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
                source.readBlocks(
                        file, limitRate.andThen(block -> buffer.writeBytes(copy, copy.getSize(), block.getBytes())));
                copy.sync();
                if (!copyFinder.readAllBlocks(copy, file.day(), limitRate)) {
                    throw new CommandException("the copy " + temporaryPath + " failed its read-back");
                }
            }
            disk.renameFile(temporaryPath, toPath.apply(file));
        }
    }

    private List<ArchiveFile> listFiles() {
        if (!FileStatus.isDirectory(directory)) {
            throw new IllegalArgumentException("--archive " + directory + " is not a directory");
        }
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
