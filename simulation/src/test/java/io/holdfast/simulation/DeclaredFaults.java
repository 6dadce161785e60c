package io.holdfast.simulation;

/** The faults of one run that excuse something in the brokers' record. */
final class DeclaredFaults {
    boolean hasGatewayFault;
    int operatorCloseCount;
    long maxClockErrorNs;

    /** A majority of the matchers may have wrong clocks, so log time may pass the close and then step back. */
    boolean mayHaveWrongLogTime;
}
