package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextFilesTest {
    @TempDir
    private Path directory;

    @Test
    void writesTargetOfSymbolicLink() throws IOException {
        Path target = Files.writeString(directory.resolve("target.csv"), "old");
        Path link = Files.createSymbolicLink(directory.resolve("link.csv"), target);

        TextFiles.writeText(link, "new", TextFiles.Access.OWNER);

        assertThat(link).isSymbolicLink();
        assertThat(target).hasContent("new");
    }

    @Test
    void keepsOwnerAndGroup() throws IOException {
        Path file = Files.writeString(directory.resolve("sessions.csv"), "old");
        assumeTrue(Files.getAttribute(file, "unix:uid").equals(0), "only root can change the owner of a file");
        Files.setAttribute(file, "unix:uid", 4321);
        Files.setAttribute(file, "unix:gid", 4322);

        TextFiles.writeText(file, "new", TextFiles.Access.OWNER);

        assertThat(Files.readAttributes(file, "unix:uid,gid"))
                .containsEntry("uid", 4321)
                .containsEntry("gid", 4322);
    }

    @Test
    void forcesDirectory() throws IOException {
        Path recordingFile = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            TextFiles.writeText(directory.resolve("sessions.csv"), "new", TextFiles.Access.OWNER);
            recording.stop();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .extracting(event -> event.getString("path"))
                .contains(directory.toString());
    }
}
