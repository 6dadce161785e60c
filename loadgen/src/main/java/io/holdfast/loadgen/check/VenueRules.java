package io.holdfast.loadgen.check;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ControlDefinitions;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.SessionDefinition;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The controls that held throughout a run.
 *
 * @param instruments in the order of the recording's symbol indexes
 * @param statusSessions the sessions that are configured for status messages
 */
public record VenueRules(
        List<InstrumentDefinition> instruments,
        ControlDefinitions controls,
        Set<String> statusSessions,
        List<FirmBlock> firmBlocks) {
    public static final VenueRules UNKNOWN = new VenueRules(List.of(), ControlDefinitions.NONE, Set.of(), List.of());

    /** The time, on the brokers' clock, from the confirmation of a kill switch until the first attempt to lift it. */
    public record FirmBlock(String firm, long startNs, long endNs) {}

    public static VenueRules ofConfig(ClusterConfig config, List<FirmBlock> firmBlocks) {
        return new VenueRules(
                config.instruments(),
                config.controls(),
                config.sessions().stream()
                        .filter(SessionDefinition::statusMessages)
                        .map(SessionDefinition::senderCompId)
                        .collect(Collectors.toSet()),
                firmBlocks);
    }
}
