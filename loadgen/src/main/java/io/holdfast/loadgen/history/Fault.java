package io.holdfast.loadgen.history;

/**
 * A fault that was injected during a run.
 *
 * @param timeNs on the brokers' monotonic clock
 * @param gatewayOutageNs how long the fault keeps a gateway from answering its brokers (a pause, a partition from the
 *     brokers, a stalled journal), during which the response timeout does not run; 0 for a matcher fault
 */
public record Fault(String name, long timeNs, long gatewayOutageNs) {}
