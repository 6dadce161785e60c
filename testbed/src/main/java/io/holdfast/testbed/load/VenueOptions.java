package io.holdfast.testbed.load;

import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.platform.FileStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the venue and select its sessions. */
final class VenueOptions {
    private static final Pattern SHARD_FORMAT = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

    @Option(names = "--dir", paramLabel = "DIR", description = "The directory that holdfast init wrote.")
    private @Nullable Path directory;

    @Option(names = "--brokers", paramLabel = "FILE", description = "Default: DIR/brokers.csv.")
    private @Nullable Path brokersFile;

    @Option(names = "--instruments", paramLabel = "FILE", description = "Default: DIR/instruments.csv.")
    private @Nullable Path instrumentsFile;

    @Option(
            names = "--policies",
            paramLabel = "FILE",
            description = "A sessions.csv, which tells the drop copies and policies. Default: DIR/sessions.csv.")
    private @Nullable Path sessionsFile;

    @Option(names = "--gateway", paramLabel = "NAME", split = ",", description = "Use only these gateways' sessions.")
    private List<String> gateways = new ArrayList<>();

    @Option(names = "--sessions", paramLabel = "N", description = "Use only the first N sessions.")
    private int maxSessionCount = Integer.MAX_VALUE;

    @Option(names = "--shard", paramLabel = "I/N", description = "Use part I, from 0, of N parts of the sessions.")
    private String shard = "0/1";

    VenueDescription readVenue() {
        Path policiesFile = sessionsFile;
        if (policiesFile == null && directory != null && FileStatus.isPresent(directory.resolve("sessions.csv"))) {
            policiesFile = directory.resolve("sessions.csv");
        }
        VenueDescription venue = VenueDescription.of(
                BrokersFile.readBrokers(resolveFile(brokersFile, "brokers")),
                InstrumentsFile.readInstruments(resolveFile(instrumentsFile, "instruments")),
                policiesFile == null ? List.of() : SessionsFile.readSessions(policiesFile));
        return selectShard(venue.selectBrokers(index -> gateways.isEmpty()
                        || gateways.contains(venue.brokers().get(index).gateway()))
                .selectBrokers(index -> index < maxSessionCount));
    }

    /** A shard is a contiguous range, because init deals the sessions to the gateways round-robin. */
    private VenueDescription selectShard(VenueDescription venue) {
        Matcher matcher = SHARD_FORMAT.matcher(shard);
        if (!matcher.matches() || Integer.parseInt(matcher.group(1)) >= Integer.parseInt(matcher.group(2))) {
            throw new IllegalArgumentException("--shard must be I/N with I below N, not '" + shard + "'");
        }
        int shardIndex = Integer.parseInt(matcher.group(1));
        long shardCount = Integer.parseInt(matcher.group(2));
        return venue.selectBrokers(index -> index * shardCount / venue.brokers().size() == shardIndex);
    }

    private Path resolveFile(@Nullable Path file, String name) {
        if (file != null) {
            return file;
        }
        if (directory == null) {
            throw new IllegalArgumentException("--dir or --" + name + " is required");
        }
        return directory.resolve(name + ".csv");
    }
}
