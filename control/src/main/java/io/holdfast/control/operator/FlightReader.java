package io.holdfast.control.operator;

import io.holdfast.control.CommandException;
import io.holdfast.control.operator.SlowRequest.Delay;
import io.holdfast.platform.NodeId;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Joins the flight recorders of the nodes that {@code history} reaches. A node's failure goes to {@code onFailure}. */
public record FlightReader(HistoryReader history, Consumer<CommandException> onFailure) {
    /** Returns the slowest saved request that a gateway held at some time from {@code startTime} to {@code endTime}. */
    public Optional<SlowRequest> findSlowestRequest(Instant startTime, Instant endTime) {
        Comparator<Delay> byDuration = Comparator.comparing(Delay::duration);
        return history.streamNodes()
                .filter(node -> node.kind() == NodeId.Kind.GATEWAY)
                .flatMap(node -> readDelays(
                        node,
                        startTime,
                        delays -> delays
                                .filter(delay -> delay.stage().equals(SlowRequest.RESPONSE_STAGE)
                                        && !delay.getStartTime().isAfter(endTime))
                                .max(byDuration)
                                .stream()))
                .max(byDuration)
                .map(this::explainResponse);
    }

    private SlowRequest explainResponse(Delay response) {
        Instant startTime = response.getStartTime().minus(SlowRequest.TIME_TOLERANCE);
        Instant endTime = response.endTime().plus(SlowRequest.TIME_TOLERANCE);
        return SlowRequest.selectDelays(
                response,
                history.streamNodes()
                        .filter(node -> node.kind() == NodeId.Kind.MATCHER || node.equals(response.node()))
                        .flatMap(node -> readDelays(
                                node,
                                startTime,
                                delays -> delays.filter(
                                        delay -> delay.getStartTime().isBefore(endTime)))));
    }

    /** {@code selector} runs while the pages arrive, so that only its result stays in memory. */
    private Stream<Delay> readDelays(NodeId node, Instant startTime, Function<Stream<Delay>, Stream<Delay>> selector) {
        try {
            List<Delay> delays = selector.apply(history.streamFlightSamples(node, startTime)
                            .flatMap(sample -> Delay.parseSample(node, sample)))
                    .toList();
            return delays.stream();
        } catch (CommandException e) {
            onFailure.accept(e);
            return Stream.empty();
        }
    }
}
