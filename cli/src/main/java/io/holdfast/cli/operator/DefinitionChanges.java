package io.holdfast.cli.operator;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.SessionDefinition;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How sessions.csv and instruments.csv differ from what the cluster has committed.
 *
 * @param unlistedSessions enabled sessions that the file lacks; they keep their orders and history, so they stay
 */
public record DefinitionChanges(
        List<SessionDefinition> sessions, List<InstrumentDefinition> instruments, List<String> unlistedSessions) {
    public static DefinitionChanges findChanges(OperatorClient client, ClusterConfig config) {
        List<SessionDefinition> committedSessions =
                client.listSessions().stream().map(SessionInfo::definition).toList();
        Set<String> listedCompIds =
                config.sessions().stream().map(SessionDefinition::senderCompId).collect(Collectors.toSet());
        return new DefinitionChanges(
                subtractList(config.sessions(), committedSessions),
                subtractList(config.instruments(), client.listInstruments()),
                committedSessions.stream()
                        .filter(session -> session.enabled() && !listedCompIds.contains(session.senderCompId()))
                        .map(SessionDefinition::senderCompId)
                        .toList());
    }

    /** Commits every change, and then throws for the first one that was refused. */
    public void applyChanges(OperatorClient client) {
        List<CommandOutcome> outcomes = client.commitCommands(Stream.concat(
                        sessions.stream().map(session -> Requests.encodeDefinition(session::encodeCommand)),
                        instruments.stream().map(instrument -> Requests.encodeDefinition(instrument::encodeCommand)))
                .toList());
        List<String> names = listNames();
        for (int index = 0; index < outcomes.size(); index++) {
            OperatorClient.checkOutcome(outcomes.get(index), "the row of " + names.get(index));
        }
    }

    /** Returns the changed CompIDs, then the changed symbols. */
    public List<String> listNames() {
        return Stream.concat(
                        sessions.stream().map(SessionDefinition::senderCompId),
                        instruments.stream().map(InstrumentDefinition::symbol))
                .toList();
    }

    public String describeChanges() {
        String text = "Changed rows: " + sessions.size() + " of sessions, " + instruments.size() + " of instruments.";
        return unlistedSessions.isEmpty()
                ? text
                : text + " Not in the file and still enabled (see 'holdfast sessions disable'): "
                        + String.join(", ", unlistedSessions) + ".";
    }

    private static <T> List<T> subtractList(List<T> items, List<T> excludedItems) {
        Set<T> excluded = Set.copyOf(excludedItems);
        return items.stream().filter(item -> !excluded.contains(item)).toList();
    }
}
