package io.holdfast.loadgen.broker;

/**
 * A live view of a run. Counts cover all phases so far; latencies cover the time since the previous view.
 *
 * @param synchronizedCount sessions that are logged on and have no gap, as of the last 20 ms
 * @param unsettledCount requests that wait for their outcome
 * @param sessionLossCount logouts and disconnects that the brokers did not ask for
 */
public record Progress(
        Phase phase,
        int loggedOnCount,
        int synchronizedCount,
        long sentCount,
        long unsettledCount,
        long restingOrderCount,
        long sessionLossCount,
        long latencyP50Us,
        long latencyP99Us,
        long latencyMaxUs) {}
