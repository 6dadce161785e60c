package io.holdfast.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.UnsupportedVersionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The closed days that a source knows of, whether or not it has their files. A date can have any number of closes, so only
 * the days around it prove that none of its own is absent.
 *
 * @param days in the order of their numbers
 * @param openDate the earliest date of a close after the last of {@code days}
 * @param losses those of the open day too, which no file has
 */
public record DayCatalog(
        List<ArchiveFile> days, LocalDate openDate, CloseTimes closeTimes, List<DataLosses.Loss> losses) {
    /** Beside the archive files that a command has copied. */
    public static final String FILE_NAME = "days.json";

    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    DayCatalog(List<ArchiveFile> days, LocalDate openDate, CloseTimes closeTimes) {
        this(days, openDate, closeTimes, List.of());
    }

    /** Returns an empty catalog if {@code directory} has none. */
    static DayCatalog readFile(Path directory) {
        Path path = directory.resolve(FILE_NAME);
        if (!FileStatus.isPresent(path)) {
            return new DayCatalog(List.of(), LocalDate.EPOCH, CloseTimes.UNKNOWN);
        }
        try {
            JsonNode fields = MAPPER.readTree(path.toFile());
            int version = fields.path("format_version").asInt();
            if (version != FORMAT_VERSION) {
                throw new UnsupportedVersionException("the file " + path, version, FORMAT_VERSION, FORMAT_VERSION);
            }
            List<ArchiveFile> days = new ArrayList<>();
            for (JsonNode name : fields.required("days")) {
                days.add(ArchiveFile.parseName(name.asText())
                        .orElseThrow(() -> new IOException(name + " names no archive file")));
            }
            Map<DayId, Long> closeTimesNs = new HashMap<>();
            for (ArchiveFile file : days) {
                JsonNode closeTimeNs = fields.path("close_times_ns").path(file.getName());
                if (closeTimeNs.isIntegralNumber()) {
                    closeTimesNs.put(file.day(), closeTimeNs.asLong());
                }
            }
            List<DataLosses.Loss> losses = new ArrayList<>();
            for (JsonNode loss : fields.path("data_losses")) {
                losses.add(new DataLosses.Loss(
                        loss.required("day_number").asInt(),
                        loss.required("start_time_ns").asLong(),
                        loss.required("end_time_ns").asLong(),
                        loss.required("first_epoch_day").asInt()));
            }
            return new DayCatalog(
                    days, LocalDate.parse(fields.path("open_date").asText()), new CloseTimes(closeTimesNs), losses);
        } catch (IOException | DateTimeParseException e) {
            throw new CommandException("cannot read " + path + ": " + e.getMessage());
        }
    }

    /** Replaces the file at {@code path} atomically. The caller syncs its directory. */
    public void writeFile(Disk disk, String path) {
        ObjectNode fields =
                MAPPER.createObjectNode().put("format_version", FORMAT_VERSION).put("open_date", openDate.toString());
        days.stream().map(ArchiveFile::getName).forEach(fields.putArray("days")::add);
        ObjectNode closeTimesByName = fields.putObject("close_times_ns");
        days.forEach(file ->
                closeTimesByName.put(file.getName(), closeTimes.timesNsByDay().get(file.day())));
        ArrayNode lossNodes = fields.putArray("data_losses");
        losses.forEach(loss -> lossNodes
                .addObject()
                .put("day_number", loss.dayNumber())
                .put("start_time_ns", loss.startTimeNs())
                .put("end_time_ns", loss.endTimeNs())
                .put("first_epoch_day", loss.firstEpochDay()));
        try (DiskFile file = disk.openFile(path + ".tmp")) {
            file.truncate(0);
            file.write(ByteBuffer.wrap(fields.toPrettyString().getBytes(UTF_8)), 0);
            file.sync();
        }
        disk.renameFile(path + ".tmp", path);
    }

    /** Returns this catalog with {@code files} in place of the days that have their numbers. */
    DayCatalog withFiles(List<ArchiveFile> files) {
        Set<Integer> dayNumbers =
                files.stream().map(file -> file.day().dayNumber()).collect(Collectors.toSet());
        return new DayCatalog(
                Stream.concat(
                                files.stream(),
                                days.stream()
                                        .filter(file ->
                                                !dayNumbers.contains(file.day().dayNumber())))
                        .sorted(Comparator.comparing(ArchiveFile::day))
                        .toList(),
                openDate,
                closeTimes,
                losses);
    }

    DayCatalog withLosses(List<DataLosses.Loss> newLosses) {
        return new DayCatalog(days, openDate, closeTimes, newLosses);
    }

    /** Returns the number of the first day after {@code date}, which {@link #selectDays} has accepted. That day may be open. */
    int getNextDayNumber(LocalDate date) {
        return days.stream()
                        .filter(file -> !file.date().isAfter(date))
                        .mapToInt(file -> file.day().dayNumber())
                        .max()
                        .orElseThrow()
                + 1;
    }

    Optional<ArchiveFile> findDay(int dayNumber) {
        return days.stream().filter(file -> file.day().dayNumber() == dayNumber).findFirst();
    }

    boolean hasDay(DayId day) {
        return days.stream().anyMatch(file -> file.day().equals(day));
    }

    /** Returns the days of {@code date}. Throws if it lies outside the catalog, or beside a gap in the day numbers. */
    List<ArchiveFile> selectDays(LocalDate date) {
        NavigableSet<LocalDate> dates = new TreeSet<>();
        days.forEach(file -> dates.add(file.date()));
        if (dates.floor(date) == null || dates.ceiling(date) == null) {
            throw new CommandException(
                    CommandException.REFUSED,
                    "there is no closed day on " + date + "; the archive "
                            + (dates.isEmpty() ? "is empty" : "reaches from " + dates.first() + " to " + dates.last())
                            + ". Without --date, 'export trades' and 'audit' read the open day");
        }
        for (int index = 1; index < days.size(); index++) {
            ArchiveFile previous = days.get(index - 1);
            ArchiveFile next = days.get(index);
            boolean isAroundDate =
                    !previous.date().isAfter(date) && !next.date().isBefore(date);
            if (isAroundDate && next.day().dayNumber() != previous.day().dayNumber() + 1) {
                throw new CommandException(
                        "the archive lacks a day or repeats one: " + next.getName() + " follows " + previous.getName());
            }
        }
        return days.stream().filter(file -> file.date().equals(date)).toList();
    }

    /** Tells whether {@code date}, which {@link #selectDays} has accepted, can have no other day than those. */
    boolean coversDate(LocalDate date) {
        return (days.getFirst().day().dayNumber() == 0 || days.getFirst().date().isBefore(date))
                && (openDate.isAfter(date) || days.getLast().date().isAfter(date));
    }
}
