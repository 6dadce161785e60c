package io.holdfast.loadgen.history;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UTFDataFormatException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** The file format of a {@link Recording}: magic, version, run data, sessions with their raw events, CRC-32C. */
public final class RecordingFile {
    private static final int MAGIC = 0x48464C52; // "HFLR"
    private static final int BUFFER_LENGTH = 1 << 20;

    private RecordingFile() {}

    public static void writeRecording(Recording recording, Path path) throws IOException {
        CRC32C checksum = new CRC32C();
        try (DataOutputStream output = new DataOutputStream(new CheckedOutputStream(
                new BufferedOutputStream(Files.newOutputStream(path), BUFFER_LENGTH), checksum))) {
            output.writeInt(MAGIC);
            output.writeInt(recording.formatVersion());
            output.writeInt(recording.venueSessionCount());
            writeTimes(recording.times(), output);
            writeStatistics(recording.generator(), output);
            output.writeInt(recording.faults().size());
            for (Fault fault : recording.faults()) {
                output.writeUTF(fault.name());
                output.writeLong(fault.timeNs());
                output.writeLong(fault.gatewayOutageNs());
            }
            output.writeInt(recording.sessions().size());
            for (SessionHistory session : recording.sessions()) {
                writeProfile(session.getProfile(), output);
                session.writeEvents(output);
            }
            output.writeInt((int) checksum.getValue());
        }
    }

    /** Reads {@code path} into {@code pool}. The message of an exception names the file and the cause. */
    public static Recording readRecording(Path path, ChunkPool pool) throws IOException {
        CRC32C checksum = new CRC32C();
        try (DataInputStream input = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_LENGTH), checksum))) {
            if (input.readInt() != MAGIC) {
                throw new IOException(path + ": not a load recording");
            }
            int version = input.readInt();
            if (version < 1 || version > Recording.FORMAT_VERSION) {
                throw new IOException(
                        path + ": format version " + version + ", expected 1 to " + Recording.FORMAT_VERSION);
            }
            Recording recording = readContent(input, pool, version);
            if ((int) checksum.getValue() != input.readInt()) {
                throw new IOException(path + ": checksum mismatch");
            }
            return recording;
        } catch (EOFException | UTFDataFormatException e) {
            throw new IOException(path + ": truncated or corrupt", e);
        }
    }

    private static Recording readContent(DataInput input, ChunkPool pool, int version) throws IOException {
        int venueSessionCount = input.readInt();
        RunTimes times = new RunTimes(input.readLong(), input.readLong(), input.readLong(), input.readLong());
        GeneratorStatistics generator = new GeneratorStatistics(
                input.readDouble(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                version >= 4 ? input.readLong() : 0);
        List<Fault> faults = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            faults.add(new Fault(input.readUTF(), input.readLong(), input.readLong()));
        }
        List<SessionHistory> sessions = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            SessionHistory session = new SessionHistory(readProfile(input, version), pool, 0);
            session.readEvents(input);
            sessions.add(session);
        }
        return new Recording(venueSessionCount, times, generator, faults, sessions, version);
    }

    private static void writeTimes(RunTimes times, DataOutput output) throws IOException {
        output.writeLong(times.epochOffsetNs());
        output.writeLong(times.timedStartNs());
        output.writeLong(times.timedEndNs());
        output.writeLong(times.auditStartNs());
    }

    private static void writeStatistics(GeneratorStatistics generator, DataOutput output) throws IOException {
        output.writeDouble(generator.targetRate());
        output.writeLong(generator.skippedCount());
        output.writeLong(generator.lagP99Ns());
        output.writeLong(generator.lagMaxNs());
        output.writeLong(generator.stallCount());
        output.writeLong(generator.clockStepNs());
    }

    private static void writeProfile(SessionProfile profile, DataOutput output) throws IOException {
        output.writeUTF(profile.name());
        output.writeUTF(profile.firm());
        output.writeBoolean(profile.dropCopy());
        output.writeBoolean(profile.cancelOnDisconnect());
        output.writeBoolean(profile.selfTradePrevention());
        output.writeBoolean(profile.delaysItself());
        output.writeBoolean(profile.hasCancelRateLimit());
        output.writeBoolean(profile.venueWide());
        output.writeBoolean(profile.readsSlowly());
    }

    private static SessionProfile readProfile(DataInput input, int version) throws IOException {
        String name = input.readUTF();
        String firm = input.readUTF();
        boolean dropCopy = input.readBoolean();
        boolean cancelOnDisconnect = input.readBoolean();
        boolean selfTradePrevention = input.readBoolean();
        boolean delaysItself = input.readBoolean();
        return new SessionProfile(
                name,
                firm,
                dropCopy,
                cancelOnDisconnect,
                selfTradePrevention,
                delaysItself,
                version < 3 || input.readBoolean(),
                version >= 3 && input.readBoolean(),
                version < 4 ? delaysItself : input.readBoolean());
    }
}
