package io.holdfast.testbed;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FirmDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.config.file.CalendarFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.FirmsFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.protocol.Messages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;

/** Turns on each of the venue's controls, with limits that the load never reaches. */
final class ControlFiles {
    private static final PriceBand BAND = new PriceBand(1000, 100 * Messages.PRICE_SCALE, 2000, 120);
    private static final long MAX_NOTIONAL = 1_000_000_000_000L;

    private ControlFiles() {}

    /** Returns tables for cluster.toml. It is noon in their time zone, so that no run meets the close of the day. */
    static String createSettings() {
        ZoneOffset zone = ZoneOffset.ofHours(
                LocalTime.NOON.getHour() - LocalTime.now(ZoneOffset.UTC).getHour());
        return "\n[trading_day]\nclose_time = \"00:00\"\ntime_zone = \"" + zone + "\"\n";
    }

    static void writeFiles(ClusterFile file) {
        ClusterConfig config = file.readDefinitions();
        SessionsFile.writeSessions(
                file.sessionsPath(),
                config.sessions().stream()
                        .map(session -> SessionsFile.replaceColumn(session, "status_messages", "true"))
                        .toList());
        InstrumentsFile.writeInstruments(
                file.instrumentsPath(),
                config.instruments().stream()
                        .map(instrument -> instrument.withBand(BAND))
                        .toList());
        FirmsFile.writeFirms(
                file.path().resolveSibling(FirmsFile.FILE_NAME),
                config.sessions().stream()
                        .map(session -> new FirmDefinition(session.firm(), MAX_NOTIONAL, MAX_NOTIONAL))
                        .distinct()
                        .toList());
        Path calendarPath = file.path().resolveSibling(CalendarFile.FILE_NAME);
        try {
            Files.writeString(calendarPath, "days,hours\nMon-Sun,00:30-23:30\n");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + calendarPath + ": " + e, e);
        }
    }
}
