package io.holdfast.loadgen.options;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.loadgen.history.Event;
import io.holdfast.protocol.sbe.FixVersion;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The venue under load, and the sessions to use.
 *
 * @param definitions tell which sessions are drop copies or have a policy; a session without one has none
 * @param sessionCount the size of the whole venue, of which {@code brokers} may be a part
 */
public record VenueDescription(
        List<BrokerEntry> brokers,
        List<InstrumentDefinition> instruments,
        List<SessionDefinition> definitions,
        int sessionCount) {
    public VenueDescription {
        Ranges.checkRange("the number of selected sessions", brokers.size(), 1, sessionCount);
        Ranges.checkRange("the number of instruments", instruments.size(), 1, Event.MAX_SYMBOL_COUNT);
    }

    /** Selects every enabled session but those of FIX 4.2, whose status answers name no request. */
    public static VenueDescription of(
            List<BrokerEntry> brokers, List<InstrumentDefinition> instruments, List<SessionDefinition> definitions) {
        Set<String> unusable = definitions.stream()
                .filter(definition -> !definition.enabled() || definition.fixVersion() == FixVersion.FIX_4_2)
                .map(SessionDefinition::senderCompId)
                .collect(Collectors.toSet());
        return new VenueDescription(brokers, instruments, definitions, brokers.size())
                .selectBrokers(index -> !unusable.contains(brokers.get(index).senderCompId()));
    }

    /** Reads the CSV files that {@code holdfast init} writes into {@code directory}. */
    public static VenueDescription readDirectory(Path directory) {
        return of(
                BrokersFile.readBrokers(directory.resolve("brokers.csv")),
                InstrumentsFile.readInstruments(directory.resolve("instruments.csv")),
                SessionsFile.readSessions(directory.resolve("sessions.csv")));
    }

    /** Keeps the brokers whose index in {@link #brokers} passes {@code filter}. */
    public VenueDescription selectBrokers(IntPredicate filter) {
        List<BrokerEntry> selected = IntStream.range(0, brokers.size())
                .filter(filter)
                .mapToObj(brokers::get)
                .toList();
        return new VenueDescription(selected, instruments, definitions, sessionCount);
    }
}
