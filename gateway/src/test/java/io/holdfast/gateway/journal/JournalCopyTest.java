package io.holdfast.gateway.journal;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.holdfast.platform.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A journal on a real file system tells a copy of itself from the original. */
class JournalCopyTest {
    private static final long MARK = 7;

    private final Path directory;
    private final Path journalPath;
    private final FileDisk disk;

    JournalCopyTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        journalPath = Files.createFile(directory.resolve(JournalFile.PATH));
        disk = new FileDisk(directory);
    }

    @BeforeEach
    void writeMark() throws IOException {
        Files.setLastModifiedTime(journalPath, FileTime.fromMillis(1000));
        new JournalFile(disk).writeHeader(MARK, JournalFile.FIRST_CHUNK_OFFSET);
        Files.setLastModifiedTime(journalPath, FileTime.fromMillis(2000));
    }

    @Test
    void keepsTheMarkOfTheOriginal() {
        assertThat(JournalRecovery.recoverContent(disk).mark()).isEqualTo(MARK);
    }

    @Test
    void keepsTheMarkOfTheFileThatReplacesADamagedOne() throws IOException {
        JournalFile file = new JournalFile(disk);
        file.writeHeader(MARK, JournalFile.FIRST_CHUNK_OFFSET);
        long creationTimeNs = disk.getCreationTimeNs(JournalFile.PATH);

        file.setFileAside();
        Files.setLastModifiedTime(Files.createFile(journalPath), FileTime.fromMillis(1000));
        copyUntilCreationTimeDiffers(creationTimeNs);
        file.writeHeader(MARK + 1, JournalFile.FIRST_CHUNK_OFFSET);
        Files.setLastModifiedTime(journalPath, FileTime.fromMillis(2000));

        assertThat(JournalRecovery.recoverContent(disk).mark()).isEqualTo(MARK + 1);
    }

    @Test
    void reportsNoMarkForACopy() throws IOException {
        copyUntilCreationTimeDiffers(disk.getCreationTimeNs(JournalFile.PATH));

        assertThat(JournalRecovery.recoverContent(disk).mark()).isZero();
    }

    private void copyUntilCreationTimeDiffers(long creationTimeNs) throws IOException {
        assumeTrue(creationTimeNs != 0, "the file system has no creation times");
        // Two files that are created within one tick of the kernel's clock have the same creation time.
        while (disk.getCreationTimeNs(JournalFile.PATH) == creationTimeNs) {
            Path copyPath = Files.copy(journalPath, directory.resolve("copy"), COPY_ATTRIBUTES);
            Files.move(copyPath, journalPath, REPLACE_EXISTING);
        }
    }
}
